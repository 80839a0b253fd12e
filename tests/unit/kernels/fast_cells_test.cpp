#include "kernels/flow/fast_cells.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/vector_width.hpp"

namespace millrace {
namespace {

// Planes of random sixteenths, so that a room is exact however it is worked out. What lies beside
// the cells is not a number.
template <class Real>
class RandomPlanes {
 public:
  static constexpr Index kPlanes = 6;
  static constexpr double kLimit = 1;
  static constexpr RoomWeights kRoom{2, 0.25, {1, 2}, {{{0.25, 0}, {0.25, 0}, {0.25, 0}}}};

  RandomPlanes(Index cells, Index margin)
      : patch{with_margins({0, 12}, margin), with_margins({0, cells}, margin),
              round_up(cells + 2 * kMargin + 1, chunk_values<Real>())} {
    std::ranges::fill(values_.span(), NAN);
    std::mt19937 random(cells);
    std::normal_distribution<> normal;
    constexpr std::array kSpreads{4, 6, 3};
    for (Index j = 0; j < kPlanes; ++j)
      for (int c = 0; c < kComponents; ++c)
        for (Index k = patch.rows.begin - 1; k <= patch.rows.end; ++k)
          for (Index i = patch.cells.begin - 1; i <= patch.cells.end; ++i)
            line(j, c, k)[i] = static_cast<Real>(std::round(kSpreads[c] * normal(random)) / 16);
  }

  Real* plane(Index j) {
    return &values_[j * kComponents * kSlotValues<Real> + patch.place(kMargin + 2) + kMargin];
  }
  Real* line(Index j, int c, Index k) { return plane(j) + c * kSlotValues<Real> + patch.place(k); }

  ByRow<RowFlags> fast_above(Index j) {
    ByRow<RowFlags> flags;
    for (Index k = patch.rows.begin - 1; k < patch.rows.end; ++k) {
      for (Index i = patch.cells.begin - 1; i < patch.cells.end; ++i) {
        const double limit = kLimit * std::min(room(j, k, i), room(j + 1, k, i));
        if (std::abs(line(j + 1, kV, k)[i]) <= limit) continue;
        for (const Index row : {k, k + 1})
          for (const Index cell : {i, i + 1})
            flags[row] |= RowFlags{1} << (cell + kMargin) / chunk_values<Real>();
      }
    }
    return flags;
  }

  const Patch patch;

 private:
  double room(Index j, Index k, Index i) {
    const Real *u = line(j, kU, k) + i, *w = line(j, kW, k) + i;
    return std::clamp(kRoom.most -
                          kRoom.per_length.u * std::abs((u[0] + u[1]) / 2 + kRoom.means[1].u) -
                          kRoom.per_length.w * std::abs(w[0] + w[patch.width]) / 2,
                      kRoom.least, 1.0);
  }

  BufferOf<Real> values_{kPlanes * kComponents * kSlotValues<Real>};
};

template <class Real>
void expect_plain_flags(Index cells, Index margin) {
  RandomPlanes<Real> planes(cells, margin);
  FaceSearch<Real> known;
  known.begin_tile(planes.patch);
  Index flagged = 0;
  for (Index j = 0; j + 1 < RandomPlanes<Real>::kPlanes; ++j) {
    ByRow<RowFlags> found;
    const bool any = flag_fast_cells<Real>({{}, planes.plane(j), planes.plane(j + 1)},
                                           RandomPlanes<Real>::kLimit, RandomPlanes<Real>::kRoom,
                                           planes.patch, known, found);
    const Index before = flagged;
    const ByRow<RowFlags> expected = planes.fast_above(j);
    for (Index k = planes.patch.rows.begin; k < planes.patch.rows.end; ++k) {
      EXPECT_EQ(found[k], expected[k]);
      flagged += std::popcount(expected[k]);
    }
    EXPECT_EQ(any, flagged > before);
  }
  EXPECT_GT(flagged, 0);
}

TEST(FastCells, AreThoseOfAPlainSearchAtAnyVectorWidth) {
  for (const int bits : {64, 128, 256, 512}) {
    limit_vector_width(bits);
    for (const Index cells : {9, 16, 43, 249}) {
      for (const Index margin : {0, 1, 2}) {
        SCOPED_TRACE(testing::Message() << bits << " bits, " << cells << " cells, " << margin);
        expect_plain_flags<float>(cells, margin);
        expect_plain_flags<double>(cells, margin);
      }
    }
  }
}

}  // namespace
}  // namespace millrace
