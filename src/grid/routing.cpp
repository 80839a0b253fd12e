#include "grid/routing.hpp"

namespace millrace::inline grid {
namespace {

// Sending a message at all costs as much as sending this many bytes.
constexpr Index kBytesPerMessage = 20'000;
// A second hop delays a round by the time that it takes to send this many messages.
constexpr Index kMessagesPerHop = 7;
// A rank also talks to its diagonal neighbours.
constexpr Index kMostGroupPeers = kMostPeers - 4;

}  // namespace

RelayTable::RelayTable(Index members) : members_(members) {
  while (width_ * width_ < members) ++width_;
}

std::vector<Index> RelayTable::members_of(Index file) const {
  std::vector<Index> members;
  for (Index place = file; place < members_; place += width_) members.push_back(place);
  return members;
}

Index RelayTable::relay(Index from, Index to) const {
  const Index beside = from - file_of(from) + file_of(to);
  if (beside < members_) return beside;
  return file_of(from) % (members_ / width_) * width_ + file_of(to);
}

std::vector<Index> RelayTable::senders_through(Index relay_place) const {
  std::vector<Index> senders;
  for (Index from = 0; from < members_; ++from)
    if (relay(from, relay_place) == relay_place) senders.push_back(from);
  return senders;
}

bool goes_in_two_levels(const Layout& layout, Index members, Index message_bytes, Routing routing) {
  if (routing != Routing::automatic) return routing == Routing::two_level;
  const bool crowded = layout.in_x() + layout.in_z() - 2 > kMostGroupPeers;
  if (crowded && members - 1 > kMostGroupPeers / 2) return true;
  // Each message that is saved has its bytes sent twice instead.
  const Index saved = members - 1 - RelayTable(members).messages();
  return saved * (kBytesPerMessage - message_bytes) > kMessagesPerHop * kBytesPerMessage;
}

}  // namespace millrace::inline grid
