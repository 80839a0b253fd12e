// Gives every rank a few bytes of rank 0's, between steps.
#pragma once

#include "messages/reduction.hpp"

namespace millrace::inline messages {

class Broadcast {
 public:
  // Takes tags, so every rank constructs it at the same point.
  explicit Broadcast(Team& team);

  // Returns once every rank has called it.
  Bytes operator()(ByteView bytes);

 private:
  bool is_first_;
  Reduction largest_;
};

}  // namespace millrace::inline messages
