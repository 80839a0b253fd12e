// The arithmetic of one stage on one tile.
#pragma once

#include <optional>

#include "kernels/flow/momentum.hpp"
#include "stepping/diagnostics.hpp"
#include "stepping/scheme.hpp"
#include "stepping/tiles.hpp"

namespace millrace {

struct StageTask {
  Stage stage;
  double dt = 0;
  Velocity now, next;
  ConstView p, p_before;
  // Without it the stage uses p. `relax` is per unit of the Laplacian's diagonal.
  std::optional<PressureGuess> guess;
  double force = 0;
  bool divergent = false;              // whether `now` may have divergence
  Diagnostics* diagnostics = nullptr;  // to measure `now` while it is in cache
};

class StageSweep {
 public:
  StageSweep(const Block& block, const Band& band, const FlowSettings& flow, Index widest_tile);

  void prepare(const StageTask& task, const PlaneMeans& means);
  // Leaves in `next` the stage's result, but for the band's joints.
  void advance(Tile tile, int thread);

  // Of the divergent stage that has a share in the step.
  const PerLine<Drift>& drift() const { return drift_; }

 private:
  ComponentWeights weigh(int component, Index j) const;
  void find_pressure(Strip strip, const View& scratch, MomentumFields& fields) const;
  void substitute_back(Tile tile) const;

  const Block& block_;
  const Band& band_;
  const FlowSettings& flow_;
  StageTask task_;
  std::array<std::vector<Elimination>, kComponents> rows_;
  std::vector<MomentumWeights> weights_;  // for each of the block's planes
  std::vector<Lines> scratch_;            // for each thread
  PerLine<Drift> drift_;
};

}  // namespace millrace
