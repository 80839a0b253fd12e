#include "cluster/leader/machines/rule.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace millrace::leader {
namespace {

// Three minutes of typical machines, until a test says otherwise.
class Rule : public testing::Test {
 protected:
  Rule() {
    for (const std::vector<float>& own : times_) past_.loads.push_back({own});
  }

  void slow_down(Index rank, float slowness, Index seconds) {
    std::fill(times_[rank].end() - seconds, times_[rank].end(), slowness);
    past_.loads[rank].slowness = slowness;
  }
  bool is_due() const {
    const std::optional<Choice> choice = choose(past_, options_);
    return choice && choice->is_due;
  }

  std::vector<std::vector<float>> times_{16, std::vector<float>(kSecondsReplayed, 1)};
  Past past_{.seconds = kSecondsReplayed};
  Options options_{.openings = {{}}, .takeover_pause = 3, .restart_pause = 6};
};

TEST_F(Rule, AMachineAtAThirdOfItsSpeedGoesAfterFourteenSeconds) {
  slow_down(5, 3, 13);
  EXPECT_FALSE(is_due());
  slow_down(5, 3, 14);
  EXPECT_TRUE(is_due());
  EXPECT_EQ(choose(past_, options_)->movers, std::vector<Index>{5});
}

TEST_F(Rule, ASmallGainTakesMinutesAndASmallerOneIsLeft) {
  slow_down(5, 1.06F, kSecondsReplayed);
  EXPECT_TRUE(is_due());
  slow_down(5, 1.05F, kSecondsReplayed);
  EXPECT_FALSE(choose(past_, options_));
}

TEST_F(Rule, NothingMovesForASlownessThatIsOverOrAJobThatNearlyIs) {
  slow_down(5, 3, 100);
  options_.left = 10;
  EXPECT_FALSE(is_due());
  options_.left = 1000;
  std::fill(times_[5].end() - kRecentSeconds, times_[5].end(), 1);
  EXPECT_FALSE(is_due());
}

TEST_F(Rule, WhatIsOwedRaisesThePriceUntilNoSavingCanPayIt) {
  slow_down(5, 1000, kSecondsReplayed);
  options_.owed = 40;
  EXPECT_TRUE(is_due());
  options_.owed = kSecondsReplayed / kPriceOfOwing;
  EXPECT_FALSE(is_due());
}

TEST_F(Rule, WhatIsOwedDelaysNoMoveThatHalvesTheStep) {
  options_.owed = 10;
  slow_down(5, 1.5, 60);
  EXPECT_FALSE(is_due());
  slow_down(5, 1, 60);
  slow_down(5, 5, 12);
  EXPECT_TRUE(is_due());
}

TEST_F(Rule, OnlyAFaultyMachineIsLeftWithoutASpare) {
  options_.openings = {{2, true}};
  options_.most_doubled = 4;
  slow_down(5, 5, 20);
  EXPECT_FALSE(is_due());
  past_.loads[5].is_faulty = true;
  EXPECT_TRUE(is_due());
  options_.most_doubled = 0;
  EXPECT_FALSE(is_due());
}

TEST_F(Rule, AnotherSpareNeverMakesTheBestChoiceWorse) {
  std::mt19937 random(1);
  const auto between = [&](float low, float high) {
    return low + (high - low) * static_cast<float>(random() % 1000) / 1000;
  };
  const auto worth = [&] {
    const std::optional<Choice> choice = choose(past_, options_);
    return choice ? choice->saving.share : 0;
  };
  for (Index trial = 0; trial < 100; ++trial) {
    for (Index rank = 0; rank < 16; ++rank) slow_down(rank, between(0.7F, 3), kSecondsReplayed);
    options_.openings.clear();
    for (double before = 0; options_.openings.size() < 16; before = worth()) {
      options_.openings.push_back({between(0.7F, 3)});
      std::ranges::sort(options_.openings, {}, &Opening::time);
      ASSERT_GE(worth(), before - 0.01);  // it may move fewer ranks, for nearly as much
    }
  }
}

}  // namespace
}  // namespace millrace::leader
