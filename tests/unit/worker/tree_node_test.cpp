// The tree must form while the leader is overrun, for nothing else relieves it.
#include "cluster/worker/tree_node.hpp"

#include <gtest/gtest.h>

#include <future>

#include "cluster/protocol/flat.hpp"
#include "cluster/worker/witness.hpp"
#include "worker/stand_ins.hpp"

namespace millrace {
namespace {

// At 6 s the leader answers the first of two heartbeats, and names a relay.
struct OverrunLeader : testing::Test {
  OverrunLeader() {
    const Summary first = node.beat(0, heartbeat, true);
    node.beat(4, heartbeat, true);
    Feed feed;
    feed.hear(6, first);
    feed.acknowledge(first.number);
    feed.deliver(6, {first.sender, first.process, {}, flatten(Letter{.relay = relay})});
    node.on_bulletin(6, feed.next(6, {.term = 1}, {}).value());
    node.tend(6);
  }

  void move() {
    node.on_greeting(relay);
    node.tend(6);
  }

  Heartbeat heartbeat{.info = {.name = "worker"}, .inventory = std::vector<DatasetId>()};
  Address relay{"relay", 1};
  SheetShelf shelf;
  TreeNode node{heartbeat.info, shelf};
};

TEST_F(OverrunLeader, AWorkerMovesToItsRelayThoughItIsOwedAnAnswer) {
  EXPECT_FALSE(node.parent());
  move();
  EXPECT_EQ(node.parent(), relay);
  // The leader ignores the second heartbeat, if the next passes it.
  EXPECT_TRUE(node.take_lost_inventory());
}

TEST_F(OverrunLeader, NewsWaitsForTheRelayButNotForLong) {
  EXPECT_GT(node.beats_no_sooner(), 6);
  node.tend(7);
  EXPECT_LT(node.beats_no_sooner(), 7);
  move();
  EXPECT_LT(node.beats_no_sooner(), 6);
}

TEST_F(OverrunLeader, ThoseBelowWaitAsLongAsTheBacklogThatTheirRelayHasHeardOfExplains) {
  TreeNode above({.name = "above"}, shelf);
  above.relay().follow({.term = 1});
  move();
  above.relay().on_summary(6, node.beat(6, heartbeat, true));
  double now = 6;
  while (node.parent() && ++now < 100) {
    above.expect_delay(now <= 20 ? now : 0);
    for (auto& [name, bulletin] : above.relay().take_bulletins(now))
      node.on_bulletin(now, std::move(bulletin));
    node.tend(now);
  }
  EXPECT_NEAR(now, 6 + 2 * 20, 5);
  EXPECT_TRUE(node.take_doubt());
}

// Each remembers the other as its relay, from different times.
TEST(TreeNode, WorkersThatReturnToARingDoNotWaitForEver) {
  SheetShelf shelf;
  const std::array<Heartbeat, 2> beats{Heartbeat{.info = {.name = "a", .mesh = {"a", 1}}},
                                       Heartbeat{.info = {.name = "b", .mesh = {"b", 1}}}};
  std::array nodes{TreeNode(beats[0].info, shelf, TreePlace{beats[1].info.mesh, 4}),
                   TreeNode(beats[1].info, shelf, TreePlace{beats[0].info.mesh, 4})};
  for (const std::size_t i : {0, 1}) {
    nodes[i].tend(0);
    nodes[i].on_greeting(beats[1 - i].info.mesh);
    nodes[i].tend(0);
    nodes[1 - i].relay().on_summary(0, nodes[i].beat(0, beats[i], true));
  }
  Index quarters = 0;
  for (; nodes[0].parent() && nodes[1].parent() && quarters < 400; ++quarters)
    for (const double now = static_cast<double>(quarters) / 4; const std::size_t i : {0, 1}) {
      nodes[i].tend(now);
      for (auto& [name, bulletin] : nodes[i].relay().take_bulletins(now))
        nodes[1 - i].on_bulletin(now, std::move(bulletin));
    }
  EXPECT_GT(quarters, 4 * 6);
  EXPECT_LT(quarters, 4 * 15);
}

TEST(TreeNode, AWorkerWhoseRelayHasNotReturnedCallsTheCoordinators) {
  SheetShelf shelf;
  TreeNode node({.name = "a"}, shelf, TreePlace{{"b", 1}, 4});
  node.tend(0);
  node.on_link_closed(0, {"b", 1});
  node.tend(5);
  EXPECT_TRUE(node.next_relay());
  EXPECT_FALSE(node.may_beat());
  node.tend(10);
  EXPECT_TRUE(node.may_beat());
  EXPECT_FALSE(node.parent());
}

TEST(TreeNode, ThePlaceInALargeClusterOutlastsTheProcess) {
  const TemporaryFolder folder;
  const auto after_a_restart = [&](const TreePlace& place) {
    {
      Witness witness(folder.path() / "testimony.json", kKey);
      witness.keep(std::optional(place));
      std::promise<void> written;
      witness.when_durable([&] { written.set_value(); });
      written.get_future().wait();
    }
    return Witness(folder.path() / "testimony.json", kKey).place();
  };
  const TreePlace large{{"relay", 1}, 4};
  EXPECT_EQ(after_a_restart(large), large);
  EXPECT_FALSE(after_a_restart({{"relay", 1}, 1}));
}

}  // namespace
}  // namespace millrace
