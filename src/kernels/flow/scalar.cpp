#include "kernels/flow/scalar.hpp"

#include <hwy/cache_control.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/scalar.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/gaps-inl.hpp"
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class Real, bool kHasOlder, bool kInBand, bool kIsThird>
HWY_FLATTEN void advance_scalar_rows(const ScalarSheets<Real>& sheets, const MomentumWeights& w,
                                     Patch patch, Ledger<Real>& ledger, Fetcher& fetcher) {
  // The weights are in units of that of u. Those of the side ahead have the other sign.
  const Vector<Real> unit = Spread<Real>()(2 * w.advect_x);
  const auto all = [scale = 0.5 / w.advect_x](double value)
                       HWY_ATTR { return Spread<Real>()(scale * value); };
  const auto pair = [&](Sides sides) HWY_ATTR {
    return std::array{all(sides.behind), all(-sides.ahead)};
  };
  const Triple<Real> advect{unit, all(2 * w.centre.advect_y), all(2 * w.advect_z)};
  const std::array linear{pair(w.centre.linear[kU]), pair(w.centre.linear[kV]),
                          pair(w.centre.linear[kW])};
  const std::array shear = pair({2 * w.shear[kU].behind, 2 * w.shear[kU].ahead}),
                   of_older = pair(w.centre.older);
  const Vector<Real> carry = all(w.carry);

  Writer<Real> writer(ledger);
  const RowPlaces row = patch.around(patch.rows.begin);
  Cursor<Real> velocity(sheets.velocity, row), now(sheets.now, row), older(sheets.older, row);
  Cursor<Real> next({.here = sheets.next}, row);
  const auto advance = [&]() MILLRACE_INLINED {
    const Vector<Real> c = held(now.at(0));
    const std::array v{held(velocity.at(kV)), held(velocity.at(kV, along(kV)))};
    Vector<Real> sum = multiply_add(shear[1], v[1], shear[0] * v[0]);
#pragma GCC unroll 3
    for (int axis = 0; axis < kComponents; ++axis) {
      const auto weight = [&](int side) HWY_ATTR {
        const Vector<Real> inflow =
            axis == kV ? v[side] : velocity.at(axis, side == 0 ? Shift{} : along(axis));
        return axis == kU ? inflow + linear[axis][side]
                          : multiply_add(advect[axis], inflow, linear[axis][side]);
      };
      sum = held(negated_multiply_add(weight(0), c - now.at(0, -along(axis)), sum));
      sum = held(multiply_add(weight(1), c - now.at(0, along(axis)), sum));
    }
    if constexpr (kHasOlder) {
      const Vector<Real> old = held(older.at(0));
      writer.retire(old);
      sum = multiply_add(carry, c - old, sum);
      if constexpr (kInBand) {
        sum = negated_multiply_add(of_older[0], old - older.at(0, -along(kV)), sum);
        sum = multiply_add(of_older[1], old - older.at(0, along(kV)), sum);
      }
    }
    if constexpr (kIsThird) writer.retire(c);
    writer.put(multiply_add(unit, sum, c), next.place(0));
  };
  while_fetching<Real, 1>(patch, fetcher, advance, velocity, now, older, next);
}

template <class Real>
void advance_scalar(const ScalarSheets<Real>& sheets, const MomentumWeights& weights, Patch patch,
                    Ledger<Real>& ledger, Fetcher& fetcher) {
  const bool in_band = sheets.older.below != nullptr;
  const auto advance = sheets.older.here == nullptr ? advance_scalar_rows<Real, false, false, false>
                       : sheets.is_third
                           ? (in_band ? advance_scalar_rows<Real, true, true, true>
                                      : advance_scalar_rows<Real, true, false, true>)
                           : (in_band ? advance_scalar_rows<Real, true, true, false>
                                      : advance_scalar_rows<Real, true, false, false>);
  advance(sheets, weights, patch, ledger, fetcher);
}

template <class Real>
HWY_FLATTEN void sum_scalar_drift(const ScalarSheets<Real>& given, const MomentumWeights& weights,
                                  Patch own, ScalarDrift* groups) {
  const ScalarSheets<Real> sheets = given;
  const Vector<Real> in_y = Spread<Real>()(weights.centre.advect_y / weights.advect_x);
  const Vector<Real> in_z = Spread<Real>()(weights.advect_z / weights.advect_x);
  const double unit = 4 * weights.advect_x;
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> made;
    LineSum<Real> made_of_one;
    for (Index k = rows.begin; k < rows.end; ++k) {
      Cursor<Real> scalar(sheets.now, own.around(k), 0);
      along_own_cells(
          sheets.velocity, own, k, [&](const Cursor<Real>& cells, auto inside) MILLRACE_INLINED {
            const auto rise = [&](int c) HWY_ATTR { return cells.at(c, along(c)) - cells.at(c); };
            const Vector<Real> divergence =
                inside(multiply_add(in_z, rise(kW), multiply_add(in_y, rise(kV), rise(kU))));
            made.add_product(divergence, inside(scalar.at(0)));
            made_of_one.add(divergence);
            scalar.move_on();
          });
    }
    groups[group] = {unit * made.total(), unit * made_of_one.total()};
  });
}

template <class Real>
HWY_FLATTEN void measure_bend(const BendSheets<Real>& given, const Spacing& spacing, Patch own,
                              const Gaps& gaps, ScalarBend* groups) {
  const BendSheets<Real> sheets = given;
  const Counted<Real> counted(gaps);
  const Triple<Real> per_length = per_cell_length<Real>(spacing);
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> sum;
    LineSum<Real> squares;
    LineSum<Real> squared_gradient;
    for (Index row = rows.begin; row < rows.end; ++row) {
      if (!counted.has_row(row)) continue;
      const RowPlaces places = own.around(row);
      const Real* second = sheets.second + places.here;
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Vector<Real> here = load(second + i);
        const Vector<Real> bend = inside(counted(i, bend_at(sheets, 0, places.here + i)));
        const Vector<Real> in_x = per_length[kU] * (here - load(second + i - 1));
        const Vector<Real> in_z = per_length[kW] * (here - load(sheets.second + places.behind + i));
        sum.add(bend);
        squares.add_product(bend, bend);
        squared_gradient.add(inside(counted(i, multiply_add(in_x, in_x, in_z * in_z))));
      });
    }
    groups[group] = {sum.total(), squares.total(), squared_gradient.total()};
  });
}

template <class Real>
HWY_FLATTEN BitSum<Real> deliver_scalar(Sheet<Real> scalar, Patch own, const BasicView<Real>& to,
                                        ScalarSurvey* groups, Ledger<Real>& ledger) {
  Writer<Real> writer(ledger);
  Bits<Real> bits;
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> sum;
    LineSum<Real> squares;
    for (Index row = rows.begin; row < rows.end; ++row) {
      const Real* from = scalar + own.place(row);
      Real* const line = to.first + row * to.stride_z;
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Vector<Real> value = inside(load(from + i));
        sum.add(value);
        squares.add_product(value, value);
        bits.add(value);
        hn::Stream(value, LanesOf<Real>(), line + i);
      });
    }
    groups[group] = {sum.total(), squares.total()};
  });
  writer.retire_margins(scalar, 1, own);
  ledger.enter(-bits.total());
  return bits.total();
}

template <class Real>
HWY_FLATTEN ShiftBits<Real> shift_plane(const BasicView<Real>& scalar, Index j, double shift) {
  const Spread<Real> all;
  const Box box = scalar.box;
  Bits<Real> read;
  Bits<Real> written;
  for (Index k = box.z.begin; k < box.z.end; ++k) {
    Real* const line = scalar.line(j, k);
    along_line<Real>(box.x.size(), [&](Index i, auto inside) HWY_ATTR {
      fetch_ahead(line + i);
      const Vector<Real> before = load(line + i), after = before + all(shift);
      read.add(inside(before));
      written.add(inside(after));
      store(after, line + i);
    });
  }
  return {read.total(), written.total()};
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void advance_scalar(const ScalarSheets<Real>& sheets, const MomentumWeights& weights, Patch patch,
                    Ledger<Real>& ledger, Fetcher& fetcher) {
  MILLRACE_CHOSEN(advance_scalar<Real>)(sheets, weights, patch, ledger, fetcher);
}
MILLRACE_IN_BOTH_PRECISIONS(advance_scalar);

template <class Real>
void sum_scalar_drift(const ScalarSheets<Real>& sheets, const MomentumWeights& weights, Patch own,
                      ScalarDrift* groups) {
  MILLRACE_CHOSEN(sum_scalar_drift<Real>)(sheets, weights, own, groups);
}
MILLRACE_IN_BOTH_PRECISIONS(sum_scalar_drift);

template <class Real>
void measure_bend(const BendSheets<Real>& sheets, const Spacing& spacing, Patch own,
                  const Gaps& gaps, ScalarBend* groups) {
  MILLRACE_CHOSEN(measure_bend<Real>)(sheets, spacing, own, gaps, groups);
}
MILLRACE_IN_BOTH_PRECISIONS(measure_bend);

template <class Real>
BitSum<Real> deliver_scalar(Sheet<Real> scalar, Patch own, const BasicView<Real>& to,
                            ScalarSurvey* groups, Ledger<Real>& ledger) {
  return MILLRACE_CHOSEN(deliver_scalar<Real>)(scalar, own, to, groups, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(deliver_scalar);

template <class Real>
ShiftBits<Real> shift_plane(const BasicView<Real>& scalar, Index j, double shift) {
  return MILLRACE_CHOSEN(shift_plane<Real>)(scalar, j, shift);
}
MILLRACE_IN_BOTH_PRECISIONS(shift_plane);

}  // namespace millrace::inline kernels
#endif
