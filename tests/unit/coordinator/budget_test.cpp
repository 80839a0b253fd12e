#include "cluster/coordinator/api/budget.hpp"

#include <gtest/gtest.h>

#include "cluster/coordinator/http/message.hpp"

namespace millrace::coordinator {
namespace {

TEST(Budget, EachUserLeavesSomeForOthersAndTheTotalHolds) {
  Budget budget(16, "things");
  std::vector<std::shared_ptr<void>> shares;
  const auto take_all = [&](const std::string& user) {
    const Index before = std::ssize(shares);
    try {
      while (shares.size() < 100) shares.push_back(budget.take(user, 1, {}, Seconds(0)));
    } catch (const EarlyAnswer& refusal) {
      EXPECT_EQ(refusal.status, 503);
    }
    return std::ssize(shares) - before;
  };
  EXPECT_EQ(take_all("ada"), 12);
  EXPECT_EQ(take_all("bo"), 3);
  EXPECT_EQ(take_all("cy"), 1);
  EXPECT_EQ(take_all("di"), 0);
  shares.clear();
  EXPECT_EQ(take_all("ada"), 12);
}

}  // namespace
}  // namespace millrace::coordinator
