// What one block contributes to a plane or a probe at one instant.
#pragma once

#include <span>

#include "analysis/cubic.hpp"
#include "analysis/records/records.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline analysis {

inline Index cell_in_z(const Grid& grid, double z) {
  return std::min(static_cast<Index>(z / grid.dz()), grid.nz - 1);
}

// Between a wall and the first centre it is the straight line to the ghost, which p lacks.
Cubic across_y(const Grid& grid, Variable variable, double y);
// A parabola about the `cell` that holds z, since a block has one layer of ghosts.
Cubic across_z(const Grid& grid, Variable variable, Index cell, double z);

// The flow in the walls' frame, as it lies at `time`. A value at a fixed x is a cubic, whose nodes
// may lie in two blocks. Each gives its own nodes' part, and the parts add up to the value.
class Readings {
 public:
  Readings(const Case& settings, double time);

  // Whether a block over these cells has a part in the values at `x`.
  bool has_part(Range cells, double x) const;

  // By variable, and then along the block's part of the plane's two axes.
  void of_plane(const Flow& flow, const PlaneSettings& plane, std::span<const Variable> variables,
                ThreadPool& threads, std::span<double> into) const;
  // By variable, and then by probe.
  void of_probes(const Flow& flow, std::span<const RecordedProbe> probes,
                 std::span<const Variable> variables, std::span<double> into) const;

 private:
  Cubic cubic_at(Variable variable, double x) const;

  const Case& settings_;
  double moved_;
};

}  // namespace millrace::inline analysis
