#include "kernels/flow/delivery.hpp"

#include <hwy/cache_control.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/delivery.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// Of an `inside` of along_cache_lines: whether it keeps every cell.
template <class Inside>
constexpr bool kIsWhole = std::is_empty_v<Inside>;

// The CellSurvey of one group of rows. Speeds are in units of 1 / (2 dx), and the divergence in
// those of 1 / dx.
template <class Real>
class Survey {
 public:
  struct Weights {
    HWY_INLINE Weights(Horizontal mean, Horizontal mean_of_lag, const Spacing& spacing,
                       const Delivery<Real>& delivery)
        : unit(spacing.per_dx / 2) {
      const Spread<Real> all;
      in_y = all(spacing.per_dy / spacing.per_dx);
      in_z = all(spacing.per_dz / spacing.per_dx);
      stream = {all(2 * mean.u), all(0), all(2 * mean.w)};
      stream_of_lag = {all(2 * mean_of_lag.u), all(0), all(2 * mean_of_lag.w)};
      of_mean = all(speed_of(mean_of_lag, spacing) / unit);
      limit_in_y = all(delivery.limit_in_y / unit);
      limit_with_v = all(delivery.limit_with_v / unit);
      share_of_v = all(delivery.share_of_v);
      scale = all(delivery.scale * spacing.per_dx);
    }

    double unit;
    Vector<Real> in_y, in_z, of_mean, limit_in_y, limit_with_v, share_of_v, scale;
    Triple<Real> stream, stream_of_lag;
  };

  HWY_INLINE explicit Survey(const Weights& weights) : w_(weights) {
    largest_lag_ = largest_speed_ = largest_divergence_ = hn::Zero(LanesOf<Real>());
  }

  // Returns the scaled divergence.
  template <class Inside>
  HWY_INLINE Vector<Real> add(const Cursor<Real>& cells, Inside inside) {
    Vector<Real> convergence;
    const auto both_faces = [&](int c) HWY_ATTR {
      const Vector<Real> near = held(cells.at(c)), far = cells.at(c, along(c));
      if (c != kV) (c == kU ? u_ : w_sum_).add(inside(near));
      convergence =
          held(c == kU ? near - far
                       : multiply_add(c == kV ? w_.in_y : w_.in_z, near - far, convergence));
      return held(near + far);
    };
    const Vector<Real> u = both_faces(kU), w = both_faces(kW);
    const auto in_plane = [&](const Triple<Real>& stream) HWY_ATTR {
      return held(multiply_add(w_.in_z, hn::Abs(w + stream[kW]), hn::Abs(u + stream[kU])));
    };
    const Vector<Real> level = in_plane(w_.stream), lag_in_plane = in_plane(w_.stream_of_lag);
    const Vector<Real> in_y = hn::Min(w_.in_y * hn::Abs(both_faces(kV)), w_.limit_in_y);
    largest_speed_ = held(
        hn::Max(largest_speed_, inside(hn::Max(level, hn::Min(level + in_y, w_.limit_with_v)))));
    const Vector<Real> lag = multiply_add(w_.share_of_v, in_y, lag_in_plane);
    largest_lag_ = hn::Max(largest_lag_, inside(lag));
    const Vector<Real> surplus = inside(lag - w_.of_mean);
    lags_.add(surplus);
    squared_lags_.add_product(surplus, surplus);
    convergence = inside(convergence);
    squared_divergences_.add_product(convergence, convergence);
    largest_divergence_ = hn::Max(largest_divergence_, hn::Abs(convergence));
    return negated_multiply_add(w_.scale, convergence, hn::Zero(LanesOf<Real>()));
  }

  HWY_INLINE CellSurvey total() const {
    const double unit = w_.unit;
    return {{u_.total(), w_sum_.total()},
            unit * lags_.total(),
            unit * unit * squared_lags_.total(),
            4 * unit * unit * squared_divergences_.total(),
            unit * largest_lane(largest_lag_),
            unit * largest_lane(largest_speed_),
            2 * unit * largest_lane(largest_divergence_)};
  }

 private:
  const Weights& w_;
  LineSum<Real> u_, w_sum_, lags_, squared_lags_, squared_divergences_;
  Vector<Real> largest_lag_, largest_speed_, largest_divergence_;
};

template <class Real>
HWY_FLATTEN DeliveredBits<Real> deliver_plane(const Stencil<Real>& velocity, Horizontal mean,
                                              Horizontal mean_of_lag, const Spacing& spacing,
                                              Patch own, const Delivery<Real>& delivery,
                                              CellSurvey* groups, Ledger<Real>& ledger) {
  const typename Survey<Real>::Weights weights(mean, mean_of_lag, spacing, delivery);
  keep_in_memory<Real>(weights);
  const Stencil<Real> planes = velocity;
  const Index count = own.cells.size();
  Bits<Real> of_cells, of_divergence;
  BitSum<Real> of_far_faces = 0;
  const auto line = [&](const BasicView<Real>& to, Index row) {
    return to.first + row * to.stride_z;
  };
  const auto stream = [](Vector<Real> value, Real* to)
                          HWY_ATTR { hn::Stream(value, LanesOf<Real>(), to); };
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    Survey<Real> survey(weights);
    for (Index row = rows.begin; row < rows.end; ++row) {
      const std::array to{line(delivery.velocity[kU], row), line(delivery.velocity[kV], row),
                          line(delivery.velocity[kW], row)};
      Real* const to_divergence = line(delivery.divergence, row);
      const Real* const u = planes.here + own.place(row);
      const Index faces = count + (delivery.ends_x ? 1 : 0);
      const auto end_of_u = [&](Index i) HWY_ATTR {
        return hn::IfThenElseZero(hn::FirstN(LanesOf<Real>(), std::max<Index>(faces - i, 0)),
                                  load(u + i));
      };
      Cursor<Real> cells(planes, own.around(row), 0);
      // A cache line's stores follow each other, since one that is half written holds a buffer.
      along_cache_lines<Real>(count, [&](Index first, const auto& each) MILLRACE_INLINED {
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) {
          each([&](Index i, auto inside) MILLRACE_INLINED {
            const Vector<Real> value = held(inside(load(cells.place(c) + (i - first))));
            of_cells.add(value);
            stream(kIsWhole<decltype(inside)> || c != kU ? value : end_of_u(i), to[c] + i);
          });
        }
        each([&](Index i, auto inside) MILLRACE_INLINED {
          const Vector<Real> divergence = survey.add(cells, inside);
          of_divergence.add(inside(divergence));
          if constexpr (kIsWhole<decltype(inside)>)
            stream(divergence, to_divergence + i);
          else
            hn::BlendedStore(divergence, hn::FirstN(LanesOf<Real>(), std::max<Index>(count - i, 0)),
                             LanesOf<Real>(), to_divergence + i);
          cells.skip();
        });
        cells.hold();
      });
      for (Index i = round_up(count, kVectorValues<Real>); i < round_up(faces, kVectorValues<Real>);
           i += kLanes<Real>)
        stream(end_of_u(i), to[kU] + i);
      if (delivery.ends_x) of_far_faces += bits_of(u[count]);
    }
    groups[group] = survey.total();
  });
  Bits<Real> of_far_row;
  along_line<Real>(delivery.ends_z ? count : 0, [&](Index i, auto inside) MILLRACE_INLINED {
    const Vector<Real> w =
        inside(load(planes.here + kW * kSlotValues<Real> + own.place(own.rows.end) + i));
    of_far_row.add(w);
    stream(w, line(delivery.velocity[kW], own.rows.end) + i);
  });
  ledger.enter(-of_cells.total());
  Writer<Real>(ledger).retire_margins(planes.here, kComponents, own);
  return {of_cells.total() + of_far_faces + of_far_row.total(), of_divergence.total()};
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

void finish_deliveries() { hwy::FlushStream(); }

template <class Real>
DeliveredBits<Real> deliver_plane(const Stencil<Real>& velocity, Horizontal mean,
                                  Horizontal mean_of_lag, const Spacing& spacing, Patch own,
                                  const Delivery<Real>& delivery, CellSurvey* groups,
                                  Ledger<Real>& ledger) {
  return MILLRACE_CHOSEN(deliver_plane<Real>)(velocity, mean, mean_of_lag, spacing, own, delivery,
                                              groups, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(deliver_plane);

}  // namespace millrace::inline kernels
#endif
