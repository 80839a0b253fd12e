// An all-to-all among P members in about 2 sqrt(P) messages each, for about twice the bytes.
//
// The members stand in a nearly square table. A message goes along its sender's line to a relay in
// the receiver's file, and then along that file. Each hop bundles all that goes the same way.
#pragma once

#include "messages/round_receiver.hpp"

namespace millrace::inline messages {

// Relaying happens on arrival, so a member that is busy computing holds nobody up.
class TwoLevelExchange {
 public:
  TwoLevelExchange(Mesh& mesh, const std::vector<Rank>& group, Index place, Tag to_relay,
                   Tag from_relay);

  void send(Index to, Message message);
  Arrival receive();

 private:
  struct Router;

  Mesh& mesh_;
  std::shared_ptr<Router> router_;
  RoundReceiver from_relays_;
  std::vector<std::vector<Index>> senders_;  // behind each relay
  Message bundle_;
  ByteView unread_;
  std::span<const Index> unread_senders_;
};

}  // namespace millrace::inline messages
