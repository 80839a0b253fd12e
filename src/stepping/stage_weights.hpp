// The coefficients of one stage, for each of a block's planes.
#pragma once

#include <optional>

#include "case/case.hpp"
#include "kernels/flow/momentum.hpp"
#include "stepping/band.hpp"
#include "stepping/block.hpp"
#include "stepping/plane_means.hpp"
#include "stepping/scheme.hpp"

namespace millrace::inline stepping {

struct StageTask {
  Stage stage;
  double dt = 0;
  double force = 0;
  PressureGuess pressure;
  bool divergent = false;  // whether its input may have divergence

  MomentumForm form() const;
  double band_factor() const { return stage.band_next * dt; }
};

class StageWeights {
 public:
  struct Plane {
    MomentumWeights momentum;
    // In the band, by component: the weight of `older` in the plane below,
    std::array<double, kComponents> older_below{};
    PlaneTerm above;  // that of the plane above, in back substitution,
    // and, unless it is negligible, this plane's part in the solution beside a joint below the
    // block.
    std::optional<PlaneTerm> share;
  };

  StageWeights(const Block& block, const Band& band, const FlowSettings& flow);

  void prepare(const StageTask& task, const PlaneMeans& means);

  const StageTask& task() const { return task_; }
  const Plane& at(Index j) const { return planes_[j - block_.box.y.begin]; }

 private:
  MomentumWeights weigh(Index j) const;
  HeightWeights weigh_height(int component, Index j, double viscous_in_plane) const;
  void weigh_divergence(Index j, double mean_u, MomentumWeights& w) const;
  double older_below(int component, Index j) const;

  const Block& block_;
  const Band& band_;
  const FlowSettings& flow_;
  StageTask task_;
  std::array<std::vector<Elimination>, kComponents> rows_;
  std::vector<Plane> planes_;
};

}  // namespace millrace::inline stepping
