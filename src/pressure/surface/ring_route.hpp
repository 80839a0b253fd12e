// The way from each block of a ring to each other one. Both the exchange and its cost use this.
#pragma once

#include "grid/box.hpp"

namespace millrace::inline pressure {

// A *distance* counts places forwards round the ring, from a source to its destination.
//
// A block hears directly from the `near` blocks on either side. The others stand in *runs*. The
// middle block of a run is near all its members, and sends the destination their sum. So P blocks
// need about 2 sqrt(P) messages each, in two rounds, and no value travels on by itself.
class RingRoute {
 public:
  explicit RingRoute(Index blocks) : blocks_(blocks), near_(blocks / 2) {
    // A second round takes about as long as sending this many messages.
    constexpr Index kMessagesPerRound = 7;
    Index least = blocks - 1;
    for (Index near = 1; 2 * near + 1 < blocks; ++near) {
      const Index cost = 2 * near + ceil_div(blocks, 2 * near + 1) - 1 + kMessagesPerRound;
      if (cost >= least) continue;
      least = cost;
      near_ = near;
    }
  }

  Index near() const { return near_; }
  bool is_near(Index distance) const { return !far().contains(distance); }
  Index runs() const { return ceil_div(far().size(), 2 * near_ + 1); }
  Range run(Index index) const { return far().part(index, runs()); }
  static Index middle_of(Range run) { return (run.begin + run.end) / 2; }
  Index messages() const { return blocks_ - 1 - far().size() + runs(); }

 private:
  Range far() const { return {near_ + 1, blocks_ - near_}; }

  Index blocks_, near_;
};

}  // namespace millrace::inline pressure
