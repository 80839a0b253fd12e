// Reads the gauges of a case's terms over the whole job, and keeps their readings.
#pragma once

#include "case/terms/terms.hpp"
#include "messages/reduction.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline stepping {

// If there are no gauges, it does nothing.
class Gauges {
 public:
  // Attaches its readings to `terms`.
  Gauges(const Case& settings, Team& team, terms::Terms& terms);

  // Every rank calls it, for the start and after each step. It reads no ghosts.
  // `meanwhile` is called while the sums travel.
  void read(
      const Flow& flow, const std::function<void()>& meanwhile = [] {});
  void move_to(double time);
  std::span<const terms::Reading> readings() const { return readings_; }

  // Each row that is noted is later given the columns of the readings of then, in the same order.
  void note_row();
  void add_columns(Row& row);

  // A state's single numbers end with the readings. `restore` returns what comes before them.
  void append_to(Bytes& scalars) const;
  ByteView restore(ByteView scalars);
  std::uint64_t digest(std::uint64_t seed) const;

 private:
  const Case& settings_;
  ThreadPool& threads_;
  const terms::Terms& terms_;
  std::vector<terms::Reading> readings_;
  std::vector<double> by_plane_, sums_;  // valid only within `read`
  std::optional<Reduction> reduction_;
  std::vector<double> noted_;
  std::size_t given_ = 0;  // of those
};

}  // namespace millrace::inline stepping
