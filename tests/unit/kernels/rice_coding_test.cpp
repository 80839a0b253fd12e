#include "kernels/coding/rice_coding.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/vector_width.hpp"

namespace millrace {
namespace {

using Word = RiceCoder::Word;
using Plane = std::vector<Word>;
constexpr Index kGroup = RiceCoder::Streams::kLanes;

// Its vectors are no larger than the code, so that a sanitizer sees any read past that.
struct Code {
  Code(const std::vector<Plane>& planes, int vector_bits) : count(std::ssize(planes[0])) {
    RiceCoder coder(count);
    rows.resize(planes.size() * round_up(count, kGroup) + kGroup);
    bytes.resize(planes.size() * coder.most_bytes());
    RiceCoder::Streams streams = at_start();
    limit_vector_width(vector_bits);
    for (Plane plane : planes) {
      plane.resize(round_up(count, kGroup));
      const std::uint8_t* before = streams.next_byte;
      coder.write_plane(plane.data(), streams);
      EXPECT_LE(streams.next_byte - before, coder.most_bytes());
    }
    limit_vector_width(512);
    rows = {rows.data(), rows.data() + (streams.bits / streams.kWordBits + 1) * kGroup};
    bytes = {bytes.data(), streams.next_byte};
    rows.shrink_to_fit();
    bytes.shrink_to_fit();
  }

  RiceCoder::Streams at_start() {
    return {std::vector<std::uint8_t>(ceil_div(count, kGroup)), bytes.data(), rows.data(),
            std::ssize(rows) / kGroup - 1};
  }

  std::vector<Plane> read(std::size_t count_of_planes, int vector_bits) {
    RiceCoder coder(count);
    RiceCoder::Streams streams = at_start();
    std::vector planes(count_of_planes, Plane(round_up(count, kGroup)));
    limit_vector_width(vector_bits);
    for (Plane& plane : planes) {
      coder.read_plane(plane.data(), streams, bytes.data() + bytes.size());
      plane.resize(count);
    }
    limit_vector_width(512);
    return planes;
  }

  Index count;
  std::vector<Word> rows;
  std::vector<std::uint8_t> bytes;
};

// A plane has numbers of one size, of every size, or mostly zeros.
std::vector<Plane> random_planes(std::mt19937& random) {
  std::vector planes(1 + random() % 5, Plane(1 + random() % 300));
  for (Plane& plane : planes) {
    const auto kind = random() % 4, shift = random() % 32;
    for (Word& number : plane) {
      const auto drawn = static_cast<std::int32_t>(random()) >> (kind == 0 ? random() % 32 : shift);
      number = kind < 2 || (kind == 2 && random() % 16 == 0) ? drawn : 0;
    }
  }
  return planes;
}

TEST(RiceCoding, AnyNumbersComeBackFromOneCodeAtEveryVectorWidth) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const std::vector<Plane> planes = random_planes(random);
    Code code(planes, 64 << random() % 4);
    const Code widest(planes, 512);
    ASSERT_EQ(code.rows, widest.rows) << trial;
    ASSERT_EQ(code.bytes, widest.bytes) << trial;
    ASSERT_EQ(code.read(planes.size(), 64 << random() % 4), planes) << trial;
  }
}

TEST(RiceCoding, ADamagedCodeIsReadWithinItsBounds) {
  std::mt19937 random(2);
  for (int trial = 0; trial < 2000; ++trial) {
    const std::vector<Plane> planes = random_planes(random);
    Code code(planes, 512);
    for (std::uint8_t& byte : code.bytes)
      if (random() % (1 + trial % 50) == 0) byte = trial % 2 == 0 ? random() : 255;
    RiceCoder coder(code.count);
    RiceCoder::Streams streams = code.at_start();
    const std::uint8_t* const end = code.bytes.data() + code.bytes.size();
    Plane plane(round_up(code.count, kGroup));
    for (std::size_t n = 0; n < planes.size(); ++n) coder.read_plane(plane.data(), streams, end);
    ASSERT_LE(streams.next_byte, end) << trial;
  }
}

TEST(RiceCoding, NormalNumbersTakeWithinTwoFifthsOfABitOfTheirEntropy) {
  std::mt19937 random(3);
  for (const double deviation : {1.0, 3.0, 10.0, 100.0, 1400.0}) {
    std::vector planes(50, Plane(1200));
    for (Plane& plane : planes)
      for (Word& number : plane)
        number = std::lround(std::normal_distribution(0.0, deviation)(random));
    const Code code(planes, 512);
    const double bits = (32.0 * code.rows.size() + 8.0 * code.bytes.size()) / (50 * 1200);
    const double entropy = std::log2(2 * M_PI * M_E * (deviation * deviation + 1.0 / 12)) / 2;
    EXPECT_LT(bits, entropy + 0.4) << deviation;
  }
}

}  // namespace
}  // namespace millrace
