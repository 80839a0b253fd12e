#include "kernels/coding/exact_coding.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <cfenv>
#include <cstring>
#include <functional>
#include <random>

#include "base/bit_sum.hpp"
#include "base/bytes.hpp"
#include "base/vector_width.hpp"

namespace millrace::inline kernels {
namespace {

using Words = std::vector<BrickCoder::Word>;

// It has no margin, so a sanitizer sees any read past its end.
template <class Real>
struct Cells {
  using Fill = std::function<Real(Index j, Index k, Index i)>;

  Cells(const Box& given, const Fill& fill) : box(given) {
    values.reserve(box.size());
    for (Index j = box.y.begin; j < box.y.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k)
        for (Index i = box.x.begin; i < box.x.end; ++i) values.push_back(fill(j, k, i));
  }

  Words encode(BrickCoder& coder) const {
    const BrickCoder::Code code =
        coder.encode(BasicView<const Real>::packed(values.data(), box), box);
    return {code.begin(), code.end()};
  }
  AnyConstView decode(BrickCoder& coder, const Words& code) const {
    return coder.decode(code, box, std::is_same_v<Real, float>);
  }
  bool has_bits_of(const AnyConstView& other) const {
    return std::memcmp(std::get<BasicView<const Real>>(other).first, values.data(),
                       values.size() * sizeof(Real)) == 0;
  }

  Box box;
  std::vector<Real> values;
};

// Of both signs and many sizes, with all its bits in use, and the same on every machine.
template <class Real>
Real smooth(Index j, Index k, Index i) {
  const auto wave = [](Index n, double period) {
    const double phase = static_cast<double>(n) / period;
    return phase * (1 - phase) * (1.7 - phase);
  };
  return static_cast<Real>(wave(j, 9.1) + wave(k, 13.3) * wave(i + j, 31.7));
}

template <class Real>
std::vector<typename Cells<Real>::Fill> awkward_fills(std::mt19937_64& random) {
  using Limits = std::numeric_limits<Real>;
  using Bits = BitSum<Real>;
  const auto noise = [&random](Index, Index, Index) {
    return std::bit_cast<Real>(static_cast<Bits>(random()));
  };
  const auto scaled = [](int exponent) {
    return [=](Index j, Index k, Index i) { return std::ldexp(smooth<Real>(j, k, i), exponent); };
  };
  std::vector<typename Cells<Real>::Fill> fills{
      smooth<Real>,
      noise,
      scaled(Limits::min_exponent - 3),
      scaled(Limits::min_exponent + 20),
      scaled(Limits::max_exponent - 8),
      [&random](Index j, Index k, Index i) {
        return std::ldexp(smooth<Real>(j, k, i), -static_cast<int>(random() % 40));
      }};
  for (const Real odd : {Real{0}, -Real{0}, Limits::quiet_NaN(), -Limits::signaling_NaN(),
                         Limits::infinity(), -Limits::infinity(), Limits::denorm_min(),
                         -Limits::min(), Limits::max(), std::bit_cast<Real>(~Bits{0})}) {
    fills.push_back([odd](Index, Index, Index) { return odd; });
    fills.push_back([odd, &random](Index j, Index k, Index i) {
      return random() % 50 == 0 ? odd : smooth<Real>(j, k, i);
    });
    fills.push_back([odd, &random](Index, Index, Index) { return random() % 9 == 0 ? odd : 0; });
  }
  return fills;
}

template <class Real>
class ExactCoding : public testing::Test {
  void TearDown() override { limit_vector_width(512); }
};
using Precisions = testing::Types<float, double>;
TYPED_TEST_SUITE(ExactCoding, Precisions);

TYPED_TEST(ExactCoding, AnyBitsComeBackFromTheSameCodeAtEveryWidth) {
  std::mt19937_64 random(5);
  BrickCoder encoder, decoder;
  const auto range = [&](Index most) {
    const auto begin = static_cast<Index>(random() % 4);
    return Range{begin, begin + 1 + static_cast<Index>(random() % most)};
  };
  Index shorter = 0, trials = 0;
  for (const auto& fill : awkward_fills<TypeParam>(random)) {
    for (int shape = 0; shape < 6; ++shape, ++trials) {
      const Cells<TypeParam> cells({range(Bricks::kPlanes), range(14), range(50)}, fill);
      const Words code = cells.encode(encoder);
      const Index most = BrickCoder::most_words(cells.box, sizeof(TypeParam) == 4);
      ASSERT_LE(std::ssize(code), most);
      shorter += std::ssize(code) < most ? 1 : 0;
      for (const int bits : {64, 128, 256, 512}) {
        SCOPED_TRACE(testing::Message() << "trial " << trials << ", " << bits << " bits");
        limit_vector_width(bits);
        ASSERT_EQ(cells.encode(encoder), code);
        const AnyConstView decoded = cells.decode(decoder, code);
        ASSERT_TRUE(cells.has_bits_of(decoded));
        ASSERT_TRUE(BrickCoder::is_code_of(code, decoded));
      }
    }
  }
  EXPECT_GT(shorter, trials / 2);
}

TYPED_TEST(ExactCoding, TheCodeDoesNotDependOnHowItsThreadRounds) {
  const Cells<TypeParam> cells({{0, 8}, {0, 20}, {0, 40}}, smooth<TypeParam>);
  BrickCoder coder;
  const Words usual = cells.encode(coder);
  std::fesetround(FE_TOWARDZERO);
  EXPECT_TRUE(cells.encode(coder) == usual);
  EXPECT_TRUE(cells.has_bits_of(cells.decode(coder, usual)));
  std::fesetround(FE_TONEAREST);
}

TYPED_TEST(ExactCoding, ADamagedCodeGivesTheRightValuesOrIsFoundOut) {
  std::mt19937_64 random(6);
  BrickCoder coder;
  const Cells<TypeParam> cells({{0, 5}, {0, 7}, {0, 21}}, smooth<TypeParam>);
  const Words sound = cells.encode(coder);
  const auto expect_right_or_found = [&](const Words& code) {
    const AnyConstView decoded = cells.decode(coder, code);
    EXPECT_TRUE(cells.has_bits_of(decoded) || !BrickCoder::is_code_of(code, decoded));
  };
  for (std::size_t bit = 0; bit < 32 * sound.size(); ++bit) {
    Words code = sound;
    code[bit / 32] ^= 1U << bit % 32;
    expect_right_or_found(code);
  }
  for (const int bits : {256, 512}) {
    limit_vector_width(bits);
    for (std::size_t size = 0; size < 3 * sound.size(); ++size) {
      Words code(size);
      std::ranges::generate(code, std::ref(random));
      expect_right_or_found(code);
      std::copy_n(sound.begin(), std::min(size, sound.size()), code.begin());
      expect_right_or_found(code);
    }
  }
}

// Stored saves have these bytes, and a rebuild must make them again.
TYPED_TEST(ExactCoding, TheCodeIsThatOfFormatOne) {
  std::mt19937_64 random(7);
  BrickCoder coder;
  std::uint64_t sum = 0;
  for (const auto& fill : awkward_fills<TypeParam>(random)) {
    const Words code = Cells<TypeParam>({{0, 8}, {0, 23}, {0, 45}}, fill).encode(coder);
    sum = checksum(bytes_of(std::span(code)), sum);
  }
  EXPECT_EQ(sum, sizeof(TypeParam) == 4 ? 8380979511652606974U : 1551981056388413501U);
}

TEST(Bricks, TileTheirBoxAndAreFoundByAnyPartOfIt) {
  std::mt19937 random(8);
  const auto within = [&](Range whole) {
    const Index begin = whole.begin + static_cast<Index>(random() % whole.size());
    return Range{begin, begin + 1 + static_cast<Index>(random() % (whole.end - begin))};
  };
  for (int trial = 0; trial < 500; ++trial) {
    const Box box{within({0, 50}), within({0, 900}), within({0, 900})};
    const Box part{within(box.y), within(box.z), within(box.x)};
    const Bricks bricks(box);
    std::vector<Index> meeting;
    Index cells = 0;
    for (Index number = 0; number < bricks.count(); ++number) {
      cells += bricks[number].intersect(box).size();
      if (!bricks[number].intersect(part).empty()) meeting.push_back(number);
    }
    ASSERT_EQ(cells, box.size());
    ASSERT_EQ(bricks.meeting(part), meeting);
  }
}

}  // namespace
}  // namespace millrace::inline kernels
