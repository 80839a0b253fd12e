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

template <class Real>
HWY_FLATTEN DeliveredBits<Real> deliver_plane(const Stencil<Real>& velocity, Horizontal mean,
                                              Horizontal mean_of_lag, const Spacing& spacing,
                                              Patch own, const Delivery<Real>& delivery,
                                              CellSurvey* groups, Ledger<Real>& ledger) {
  const Spread<Real> all;
  const Triple<Real> per_length = per_cell_length<Real>(spacing);
  const Triple<Real> per_two_lengths = per_cell_length<Real>(spacing, 0.5);
  const Vector<Real> of_mean = all(speed_of(mean_of_lag, spacing));
  const Vector<Real> scale = all(delivery.scale);
  const Vector<Real> limit_in_y = all(delivery.limit_in_y);
  const Vector<Real> limit_with_v = all(delivery.limit_with_v);
  const Vector<Real> share_of_v = all(delivery.share_of_v);
  const Stencil<Real> planes = velocity;
  const Index count = own.cells.size();
  Writer<Real> writer(ledger);
  Bits<Real> of_fields;
  Bits<Real> of_divergence;
  const Index faces = count + (delivery.ends_x ? 1 : 0);
  const auto put = [&](Vector<Real> value, Real* to) HWY_ATTR {
    of_fields.add(value);
    hn::Stream(value, LanesOf<Real>(), to);
  };
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> u;
    LineSum<Real> w;
    LineSum<Real> lags;
    LineSum<Real> squared_lags;
    LineSum<Real> squared_divergences;
    Vector<Real> largest_lag = all(0);
    Vector<Real> largest_speed = all(0);
    Vector<Real> largest_divergence = all(0);
    for (Index row = rows.begin; row < rows.end; ++row) {
      const RowPlaces places = own.around(row);
      const auto line = [&](const BasicView<Real>& to) { return to.first + row * to.stride_z; };
      const std::array to{line(delivery.velocity[kU]), line(delivery.velocity[kV]),
                          line(delivery.velocity[kW])};
      Real* const to_divergence = line(delivery.divergence);
      const auto end_of_u = [&](Index i) HWY_ATTR {
        return hn::IfThenElseZero(hn::FirstN(LanesOf<Real>(), std::max<Index>(faces - i, 0)),
                                  load(planes.here + places.here + i));
      };
      along_line<Real>(count, [&](Index i, auto inside) HWY_ATTR {
        const OwnCells<Real> cells{planes, places, i};
        const auto speed_along = [&](int c, Horizontal stream) HWY_ATTR {
          const Vector<Real> both = cells.at(c) + cells.ahead(c);
          return hn::Abs(c == kV ? both : both + all(2 * stream.of(c))) * per_two_lengths[c];
        };
        const Vector<Real> in_y = hn::Min(speed_along(kV, {}), limit_in_y);
        const auto in_plane = [&](Horizontal stream) HWY_ATTR {
          return speed_along(kU, stream) + speed_along(kW, stream);
        };
        const Vector<Real> lag = inside(multiply_add(share_of_v, in_y, in_plane(mean_of_lag)));
        const Vector<Real> divergence = inside(cells.divergence(per_length));
        const Triple<Real> value{inside(cells.at(kU)), inside(cells.at(kV)), inside(cells.at(kW))};
        u.add(value[kU]);
        w.add(value[kW]);
        const Vector<Real> surplus = inside(lag - of_mean);
        lags.add(surplus);
        squared_lags.add(surplus * surplus);
        squared_divergences.add(divergence * divergence);
        largest_lag = hn::Max(largest_lag, lag);
        const Vector<Real> level = in_plane(mean);
        largest_speed =
            hn::Max(largest_speed, inside(hn::Max(level, hn::Min(level + in_y, limit_with_v))));
        largest_divergence = hn::Max(largest_divergence, hn::Abs(divergence));
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) {
          put(c == kU && i + kLanes<Real> > count ? end_of_u(i) : value[c], to[c] + i);
        }
        const Vector<Real> scaled = inside(scale * divergence);
        of_divergence.add(scaled);
        if (i + kLanes<Real> <= count)
          return hn::Stream(scaled, LanesOf<Real>(), to_divergence + i);
        hn::BlendedStore(scaled, hn::FirstN(LanesOf<Real>(), std::max<Index>(count - i, 0)),
                         LanesOf<Real>(), to_divergence + i);
      });
      for (Index i = round_up(count, kVectorValues<Real>); i < round_up(faces, kVectorValues<Real>);
           i += kLanes<Real>)
        put(end_of_u(i), to[kU] + i);
      writer.retire_row(planes.here + places.here, kComponents, own);
    }
    groups[group] = {{u.total(), w.total()},
                     lags.total(),
                     squared_lags.total(),
                     squared_divergences.total(),
                     largest_lane(largest_lag),
                     largest_lane(largest_speed),
                     largest_lane(largest_divergence)};
  });
  along_line<Real>(delivery.ends_z ? count : 0, [&](Index i, auto inside) HWY_ATTR {
    const BasicView<Real>& w = delivery.velocity[kW];
    put(inside(load(planes.here + kW * kSlotValues<Real> + own.places[own.rows.end] + i)),
        w.first + own.rows.end * w.stride_z + i);
  });
  return {of_fields.total(), of_divergence.total()};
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
