#include "base/table.hpp"

#include <gmock/gmock.h>

#include <optional>

#include "base/buffer.hpp"
#include "base/checksum_of.hpp"
#include "base/wrong_bits.hpp"
#include "flipped_bit.hpp"

namespace millrace {
namespace {

TEST(Tables, AFlipInAnyOfThemIsFoundForAsLongAsItLives) {
  std::vector<std::optional<Table<double>>> tables{std::vector{1.0, 2.0}, Buffer(100),
                                                   tabulate(3, [](Index n) { return 0.5 * n; })};
  for (const std::size_t going : {1, 2, 0}) {
    EXPECT_NO_THROW(verify_tables());
    for (const auto& table : tables) {
      if (!table) continue;
      const FlippedBit flipped(table->back());
      EXPECT_THROW(verify_tables(), WrongBits);
    }
    tables[going].reset();
  }
  EXPECT_NO_THROW(verify_tables());
}

TEST(Tables, ACopyOutlivesItsOriginal) {
  Table<Index> original = std::vector<Index>{4, 5};
  const Table<Index> copy = original;
  original = {};
  EXPECT_THAT(std::vector(copy.begin(), copy.end()), testing::ElementsAre(4, 5));
  const FlippedBit flipped(copy[0]);
  EXPECT_THROW(verify_tables(), WrongBits);
}

TEST(ChecksumOf, ReachesIntoNestedRanges) {
  std::vector<std::vector<double>> rows{{1, 2}, {}, {3}};
  Index count = 3;
  const std::uint64_t sound = checksum_of(rows, count);
  for (const double* value : {&rows[0][1], rows[2].data()}) {
    const FlippedBit flipped(*value);
    EXPECT_NE(checksum_of(rows, count), sound);
  }
  EXPECT_EQ(checksum_of(rows, count), sound);
  const FlippedBit flipped(count);
  EXPECT_NE(checksum_of(rows, count), sound);
}

}  // namespace
}  // namespace millrace
