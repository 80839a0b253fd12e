#include "kernels/flow/body_forces.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/body_forces.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// The velocity along `axis`, where component c lives.
HWY_INLINE Vector velocity_at(const auto& cells, const ForceWeights& w, int c, int axis) {
  if (axis == c) return cells.at(c);
  const Vector behind = cells.at(axis, -along(c)) + cells.at(axis, along(axis) - along(c));
  const Vector here = cells.at(axis) + cells.ahead(axis);
  if (c != kV) return all(0.25) * (behind + here);
  return multiply_add(all(w.share_below / 2), behind, all((1 - w.share_below) / 2) * here);
}

HWY_INLINE Vector drag_on(const auto& cells, const ForceWeights& w, int c) {
  Triple relative;
#pragma GCC unroll 3
  for (int axis = 0; axis < kComponents; ++axis)
    relative[axis] = velocity_at(cells, w, c, axis) - all(w.canopy_velocity[axis]);
  const Vector squared =
      multiply_add(relative[kU], relative[kU],
                   multiply_add(relative[kV], relative[kV], relative[kW] * relative[kW]));
  return all(w.drag[c]) * hn::Sqrt(squared) * relative[c];
}

HWY_INLINE Vector turning_of(const auto& cells, const ForceWeights& w, int c) {
  const int a = (c + 1) % kComponents;
  const int b = (c + 2) % kComponents;
  return negated_multiply_add(
      all(w.twice_rotation[a]), velocity_at(cells, w, c, b),
      multiply_add(all(w.twice_rotation[b]), velocity_at(cells, w, c, a), all(w.uniform[c])));
}

HWY_INLINE Vector lift_of(const Buoyant& buoyant, Index row, Index i) {
  const Cells<> cells{buoyant.scalar, row, i};
  return all(buoyant.buoyancy / 2) * (cells.at(0) + cells.at(0, -along(kV)));
}

// Adds the drag, or else the rotation's force, to every component that is free to move.
template <bool kInScratch, bool kDrag>
HWY_FLATTEN void add_term(const Stencil& velocity, const ForceWeights& weights, double step,
                          double* next, Patch patch) {
  const Stencil planes = velocity;
  const ForceWeights w = weights;
  const std::array steps{step, w.on_wall ? 0 : step, step};
  for (Index row = patch.rows.begin; row < patch.rows.end; ++row) {
    for (Index i = first_cell(patch); i < patch.cells.end; i += kLanes) {
      const Cells<kInScratch> cells{planes, row, i};
      Triple force;
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c)
        force[c] = kDrag ? drag_on(cells, w, c) : turning_of(cells, w, c);
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) {
        double* const to = next + c * kSlotDoubles + row * kScratchPitch + i;
        store(multiply_add(all(steps[c]), force[c], load(to)), to);
      }
    }
  }
}

void add_forces(const ForceSheets& sheets, const ForceWeights& w, double step, Sheet next,
                Patch patch) {
  if (w.twice_rotation != ForceWeights::Vector{})
    (sheets.in_scratch ? add_term<true, false> : add_term<false, false>)(sheets.velocity, w, step,
                                                                         next.slots[0], patch);
  if (w.drag != ForceWeights::Vector{})
    (sheets.in_scratch ? add_term<true, true> : add_term<false, true>)(sheets.velocity, w, -step,
                                                                       next.slots[0], patch);
  if (w.on_wall) return;
  for (const Buoyant& given : sheets.buoyant) {
    const Buoyant buoyant = given;  // which no store can touch
    for_each_vector(patch, [&](Index row, Index i) HWY_ATTR {
      double* const to = next.slots[kV] + row * kScratchPitch + i;
      store(multiply_add(all(step), lift_of(buoyant, row, i), load(to)), to);
    });
  }
}

// Rotation itself does no work, so only the wind's part of it counts.
HWY_FLATTEN void sum_work(const ForceSheets& sheets, const ForceWeights& weights,
                          double frame_velocity, const Spacing& spacing, Patch own,
                          CellWork* groups) {
  const ForceWeights w = weights;
  const Stencil planes = sheets.velocity;
  const bool drags = w.drag != ForceWeights::Vector{};
  const double dy = 1 / spacing.per_dy;
  const Vector v_height = all(spacing.per_dy / spacing.per_gap);
  const Vector wind_force = all(w.uniform[kW] - w.twice_rotation[kV] * frame_velocity);
  for_each_group(own.rows, [&](Range rows, Index group) HWY_ATTR {
    LineSum work;
    LineSum along_x;
    LineSum along_z;
    for (Index row = rows.begin; row < rows.end; ++row) {
      along_line(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Cells<> cells{planes, row, i};
        Triple force{all(0), all(0), wind_force};
        for (const Buoyant& buoyant : sheets.buoyant)
          force[kV] = force[kV] + lift_of(buoyant, row, i);
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c)
          if (drags) force[c] = force[c] - drag_on(cells, w, c);
        along_x.add(inside(force[kU]));
        along_z.add(inside(force[kW] - wind_force));
        work.add(inside(multiply_add(
            force[kU], cells.at(kU) + all(frame_velocity),
            multiply_add(force[kV] * v_height, cells.at(kV), force[kW] * cells.at(kW)))));
      });
    }
    groups[group] = {.of_forces = dy * work.total(),
                     .canopy_stress = {-dy * along_x.total(), -dy * along_z.total()}};
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(add_forces);
HWY_EXPORT(sum_work);

void add_forces(const ForceSheets& sheets, const ForceWeights& weights, double step, Sheet next,
                Patch patch) {
  HWY_DYNAMIC_DISPATCH(add_forces)(sheets, weights, step, next, patch);
}

void sum_work(const ForceSheets& sheets, const ForceWeights& weights, double frame_velocity,
              const Spacing& spacing, Patch own, CellWork* groups) {
  HWY_DYNAMIC_DISPATCH(sum_work)(sheets, weights, frame_velocity, spacing, own, groups);
}

}  // namespace millrace::inline kernels
#endif
