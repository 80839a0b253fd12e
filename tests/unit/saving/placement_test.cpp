#include "saving/placement.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>

#include "base/json.hpp"
#include "saving/repair_plans.hpp"

namespace millrace {
namespace {

// Tries every set of lost nodes.
Protection brute_force(const Placement& placement, const std::vector<StorageNode>& nodes) {
  const auto survives = [&](unsigned lost) {
    return is_readable(placement, [&](const NodeName& name) {
      for (std::size_t i = 0; i < nodes.size(); ++i)
        if (nodes[i].name == name) return (lost >> i & 1U) == 0;
      return false;
    });
  };
  Protection found{std::ssize(nodes), survives(0) ? 1 : 0};
  for (unsigned lost = 0; lost < 1U << nodes.size(); ++lost)
    if (std::popcount(lost) <= found.workers && !survives(lost))
      found.workers = std::popcount(lost) - 1;
  for (const StorageNode& member : nodes) {
    unsigned lost = 0;
    for (std::size_t i = 0; i < nodes.size(); ++i)
      if (nodes[i].name == member.name || (!member.rack.empty() && nodes[i].rack == member.rack))
        lost |= 1U << i;
    if (!survives(lost)) found.racks = 0;
  }
  return found;
}

TEST(Placement, AnOwnerThatTakesNoFragmentsStillSurvivesTheLossOfItsRack) {
  for (Index count = 4; count <= 30; ++count) {
    std::vector<StorageNode> all;
    all.reserve(count);
    for (Index i = 0; i < count; ++i)
      all.push_back({fmt::format("n{}", i), fmt::format("rack {}", i % 3)});
    const auto placements = place_shards({&all[0].name, 1}, std::span(all).subspan(1), all);
    EXPECT_EQ(up_to_one_rack(protection_of(placements, all)), (Protection{count > 24 ? 6 : 3, 1}))
        << count;
  }
}

TEST(Placement, SurvivesThreeWorkersOrARackOrElseTheMostThatTheNodesAllow) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const auto nodes = random_nodes(random, 17);
    const auto placements = place_shards(names_of(nodes), nodes);
    ASSERT_EQ(up_to_one_rack(protection_of(placements, nodes)), best_possible(nodes)) << trial;
    for (const Placement& placement : placements) {
      std::set<NodeName> distinct(placement.holders.begin(), placement.holders.end());
      distinct.insert(placement.owner);
      ASSERT_EQ(distinct.size(), placement.holders.size() + 1);
    }
  }
}

TEST(Placement, ALargeClusterSurvivesSixWorkersWhateverItsRacks) {
  for (Index large = 2; large <= 22; ++large) {
    std::vector<Index> unlabelled(kNodesForWideCode - large, 1);
    unlabelled.push_back(large);
    for (const auto& racks : {unlabelled, {large, kNodesForWideCode - large}}) {
      const auto nodes = nodes_in_racks(racks);
      EXPECT_EQ(up_to_one_rack(protection_of(place_shards(names_of(nodes), nodes), nodes)),
                (Protection{6, 1}));
    }
  }
}

TEST(Placement, ProtectionAgreesWithTryingEveryLoss) {
  std::mt19937 random(2);
  for (int trial = 0; trial < 1000; ++trial) {
    auto nodes = random_nodes(random, 12);
    // Any placement at all, not only a good one.
    std::vector<NodeName> names = names_of(nodes);
    std::shuffle(names.begin(), names.end(), random);
    names.resize(1 + random() % names.size());
    Placement placement{names.front(), 0, std::vector(names.begin() + 1, names.end())};
    if (names.size() > 1) placement.data_fragments = 1 + random() % placement.holders.size();
    lose_some(nodes, random);
    ASSERT_EQ(up_to_one_rack(protection_of({&placement, 1}, nodes)), brute_force(placement, nodes))
        << trial;
  }
}

TEST(Placement, NoNumberOfWorkersMakesUpForARack) {
  const Protection full{3, 1}, many{3, 0}, spread{1, 1};
  EXPECT_TRUE(full > many && full > spread && full >= full);
  EXPECT_FALSE(many >= spread || spread >= many);
  EXPECT_EQ(weakest(many, spread), (Protection{1, 0}));
}

TEST(Placement, StoredProtectionHasItsCountOfRacksOrElseAtMostOne) {
  EXPECT_EQ(Json(Protection{6, 2}).get<Protection>(), (Protection{6, 2}));
  EXPECT_EQ(Json::parse(R"({"workers": 6, "rack": true})").get<Protection>(), (Protection{6, 1}));
  EXPECT_EQ(Json::parse(R"({"workers": 3, "rack": false})").get<Protection>(), (Protection{3, 0}));
}

TEST(Placement, FourThousandNodesShareTheLoadAndEachHasAboutFortyPeers) {
  std::vector<Index> mixed(1000, 1);
  mixed.insert(mixed.end(), 50, 20);
  mixed.insert(mixed.end(), 50, 40);
  for (const auto& racks : {std::vector<Index>(200, 20), std::vector<Index>(4000, 1),
                            std::vector<Index>(2, 2000), mixed}) {
    const auto nodes = nodes_in_racks(racks);
    std::map<NodeName, Index> held;
    for (const Placement& placement : place_shards(names_of(nodes), nodes)) {
      ASSERT_EQ(placement.holders.size(), 20);
      for (const NodeName& holder : placement.holders) ++held[holder];
    }
    for (const auto& [node, fragments] : held) ASSERT_LE(fragments, 22) << node;
  }
}

TEST(Placement, SmallRacksHoldAboutTheirShare) {
  const auto nodes = nodes_in_racks({7, 7, 2, 2, 2, 2});
  std::map<NodeName, Index> held;
  for (const Placement& placement : place_shards(names_of(nodes), nodes))
    for (const NodeName& holder : placement.holders)
      ASSERT_LE(++held[holder], kNarrowCode.fragments() * 3 / 2);
}

TEST(Placement, OneNodeIsNotMadeToHoldAWholeLargeRack) {
  const auto nodes = nodes_in_racks({100, 1});
  const auto placements = place_shards(names_of(nodes), nodes);
  EXPECT_EQ(protection_of(placements, nodes), (Protection{6, 0}));
  for (const Placement& placement : placements) EXPECT_EQ(placement.data_fragments, 15);
}

TEST(Placement, AnOwnerNeedNotBeAmongTheNodes) {
  const NodeName owner = "draining";
  EXPECT_EQ(place_shards({&owner, 1}, nodes_in_racks({1, 1, 1, 1})).front().holders.size(), 4);
  EXPECT_EQ(place_shards({&owner, 1}, {}).front(), Placement{owner});
}

}  // namespace
}  // namespace millrace
