// A trial of a job's first step, whose projection finds only the pressure that the fringe adds.
#pragma once

#include <vector>

#include "base/wrong_bits.hpp"
#include "stepping/amendment.hpp"

namespace millrace::inline stepping {

// It takes from each trial's divergence what the first had before its blend. So the rest of the
// pressure stays that of time 0, and a flow that equals its inflow keeps every bit.
template <class Real>
class FringeTrial final : public Amendment<Real> {
 public:
  explicit FringeTrial(Amendment<Real>& blend) : blend_(blend) {}

  void amend(const Prediction<Real>& prediction) override {
    const Box& box = prediction.divergence.box;
    const bool is_first = unblended_.empty();
    if (is_first) of_unblended_ = prediction.bits.divergence;
    unblended_.resize(box.size());
    BitSum<Real> of_kept = 0;
    Real* kept = unblended_.data();
    for (Index j = box.y.begin; j < box.y.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k)
        for (Real& cell : std::span(prediction.divergence.line(j, k), box.x.size())) {
          const Real was = cell;
          if (is_first) *kept = was;
          const Real taken = *kept++;
          cell = was - taken;
          prediction.bits.divergence += bits_of<Real>(was - taken) - bits_of(was);
          of_kept += bits_of(taken);
        }
    require_same_sum(of_kept, of_unblended_, "the divergence of a first step");
    blend_.amend(prediction);
  }
  double shift(const SweepTables& /*tables*/, MeanFlow& /*means*/) const override { return 0; }
  double reach(Index /*scalar*/, std::span<const ScalarPlane> /*planes*/) const override {
    return 0;
  }
  bool keeps_constant() const override { return true; }

 private:
  Amendment<Real>& blend_;
  std::vector<Real> unblended_;
  BitSum<Real> of_unblended_ = 0;
};

}  // namespace millrace::inline stepping
