// How the planes' means would move with no fluctuations: by diffusion in y, the forces and the
// walls.
//
// The fluctuations take all the rest, so the split is exact. What they do to the means, the
// Reynolds stress, gathers in their own means, and each projection moves it across.
#pragma once

#include "stepping/stage_weights.hpp"

namespace millrace::inline stepping {

class MeanEquations {
 public:
  explicit MeanEquations(const Case& settings);

  // One stage of one field, with its ghosts. `weights` are that field's.
  void advance(const StageWeights& weights, Index field, const MeanFlow& older, const MeanFlow& now,
               MeanFlow& next);
  void fill_ghosts(MeanFlow& means, double time);
  // The pressure that balances their forces on v. The stages leave out both.
  void find_hydrostatic(const MeanFlow& means, MeanProfile& pressure) const;

  const Walls walls;
  const std::vector<ForceWeights> forces;  // for each plane, or none if the case has no forces

 private:
  Ghost ghost_of(const Wall& wall, Index field, double time);

  const Case& settings_;
  WallWave wave_;
};

}  // namespace millrace::inline stepping
