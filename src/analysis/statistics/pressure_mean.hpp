// The volume mean of p at the velocity's time, which outputs subtract.
#pragma once

#include <numeric>
#include <vector>

#include "analysis/statistics/plane_sums.hpp"
#include "analysis/variables.hpp"

namespace millrace::inline analysis {

class PressureMean {
 public:
  PressureMean(const Grid& grid, Team& team)
      : grid_(grid), threads_(team.threads), planes_(grid.ny()) {}

  // The parts of all ranks sum to the mean.
  double own_part(const Flow& flow) {
    const double newer = part_of(flow.p);
    return newer + flow.p_weight * (newer - part_of(flow.p_before));
  }

 private:
  double part_of(const SplitView& p) {
    threads_.for_each(std::ssize(planes_),
                      [&](Index j, int) { planes_[j] = grid_.dy(j) * sum_plane(p, j); });
    return std::accumulate(planes_.begin(), planes_.end(), 0.0) /
           (height_of(grid_) * static_cast<double>(grid_.nx * grid_.nz));
  }

  const Grid& grid_;
  ThreadPool& threads_;
  std::vector<double> planes_;
};

}  // namespace millrace::inline analysis
