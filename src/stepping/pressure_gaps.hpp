// The inflow's guess of the pressure less the flow's own, in three planes that follow each other.
#pragma once

#include <vector>

#include "base/wrong_bits.hpp"
#include "stepping/amendment.hpp"

namespace millrace::inline stepping {

// Rows and cells count from the block's first, and reach one beyond it each way.
template <class Real>
class PressureGaps {
 public:
  explicit PressureGaps(const Box& block)
      : block_(block),
        stride_(round_up(block.x.size(), kVectorValues<Real>) + 3 * kVectorValues<Real>),
        values_(kPlanes * (block.z.size() + 2) * stride_) {}

  // `runs` are the cells that the blend changes. The planes that follow are for those.
  void begin(const Prediction<Real>& own, const LastPressures<Real>& inflow,
             std::span<const Range> runs) {
    own_ = own.pressures;
    guess_ = own.guess;
    inflow_ = inflow;
    runs_ = runs;
  }
  // Both pass over a plane that is beyond a wall. Each that is found must be dropped, before the
  // third after it is found.
  void find(Index j) {
    if (!block_.y.contains(j)) return;
    const auto newer = static_cast<Real>(guess_.newer);
    const auto older = static_cast<Real>(guess_.older);
    for (Index row = -1; row <= block_.z.size(); ++row) {
      const Index k = block_.z.begin + row;
      const Real *p = own_.p.line(j, k), *before = own_.p_before.line(j, k);
      const Real *its_p = inflow_.p.line(j, k), *its_before = inflow_.p_before.line(j, k);
      Real* __restrict const to = &values_[place_of(j) + row * stride_];
      for (const Range run : runs_)
        for (Index i = run.begin - 1; i <= run.end; ++i)
          to[i] = newer * (its_p[i] - p[i]) + older * (its_before[i] - before[i]);
    }
    sums_[j % kPlanes] = sum_of(j);
  }
  void drop(Index j) const {
    if (block_.y.contains(j))
      require_same_sum(sum_of(j), sums_[j % kPlanes], "the pressures in the fringe");
  }

  const Real* plane(Index j) const { return &values_[place_of(j)]; }
  Index stride() const { return stride_; }

 private:
  static constexpr Index kPlanes = 3;

  Index place_of(Index j) const {
    return (wrap(j, kPlanes) * (block_.z.size() + 2) + 1) * stride_ + kVectorValues<Real>;
  }
  BitSum<Real> sum_of(Index j) const {
    BitSum<Real> sum = 0;
    for (const Range run : runs_)
      sum +=
          bit_sum(plane(j) - stride_ + run.begin - 1, run.size() + 2, block_.z.size() + 2, stride_);
    return sum;
  }

  Box block_;
  Index stride_;
  std::vector<Real> values_;
  std::array<BitSum<Real>, kPlanes> sums_{};
  LastPressures<Real> own_, inflow_;
  PressureGuess guess_;
  std::span<const Range> runs_;
};

}  // namespace millrace::inline stepping
