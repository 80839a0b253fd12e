#include "kernels/flow/projection.hpp"

#include <hwy/cache_control.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/projection.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

HWY_FLATTEN void deliver_plane(const Stencil& velocity, const Spacing& spacing, Patch own,
                               const Delivery& delivery, CellSurvey* groups) {
  const Triple per_length = per_cell_length(spacing);
  const Triple per_two_lengths = per_cell_length(spacing, 0.5);
  const Vector scale = all(delivery.scale);
  const Vector limit_in_y = all(delivery.limit_in_y);
  const Stencil planes = velocity;
  const Index count = own.cells.size();
  for_each_group(own.rows, [&](Range rows, Index group) HWY_ATTR {
    LineSum u;
    LineSum w;
    LineSum speeds;
    LineSum squared_speeds;
    Vector largest_speed = all(0);
    Vector largest_divergence = all(0);
    for (Index row = rows.begin; row < rows.end; ++row) {
      const auto line = [&](const View& to) { return to.first + row * to.stride_z; };
      const std::array to{line(delivery.velocity[kU]), line(delivery.velocity[kV]),
                          line(delivery.velocity[kW])};
      double* const to_divergence = line(delivery.divergence);
      along_line(count, [&](Index i, auto inside) HWY_ATTR {
        const Cells<> cells{planes, row, i};
        const auto speed_of = [&](int c) HWY_ATTR {
          return hn::Abs(cells.at(c) + cells.ahead(c)) * per_two_lengths[c];
        };
        const Vector speed =
            inside(speed_of(kU) + speed_of(kW) + hn::Min(speed_of(kV), limit_in_y));
        const Vector divergence = inside(cells.divergence(per_length));
        const Triple value{inside(cells.at(kU)), inside(cells.at(kV)), inside(cells.at(kW))};
        u.add(value[kU]);
        w.add(value[kW]);
        speeds.add(speed);
        squared_speeds.add(speed * speed);
        largest_speed = hn::Max(largest_speed, speed);
        largest_divergence = hn::Max(largest_divergence, hn::Abs(divergence));
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) hn::Stream(value[c], Doubles(), to[c] + i);
        if (i + kLanes <= count)
          return hn::Stream(scale * divergence, Doubles(), to_divergence + i);
        hn::BlendedStore(scale * divergence, hn::FirstN(Doubles(), std::max<Index>(count - i, 0)),
                         Doubles(), to_divergence + i);
      });
    }
    groups[group] = {{u.total(), w.total()},
                     speeds.total(),
                     squared_speeds.total(),
                     largest_lane(largest_speed),
                     largest_lane(largest_divergence)};
  });
}

HWY_FLATTEN void correct_plane(const Correction& correction, Index j, const PlaneCorrection& plane,
                               const Spacing& spacing) {
  const Correction c = correction;
  const Box& box = c.phi.box;
  const auto [weight, shift, to_below, to_above] = plane;
  const Vector in_x = all(c.step * weight * spacing.per_dx);
  const Vector in_y = all(c.step * spacing.per_gap);
  const Vector in_z = all(c.step * weight * spacing.per_dz);
  for (Index k = box.z.begin; k < box.z.end; ++k) {
    double* u = c.velocity[kU].line(j, k);
    double* v = c.velocity[kV].line(j, k);
    double* w = c.velocity[kW].line(j, k);
    const double* phi = c.phi.line(j, k);
    const double* below = c.phi.line(std::max<Index>(j - 1, 0), k);  // v stays zero on the wall
    const double* above = to_above != 0 ? c.phi.line(j + 1, k) : phi;
    const double* behind = c.phi.line(j, k - 1);
    const double* p = c.p.line(j, k);
    double* p_before = c.p_before.line(j, k);
    for (Index i = 0; i < box.x.size(); i += kLanes) {
      const Vector here = load(phi + i);
      store(load(u + i) + multiply_add(in_x, load(phi + i - 1) - here, all(shift.u)), u + i);
      store(multiply_add(in_y, load(below + i) - here, load(v + i)), v + i);
      store(load(w + i) + multiply_add(in_z, load(behind + i) - here, all(shift.w)), w + i);
      const Vector guess =
          multiply_add(all(c.guess.older), load(p_before + i), all(c.guess.newer) * load(p + i));
      const Vector bend = multiply_add(all(to_below), load(below + i) - here,
                                       all(to_above) * (load(above + i) - here));
      store(guess + ((here - bend) + all(c.constant)), p_before + i);
    }
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

void finish_deliveries() { hwy::FlushStream(); }

HWY_EXPORT(deliver_plane);
HWY_EXPORT(correct_plane);

void deliver_plane(const Stencil& velocity, const Spacing& spacing, Patch own,
                   const Delivery& delivery, CellSurvey* groups) {
  HWY_DYNAMIC_DISPATCH(deliver_plane)(velocity, spacing, own, delivery, groups);
}

void correct_plane(const Correction& correction, Index j, const PlaneCorrection& plane,
                   const Spacing& spacing) {
  HWY_DYNAMIC_DISPATCH(correct_plane)(correction, j, plane, spacing);
}

}  // namespace millrace::inline kernels
#endif
