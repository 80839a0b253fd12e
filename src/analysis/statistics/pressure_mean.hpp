// The volume mean of p at the velocity's time, which outputs subtract.
#pragma once

#include <optional>
#include <vector>

#include "analysis/statistics/plane_sums.hpp"
#include "analysis/variables.hpp"
#include "base/checksum_of.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline analysis {

class PressureMean {
 public:
  PressureMean(const Grid& grid, Team& team)
      : grid_(grid),
        threads_(team.threads),
        takes_one_solve_(team.layout.scheme == Scheme::rk3_one_solve),
        newer_(grid.ny()),
        older_(grid.ny()) {}

  // The parts of all ranks sum to the mean.
  double own_part(const Flow& flow) {
    forget();
    return later_part(flow);
  }

  // The same, for a later flow of the simulation that it saw last. If that is one step later, the
  // older pressure has been summed already. Throws WrongBits.
  double later_part(const Flow& flow) {
    if (takes_one_solve_ && last_ && *last_ + 1 == flow.step) {
      require_same_sum(sum_of_kept(), kept_, "the last step's mean pressure");
      std::swap(newer_, older_);
    } else {
      sum_planes(flow.p_before, older_);
    }
    sum_planes(flow.p, newer_);
    last_ = flow.step;
    kept_ = sum_of_kept();
    const double newer = part_of(flow.p, newer_);
    return newer + flow.p_weight * (newer - part_of(flow.p_before, older_));
  }
  void forget() { last_.reset(); }

 private:
  std::uint64_t sum_of_kept() const { return checksum_of(takes_one_solve_, last_->value, newer_); }
  // Of the fluctuation.
  void sum_planes(const SplitView& p, std::vector<double>& sums) {
    threads_.for_each(std::ssize(sums), [&](Index j, int) {
      sums[j] = sum_plane({p.fluctuation, nullptr}, j);
    });
  }
  double part_of(const SplitView& p, const std::vector<double>& sums) const {
    const auto cells = static_cast<double>(p.box().z.size() * p.box().x.size());
    double part = 0;
    for (Index j = 0; j < std::ssize(sums); ++j)
      part += grid_.dy(j) * (sums[j] + p.profile_at(j) * cells);
    return part / (height_of(grid_) * static_cast<double>(grid_.nx * grid_.nz));
  }

  const Grid& grid_;
  ThreadPool& threads_;
  const bool takes_one_solve_;
  std::optional<Step> last_;
  std::vector<double> newer_, older_;
  std::uint64_t kept_ = 0;  // `sum_of_kept`, as of the last flow
};

}  // namespace millrace::inline analysis
