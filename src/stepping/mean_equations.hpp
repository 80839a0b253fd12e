// How the planes' means would move with no fluctuations: by diffusion in y, the forces and the
// walls.
//
// The fluctuations take all the rest, so the split is exact. What they do to the means, the
// Reynolds stress, gathers in their own means, and each projection moves it across.
#pragma once

#include "base/constant.hpp"
#include "case/terms/terms.hpp"
#include "stepping/stage_weights.hpp"

namespace millrace::inline stepping {

class MeanEquations {
 public:
  explicit MeanEquations(const Case& settings);

  // One stage of one field, with its ghosts. `weights` are that field's, and `forces` those of
  // `means.now`. `next` is that of `means`. The step began at `time`.
  void advance(const StageWeights& weights, const terms::Planes& forces, double time,
               const WallConditions& at_end, Index field, const StageMeans& means,
               MeanFlow& next) const;
  // Only under a flow rate.
  double bulk_velocity(double time) const { return bulk_velocity_at(settings_, time); }
  void fill_ghosts(MeanFlow& means, double time);
  // The pressure that balances their forces on v. The stages leave out both.
  void find_hydrostatic(const MeanFlow& means, double time, MeanProfile& pressure) const;

  const Walls walls;
  terms::Terms terms;
  const bool has_forces;                       // as terms::has_forces
  const std::shared_ptr<const Ground> ground;  // null if there is none
  const Constant<double> unit_of_seepage;

 private:
  double added_by_tables(const StageWeights& weights, double time, const Wall& wall,
                         Index field) const;

  const Case& settings_;
  const TableEntry checked_ = entry_for(walls);
  WallConditions conditions_;
};

}  // namespace millrace::inline stepping
