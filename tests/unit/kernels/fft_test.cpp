#include <gtest/gtest.h>

#include <numbers>
#include <numeric>
#include <random>

#include "kernels/fft/real_fft.hpp"

namespace millrace {
namespace {

std::vector<Index> sizes() {
  std::vector<Index> all(140);
  std::iota(all.begin(), all.end(), 1);
  all.insert(all.end(), {242, 254, 256, 262, 286, 343, 512, 514, 945, 1024, 1152, 2000});
  return all;
}

std::vector<double> noise(Index count) {
  std::mt19937_64 random(count);
  std::vector<double> values(count);
  for (double& value : values) value = std::uniform_real_distribution<double>(-1, 1)(random);
  return values;
}

TEST(RealFft, MatchesTheFourierSumAtEveryLength) {
  constexpr Index kLines = 11;
  Buffer scratch;
  for (const Index size : sizes()) {
    const Index frequencies = size / 2 + 1;
    const std::vector<double> lines = noise(kLines * size);
    std::vector<std::complex<double>> spectra(kLines * frequencies);
    RealFft(size).forward(lines, spectra, scratch);
    std::vector<std::complex<long double>> roots;
    for (Index n = 0; n < size; ++n)
      roots.push_back(std::polar(1.0L, -2 * std::numbers::pi_v<long double> * n / size));
    for (Index line = 0; line < kLines; ++line)
      for (Index k = 0; k < frequencies; ++k) {
        std::complex<long double> sum;
        for (Index n = 0; n < size; ++n)
          sum += roots[k * n % size] * static_cast<long double>(lines[line * size + n]);
        ASSERT_LT(std::abs(std::complex<double>(sum) - spectra[line * frequencies + k]),
                  2e-15 * std::sqrt(size))
            << "frequency " << k << " of " << size;
      }
  }
}

TEST(RealFft, InverseUndoesForward) {
  for (const Index size : sizes()) {
    const RealFft fft(size);
    const Index room = spectrum_bundles(size) * kBundle;
    const std::vector<double> values = noise(kLaneCount * room);
    Buffer storage(kLaneCount * room), scratch(fft.scratch_size());
    std::copy(values.begin(), values.end(), storage.data());
    RealFft::Lines lines;
    for (Index line = 0; line < kLaneCount; ++line) lines[line] = &storage[line * room];
    fft.forward(lines, {lines}, scratch.data());
    fft.inverse({lines}, lines, scratch.data());
    for (Index line = 0; line < kLaneCount; ++line)
      for (Index n = 0; n < size; ++n)
        ASSERT_NEAR(lines[line][n] / static_cast<double>(size), values[line * room + n], 3e-15)
            << "length " << size;
  }
}

}  // namespace
}  // namespace millrace
