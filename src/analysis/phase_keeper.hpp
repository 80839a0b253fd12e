// Keeps the planes' means of the latest phase 0 of a pulsating gradient, for branches to begin
// from.
#pragma once

#include "base/checksum_guard.hpp"
#include "case/phase_layers.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline analysis {

struct ObservedSummary;

// It holds the same on every rank. Each method may throw WrongBits.
class PhaseKeeper {
 public:
  explicit PhaseKeeper(const Case& settings);

  void restore(const ObservedSummary& summary);
  // Call before the first step, and after each.
  void observe(const Flow& flow);
  // Without a flow, it adds only what `restore` needs.
  void add_to(ObservedSummary& summary, const Flow* flow = nullptr) const;
  void verify() const { guard_.verify(); }

 private:
  std::uint64_t checksum() const;

  const Case& settings_;
  double time_ = 0;
  std::vector<InPlane> means_;  // empty until that phase is met
  ChecksumGuard guard_{[this] { return checksum(); }, "the mean profile of phase 0"};
};

}  // namespace millrace::inline analysis
