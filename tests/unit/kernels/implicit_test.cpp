#include "kernels/flow/implicit.hpp"

#include <gtest/gtest.h>

namespace millrace {
namespace {

// Which lines share a chunk with an excess depends on the vectors' width. And a value that is
// flushed to zero keeps its sign.
TEST(Implicit, ALineWithNoExcessHasTheSameBitsInAChunkThatHasOne) {
  const Patch patch{{0, 1}, {0, 9}, 16};
  const auto eliminated = [&](double link, float below, RowFlags flags) {
    BufferOf<float> space(kComponents * kSlotValues<float>);
    const auto sheet = [&](Index n) { return space.data() + n * 64 + 32 + kMargin; };
    const Stencil<float> still{sheet(0), sheet(0), sheet(0)}, next{sheet(1), sheet(2), sheet(3)};
    sheet(1)[0] = below;
    sheet(2)[0] = -0.0F;
    ImplicitRow row{{link, link}, {link, link}, 1, 1, 0.5};
    eliminate<float>(row.band_in_float, 0);
    const ImplicitRows rows{row, row, row};
    ByRow<RowFlags> fast;
    fast[0] = flags;
    RowFlags own = 0, own_below = 0;
    OwnBacks<float> backs{&own, sheet(4)};
    Ledger<float> ledger;
    eliminate_plane<float>({rows, next, patch}, {fast, still, still, still, {2, 0.25}},
                           {&rows, {&own_below, sheet(5)}}, backs, ledger);
    return bits_of(sheet(2)[0]);
  };
  for (const auto& [link, below] : {std::pair{0.0, 1.0F}, {0.0, -1.0F}, {1.0, -0.0F}})
    EXPECT_EQ(eliminated(link, below, 1), eliminated(link, below, 0)) << link << " " << below;
}

}  // namespace
}  // namespace millrace
