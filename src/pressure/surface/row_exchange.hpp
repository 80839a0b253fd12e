// An exchange along a row in which neighbours have much to say, and the others little or nothing.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "messages/all_to_all.hpp"

namespace millrace::inline pressure {

// Neighbours send directly. So do the others in a short row; in a long one their small messages
// share an AllToAll.
class RowExchange {
 public:
  // doubles(from, to) is the size of the message between two columns, and the same function on
  // every member. Every rank constructs it at the same point.
  RowExchange(Team& team, const std::function<Index(Index, Index)>& doubles);

  // Makes a message for each column, to be filled and then sent.
  void begin();
  double* to(Index column) const { return outgoing_[column].doubles().data(); }
  void send();

  // Waits for every message. Each stays until `release`.
  void receive();
  const double* from(Index column) const { return received_[column].doubles().data(); }
  void release();

 private:
  bool relayed(Index column, Index doubles) const;
  void post(Index column, Message message);

  Team& team_;
  std::vector<Rank> row_;
  Tag tag_;
  std::optional<AllToAll> relay_;
  bool relaying_ = false;
  std::vector<Index> farthest_first_, doubles_to_, doubles_from_;
  std::vector<Message> outgoing_, received_;
};

}  // namespace millrace::inline pressure
