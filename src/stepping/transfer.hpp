// Lines of fields on their way from one rank to another, coded without loss.
#pragma once

#include <vector>

#include "stepping/block.hpp"

namespace millrace::inline stepping {

// The fields whose lines travel.
using Cargo = std::span<const View>;

// Some lines of one of the cargo's fields: one thick in y, or in z.
struct Patch {
  int field = 0;
  Range y, z;
};

// One end of a recurring message. Both ends list patches of the same shapes in the same order.
// A line that several transfers carry must be received in the order in which it was sent.
class Transfer {
 public:
  Transfer() = default;  // moves nothing
  Transfer(const Block& block, Rank peer, Tag tag, const std::vector<Patch>& patches);

  void send(Cargo cargo) const;
  // Waits for the message, and renews the ghost cells of the lines that it fills.
  void receive(Cargo cargo) const;

 private:
  LineRun lines_of(Index run, Cargo cargo) const;
  Index head() const;

  const Block* block_ = nullptr;
  Rank peer_;
  Tag tag_;
  std::vector<Patch> runs_;  // coded separately, so that threads can share them
  std::vector<Index> room_;  // where each run's code starts if all are as long as can be; the end
  std::vector<LineHistory*> histories_;
  std::vector<Index> first_lines_;  // of each run, in `histories_`
};

}  // namespace millrace::inline stepping
