#include "kernels/software_fma.hpp"

#include <gtest/gtest.h>
#include <immintrin.h>

#include <bit>
#include <random>

#include "base/thread_pool.hpp"

namespace millrace {
namespace {

[[gnu::target("fma"), gnu::noinline]] double by_instruction(double a, double b, double c) {
  return _mm_cvtsd_f64(_mm_fmadd_sd(_mm_set_sd(a), _mm_set_sd(b), _mm_set_sd(c)));
}

// test_arithmetic.py runs a whole flow with the library's own routine in place of the instruction.
TEST(SoftwareFma, HasTheInstructionsBitsWhileSubnormalNumbersAreFlushed) {
  if (!__builtin_cpu_supports("fma")) GTEST_SKIP() << "there is nothing to compare with";
  std::mt19937_64 random(1);
  const auto draw = [&](int least, int most) {
    const double fraction = static_cast<double>(static_cast<std::int64_t>(random())) / 0x1p63;
    return std::ldexp(fraction, least + static_cast<int>(random() % (most - least)));
  };
  std::vector<std::array<double, 3>> trials{{1 - 0x1p-53, 0x1p-1022, 0},
                                            {-0x1p-60, 0x1p-1022, 0x1p-1022}};
  for (int n = 0; n < 100'000; ++n)
    trials.push_back({draw(-60, 60), draw(-1060, -900), draw(-1060, -900)});
  Index wrong = 0;
  ThreadPool(1).for_each(1, [&](Index, int) {
    for (const auto& [a, b, c] : trials)
      wrong += std::bit_cast<std::uint64_t>(software_fma(a, b, c)) !=
                       std::bit_cast<std::uint64_t>(by_instruction(a, b, c))
                   ? 1
                   : 0;
  });
  EXPECT_EQ(wrong, 0);
}

}  // namespace
}  // namespace millrace
