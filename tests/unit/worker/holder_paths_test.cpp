#include "cluster/worker/holder_paths.hpp"

#include <gtest/gtest.h>

#include <array>
#include <optional>
#include <thread>

#include "worker/stand_ins.hpp"

namespace millrace {
namespace {

TEST(HolderPaths, KeepsOneLinkToEachHolderThatIsUpAndClosesThemAtTheEnd) {
  std::array<StandInCoordinator, 2> holders;
  const Placement placement{"own", 1, {"a", "down", "b"}};
  const Directory directory{{"a", holders[0].address}, {"b", holders[1].address}};
  const auto await_links = [&](int opened, int closed) {
    return eventually([] { std::this_thread::sleep_for(Seconds(0.002)); },
                      [&] {
                        return std::all_of(
                            holders.begin(), holders.end(), [&](const StandInCoordinator& holder) {
                              return holder.opened_links == opened && holder.closed_links == closed;
                            });
                      });
  };
  Network network(kKey);
  std::optional<HolderPaths> paths(std::in_place, network);
  for (int round = 0, second = 0; round < 2; ++round) {
    for (const int end = second + 40; second < end; ++second)
      paths->tend(placement, directory, second);
    EXPECT_TRUE(await_links(round + 1, round));
  }
  paths.reset();
  EXPECT_TRUE(await_links(2, 2));
}

TEST(HolderPaths, ANewHolderIsCalledAtOnce) {
  std::array<StandInCoordinator, 2> holders;
  const Directory directory{{"a", holders[0].address}, {"b", holders[1].address}};
  Network network(kKey);
  HolderPaths paths(network);
  paths.tend({"own", 1, {"a"}}, directory, 0);
  paths.tend({"own", 1, {"b", "a"}}, directory, 1);
  EXPECT_TRUE(eventually([] { std::this_thread::sleep_for(Seconds(0.002)); },
                         [&] { return holders[0].opened_links + holders[1].opened_links == 2; }));
  EXPECT_EQ(holders[1].opened_links, 1);
}

}  // namespace
}  // namespace millrace
