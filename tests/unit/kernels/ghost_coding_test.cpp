#include "kernels/coding/ghost_coding.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/vector_width.hpp"
#include "base/wrong_bits.hpp"

namespace millrace {
namespace {

// The ghosts of u, v, w and p on one side of a block.
template <class Real>
struct Ghosts {
  template <class Value>
  Ghosts(const Box& block, Side given, Index depth, Value value) : side(given) {
    for (int n = 0; n < 4; ++n) {
      const auto part = [&](Range own, Index towards, int axis) -> Range {
        if (towards == 0) return own;
        return towards < 0 ? Range{-depth, 0}
                           : Range{own.end, own.end + depth + (n == axis ? 1 : 0)};
      };
      boxes[n] = {block.y, part(block.z, side.z, kW), part(block.x, side.x, kU)};
      values[n].resize(boxes[n].size() + 3);  // as far as `encode` reads
    }
    for_each_cell([&](int n, Index j, Index k, Index i) {
      view(n)(j, k, i) = static_cast<Real>(value(n, j, k, i));
    });
  }

  template <class Visit>
  void for_each_cell(const Visit& visit) const {
    for (int n = 0; n < 4; ++n)
      for (Index j = boxes[n].y.begin; j < boxes[n].y.end; ++j)
        for (Index k = boxes[n].z.begin; k < boxes[n].z.end; ++k)
          for (Index i = boxes[n].x.begin; i < boxes[n].x.end; ++i) visit(n, j, k, i);
  }
  BasicView<Real> view(int n) { return BasicView<Real>::packed(values[n].data(), boxes[n]); }

  Rounding rounding() const {
    if (side.x == 0) return {{bits, bits - 3, bits - 7, bits - 9}};
    return {{bits, bits - 2, bits - 5, bits - 8}};
  }

  Side side;
  int bits = GhostCoder<Real>::kMostBits;
  std::array<Box, 4> boxes;
  std::array<std::vector<Real>, 4> values;
  Index bytes = 0;  // that they took to arrive
  bool is_agreed = true;
};

// Both ends of the messages in one direction.
template <class Real>
struct Link {
  explicit Link(const Ghosts<Real>& like)
      : plan(like.boxes, like.side, std::vector(4, like.rounding()), kVectorValues<Real>),
        of_sender(plan, like.boxes[0].y.end),
        of_receiver(plan, like.boxes[0].y.end) {}

  Ghosts<Real> send(Ghosts<Real> ghosts, int sender_bits = 512, int receiver_bits = 512,
                    Index chunks = 1) {
    const Grid grid{1, 1, 8, 8, tanh_faces(32, 2.5)};  // with planes of every shape
    Ghosts<Real> arrived = ghosts;
    arrived.for_each_cell(
        [&](int n, Index j, Index k, Index i) { arrived.view(n)(j, k, i) = NAN; });
    for (Index chunk = 0; chunk < chunks; ++chunk) {
      const Range y = ghosts.boxes[0].y.part(chunk, chunks);
      const auto pass = [&](GhostCoder<Real>& coder, auto method, Ghosts<Real>& cells, int bits) {
        limit_vector_width(bits);
        const std::array views{cells.view(0), cells.view(1), cells.view(2), cells.view(3)};
        for (Index j = y.begin; j < y.end; ++j) (coder.*method)(views, j, {grid, j});
      };
      std::vector<std::uint8_t> code(sender.most_bytes(y.size()));
      sender.begin_encoding(code, y.size());
      pass(sender, &GhostCoder<Real>::encode, ghosts, sender_bits);
      code.resize(sender.finish_encoding());
      code.shrink_to_fit();
      arrived.bytes += std::ssize(code);
      receiver.begin_decoding(code);
      pass(receiver, &GhostCoder<Real>::decode, arrived, receiver_bits);
      arrived.is_agreed &= receiver.agrees_with_sender();
    }
    limit_vector_width(512);
    return arrived;
  }

  GhostPlan plan;
  PastMisses of_sender, of_receiver;
  GhostCoder<Real> sender{plan, of_sender}, receiver{plan, of_receiver};
};

template <class Real>
Ghosts<Real> send(const Ghosts<Real>& ghosts, int sender_bits = 512, int receiver_bits = 512) {
  return Link(ghosts).send(ghosts, sender_bits, receiver_bits);
}

// Layers of cells between this one and the block.
Index layer_of(const Box& block, Index k, Index i) {
  return std::max({k - block.z.end, -1 - k, i - block.x.end, -1 - i});
}

template <class Real>
class GhostCoding : public testing::Test {};
using Precisions = testing::Types<double, float>;
TYPED_TEST_SUITE(GhostCoding, Precisions);

TYPED_TEST(GhostCoding, AnyValuesArriveWithinTheirLayersQuantumHoweverTheyAreSent) {
  using Real = TypeParam;
  std::mt19937 random(1);
  const auto draw = [&](Index least, Index most) {
    return least + static_cast<Index>(random() % (most - least + 1));
  };
  for (int trial = 0; trial < 300; ++trial) {
    const Box block{{0, draw(3, 12)}, {0, draw(1, 40)}, {0, draw(1, 40)}};
    const Index direction = (trial % 8 + 5) % 9;
    // Each field has a size of its own, which grows or falls from plane to plane.
    const std::array exponents{draw(-70, 70), draw(-70, 70), draw(-70, 70), draw(-70, 70)};
    const Index growth = draw(-2, 2);
    const auto size = [&](int n, Index j) {
      return std::ldexp(1.0, static_cast<int>(exponents[n] + growth * j));
    };
    Ghosts<Real> sent(block, {direction % 3 - 1, direction / 3 - 1}, draw(1, 3),
                      [&](int n, Index j, Index, Index) {
                        return size(n, j) * std::uniform_real_distribution(-0.99, 0.99)(random);
                      });
    sent.bits -= static_cast<int>(draw(0, 5));
    // Messages before it may be much like it, or of a wholly other size.
    Link link(sent);
    for (Index earlier = draw(0, 3); earlier > 0; --earlier) {
      Ghosts<Real> other = sent;
      const int exponent = draw(0, 1) == 0 ? 0 : static_cast<int>(draw(-60, 60));
      for (std::vector<Real>& values : other.values)
        for (Real& value : values) value = std::ldexp(value * draw(90, 110) / 100, exponent);
      const auto got = link.send(other, 64 << draw(0, 3), 64 << draw(0, 3), draw(1, 3));
      ASSERT_EQ(got.values, send(other).values) << trial;
    }
    Ghosts<Real> arrived = link.send(sent, 64 << draw(0, 3), 64 << draw(0, 3), draw(1, 3));
    ASSERT_EQ(arrived.values, send(sent).values) << trial;
    ASSERT_TRUE(arrived.is_agreed) << trial;
    const double of_first_layer = std::ldexp(1.0, -sent.bits - 1);
    double worst = 0;
    sent.for_each_cell([&](int n, Index j, Index k, Index i) {
      const double allowed =
          size(n, j) * of_first_layer * std::array{1, 8, 128, 512}[layer_of(block, k, i)];
      const double error = std::abs(arrived.view(n)(j, k, i) - sent.view(n)(j, k, i));
      worst = std::isnan(error) ? INFINITY : std::max(worst, error / allowed);
    });
    ASSERT_LE(worst, 1) << trial;
  }
}

TYPED_TEST(GhostCoding, AnOutlandishPlaneSpoilsNoOther) {
  using Real = TypeParam;
  using Limits = std::numeric_limits<Real>;
  for (const Real odd :
       {Real{0}, Limits::denorm_min(), Limits::min(), Limits::max() / 65536, Limits::max() / 4,
        Limits::max(), Limits::infinity(), Limits::quiet_NaN()}) {
    Ghosts<Real> sent({{0, 12}, {0, 20}, {0, 20}}, {1, 0}, 3,
                      [&](int n, Index j, Index k, Index i) {
                        return (j == 2 ? odd : 1) * ((n + j + k + i) % 3 == 0 ? 1 : -1);
                      });
    Ghosts<Real> arrived = send(sent, 512, 64);
    Index spoilt = 0;
    sent.for_each_cell([&](int n, Index j, Index k, Index i) {
      const Real value = arrived.view(n)(j, k, i);
      spoilt += (j == 2 ? std::isfinite(value) : value == sent.view(n)(j, k, i)) ? 0 : 1;
    });
    EXPECT_EQ(spoilt, 0) << odd;
    EXPECT_TRUE(arrived.is_agreed) << odd;
  }
}

TYPED_TEST(GhostCoding, AFluidAtRestTakesUnderABitAValue) {
  const Ghosts<TypeParam> zero({{0, 16}, {0, 96}, {0, 96}}, {-1, 0}, 3,
                               [](int, Index, Index, Index) { return 0; });
  const Ghosts<TypeParam> arrived = send(zero);
  EXPECT_EQ(arrived.values, zero.values);
  EXPECT_LT(8 * arrived.bytes, 4 * zero.boxes[0].size());
}

// Noise that is carried along x by one cell in each message.
Ghosts<float> drifting_noise(Index time) {
  Ghosts<float> ghosts({{0, 32}, {0, 96}, {0, 96}}, {0, -1}, 3,
                       [&](int n, Index j, Index k, Index i) {
                         std::mt19937 random(((n * 32 + j) * 4 - k) * 200 + i - time);
                         return std::uniform_real_distribution(-0.99, 0.99)(random);
                       });
  ghosts.bits = 19;
  return ghosts;
}

TEST(GhostRecall, WhatTheLastMessageHeldCostsLess) {
  Link link(drifting_noise(0));
  const Index first = link.send(drifting_noise(0)).bytes;
  EXPECT_LT(link.send(drifting_noise(1)).bytes, 0.85 * first);
}

// Its own sum is no help, since each end's is right for what it holds.
TEST(GhostRecall, TheReceiverNoticesAnotherPastInAnyPlane) {
  std::mt19937 random(3);
  const Ghosts<float> ghosts = drifting_noise(0);
  for (Index j = 0; j < 32; ++j) {
    Link link(ghosts);
    link.send(ghosts);
    PastMisses& past = j % 2 == 0 ? link.of_sender : link.of_receiver;
    float& word = past.of_plane(j)[random() % past.pitch()];
    const auto before = std::bit_cast<std::uint32_t>(word), after = before ^ 1U << j;
    word = std::bit_cast<float>(after);
    past.sum(j) += after - before;
    EXPECT_FALSE(link.send(ghosts, 512, 512, 1 + j % 3).is_agreed) << j;
  }
}

TEST(GhostRecall, EitherEndNoticesAnyFlipInWhatItKeeps) {
  std::mt19937 random(2);
  const Ghosts<float> ghosts = drifting_noise(0);
  for (int trial = 0; trial < 100; ++trial) {
    Link link(ghosts);
    link.send(ghosts);
    PastMisses& past = trial % 2 == 0 ? link.of_sender : link.of_receiver;
    float& word = past.of_plane(random() % 32)[random() % past.pitch()];
    word = std::bit_cast<float>(std::bit_cast<std::uint32_t>(word) ^ 1U << random() % 32);
    EXPECT_THROW(link.send(ghosts), WrongBits) << trial;
  }
}

}  // namespace
}  // namespace millrace
