#include "stepping/history.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <numeric>

namespace millrace {
namespace {

// From a state of this many words, in which each after the format is its own place, as a double.
History counted(Index format, std::size_t words) {
  std::vector<double> values(words);
  std::iota(values.begin(), values.end(), 0.0);
  values[0] = std::bit_cast<double>(format);
  return decode_history(bytes_of(std::span(values))).history;
}

TEST(History, OfEachReleasedFormatHasItsNumbersInTheirPlaces) {
  for (const auto& [format, words] : {std::pair{1, 13}, {2, 14}, {3, 15}, {4, 15}, {5, 24}}) {
    const History history = counted(format, words);
    EXPECT_EQ(history.time, 3);
    EXPECT_EQ(history.bulk_velocity, 12);
    EXPECT_EQ(history.energy_error, format >= 3 ? 14 : 0);
    EXPECT_EQ(history.gradient, format == 5 ? 15 : 0);
    EXPECT_EQ(history.scalar_bounds.back(), format == 5 ? 22 : -1);
    EXPECT_EQ(history.accurate.plain, 0);
    EXPECT_THROW(counted(format, words - 1), std::runtime_error);
  }
}

TEST(History, OfFormatSevenHasNoErrorAtTheWallsOfItsOwn) {
  EXPECT_EQ(counted(7, 29).wall_error, 0);
  EXPECT_EQ(counted(7, 29).seepage, 27);
  EXPECT_EQ(counted(8, 30).wall_error, 29);
}

TEST(History, OfFormatSixKeepsItsRemainders) {
  std::vector<double> values(26 + 2, 5.0);
  values[0] = std::bit_cast<double>(Index{6});
  const SavedHistory saved = decode_history(bytes_of(std::span(values)));
  EXPECT_EQ(saved.history.accurate.stable, 5);
  EXPECT_EQ(saved.remainders.size(), 2U);
}

}  // namespace
}  // namespace millrace
