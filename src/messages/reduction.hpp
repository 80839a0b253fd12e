// Sums and maxima over the pencils in line along x, or over the whole job, computed in the
// background.
#pragma once

#include <memory>
#include <span>

#include "messages/team.hpp"

namespace millrace::inline messages {

// Values are combined along a tree that depends only on the layout, so the bits are fixed. The
// tree makes progress without the stepping thread. Rounds may overlap, and finish in order.
class Reduction {
 public:
  enum class Over { along_x, job };
  enum class To { all, first };  // `first`: only the line's first rank, or rank 0, gets the result

  // The first `sums` values are added; of the `maxima` after them the largest is kept, and a NaN
  // beats any number. Takes tags, so every rank constructs it at the same point.
  Reduction(Team& team, Over over, To to, Index sums, Index maxima);
  Reduction(Reduction&&) noexcept = default;

  // Contributes to the next round, and returns at once.
  void start(std::span<const double> values);
  // Waits for the oldest unfinished round. On a rank that gets no result it returns at once, and
  // leaves `result` alone.
  void finish(std::span<double> result);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Returns once every rank has called it. It takes tags, so it is for setting up, not for steps.
void barrier(Team& team);

// Returns once every rank has called it, after which this rank may close its mesh and harm nobody.
void part_company(Team& team);

}  // namespace millrace::inline messages
