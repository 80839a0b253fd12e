// A second prediction for a float halo: what the first one missed in the last message with the same
// plane tells much of what it will miss now.
//
// A miss is foretold by five *clues*: the last message's misses in its cell and the two beside it,
// and both messages' misses in the cell below. The sender fits their weights now and then, and
// those travel. So both ends must have seen the same messages, which their `digest`s confirm. The
// ghosts do not depend on what those were.
#pragma once

#include "base/buffer.hpp"
#include "kernels/coding/ghost_plan.hpp"

namespace millrace::inline kernels {

// The misses of each plane's last message in one direction, in 16 bits each, with their sum.
class PastMisses {
 public:
  static constexpr Index kBytesOfMiss = 2;

  PastMisses() = default;
  PastMisses(const GhostPlan& plan, Index planes);

  void forget();

  float* of_plane(Index j) { return &words_[j * pitch_]; }
  std::uint32_t& sum(Index j) { return sums_[j]; }
  Index pitch() const { return pitch_; }

 private:
  Index pitch_ = 0;
  BufferOf<float> words_;  // only their bits count
  std::vector<std::uint32_t> sums_;
};

// One end's state, for one message at a time.
struct GhostRecall {
  static constexpr int kClues = 5;

  // The groups of misses whose middles are in one line.
  struct Run {
    Range cells;
    Index first = 0;  // of that line's cells
    int field = 0;
    float coarseness = 1;
    std::array<float, kClues> weights{};
    // Sums of the products of each clue with itself, the later ones and the miss.
    std::array<float, kClues*(kClues + 3) / 2> products{};
  };

  GhostRecall() = default;
  GhostRecall(const GhostPlan& plan, PastMisses& past);

  void begin();
  // Whether the next plane has new weights, which `encode` finds and `decode` must be given.
  bool is_due() const;
  // Each turns a plane's misses into what is left of them, or back. It throws WrongBits if that
  // plane's past misses have changed in memory. `quanta` are those of the fields.
  void encode(std::uint32_t* misses, Index j, std::span<const float> quanta);
  void decode(std::uint32_t* misses, Index j, std::span<const float> quanta);

  Index cells = 0;
  PastMisses* past = nullptr;
  std::vector<Run> runs;
  std::vector<std::int8_t> weights;  // for each run and clue
  // Misses, times their quanta, after a vector of zeros. Those of `now` replace the plane below's.
  BufferOf<float> now, last, last_below;
  Index planes_done = 0;
  // Of the sums of this message's planes in `past`, before and after. Both ends must find the same.
  std::uint32_t digest = 0;
};

}  // namespace millrace::inline kernels
