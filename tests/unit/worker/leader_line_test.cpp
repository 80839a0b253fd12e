#include "cluster/worker/leader_line.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "messages/waiting_calls.hpp"
#include "worker/stand_ins.hpp"

namespace millrace {
namespace {

class LeaderLineTest : public testing::Test {
 protected:
  bool beat_until(const std::function<bool()>& condition) {
    return eventually(
        [this] {
          inbox.run(Seconds(0.01));
          line.tend();
          if (line.delay(false) <= 0) line.send({.ranks = ranks, .inventory = inventory});
        },
        condition);
  }

  std::array<StandInCoordinator, 2> coordinators;
  std::vector<AttemptReport> ranks;
  std::vector<DatasetId> inventory;
  std::vector<Index> terms;  // of all orders obeyed
  Inbox inbox;
  Network network{kKey};
  TemporaryFolder folder;
  Witness witness{folder.path() / "testimony", kKey};
  SheetShelf shelf;
  LeaderLine line{{.name = "worker"},
                  {{{.nodes = coordinators[0].address}, {.nodes = coordinators[1].address}}},
                  {network, inbox, witness, shelf},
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

TEST_F(LeaderLineTest, PassesOverACoordinatorOfAnotherProtocol) {
  coordinators[0].is_outdated = true;
  ASSERT_TRUE(beat_until([&] { return coordinators[0].opened_links > 1; }));
  coordinators[1].lead(1);
  EXPECT_TRUE(beat_until([&] { return line.term() == 1; }));
}

TEST_F(LeaderLineTest, EndsIfMostSpeakAnotherProtocolButNotWhileItComputes) {
  ranks.emplace_back();
  for (StandInCoordinator& coordinator : coordinators) coordinator.is_outdated = true;
  ASSERT_TRUE(beat_until(
      [&] { return coordinators[0].opened_links > 1 && coordinators[1].opened_links > 1; }));
  ranks.clear();
  EXPECT_THROW(beat_until([] { return false; }), BadInput);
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

TEST_F(LeaderLineTest, KeepsItsPlaceInTheQueueOfABusyCoordinator) {
  const Descriptor busy = listen_on({"127.0.0.1", 0});
  LeaderLine caller{{.name = "caller"},
                    {{{.nodes = {"127.0.0.1", port_of(busy)}}}},
                    {network, inbox, witness, shelf},
                    [](const Orders& /*orders*/, bool /*fresh*/) {}};
  // A link that had been answered would have been given up by then.
  const double end = monotonic_seconds() + 14;
  while (monotonic_seconds() < end) {
    inbox.run(Seconds(0.01));
    if (caller.delay(false) <= 0) caller.send({});
  }
  EXPECT_EQ(waiting_calls(busy.get()), 1);
}

class Inventories : public LeaderLineTest {
 protected:
  void beat(int times) {
    const int before = leader.heartbeats;
    ASSERT_TRUE(beat_until([&] { return leader.heartbeats >= before + times; }));
  }
  bool sends(int times) {
    return beat_until([&] { return leader.inventories >= times; });
  }

  StandInCoordinator& leader = coordinators[0];
  CoordinatorReply reply{.bulletin = Bulletin{.common = {.term = 1, .heartbeat_seconds = 0.1}}};
};

TEST_F(Inventories, ALargeOneIsSentOnlyOnceToALeaderThatIsBehind) {
  inventory.assign(20'000, {"1"});
  coordinators[1].answer(std::nullopt);
  leader.answer(std::nullopt);
  beat(2);
  for (const auto& answer : {std::optional(reply), {}, std::optional(reply)}) {
    leader.answer(answer);
    beat(3);
  }
  EXPECT_EQ(leader.inventories, 1);

  // A change is not lost in a heartbeat that is held back.
  leader.answer(std::nullopt);
  beat(3);
  inventory.pop_back();
  beat(2);
  EXPECT_EQ(leader.inventories, 2);
}

TEST_F(Inventories, ALargeOneIsSentAgainToAFollowerAndInANewEra) {
  inventory.assign(20'000, {"1"});
  ASSERT_TRUE(sends(3));
  leader.answer(reply);
  ASSERT_TRUE(beat_until([&] { return line.term() == 1; }));
  beat(3);
  const int before = leader.inventories;
  ++reply.bulletin->common.mark.era;
  leader.answer(reply);
  EXPECT_TRUE(sends(before + 1));
}

TEST_F(Inventories, ASmallOneGoesWithEverySearch) {
  leader.answer(reply);
  ASSERT_TRUE(beat_until([&] { return leader.heartbeats > leader.inventories; }));
  leader.answer(std::nullopt);
  const int before = leader.inventories;
  beat(6);
  EXPECT_GT(leader.inventories, before + 1);
}

TEST_F(LeaderLineTest, BeatsAsSeldomAsTheLeaderAsks) {
  coordinators[0].answer(
      CoordinatorReply{.bulletin = Bulletin{.common = {.term = 1, .heartbeat_seconds = 600}}});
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
