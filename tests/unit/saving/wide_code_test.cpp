// What the placements of a large cluster survive, by trying losses on them.
#include <gtest/gtest.h>

#include <bit>
#include <numeric>

#include "saving/repair_plans.hpp"

namespace millrace {
namespace {

// A shard on every node. Another `initial` of their names shuffles them in another way.
class PlacedSave {
 public:
  explicit PlacedSave(const std::vector<Index>& racks, char initial = 'n')
      : nodes_(nodes_in_racks(racks)) {
    for (StorageNode& node : nodes_) {
      node.name.front() = initial;
      if (!node.rack.empty()) node.rack += initial;
    }
    placements_ = place_shards(names_of(nodes_), nodes_);
    for (const Placement& placement : placements_) {
      std::vector<Index>& numbers = holders_.emplace_back();
      for (const NodeName& holder : placement.holders) numbers.push_back(std::stoi(&holder[1]));
    }
  }

  Protection claim() const { return protection_of(placements_, nodes_); }

  bool is_lost_with(std::span<const Index> lost) const {
    std::vector<char> is_up(nodes_.size(), 1);
    for (const Index node : lost) is_up[node] = 0;
    return std::ranges::any_of(lost, [&](Index owner) {
      return std::ranges::count_if(holders_[owner], [&](Index node) { return is_up[node]; }) <
             placements_[owner].data_fragments;
    });
  }

  // Of losing `count` runs of `size` nodes, drawn at random.
  double chance_of_loss(Index count, Index size, Index trials) const {
    std::mt19937 random(1);
    std::vector<Index> runs(nodes_.size() / size), lost;
    std::iota(runs.begin(), runs.end(), 0);
    double losses = 0;
    for (Index trial = 0; trial < trials; ++trial) {
      lost.clear();
      for (Index n = 0; n < count; ++n) {
        std::swap(runs[n], runs[n + random() % (runs.size() - n)]);
        for (Index i = 0; i < size; ++i) lost.push_back(runs[n] * size + i);
      }
      losses += is_lost_with(lost) ? 1 : 0;
    }
    return losses / static_cast<double>(trials);
  }

  Index most_fragments_on_a_node() const {
    std::vector<Index> held(nodes_.size());
    for (const std::vector<Index>& numbers : holders_)
      for (const Index node : numbers) ++held[node];
    return std::ranges::max(held);
  }

 private:
  std::vector<StorageNode> nodes_;
  std::vector<Placement> placements_;
  std::vector<std::vector<Index>> holders_;  // by number
};

TEST(WideCode, ThreePerCentOfFourThousandMachinesLoseASaveUnderOneTimeInAHundred) {
  for (const Index size : {1, 20, 40}) {
    const PlacedSave save(std::vector<Index>(4000 / size, size));
    const double machines = save.chance_of_loss(120, 1, 50'000);
    const double racks = save.chance_of_loss(6, 20, 50'000);
    RecordProperty(fmt::format("racks_of_{}", size),
                   fmt::format("120 machines {}, 6 runs of 20 {}, 200 machines {}", machines, racks,
                               save.chance_of_loss(200, 1, 5000)));
    EXPECT_GT(machines, 0);
    EXPECT_LT(machines, 0.004);
    EXPECT_LT(racks, 0.004);
  }
}

TEST(WideCode, TenNeighbouringRacksAreNoWorseThanOthersEvenWithoutLabels) {
  for (const Index size : {1, 20}) {
    double neighbours = 0, others = 0;
    for (char initial = 'a'; initial <= 'z'; ++initial) {
      const PlacedSave save(std::vector<Index>(4000 / size, size), initial);
      others += save.chance_of_loss(10, 20, 1000) / 26;
      for (Index first = 0; first < 190; ++first) {
        std::vector<Index> lost(200);
        std::iota(lost.begin(), lost.end(), 20 * first);
        neighbours += save.is_lost_with(lost) ? 1.0 / (26 * 190) : 0;
      }
    }
    RecordProperty(fmt::format("racks_of_{}", size),
                   fmt::format("neighbours {}, others {}", neighbours, others));
    EXPECT_LE(neighbours, 1.25 * others + 0.002);  // the margin is for the sampling
  }
}

TEST(WideCode, MoreRacksSurviveMoreOfThem) {
  for (const auto& [racks, survived] : {std::pair(2, 1), {4, 1}, {5, 2}, {11, 3}, {21, 6}}) {
    const Protection claim = PlacedSave(std::vector<Index>(racks, 24)).claim();
    EXPECT_EQ(claim.workers, 6);
    EXPECT_EQ(claim.racks, survived) << racks;
  }
}

TEST(WideCode, RacksThatLackAFewMachinesSurviveAsMuch) {
  const PlacedSave five({40, 39, 40, 37, 40});
  EXPECT_EQ(five.claim().racks, 2);
  EXPECT_LE(five.most_fragments_on_a_node(), 24);
  std::mt19937 random(2);
  std::vector<Index> sizes(42);
  for (Index& size : sizes) size = 24 - random() % 3;
  EXPECT_EQ(PlacedSave(sizes).claim().racks, 6);
  EXPECT_LE(PlacedSave(sizes).most_fragments_on_a_node(), 24);
}

TEST(WideCode, TheCountOfRacksAgreesWithTryingEveryLoss) {
  std::mt19937 random(3);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<Index> sizes(2 + random() % 9);
    for (Index& size : sizes) size = 2 + random() % 8;
    std::vector<StorageNode> nodes = nodes_in_racks(sizes);
    const Placement placement = place_shards(names_of(nodes), nodes)[random() % nodes.size()];
    lose_some(nodes, random);
    std::map<NodeName, int> rack_of;
    for (const StorageNode& node : nodes) rack_of[node.name] = std::stoi(&node.rack[1]);
    int fatal = static_cast<int>(sizes.size());
    for (unsigned lost = 0; lost < 1U << sizes.size(); ++lost)
      if (std::popcount(lost) < fatal && !is_readable(placement, [&](const NodeName& node) {
            return rack_of.contains(node) && (lost >> rack_of.at(node) & 1U) == 0;
          }))
        fatal = std::popcount(lost);
    ASSERT_EQ(protection_of({&placement, 1}, nodes).racks, std::max(fatal - 1, 0)) << trial;
  }
}

}  // namespace
}  // namespace millrace
