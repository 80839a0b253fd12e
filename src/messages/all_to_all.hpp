// Every member of a row or column sends each member, itself included, one message.
#pragma once

#include <memory>
#include <vector>

#include "messages/round_receiver.hpp"
#include "messages/team.hpp"

namespace millrace::inline messages {

// Rounds may overlap: a member may send for later rounds before it receives for this one.
class AllToAll {
 public:
  using Arrival = messages::Arrival;

  // Takes tags, so every rank constructs it at the same point. `typical_bytes`, the size of one
  // message and the same on every member, decides between direct and two-level routing.
  AllToAll(Team& team, std::vector<Rank> group, Index typical_bytes);
  AllToAll(AllToAll&&) noexcept;
  ~AllToAll();

  Index size() const;
  Index place() const;  // this rank's

  // Call once a round for each place. A message may be empty.
  void send(Index to, Message message);
  // Call size() times a round. Gives the oldest unfinished round's messages as they arrive.
  Arrival receive();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace millrace::inline messages
