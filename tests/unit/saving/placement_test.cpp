#include "saving/placement.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>

namespace millrace {
namespace {

// A rack of size 1 has no label.
std::vector<StorageNode> nodes_in_racks(const std::vector<Index>& sizes) {
  std::vector<StorageNode> nodes;
  for (std::size_t rack = 0; rack < sizes.size(); ++rack)
    for (Index i = 0; i < sizes[rack]; ++i)
      nodes.push_back(
          {fmt::format("n{}", nodes.size()), sizes[rack] == 1 ? "" : fmt::format("r{}", rack)});
  return nodes;
}

std::vector<NodeName> names_of(const std::vector<StorageNode>& nodes) {
  std::vector<NodeName> names;
  names.reserve(nodes.size());
  for (const StorageNode& node : nodes) names.push_back(node.name);
  return names;
}

std::vector<StorageNode> random_nodes(std::mt19937& random, Index most) {
  std::vector<Index> sizes;
  for (Index left = 1 + random() % most; left > 0; left -= sizes.back())
    sizes.push_back(random() % 2 == 0 ? 1 : 1 + random() % left);
  return nodes_in_racks(sizes);
}

// Tries every set of lost nodes.
Protection brute_force(const Placement& placement, const std::vector<StorageNode>& nodes) {
  const auto survives = [&](unsigned lost) {
    return is_readable(placement, [&](const NodeName& name) {
      for (std::size_t i = 0; i < nodes.size(); ++i)
        if (nodes[i].name == name) return (lost >> i & 1U) == 0;
      return false;
    });
  };
  Protection found{std::ssize(nodes), survives(0)};
  for (unsigned lost = 0; lost < 1U << nodes.size(); ++lost)
    if (std::popcount(lost) <= found.workers && !survives(lost))
      found.workers = std::popcount(lost) - 1;
  for (const StorageNode& member : nodes) {
    unsigned lost = 0;
    for (std::size_t i = 0; i < nodes.size(); ++i)
      if (nodes[i].name == member.name || (!member.rack.empty() && nodes[i].rack == member.rack))
        lost |= 1U << i;
    found.rack = found.rack && survives(lost);
  }
  return found;
}

Protection best_possible(const std::vector<StorageNode>& nodes) {
  std::set<std::string> racks;
  for (const StorageNode& node : nodes) racks.insert(node.rack.empty() ? node.name : node.rack);
  return {std::min<Index>(3, std::ssize(nodes) - 1), racks.size() > 1};
}

void lose_some(std::vector<StorageNode>& nodes, std::mt19937& random) {
  std::shuffle(nodes.begin(), nodes.end(), random);
  nodes.resize(nodes.size() - random() % std::min<std::size_t>(nodes.size(), 5));
}

TEST(Placement, AnOwnerThatTakesNoFragmentsStillSurvivesTheLossOfItsRack) {
  for (Index count = 4; count <= 30; ++count) {
    std::vector<StorageNode> all;
    all.reserve(count);
    for (Index i = 0; i < count; ++i)
      all.push_back({fmt::format("n{}", i), fmt::format("rack {}", i % 3)});
    const auto placements = place_shards({&all[0].name, 1}, std::span(all).subspan(1), all);
    EXPECT_EQ(protection_of(placements, all), (Protection{3, true})) << count;
  }
}

TEST(Placement, SurvivesThreeWorkersOrARackOrElseTheMostThatTheNodesAllow) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const auto nodes = random_nodes(random, 17);
    const auto placements = place_shards(names_of(nodes), nodes);
    ASSERT_EQ(protection_of(placements, nodes), best_possible(nodes)) << trial;
    for (const Placement& placement : placements) {
      std::set<NodeName> distinct(placement.holders.begin(), placement.holders.end());
      distinct.insert(placement.owner);
      ASSERT_EQ(distinct.size(), placement.holders.size() + 1);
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
    Placement placement{names.front(), 0, {names.begin() + 1, names.end()}};
    if (names.size() > 1) placement.data_fragments = 1 + random() % placement.holders.size();
    lose_some(nodes, random);
    ASSERT_EQ(protection_of({&placement, 1}, nodes), brute_force(placement, nodes)) << trial;
  }
}

TEST(Placement, ReplacingLostNodesRestoresTheMostProtectionAndThenRests) {
  std::mt19937 random(3);
  for (int trial = 0; trial < 3000; ++trial) {
    auto nodes = random_nodes(random, 17);
    const Placement before = place_shards(names_of(nodes), nodes)[random() % nodes.size()];
    lose_some(nodes, random);
    const Placement after = replace_lost(before, nodes, trial);
    if (protection_of({&before, 1}, nodes).workers < 0) {
      ASSERT_EQ(after, before);
      continue;
    }
    ASSERT_EQ(protection_of({&after, 1}, nodes), best_possible(nodes)) << trial;
    ASSERT_EQ(replace_lost(after, nodes, trial + 1), after);
  }
}

TEST(Placement, NoNumberOfWorkersMakesUpForARack) {
  const Protection full{3, true}, many{3, false}, spread{1, true};
  EXPECT_TRUE(full > many && full > spread && full >= full);
  EXPECT_FALSE(many >= spread || spread >= many);
  EXPECT_EQ(weakest(many, spread), (Protection{1, false}));
}

TEST(Placement, ReplacingMovesOnlyTheLostCopy) {
  const auto all = nodes_in_racks(std::vector<Index>(8, 5));
  const Placement before = place_shards(names_of(all), all).front();
  std::set<NodeName> chosen;
  for (Index salt = 0; salt < 100; ++salt) {
    auto nodes = all;
    const NodeName lost = salt % 2 == 0 ? before.holders[4] : before.owner;
    std::erase_if(nodes, [&](const StorageNode& node) { return node.name == lost; });
    Placement after = replace_lost(before, nodes, salt);
    chosen.insert(std::exchange(salt % 2 == 0 ? after.holders[4] : after.owner, lost));
    ASSERT_EQ(after, before);
  }
  EXPECT_GT(chosen.size(), 10);
}

TEST(Placement, AShardSavedOnOneNodeGainsProtectionWhenOthersJoin) {
  const auto nodes = nodes_in_racks(std::vector<Index>(12, 1));
  const Placement grown = replace_lost({"n3"}, nodes, 0);
  EXPECT_EQ(grown.data_fragments, 8);
  EXPECT_EQ(storage_factor(grown), 2.25);
}

TEST(Placement, FourThousandNodesShareTheLoadAndEachHasAboutTwentyPeers) {
  std::vector<Index> mixed(1000, 1);
  mixed.insert(mixed.end(), 50, 20);
  mixed.insert(mixed.end(), 50, 40);
  for (const auto& racks : {std::vector<Index>(200, 20), std::vector<Index>(4000, 1),
                            std::vector<Index>(2, 2000), mixed}) {
    const auto nodes = nodes_in_racks(racks);
    std::map<NodeName, Index> held;
    for (const Placement& placement : place_shards(names_of(nodes), nodes)) {
      ASSERT_EQ(placement.holders.size(), 10);
      for (const NodeName& holder : placement.holders) ++held[holder];
    }
    for (const auto& [node, fragments] : held) ASSERT_LE(fragments, 11) << node;
  }
}

TEST(Placement, OneNodeIsNotMadeToHoldAWholeLargeRack) {
  const auto nodes = nodes_in_racks({100, 1});
  const auto placements = place_shards(names_of(nodes), nodes);
  EXPECT_EQ(protection_of(placements, nodes), (Protection{3, false}));
  for (const Placement& placement : placements) EXPECT_EQ(placement.data_fragments, 8);
}

TEST(Placement, AnOwnerNeedNotBeAmongTheNodes) {
  const NodeName owner = "draining";
  EXPECT_EQ(place_shards({&owner, 1}, nodes_in_racks({1, 1, 1, 1})).front().holders.size(), 4);
  EXPECT_EQ(place_shards({&owner, 1}, {}).front(), Placement{owner});
}

}  // namespace
}  // namespace millrace
