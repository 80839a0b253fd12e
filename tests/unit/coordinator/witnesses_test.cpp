#include "cluster/coordinator/store/witnesses.hpp"

#include <gtest/gtest.h>

namespace millrace::coordinator {
namespace {

TEST(Witnesses, ADiskThatKnowsOfNoWorkerStillNeedsOne) { EXPECT_FALSE(Witnesses().suffice(0)); }

TEST(Witnesses, AMajoritySufficesAndTheGreatestAgeCounts) {
  Witnesses witnesses;
  witnesses.hear("a", 70);
  witnesses.hear("b", 3);
  EXPECT_TRUE(witnesses.suffice(3));
  EXPECT_EQ(witnesses.age(), 70);
}

}  // namespace
}  // namespace millrace::coordinator
