// Receives one message from each of some ranks, round after round, in the order of arrival.
#pragma once

#include <algorithm>
#include <vector>

#include "messages/mesh.hpp"

namespace millrace::inline messages {

struct Arrival {
  Index from;  // a place in the group
  Message message;
};

class RoundReceiver {
 public:
  RoundReceiver(Mesh& mesh, std::vector<Rank> senders, Tag tag)
      : mesh_(mesh), senders_(std::move(senders)), tag_(tag) {
    for (const Rank sender : senders_) mesh.prepare(sender, tag);
  }

  Tag tag() const { return tag_; }

  Arrival receive() {
    if (missing_.empty())
      for (const Rank sender : senders_) missing_.push_back({sender, tag_});
    const auto ready = missing_.begin() + mesh_.wait_any(missing_);
    const Rank from = ready->from;
    missing_.erase(ready);
    return {std::ranges::find(senders_, from) - senders_.begin(), *mesh_.try_receive(from, tag_)};
  }

 private:
  Mesh& mesh_;
  std::vector<Rank> senders_;
  Tag tag_;
  std::vector<Expected> missing_;  // in the oldest unfinished round
};

}  // namespace millrace::inline messages
