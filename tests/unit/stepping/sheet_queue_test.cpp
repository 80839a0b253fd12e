// A bit that flips in a sheet, between its writer and its last reader, is left over in the ledger.
#include <gtest/gtest.h>

#include <functional>

#include "flipped_bit.hpp"
#include "kernels/flow/delivery.hpp"
#include "stepping/implicit_solve.hpp"

namespace millrace {
namespace {

// A queue whose sheets have been written.
class WaitingSheets : public testing::Test {
 protected:
  static constexpr Index kPlanes = 12, kRows = 6, kCells = 20, kWidth = 32;
  static constexpr Range kAllRows = with_margins({0, kRows}, kMargin - 1);

  WaitingSheets() {
    pool_.shape_sheets(patch_);
    write({});
  }

  void write(const Box& retired) {
    queue_.release_all();
    queue_.begin({{0, kPlanes}, patch_, retired});
    for (Index j = 0; j < kPlanes; ++j) {
      for (int slot = 0; slot < kComponents; ++slot)
        clear_slot(queue_.take(j) + slot * kSlotValues<float>, patch_, ledger_);
      ledger_.add(cell(j, 1, 2, 3), 1.0F + static_cast<float>(j));
    }
  }
  const float& cell(Index j, int slot, Index row, Index i) const {
    return queue_[j][slot * kSlotValues<float> + patch_.place(row) + i];
  }
  bool ends_sound() {
    queue_.release_all();
    return ledger_.is_sound();
  }

  void change_w(Index j) {
    Spacing spacing;
    spacing.per_dy = 1;
    const float before = cell(j, kW, 2, 3);
    add_divergence_to_w(queue_[j], 1, queue_.around(7), spacing, patch_, ledger_);
    EXPECT_NE(cell(j, kW, 2, 3), before);
  }

  // All planes but the outer two, as one system of a band. `between` runs after its first half.
  void solve(
      const ByRow<RowFlags>& fast = {}, const std::function<void()>& between = [] {}) {
    ImplicitRow row;
    row.band_in_float = {.lower = 1, .upper = 1, .pivot = 0.4, .back = 0.4};
    const std::vector<ImplicitRows> rows(kPlanes, {row, row, row});
    ImplicitSolve<float> solve(pool_, ledger_, kPlanes, kAllRows.size());
    for (Index j = 1; j < kPlanes - 1; ++j)
      solve.eliminate({{1, j + 1}, queue_, rows, patch_},
                      {fast, queue_.around(j), queue_.around(j), queue_.around(j), {}});
    between();
    for (Index j = kPlanes - 2; j >= 1; --j)
      solve.substitute({{1, kPlanes - 1}, queue_, rows, patch_}, j);
  }

  // Writes them all anew, and has a kernel retire the tile's own rows of plane 3.
  void deliver_after(const std::function<void()>& before) {
    write({{3, 4}, own_.rows, {}});
    before();
    BufferOf<float> space((kRows + 1) * kWidth);
    const auto to = BasicView<float>::packed(space.data(), {{0, 1}, {0, kRows}, {0, kWidth}});
    std::array<CellSurvey, kRows> surveys;
    deliver_plane<float>(queue_.around(3), {}, {}, {}, own_, {{to, to, to}, to}, surveys.data(),
                         ledger_);
  }

  const Patch patch_{kAllRows, with_margins({0, kCells}, kMargin - 1), kWidth};
  const Patch own_{{0, kRows}, {0, kCells}, kWidth};
  Ledger<float> ledger_;
  SheetPool<float> pool_{2 * kPlanes, kComponents, kAllRows.size() * kWidth};
  SheetQueue<float> queue_{pool_, ledger_, kPlanes};
};

TEST_F(WaitingSheets, AFlipInTheFirstCellOfAMarginIsFound) {
  const FlippedBit flipped(cell(0, 0, 1 - kMargin, 1 - kMargin));
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, AFlipInTheLastCellOfAMarginIsFound) {
  const FlippedBit flipped(cell(kPlanes - 1, 2, kRows + kMargin - 1, kCells + kMargin - 1));
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, WritesAreNoFlips) {
  change_w(3);
  ledger_.change(&cell(9, 0, 0, 0), {0, 4}, [](float* line) { line[2] = 5; });
  mirror_slot(queue_[8], -1, queue_[9], patch_, ledger_);
  solve();
  EXPECT_TRUE(ends_sound());
}

TEST_F(WaitingSheets, ALaterWriteDoesNotHideAFlip) {
  const FlippedBit flipped(cell(3, kW, 2, 3));
  change_w(3);
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, AChangeOfALineDoesNotHideAFlip) {
  const FlippedBit flipped(cell(3, 1, 2, 3));
  ledger_.change(&cell(3, 1, 2, 0), {0, 4}, [](float* line) { line[3] = 5; });
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, ASolveDoesNotHideAFlip) {
  const FlippedBit flipped(cell(3, 1, 2, 3));
  solve();
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, AChangeOfABackThatWaitsIsFound) {
  ByRow<RowFlags> fast;
  fast[0] = 2;
  solve(fast);
  EXPECT_TRUE(ends_sound());
  write({});
  const Sheet<float> backs = pool_.take();  // and so the next to be taken
  pool_.give_back(backs);
  solve(fast, [&] { const_cast<float*>(backs)[pool_.to_first()] += 1; });
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, AFlipInTheSolutionIsFound) {
  solve();
  const FlippedBit flipped(cell(3, 1, 2, 3));
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, RowsThatAKernelRetiresAreCheckedThen) {
  std::optional<FlippedBit> flipped;
  deliver_after([&] { flipped.emplace(cell(3, 1, 2, kCells + 1)); });
  flipped.reset();
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, RowsThatAKernelHasRetiredAreNotCheckedAgain) {
  deliver_after([] {});
  const FlippedBit flipped(cell(3, 1, 2, 3));
  EXPECT_TRUE(ends_sound());
}

TEST_F(WaitingSheets, AFlipBesideWhatAKernelHasRetiredIsFound) {
  deliver_after([] {});
  const FlippedBit flipped(cell(3, 2, kRows, 0));
  EXPECT_FALSE(ends_sound());
}

TEST_F(WaitingSheets, APinnedSheetIsKeptAndCheckedAfterItsLastKernel) {
  for (const bool flips : {false, true}) {
    deliver_after([] {});
    queue_.pin(3, own_);
    queue_.release_all();
    std::optional<FlippedBit> flipped;
    if (flips) flipped.emplace(cell(3, 1, 2, 3));
    queue_.unpin(3, own_);
    EXPECT_EQ(queue_[3], nullptr);
    EXPECT_EQ(ledger_.is_sound(), !flips);
  }
}

}  // namespace
}  // namespace millrace
