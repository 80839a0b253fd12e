// Lines of fields on their way from one rank to another, coded without loss.
#pragma once

#include <vector>

#include "kernels/flow/line_coding.hpp"
#include "stepping/block.hpp"

namespace millrace {

struct Cargo {
  std::span<const View> fields;
  // Fields like them, of which both ends hold the lines in question with the same bits. They make
  // the message shorter. There may be none, and any may be an empty view.
  std::span<const View> references;
};

// Some lines of one of the cargo's fields: one thick in y, or in z.
struct Patch {
  int field = 0;
  Range y, z;
};

// One end of a recurring message. Both ends list patches of the same shapes in the same order.
class Transfer {
 public:
  Transfer() = default;  // moves nothing
  Transfer(const Block& block, Rank peer, Tag tag, const std::vector<Patch>& patches);

  void send(Cargo cargo) const;
  // Waits for the message, and renews the ghost cells of the lines that it fills.
  void receive(Cargo cargo) const;

 private:
  LineRun lines_of(const Patch& run, Cargo cargo) const;
  Index head() const;

  const Block* block_ = nullptr;
  Rank peer_;
  Tag tag_;
  std::vector<Patch> runs_;  // coded separately, so that threads can share them
  std::vector<Index> room_;  // where each run's code starts if all are as long as can be; the end
  std::vector<double> zeros_;
};

}  // namespace millrace
