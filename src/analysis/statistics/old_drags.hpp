// Until release 0.6.0, a job summed the drag of its maps with the forces that no wall holds.
#pragma once

#include "analysis/statistics/flow_sums.hpp"
#include "case/terms/wall_drags.hpp"

namespace millrace::inline analysis {

// One plane's forces, by their Holder.
using HeldForces = std::array<DragSums<>, terms::kHolders.size()>;

// Gives that drag back to its walls. It changes nothing for any other job.
class OldDrags {
 public:
  OldDrags() = default;
  explicit OldDrags(const Case& settings);

  bool has_any() const { return !holders_.empty(); }
  // Whether some plane has another force too, so that the walls' stresses cannot be known.
  bool are_mixed() const { return are_mixed_; }
  // From plane j's stored sums.
  HeldForces sorted(Index j, HeldForces stored) const;

 private:
  std::vector<terms::Holder> holders_;  // of each plane's sum
  bool are_mixed_ = false;
};

}  // namespace millrace::inline analysis
