// When and how an all-to-all goes in two levels. Both the exchange and its cost model use this.
#pragma once

#include <vector>

#include "grid/layout.hpp"

namespace millrace::inline grid {

// No rank needs more peers than this, up to groups of about 500 a side.
inline constexpr Index kMostPeers = 100;

// Places 0 to members - 1, written line by line into a nearly square table. The last line may be
// short.
class RelayTable {
 public:
  explicit RelayTable(Index members);

  Index width() const { return width_; }
  Index file_of(Index place) const { return place % width_; }
  std::vector<Index> members_of(Index file) const;

  // The member of `to`'s file that takes messages from `from`: the one in the same line, or if a
  // short line has none, in a full line that depends on `from` so as to spread the load.
  Index relay(Index from, Index to) const;
  std::vector<Index> senders_through(Index relay_place) const;

  // That a member sends in a round, at most.
  Index messages() const { return width_ + ceil_div(members_, width_) - 2; }

 private:
  Index members_;
  Index width_ = 1;
};

// For a row or column of `layout` with this many members, whose messages have about this size.
bool goes_in_two_levels(const Layout& layout, Index members, Index message_bytes, Routing routing);

}  // namespace millrace::inline grid
