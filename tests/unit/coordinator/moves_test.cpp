#include "cluster/coordinator/store/moves.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace millrace::coordinator {
namespace {

Greeting stuck(bool has_moved) { return {.has_moved = has_moved}; }
Greeting stopped_at(LogEnd end) { return {.has_moved = true, .log_end = end}; }
Greeting voter_for(const std::string& heir) { return {.disk = {.heir = heir}}; }

TEST(Moves, StrandOnlyAMajorityThatIsStuckAndNotInPlace) {
  EXPECT_TRUE(are_stranded({{"a", stuck(true)}, {"b", stuck(false)}}, 2));
  EXPECT_TRUE(are_stranded({{"a", stuck(true)}, {"b", voter_for("a")}}, 2));
  EXPECT_FALSE(are_stranded({{"a", stuck(true)}, {"b", {}}}, 2));
  EXPECT_FALSE(are_stranded({{"a", stuck(true)}, {"b", stuck(false)}, {"c", stuck(false)}}, 2));
  EXPECT_FALSE(are_stranded({{"a", stuck(true)}, {"b", stuck(true)}, {"c", {.ready = true}}}, 2));
}

TEST(Moves, TheHeirHasTheLatestTermAndThenTheLongestLogOfAMajority) {
  Greetings all{{"a", stopped_at({2, 90})}, {"b", stopped_at({3, 10})}, {"c", stuck(true)}};
  EXPECT_EQ(choose_heir(all, 3), std::nullopt);
  EXPECT_EQ(choose_heir(all, 2), "b");
  all["c"] = stopped_at({3, 11});
  EXPECT_EQ(choose_heir(all, 3), "c");
}

TEST(Moves, VotesPassOnToTheHeirsHeirAndCountOnlyFromItsMembers) {
  const Greetings all{{"a", voter_for("b")}, {"b", voter_for("c")}, {"c", stopped_at({1, 1})}};
  EXPECT_TRUE(has_inherited("c", all, {"a", "b", "c", "d", "e"}, 3));
  EXPECT_FALSE(has_inherited("b", all, {"a", "b", "c", "d", "e"}, 3));
  EXPECT_FALSE(has_inherited("c", all, {"c", "d", "e"}, 3));
}

TEST(Moves, HalfOfTheMembersDoOnlyWithMostOfTheCoordinators) {
  const Greetings all{{"b", stopped_at({2, 1})}, {"c", voter_for("b")}};
  EXPECT_TRUE(has_inherited("b", all, {"a", "b"}, 2));
  EXPECT_FALSE(has_inherited("b", all, {"a", "b", "c", "d"}, 3));
}

// Of five, "d" and "e" missed the move, and "a" and "b" have failed since.
TEST(Moves, KnownIssueTwoOfFiveThatMissedAMoveMakeNoQuorumWithOneOther) {
  const Greetings all{{"c", stopped_at({2, 1})}, {"d", voter_for("c")}, {"e", voter_for("c")}};
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_inherited("c", all, {"a", "b", "c"}, 3)), "inherited");
}

}  // namespace
}  // namespace millrace::coordinator
