#include "kernels/coding/line_coding.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <random>

#include "base/vector_width.hpp"

namespace millrace {
namespace {

using Code = std::vector<CodeWord>;

// One end of a link.
class Sheet {
 public:
  Sheet(Index lines, Index nx)
      : nx_(nx),
        cells_(kVectorDoubles + lines * line_stride(nx)),
        floats_(lines * LineHistory::floats(nx)),
        histories_(lines) {
    for (Index n = 0; n < lines; ++n) {
      histories_[n].values = &floats_[n * LineHistory::floats(nx)];
      pointers_.push_back(&histories_[n]);
    }
  }

  void fill(const std::function<double(Index, Index)>& value) {
    for (Index n = 0; n < lines(); ++n)
      for (Index i = 0; i < line_stride(nx_); ++i) line(n)[i] = value(n, i);
  }
  Code encode() {
    Code code(longest_code(lines(), nx_), 7);
    code.resize(encode_lines(run(), code.data()));
    code.shrink_to_fit();
    return code;
  }
  bool decode(std::span<const CodeWord> code) { return decode_lines(run(), code); }
  bool has_bits_of(Sheet& other) {
    for (Index n = 0; n < lines(); ++n)
      if (std::memcmp(line(n), other.line(n), nx_ * sizeof(double)) != 0) return false;
    return true;
  }

 private:
  Index lines() const { return std::ssize(histories_); }
  double* line(Index n) { return &cells_[kVectorDoubles + n * line_stride(nx_)]; }
  LineRun run() { return {line(0), line_stride(nx_), nx_, pointers_}; }

  Index nx_;
  std::vector<double> cells_;
  std::vector<float> floats_;
  std::vector<LineHistory> histories_;
  std::vector<LineHistory*> pointers_;
};

// Waves of several speeds, the last as rough in space as noise.
auto waves(double time) {
  return [=](Index line, Index cell) {
    const auto n = static_cast<double>(line);
    const auto i = static_cast<double>(cell);
    return 2 + std::sin(0.1 * n + 0.2 * i - time) + 0.3 * std::sin((n + 3) * i * i + 2 * time);
  };
}

TEST(LineCoding, AnyValuesKeepTheirBitsBetweenAnyVectorWidths) {
  std::mt19937_64 random(1);
  const std::array special{0.0,   -0.0,   1.0,      5e-324,    1.7e308,      1e19,
                           -1e19, -1e-19, HUGE_VAL, -HUGE_VAL, std::nan("5")};
  for (int trial = 0; trial < 300; ++trial) {
    const auto lines = static_cast<Index>(1 + random() % 6);
    const auto nx = static_cast<Index>(1 + random() % (trial % 10 == 0 ? 4000 : 40));
    Sheet sent(lines, nx);
    Sheet received(lines, nx);
    for (int round = 0; round < 7; ++round) {
      const auto kind = (trial + round / 5) % 4;
      const auto value = [&](Index n, Index i) {
        if (kind == 0) return std::bit_cast<double>(random());
        if (kind == 1) return special[random() % special.size()];
        if (kind == 2) return std::ldexp(waves(0.05 * round)(n, i) - 2, trial / 2 - 75);
        return std::bit_cast<double>(0x3ff0000000000000 + (random() >> (8 + trial % 56)));
      };
      sent.fill(value);
      received.fill([&](Index, Index) { return std::bit_cast<double>(random()); });
      limit_vector_width(64 << random() % 4);
      const Code code = sent.encode();
      limit_vector_width(64 << random() % 4);
      ASSERT_TRUE(received.decode(code)) << trial;
      ASSERT_TRUE(received.has_bits_of(sent)) << trial;
    }
  }
  limit_vector_width(512);
}

TEST(LineCoding, AHistoryShortensTheCodeOfARoughFieldThatChangesSmoothly) {
  Sheet sent(32, 256);
  std::vector<double> bits;
  for (int round = 0; round < 6; ++round) {
    sent.fill(waves(0.05 * round));
    bits.push_back(32.0 * static_cast<double>(sent.encode().size()) / (32 * 256));
  }
  EXPECT_GT(bits.front(), 50);
  EXPECT_LT(bits.back(), 39);
}

TEST(LineCoding, ACodeOfAnotherLengthOrHistoryIsRefused) {
  Sheet sent(8, 100);
  sent.fill(waves(0));
  Code code = sent.encode();
  EXPECT_TRUE(Sheet(8, 100).decode(code));
  EXPECT_FALSE(Sheet(7, 100).decode(code));
  for (std::size_t length = 0; length < code.size(); ++length)
    EXPECT_FALSE(Sheet(8, 100).decode(Code(code.begin(), code.begin() + length)));
  std::ranges::fill(code, ~CodeWord{0});
  EXPECT_FALSE(Sheet(8, 100).decode(code));

  sent.fill(waves(0.05));
  EXPECT_FALSE(Sheet(8, 100).decode(sent.encode()));
}

}  // namespace
}  // namespace millrace
