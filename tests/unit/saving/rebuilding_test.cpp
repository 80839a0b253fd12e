#include "saving/rebuilding.hpp"

#include <gtest/gtest.h>

#include "saving/repair_plans.hpp"

namespace millrace {
namespace {

Protection protection_on(const Placement& placement, const std::vector<StorageNode>& nodes) {
  return up_to_one_rack(protection_of({&placement, 1}, nodes));
}

std::set<NodeName> some_of(const std::vector<StorageNode>& nodes, Index one_in,
                           std::mt19937& random) {
  std::set<NodeName> some;
  for (const StorageNode& node : nodes)
    if (random() % one_in == 0) some.insert(node.name);
  return some;
}

TEST(Rebuilding, RestoresTheMostProtectionAndThenRests) {
  std::mt19937 random(3);
  for (int trial = 0; trial < 3000; ++trial) {
    auto nodes = random_nodes(random, 17);
    const Placement before = place_shards(names_of(nodes), nodes)[random() % nodes.size()];
    lose_some(nodes, random);
    if (protection_on(before, nodes).workers < 0) continue;
    const Placement after = rebuilt_on(before, nodes, trial).value_or(before);
    ASSERT_EQ(protection_on(after, nodes), best_possible(nodes)) << trial;
    ASSERT_EQ(rebuilt_on(after, nodes, trial + 1), std::nullopt) << trial;
  }
}

TEST(Rebuilding, BesideFullAndLeavingNodesItGivesNothingUpAndEnds) {
  std::mt19937 random(4);
  for (int trial = 0; trial < 3000; ++trial) {
    auto nodes = random_nodes(random, 17);
    Placement placement = place_shards(names_of(nodes), nodes)[random() % nodes.size()];
    lose_some(nodes, random);
    if (protection_on(placement, nodes).workers < 0) continue;
    const std::set<NodeName> full = some_of(nodes, 3, random), leaving = some_of(nodes, 5, random);
    for (Index round = 0; const auto next = rebuilt_on(placement, nodes, trial, full, leaving);
         ++round) {
      ASSERT_LT(round, 11) << trial;
      ASSERT_TRUE(protection_on(*next, nodes) >= protection_on(placement, nodes)) << trial;
      const std::vector<NodeName> names = nodes_of(*next);
      ASSERT_EQ(std::set(names.begin(), names.end()).size(), names.size()) << trial;
      for (const NodeName& node : names)
        if (full.contains(node) || leaving.contains(node)) {
          ASSERT_EQ(copy_on(*next, node), copy_on(placement, node)) << trial;
        }
      placement = *next;
    }
    std::vector<StorageNode> roomy = nodes;
    std::erase_if(
        roomy, [&](auto& node) { return full.contains(node.name) || leaving.contains(node.name); });
    if (roomy.empty() || !(best_possible(roomy) >= protection_on(placement, nodes))) continue;
    ASSERT_EQ(protection_on(placement, nodes).workers, best_possible(roomy).workers) << trial;
    for (const NodeName& node : leaving) ASSERT_FALSE(copy_on(placement, node)) << trial;
  }
}

TEST(Rebuilding, MovesOnlyTheLostCopy) {
  for (const Index racks : {11, 40}) {
    const auto all = nodes_in_racks(std::vector<Index>(racks, 2));
    const Placement before = place_shards(names_of(all), all).front();
    std::set<NodeName> chosen;
    for (Index salt = 0; salt < 100; ++salt) {
      auto nodes = all;
      const NodeName lost = salt % 2 == 0 ? before.holders[4] : before.owner;
      std::erase_if(nodes, [&](const StorageNode& node) { return node.name == lost; });
      const Placement after = rebuilt_on(before, nodes, salt).value();
      const NodeName taken = salt % 2 == 0 ? after.holders[4] : after.owner;
      chosen.insert(taken);
      ASSERT_EQ(only_where(after, [&](const NodeName& node) { return node != taken; }),
                only_where(before, [&](const NodeName& node) { return node != lost; }));
    }
    EXPECT_GT(chosen.size(), 10);
  }
}

TEST(Rebuilding, AWideCodeGetsBackItsWorkersAndItsRacks) {
  std::mt19937 random(6);
  for (const auto& [racks, survived] : {std::pair(5, 2), {11, 3}, {40, 6}}) {
    auto nodes = nodes_in_racks(std::vector<Index>(racks, 2000 / racks));
    Placement placement = place_shards(names_of(nodes), nodes).front();
    for (Index round = 0; round < 60; ++round) {
      std::vector<NodeName> lost = nodes_of(placement);
      std::ranges::shuffle(lost, random);
      lost.resize(1 + round % 6);
      std::erase_if(nodes, [&](auto& node) { return std::ranges::count(lost, node.name) > 0; });
      placement = rebuilt_on(placement, nodes, round, {}, {}, survived).value();
      const Protection after = protection_of({&placement, 1}, nodes);
      ASSERT_EQ(after.workers, 6);
      ASSERT_GE(after.racks, survived) << racks << " " << round;
      ASSERT_EQ(rebuilt_on(placement, nodes, round, {}, {}, survived), std::nullopt);
    }
  }
}

TEST(Rebuilding, AShardSavedOnOneNodeGainsProtectionWhenOthersJoin) {
  const Placement grown = rebuilt_on({"n3"}, nodes_in_racks(std::vector<Index>(12, 1))).value();
  EXPECT_EQ(grown.data_fragments, 8);
  EXPECT_EQ(storage_factor(grown), 2.25);
}

TEST(Rebuilding, ACopyThatWasNotReplacedKeepsItsPlace) {
  const Sites sites = sites_of(nodes_in_racks(std::vector<Index>(8, 1)), {"n2"});
  const Placement before{"n0", 2, {"n1", "n2", "n3", "n4"}};
  const Placement planned{"n0", 2, {"n5", "n6", "n3", ""}};
  EXPECT_EQ(settle(
                before, planned, [](const NodeName& node) { return node == "n5"; }, sites),
            (Placement{"n0", 2, {"n5", "n2", "n3", "n4"}}));
}

TEST(Rebuilding, CopiesOfSeveralPlacementsAreAssembledIntoOne) {
  const Sites sites = sites_of(nodes_in_racks(std::vector<Index>(8, 1)));
  const std::vector<std::pair<NodeName, CopyKind>> copies{
      {"n0", {3, 0}}, {"n0", {3, 4}}, {"n1", {2, 1}}, {"n2", {3, 0}}, {"n3", {3, 2}}};
  EXPECT_EQ(assemble(copies, sites), (Placement{"", 3, {"n2", "", "n3", "", "n0"}}));
}

TEST(Rebuilding, NoSpareFragmentsHideAPlacementThatIsWhole) {
  std::mt19937 random(5);
  const auto nodes = nodes_in_racks(std::vector<Index>(20, 1));
  for (int trial = 0; trial < 2000; ++trial) {
    const Index k = 2 + trial % (kWideCode.data - 1),
                places = k + (k > kNarrowCode.data ? kWideCode : kNarrowCode).parity;
    const Index holders = k + trial % 3;
    std::vector<std::pair<NodeName, CopyKind>> copies;
    for (Index n = 0; n < holders; ++n) {
      const Index spare = static_cast<Index>(random() % places);
      for (const Index place : std::set{n, spare}) copies.push_back({nodes[n].name, {k, place}});
    }
    std::ranges::shuffle(copies, random);
    const Placement placement = assemble(copies, sites_of(nodes));
    ASSERT_EQ(std::ssize(nodes_of(placement)), holders) << trial;
    for (const NodeName& node : nodes_of(placement))
      ASSERT_EQ(std::ranges::count(copies, std::pair(node, *copy_on(placement, node))), 1) << trial;
  }
}

}  // namespace
}  // namespace millrace
