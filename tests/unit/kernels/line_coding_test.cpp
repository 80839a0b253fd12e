#include "kernels/flow/line_coding.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <random>

#include "base/vector_width.hpp"

namespace millrace {
namespace {

using Code = std::vector<std::uint64_t>;

struct Sheet {
  Sheet(Index line_count, Index length, const std::function<double(Index, Index)>& value)
      : lines(line_count), nx(length), cells(kVectorDoubles + lines * line_stride(nx)) {
    for (Index n = 0; n < lines; ++n)
      for (Index i = 0; i < line_stride(nx); ++i) line(n)[i] = value(n, i);
  }
  double* line(Index n) { return &cells[kVectorDoubles + n * line_stride(nx)]; }
  LineRun run(Sheet& reference) {
    return {line(0), line_stride(nx), reference.line(0), line_stride(nx), lines, nx};
  }

  Index lines, nx;
  std::vector<double> cells;
};

Code encode(Sheet& sheet, Sheet& reference) {
  Code code(longest_code(sheet.lines, sheet.nx), 7);
  code.resize(encode_lines(sheet.run(reference), code.data()));
  code.shrink_to_fit();
  return code;
}

TEST(LineCoding, AnyValuesKeepTheirBitsBetweenAnyVectorWidths) {
  std::mt19937_64 random(1);
  const std::array special{0.0, -0.0, 1.0, 5e-324, 1.7e308, HUGE_VAL, -HUGE_VAL, std::nan("5")};
  for (int trial = 0; trial < 300; ++trial) {
    const auto lines = static_cast<Index>(1 + random() % 6);
    const auto nx = static_cast<Index>(1 + random() % 40);
    const auto value = [&](Index, Index) {
      if (trial % 3 == 0) return std::bit_cast<double>(random());
      if (trial % 3 == 1) return special[random() % special.size()];
      return std::bit_cast<double>(0x3ff0000000000000 + (random() >> (8 + trial % 56)));
    };
    Sheet sent(lines, nx, value);
    Sheet reference(lines, nx, value);
    Sheet received(lines, nx, value);
    limit_vector_width(64 << random() % 4);
    const Code code = encode(sent, reference);
    limit_vector_width(64 << random() % 4);
    ASSERT_TRUE(decode_lines(received.run(reference), code));
    for (Index n = 0; n < lines; ++n)
      ASSERT_EQ(std::memcmp(sent.line(n), received.line(n), nx * sizeof(double)), 0) << trial;
  }
  limit_vector_width(512);
}

TEST(LineCoding, SmoothChangesTakeFewerBitsAndOtherCodesAreRefused) {
  const auto wave = [](double time) {
    return [=](Index n, Index i) { return 2 + std::sin(0.1 * n + 0.2 * i - time); };
  };
  Sheet sent(32, 256, wave(0.05));
  Sheet reference(32, 256, wave(0));
  Code code = encode(sent, reference);
  EXPECT_LT(64.0 * code.size() / (32 * 256), 44);

  EXPECT_FALSE(decode_lines(sent.run(reference), std::span(code).first(code.size() - 1)));
  EXPECT_FALSE(decode_lines(sent.run(reference), {}));
  code[0] |= 0xff;
  EXPECT_FALSE(decode_lines(sent.run(reference), code));
}

}  // namespace
}  // namespace millrace
