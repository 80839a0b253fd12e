#include "cluster/coordinator/store/circles.hpp"

#include <gtest/gtest.h>

namespace millrace::coordinator {
namespace {

struct Circles : testing::Test {
  Greetings all{{"a", {.disk = {.age = 10, .restores = {{7, {"a", 10, true}}}}}},
                {"b", {.disk = {.age = 10}}}};
};

TEST_F(Circles, ThoseThatStartAfterARestoreBeginTheSameNewOneWhateverTheClock) {
  const Index circle = choose_circle("a", all);
  EXPECT_NE(circle, kFirstCircle);
  EXPECT_EQ(choose_circle("b", all), circle);
  all["a"].disk.restores[5] = {"a", 20};
  EXPECT_NE(choose_circle("a", all), circle);
}

TEST_F(Circles, AFolderThatWasOnlyMovedEntersThatOfARunningEtcd) {
  all["b"].circle = kFirstCircle;
  EXPECT_EQ(choose_circle("a", all), kFirstCircle);
  all["b"].disk.witnessed["a"] = 20;
  EXPECT_NE(choose_circle("a", all), kFirstCircle);
}

TEST_F(Circles, OfTwoThatMeetOneGivesWayAndNotOneWithAQuorum) {
  all["a"].circle = 7;
  all["b"].circle = 3;
  EXPECT_EQ(choose_circle("a", all), choose_circle("b", all));
  all["b"].ready = true;
  EXPECT_EQ(choose_circle("a", all), 3);
}

}  // namespace
}  // namespace millrace::coordinator
