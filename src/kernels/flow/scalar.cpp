#include "kernels/flow/scalar.hpp"

#include <hwy/cache_control.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/scalar.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class Real>
HWY_INLINE Triple<Real> advection_of(const MomentumWeights& w) {
  const Spread<Real> all;
  return {all(2 * w.advect_x), all(2 * w.centre.advect_y), all(2 * w.advect_z)};
}

template <class Real, bool kHasOlder, bool kInBand, bool kIsThird>
HWY_FLATTEN void advance_scalar_rows(const ScalarSheets<Real>& given,
                                     const MomentumWeights& weights, Patch patch,
                                     Ledger<Real>& ledger) {
  const ScalarSheets<Real> sheets = given;
  const Spread<Real> all;
  const MomentumWeights w = weights;
  const Triple<Real> advect = advection_of<Real>(w);
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index, RowPlaces row, Index i) HWY_ATTR {
    const Cells<Real> velocity{sheets.velocity, row, i};
    const Cells<Real> now{sheets.now, row, i}, older{sheets.older, row, i};
    const Vector<Real> c = now.at(0);
    Vector<Real> change = negated_multiply_add(all(2 * w.shear[kU].ahead), velocity.ahead(kV),
                                               all(2 * w.shear[kU].behind) * velocity.at(kV));
#pragma GCC unroll 3
    for (int axis = 0; axis < kComponents; ++axis) {
      change = multiply_add(
          multiply_add(advect[axis], velocity.at(axis), all(w.centre.linear[axis].behind)),
          now.at(0, -along(axis)) - c, change);
      change = multiply_add(negated_multiply_add(advect[axis], velocity.ahead(axis),
                                                 all(w.centre.linear[axis].ahead)),
                            now.at(0, along(axis)) - c, change);
    }
    if constexpr (kHasOlder) change = multiply_add(all(w.carry), c - older.at(0), change);
    if constexpr (kInBand) {
      change =
          multiply_add(all(w.centre.older.behind), older.at(0, -along(kV)) - older.at(0), change);
      change =
          multiply_add(all(w.centre.older.ahead), older.at(0, along(kV)) - older.at(0), change);
    }
    if constexpr (kHasOlder) writer.retire(older.at(0));
    if constexpr (kIsThird) writer.retire(c);
    writer.put(c + change, sheets.next + row.here + i);
  });
}

template <class Real>
void advance_scalar(const ScalarSheets<Real>& sheets, const MomentumWeights& weights, Patch patch,
                    Ledger<Real>& ledger) {
  const bool in_band = sheets.older.below != nullptr;
  const auto advance = sheets.older.here == nullptr ? advance_scalar_rows<Real, false, false, false>
                       : sheets.is_third
                           ? (in_band ? advance_scalar_rows<Real, true, true, true>
                                      : advance_scalar_rows<Real, true, false, true>)
                           : (in_band ? advance_scalar_rows<Real, true, true, false>
                                      : advance_scalar_rows<Real, true, false, false>);
  advance(sheets, weights, patch, ledger);
}

template <class Real>
HWY_FLATTEN void sum_scalar_drift(const ScalarSheets<Real>& given, const MomentumWeights& weights,
                                  Patch own, ScalarDrift* groups) {
  const ScalarSheets<Real> sheets = given;
  const Triple<Real> advect = advection_of<Real>(weights);
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> made;
    LineSum<Real> made_of_one;
    for (Index k = rows.begin; k < rows.end; ++k) {
      const RowPlaces row = own.around(k);
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Vector<Real> half = OwnCells<Real>{sheets.velocity, row, i}.divergence(advect);
        made.add(inside(half * OwnCells<Real>{sheets.now, row, i}.at(0)));
        made_of_one.add(inside(half));
      });
    }
    groups[group] = {2 * made.total(), 2 * made_of_one.total()};
  });
}

template <class Real>
HWY_FLATTEN void measure_bend(const BendSheets<Real>& given, const Spacing& spacing, Patch own,
                              ScalarBend* groups) {
  const BendSheets<Real> sheets = given;
  const Triple<Real> per_length = per_cell_length<Real>(spacing);
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> sum;
    LineSum<Real> squares;
    LineSum<Real> squared_gradient;
    for (Index row = rows.begin; row < rows.end; ++row) {
      const RowPlaces places = own.around(row);
      const Real* second = sheets.second + places.here;
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Vector<Real> here = load(second + i);
        const Vector<Real> bend = inside(bend_at(sheets, 0, places.here + i));
        const Vector<Real> in_x = per_length[kU] * (here - load(second + i - 1));
        const Vector<Real> in_z = per_length[kW] * (here - load(sheets.second + places.behind + i));
        sum.add(bend);
        squares.add_product(bend, bend);
        squared_gradient.add(inside(multiply_add(in_x, in_x, in_z * in_z)));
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
      const Real* from = scalar + own.places[row];
      Real* const line = to.first + row * to.stride_z;
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Vector<Real> value = inside(load(from + i));
        sum.add(value);
        squares.add_product(value, value);
        bits.add(value);
        hn::Stream(value, LanesOf<Real>(), line + i);
      });
      writer.retire_margins(from, 1, own);
    }
    groups[group] = {sum.total(), squares.total()};
  });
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
                    Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(advance_scalar<Real>)(sheets, weights, patch, ledger);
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
                  ScalarBend* groups) {
  MILLRACE_CHOSEN(measure_bend<Real>)(sheets, spacing, own, groups);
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
