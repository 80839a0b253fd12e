#include <gtest/gtest.h>

#include "flipped_bit.hpp"
#include "stepping/sheet_pool.hpp"

namespace millrace {
namespace {

// A long queue, whose sheets have been written and frozen.
class LongSheetQueue : public testing::Test {
 protected:
  static constexpr Index kPlanes = 12, kRows = 6, kCells = 20;

  LongSheetQueue() {
    pool_.set_shape(32, kRows);
    queue_.restart_at(0);
    for (Index j = 0; j < kPlanes; ++j) {
      queue_.add().line(1, 2)[3] = 1.0F + static_cast<float>(j);
      queue_.freeze_if_long();
    }
  }

  bool ends_sound() {
    queue_.release_below(kPlanes);
    return queue_.is_sound();
  }

  SheetPool<float> pool_{kPlanes};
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
  queue_.change(3, 1, [&] { queue_[3].line(1, 2)[3] *= 3; });
  queue_.thaw_from(8);
  queue_[9].line(0, 0)[0] = 5;
  queue_.freeze_if_long();
  EXPECT_TRUE(ends_sound());
}

TEST_F(LongSheetQueue, ALaterWriteDoesNotHideAFlip) {
  const FlippedBit flipped(queue_[3].line(1, 2)[3]);
  queue_.change(3, 1, [&] { queue_[3].line(1, 2)[3] = 0; });
  queue_.thaw_from(0);
  EXPECT_FALSE(ends_sound());
}

}  // namespace
}  // namespace millrace
