#include "pressure/surface/fixed_point.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <limits>
#include <random>

#include "base/vector_width.hpp"

namespace millrace {
namespace {

Bytes written(const std::vector<double>& values, double step) {
  Bytes bytes(fixed_point_room(std::ssize(values)));
  bytes.resize(write_fixed_point(values, step, bytes.data()) - bytes.data());
  EXPECT_LE(std::ssize(bytes), fixed_point_room(std::ssize(values)));
  return bytes;
}

std::vector<double> round_trip(const std::vector<double>& values, double step) {
  std::vector<double> found(values.size());
  EXPECT_TRUE(read_fixed_point(written(values, step), found).empty());
  return found;
}

TEST(FixedPoint, KeepsEachValueToHalfAStepAtEveryWidth) {
  constexpr double kStep = 0x1p-20;
  std::mt19937_64 random(1);
  for (int bits = -2; bits < 70; ++bits) {
    std::vector<double> values(bits + 34);
    for (double& value : values)
      value = std::ldexp(std::uniform_real_distribution<double>(-kStep, kStep)(random), bits);
    const std::vector<double> found = round_trip(values, kStep);
    for (std::size_t n = 0; n < values.size(); ++n) EXPECT_NEAR(found[n], values[n], kStep / 2);
  }
}

TEST(FixedPoint, RoundsToTheEvenMultipleWhateverTheVectorsAtEitherEnd) {
  std::vector<double> values, nearest;
  for (int bits = 0; bits < 62; ++bits)
    for (const double part : {-0.5, 0.5, std::nextafter(0.5, 0), 1.5})
      for (const double sign : {-1, 1}) values.push_back(sign * (std::ldexp(1, bits) - 1 + part));
  nearest = values;
  for (double& value : nearest) value = std::nearbyint(value);
  for (const int writer : {64, 128, 256, 512})
    for (const int reader : {64, 128, 256, 512}) {
      limit_vector_width(writer);
      const Bytes bytes = written(values, 1);
      limit_vector_width(reader);
      std::vector<double> found(values.size());
      read_fixed_point(bytes, found);
      EXPECT_EQ(found, nearest) << writer << " to " << reader;
    }
}

// Each value takes 12 bits, and half a bit for its group's width. The head takes 16 bytes, the
// widths are padded by 4, and at most one row of 64 is spare.
TEST(FixedPoint, TakesOnlyTheBitsAboveTheStep) {
  const auto bytes_for = [](int count) { return written(std::vector(count, -2047.3), 1).size(); };
  EXPECT_LE(bytes_for(1600), 1600 * 12.5 / 8 + 84);
  EXPECT_EQ(bytes_for(17600) - bytes_for(1600), 16000 * 12.5 / 8);
}

TEST(FixedPoint, KeepsEveryBitWithNoStepAndBesideValuesThatAreNotFinite) {
  using Limits = std::numeric_limits<double>;
  const auto expect_same = [](const std::vector<double>& values, double step) {
    EXPECT_EQ(std::memcmp(round_trip(values, step).data(), values.data(), 8 * values.size()), 0);
  };
  expect_same({0.1, -0.0, Limits::denorm_min(), Limits::max()}, 0);
  expect_same({0.1, Limits::quiet_NaN()}, 1);
  expect_same({0.1, -Limits::infinity()}, 1);
  for (const double odd : {Limits::quiet_NaN(), Limits::infinity(), -0x1p62}) {
    std::vector values(48, 0.1);
    values[20] = odd;
    expect_same(values, 1);
  }
}

TEST(FixedPoint, RefusesAShortOrDamagedMessage) {
  std::vector<double> values(40, 3.0);
  Bytes bytes = written(values, 0.25);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_ANY_THROW(read_fixed_point(ByteView(bytes).first(size), values)) << size;
  bytes[sizeof(double)] = 0;
  EXPECT_ANY_THROW(read_fixed_point(bytes, values));
}

}  // namespace
}  // namespace millrace
