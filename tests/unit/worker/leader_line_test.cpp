#include "cluster/worker/leader_line.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "worker/stand_ins.hpp"

namespace millrace {
namespace {

class LeaderLineTest : public testing::Test {
 protected:
  bool beat_until(const std::function<bool()>& condition) {
    return eventually(
        [this] {
          inbox.run(Seconds(0.01));
          if (line.delay(false) <= 0) line.send({.inventory = inventory});
        },
        condition);
  }

  std::array<StandInCoordinator, 2> coordinators;
  std::vector<DatasetId> inventory;
  std::vector<Index> terms;  // of all orders obeyed
  Inbox inbox;
  Network network{kKey};
  TemporaryFolder folder;
  Witness witness{folder.path() / "testimony", kKey};
  LeaderLine line{{{{.nodes = coordinators[0].address}, {.nodes = coordinators[1].address}}},
                  network,
                  inbox,
                  witness,
                  [this](const Orders& orders, bool /*fresh*/) { terms.push_back(orders.term); }};
};

TEST_F(LeaderLineTest, LeavesASilentLeaderForItsSuccessorWithoutClosingTheLink) {
  coordinators[0].lead(1);
  ASSERT_TRUE(beat_until([&] { return line.term() == 1; }));
  coordinators[0].answer(std::nullopt);
  coordinators[1].lead(2);
  ASSERT_TRUE(beat_until([&] { return line.term() == 2; }));
  EXPECT_EQ(coordinators[0].closed_links, 0);
}

TEST_F(LeaderLineTest, AMajorityWithoutALeaderIsAQuorumAndAMinorityIsNot) {
  const double began = monotonic_seconds();
  const auto has_had_quorum = [&] {
    return line.seconds_without_quorum() < monotonic_seconds() - began;
  };
  coordinators[1].answer(std::nullopt);
  ASSERT_TRUE(beat_until([&] { return coordinators[0].heartbeats > 2; }));
  EXPECT_FALSE(has_had_quorum());
  coordinators[1].answer(CoordinatorReply{});
  EXPECT_TRUE(beat_until(has_had_quorum));
}

TEST_F(LeaderLineTest, ASearchDoesNotFloodACoordinatorThatOwesAnAnswer) {
  coordinators[1].answer(std::nullopt);
  const double began = monotonic_seconds();
  ASSERT_TRUE(beat_until(
      [&] { return coordinators[0].heartbeats >= 9 && coordinators[1].heartbeats > 0; }));
  EXPECT_LE(coordinators[1].heartbeats, 2 + std::log2(monotonic_seconds() - began));
}

TEST_F(LeaderLineTest, KeepsItsLinkToALeaderThatIsSaidToBeOverrun) {
  coordinators[0].lead(1);
  coordinators[1].answer(CoordinatorReply{.backlog = 100});
  ASSERT_TRUE(beat_until([&] { return line.term() == 1; }));
  coordinators[0].answer(std::nullopt);
  // They come ever further apart, so the last is long after a link would have been given up.
  const int before = coordinators[0].heartbeats;
  ASSERT_TRUE(beat_until([&] { return coordinators[0].heartbeats >= before + 6; }));
  EXPECT_EQ(coordinators[0].opened_links, 1);
  coordinators[1].answer(CoordinatorReply{});
  EXPECT_TRUE(beat_until([&] { return coordinators[0].opened_links == 2; }));
}

TEST_F(LeaderLineTest, AnOverrunLeaderIsNotSentAnInventoryThatItHas) {
  StandInCoordinator& leader = coordinators[0];
  const CoordinatorReply orders{.orders = Orders{.term = 1, .heartbeat_seconds = 0.1},
                                .backlog = 9};
  const auto beat = [&](int times) {
    const int before = leader.heartbeats;
    ASSERT_TRUE(beat_until([&] { return leader.heartbeats >= before + times; }));
  };
  coordinators[1].answer(CoordinatorReply{.backlog = 9});
  leader.answer(orders);
  ASSERT_TRUE(beat_until([&] { return line.term() == 1; }));
  beat(3);
  const int sent = leader.inventories;
  leader.answer(std::nullopt);
  ASSERT_TRUE(beat_until([&] { return !line.has_leader(); }));
  beat(2);
  leader.answer(orders);
  beat(3);
  EXPECT_EQ(leader.inventories, sent);

  // A change is not lost in a heartbeat that is held back.
  leader.answer(std::nullopt);
  beat(3);
  inventory.push_back({"1"});
  beat(2);
  EXPECT_EQ(leader.inventories, sent + 1);
}

TEST_F(LeaderLineTest, ALeaderThatMayHaveIgnoredAnInventoryIsSentItAgain) {
  StandInCoordinator& leader = coordinators[0];
  CoordinatorReply reply{.orders = Orders{.term = 1, .heartbeat_seconds = 0.1}};
  leader.answer(reply);
  ASSERT_TRUE(beat_until([&] { return leader.heartbeats > leader.inventories; }));
  const int before = leader.inventories, beats = leader.heartbeats;
  ++reply.orders->mark.era;
  leader.answer(reply);
  ASSERT_TRUE(beat_until([&] { return leader.heartbeats > beats + 3; }));
  EXPECT_GT(leader.inventories, before);

  leader.answer(std::nullopt);
  ASSERT_TRUE(beat_until([&] { return !line.has_leader(); }));
  const int searched = leader.inventories;
  EXPECT_TRUE(beat_until([&] { return leader.inventories >= searched + 4; }));
}

TEST_F(LeaderLineTest, BeatsAsSeldomAsTheLeaderAsks) {
  coordinators[0].answer(CoordinatorReply{.orders = Orders{.term = 1, .heartbeat_seconds = 600}});
  ASSERT_TRUE(beat_until([&] { return line.term() == 1; }));
  EXPECT_GT(line.delay(false), 500);
  EXPECT_LT(line.delay(true), kHeartbeatSeconds);
}

TEST_F(LeaderLineTest, NeverObeysALeaderOfAnEarlierTerm) {
  coordinators[1].lead(5);
  ASSERT_TRUE(beat_until([&] { return line.term() == 5; }));
  coordinators[0].lead(4);
  coordinators[1].answer(CoordinatorReply{});
  const int before = coordinators[0].heartbeats;
  ASSERT_TRUE(beat_until([&] { return coordinators[0].heartbeats > before + 3; }));
  EXPECT_FALSE(line.has_leader());
  EXPECT_EQ(std::count(terms.begin(), terms.end(), 4), 0);
}

}  // namespace
}  // namespace millrace
