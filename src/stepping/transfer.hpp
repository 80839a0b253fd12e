// Lines of fields on their way from one rank to another.
#pragma once

#include <vector>

#include "stepping/block.hpp"

namespace millrace {

// Some lines of one of the fields that are given to `send` or `receive`.
struct Patch {
  int field = 0;
  Range y, z;
};

// One end of a recurring message. Both ends list patches of the same shapes in the same order.
class Transfer {
 public:
  Transfer() = default;  // moves nothing
  Transfer(Team& team, Rank peer, Tag tag, const std::vector<Patch>& patches);

  void send(std::span<const View> fields) const;
  // Waits for the message, and renews the ghost cells of the lines that it fills.
  void receive(std::span<const View> fields) const;

 private:
  struct Line {
    int field;
    Index j, k;
  };

  Team* team_ = nullptr;
  Rank peer_;
  Tag tag_;
  std::vector<Line> lines_;
};

}  // namespace millrace
