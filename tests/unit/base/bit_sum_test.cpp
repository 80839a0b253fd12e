#include "base/bit_sum.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "base/vector_width.hpp"

namespace millrace {
namespace {

template <class Real>
class BitSums : public testing::Test {
 protected:
  BitSums() {
    std::mt19937_64 random(1);
    for (Real& value : values) value = std::normal_distribution<Real>()(random);
  }
  ~BitSums() override { limit_vector_width(512); }

  std::vector<Real> values = std::vector<Real>(77);
};
using Precisions = testing::Types<double, float>;
TYPED_TEST_SUITE(BitSums, Precisions);

TYPED_TEST(BitSums, AnyOneFlipChangesTheSum) {
  const auto sound = bit_sum(this->values);
  for (TypeParam& value : this->values)
    for (std::size_t bit = 0; bit < 8 * sizeof value; ++bit) {
      const TypeParam before = value;
      value = std::bit_cast<TypeParam>(bits_of(value) ^ BitSum<TypeParam>{1} << bit);
      ASSERT_NE(bit_sum(this->values), sound);
      value = before;
    }
}

TYPED_TEST(BitSums, PartsAddUpToTheWholeOnVectorsOfAnyWidth) {
  BitSum<TypeParam> plain = 0;
  for (const TypeParam value : this->values) plain += bits_of(value);
  const std::span<const TypeParam> all = this->values;
  for (const int bits : {64, 128, 256, 512}) {
    limit_vector_width(bits);
    for (std::size_t cut = 0; cut <= all.size(); ++cut)
      ASSERT_EQ(bit_sum(all.first(cut)) + bit_sum(all.subspan(cut)), plain) << bits << " " << cut;
  }
}

TYPED_TEST(BitSums, WhatLiesBetweenLinesIsLeftOut) {
  const std::span<const TypeParam> all = this->values;
  for (const int bits : {64, 128, 256, 512}) {
    limit_vector_width(bits);
    for (Index count = 0; count <= 37; ++count)
      ASSERT_EQ(bit_sum(all.data(), count, 2, 40),
                bit_sum(all.first(count)) + bit_sum(all.subspan(40, count)));
  }
}

}  // namespace
}  // namespace millrace
