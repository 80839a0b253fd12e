#include <gtest/gtest.h>

#include <functional>

#include "flipped_bit.hpp"
#include "kernels/flow/slots.hpp"
#include "stepping/implicit_solve.hpp"

namespace millrace {
namespace {

TEST(SheetQueue, AFlipInItsOnlySheetIsFound) {
  SheetPool<float> pool(1);
  SheetQueue<float> queue(pool, 1);
  pool.set_pitch(32);
  queue.restart_at(0, {{0, 6}, {0, 20}, 32});
  const float& cell = queue.add().line(1, 2)[3];
  queue.freeze();
  const FlippedBit flipped(cell);
  queue.release_below(1);
  EXPECT_FALSE(queue.is_sound());
}

// A long queue, whose sheets have been written and frozen.
class LongSheetQueue : public testing::Test {
 protected:
  static constexpr Index kPlanes = 12, kRows = 6, kCells = 20;
  static constexpr Patch kPatch{with_margins({0, kRows}, kMargin - 1),
                                with_margins({0, kCells}, kMargin - 1), 32};

  LongSheetQueue() {
    pool_.set_pitch(kPatch.pitch);
    queue_.restart_at(0, kPatch);
    for (Index j = 0; j < kPlanes; ++j) {
      queue_.add().line(1, 2)[3] = 1.0F + static_cast<float>(j);
      queue_.freeze();
    }
  }

  bool ends_sound() {
    queue_.release_below(kPlanes);
    return queue_.is_sound();
  }

  // Changes slot 1 of plane j.
  void relax(Index j) {
    Spacing spacing;
    spacing.per_dy = 1;
    const float before = queue_[j].line(1, 2)[3];
    queue_.add_growth(j, add_divergence(queue_[j].slots[1], 1, queue_.around(7), spacing, kPatch));
    EXPECT_NE(queue_[j].line(1, 2)[3], before);
  }

  // All planes but the outer two, as one system of a band. `between` runs after its first half.
  // Returns whether the solve was sound.
  bool solve(
      const CellFlags& fast = {}, const std::function<void()>& between = [] {}) {
    ImplicitRow row;
    row.band_in_float = {.lower = 1, .upper = 1, .pivot = 0.4, .back = 0.4};
    const std::vector<ImplicitRows> rows(kPlanes, {row, row, row});
    ImplicitSolve<float> solve(pool_, kPlanes);
    for (Index j = 1; j < kPlanes - 1; ++j)
      solve.eliminate({{1, j + 1}, queue_, rows, kPatch},
                      {fast, queue_.around(j), queue_.around(j), queue_.around(j)});
    between();
    for (Index j = kPlanes - 2; j >= 1; --j)
      solve.substitute({{1, kPlanes - 1}, queue_, rows, kPatch}, j);
    return solve.is_sound();
  }

  SheetPool<float> pool_{kPlanes + 1};
  SheetQueue<float> queue_{pool_, kPlanes};
};

TEST_F(LongSheetQueue, AFlipInTheFirstCellOfItsMarginIsFound) {
  const FlippedBit flipped(queue_[0].line(0, 1 - kMargin)[1 - kMargin]);
  EXPECT_FALSE(ends_sound());
}

TEST_F(LongSheetQueue, AFlipInTheLastCellOfItsMarginIsFound) {
  const FlippedBit flipped(queue_[kPlanes - 1].line(2, kRows + kMargin - 1)[kCells + kMargin - 1]);
  EXPECT_FALSE(ends_sound());
}

TEST_F(LongSheetQueue, WritesThatItIsToldOfAreNoFlips) {
  relax(3);
  queue_.set_live(9, false);
  queue_[9].line(0, 0)[0] = 5;
  queue_.set_live(9, true);
  solve();
  EXPECT_TRUE(ends_sound());
}

TEST_F(LongSheetQueue, ALaterWriteDoesNotHideAFlip) {
  const FlippedBit flipped(queue_[3].line(1, 2)[3]);
  relax(3);
  EXPECT_FALSE(ends_sound());
}

TEST_F(LongSheetQueue, ASolveDoesNotHideAFlip) {
  const FlippedBit flipped(queue_[3].line(1, 2)[3]);
  solve();
  EXPECT_FALSE(ends_sound());
}

TEST_F(LongSheetQueue, AChangeOfABackThatWaitsIsFound) {
  CellFlags fast;
  fast.set(CellFlags::kOrigin + 2);
  float* const backs = pool_.take_space().data();  // the only free sheet
  pool_.give_back(backs);
  EXPECT_TRUE(solve(fast));
  EXPECT_FALSE(solve(fast, [&] { *backs += 1; }));
}

TEST_F(LongSheetQueue, AFlipInTheSolutionIsFound) {
  solve();
  const FlippedBit flipped(queue_[3].line(1, 2)[3]);
  EXPECT_FALSE(ends_sound());
}

TEST_F(LongSheetQueue, ASheetThatIsThawedIsCheckedThen) {
  const FlippedBit flipped(queue_[3].line(1, 2)[3]);
  queue_.thaw(3);
  EXPECT_FALSE(ends_sound());
}

TEST_F(LongSheetQueue, ASheetThatWasThawedIsNotCheckedAgain) {
  queue_.thaw(3);
  queue_.thaw(3);
  queue_[3].line(1, 2)[3] = 0;
  EXPECT_TRUE(ends_sound());
}

TEST_F(LongSheetQueue, AFlipBesideWhatAKernelHasSummedIsFound) {
  const auto thaw = [&](Index j) {
    queue_.thaw(j, {{32, 96}, bit_sum(queue_[j].line(0, 1), 64, kComponents, kSlotValues<float>)});
  };
  thaw(2);
  const FlippedBit flipped(queue_[3].line(2, 3)[0]);
  thaw(3);
  EXPECT_FALSE(ends_sound());
}

}  // namespace
}  // namespace millrace
