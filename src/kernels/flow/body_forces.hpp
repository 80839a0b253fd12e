// The forces of physics/forces.hpp, on one plane of a stage while it is in the cache.
#pragma once

#include <span>

#include "kernels/flow/measure.hpp"

namespace millrace::inline kernels {

// Where a component needs the other two, it takes the mean of the four nearest. For v these count
// by their cells' heights, so that rotation does no work on a stretched grid either.
struct ForceWeights {
  using Vector = std::array<double, kComponents>;

  Vector twice_rotation{};
  Vector uniform{};
  Vector drag{};  // on each component
  Vector canopy_velocity{};
  double share_below = 0.5;  // of the two cells in a v volume
  bool on_wall = false;      // then v takes no force
};

// A scalar in slot 0, and its force on v for each unit.
struct Buoyant {
  Stencil scalar;
  double buoyancy = 0;
};

struct ForceSheets {
  Stencil velocity;
  std::span<const Buoyant> buoyant;
  bool in_scratch = false;
};

// next += step F. `next` is a scratch sheet. Reads what advance_momentum does.
void add_forces(const ForceSheets& sheets, const ForceWeights& weights, double step, Sheet next,
                Patch patch);

// Sums over cells, for each unit of their area in the plane.
struct CellWork {
  double of_forces = 0;
  double of_walls = 0;
  Horizontal canopy_stress;  // of the fluid on it

  void add(const CellWork& more) {
    of_forces += more.of_forces;
    of_walls += more.of_walls;
    canopy_stress.add(more.canopy_stress);
  }
};

// The forces' work on the velocity in the walls' frame, for each group of rows.
void sum_work(const ForceSheets& sheets, const ForceWeights& weights, double frame_velocity,
              const Spacing& spacing, Patch own, CellWork* groups);

}  // namespace millrace::inline kernels
