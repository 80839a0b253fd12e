// A shard is lost only with its owner *and* more holders than it has parity fragments. So two
// parity fragments survive any three workers, and any rack if at most two holders share the
// owner's.
#include "saving/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>

#include "base/json.hpp"

namespace millrace::inline saving {
namespace {

// To survive the loss of a rack, the other nodes must hold a copy of all that is in it. Beyond
// this many of its nodes for each of them, their disks and links would stop every save.
constexpr Index kMostLopsided = 16;

constexpr Index kAbsent = -1;

// Nodes and racks by number.
class Census {
 public:
  explicit Census(std::span<const StorageNode> nodes) : nodes_(nodes) {
    std::unordered_map<std::string_view, Index> racks;
    numbers_.reserve(nodes.size());
    for (const StorageNode& node : nodes) {
      numbers_.emplace(node.name, std::ssize(rack_of_));
      Index rack = std::ssize(rack_sizes_);
      if (!node.rack.empty()) rack = racks.emplace(node.rack, rack).first->second;
      if (rack == std::ssize(rack_sizes_)) rack_sizes_.push_back(0);
      ++rack_sizes_[rack];
      rack_of_.push_back(rack);
    }
  }

  Index size() const { return std::ssize(nodes_); }
  Index racks() const { return std::ssize(rack_sizes_); }
  const NodeName& name(Index node) const { return nodes_[node].name; }
  Index find(const NodeName& name) const {
    const auto found = numbers_.find(name);
    return found == numbers_.end() ? kAbsent : found->second;
  }
  Index find_rack(const std::string& label) const {
    const auto found = std::ranges::find(nodes_, label, &StorageNode::rack);
    return label.empty() || found == nodes_.end() ? kAbsent : rack_of(found - nodes_.begin());
  }
  Index rack_of(Index node) const { return rack_of_[node]; }
  Index rack_size(Index rack) const { return rack_sizes_[rack]; }

 private:
  std::span<const StorageNode> nodes_;
  std::unordered_map<std::string_view, Index> numbers_;
  std::vector<Index> rack_of_;
  std::vector<Index> rack_sizes_;
};

// Every rack is spread evenly round the ring. Owners use the nodes that follow them, so each node
// sends to about ten and receives from about ten.
std::vector<Index> ring_of(const Census& census) {
  std::vector<Index> ring(census.size());
  std::iota(ring.begin(), ring.end(), 0);
  std::sort(ring.begin(), ring.end(),
            [&](Index a, Index b) { return census.name(a) < census.name(b); });

  std::map<Index, Index> racks_of_size;
  std::vector<Index> turn(census.racks(), kAbsent);  // among the racks of its size
  for (const Index node : ring)
    if (const Index rack = census.rack_of(node); turn[rack] == kAbsent)
      turn[rack] = racks_of_size[census.rack_size(rack)]++;

  std::vector<Index> placed(census.racks());
  std::vector<double> angle(census.size());
  for (const Index node : ring) {
    const Index rack = census.rack_of(node);
    const Index alike = racks_of_size[census.rack_size(rack)];
    angle[node] = (static_cast<double>(placed[rack]++ * alike + turn[rack]) + 0.5) /
                  static_cast<double>(census.rack_size(rack) * alike);
  }
  std::stable_sort(ring.begin(), ring.end(), [&](Index a, Index b) { return angle[a] < angle[b]; });
  return ring;
}

// Takes one owner's holders from the nodes offered to it.
class HolderChoice {
 public:
  // The owner can be absent while its rack is not.
  HolderChoice(const Census& census, Index owner, Index rack)
      : census_(census), owner_(owner), rack_(rack) {
    const Index rack_size = rack == kAbsent ? 0 : census.rack_size(rack);
    const Index outside = census.size() - rack_size;
    const Index mates = owner == kAbsent ? rack_size : rack_size - 1;
    const Index most = kDataFragments + kParityFragments;
    if (rack_size > kMostLopsided * outside) {
      count_ = std::min(most, outside + mates);
      mates_left_ = mates;
    } else {
      count_ = std::min(most, outside + std::min(mates, kParityFragments));
      mates_left_ = std::max<Index>(count_ - outside, 0);
    }
  }

  Index count() const { return count_; }
  Index data_fragments() const {
    return count_ == 0 ? 0 : std::max<Index>(count_ - kParityFragments, 1);
  }

  bool take(Index node) {
    if (node == kAbsent || node == owner_ || std::count(taken_.begin(), taken_.end(), node) > 0)
      return false;
    if (census_.rack_of(node) == rack_ && mates_left_-- <= 0) return false;
    taken_.push_back(node);
    return true;
  }

  // Gives each empty place the next suitable node of `ring`, from `start`.
  void fill(std::vector<NodeName>& holders, std::span<const Index> ring, Index start) {
    for (NodeName& holder : holders)
      while (holder.empty())
        if (const Index node = ring[start++ % std::ssize(ring)]; take(node))
          holder = census_.name(node);
  }

 private:
  const Census& census_;
  Index owner_;
  Index rack_;
  Index count_ = 0;
  Index mates_left_ = 0;
  std::vector<Index> taken_;
};

Protection protection_on(const Census& census, const Placement& placement) {
  const Index owner = census.find(placement.owner);
  const Index needed = std::max<Index>(placement.data_fragments, 1);
  std::vector<Index> racks;  // of the holders that are up
  for (const NodeName& name : placement.holders)
    if (const Index holder = census.find(name); holder != kAbsent)
      racks.push_back(census.rack_of(holder));

  const auto survives = [&](Index rack) {
    return std::ssize(racks) - std::count(racks.begin(), racks.end(), rack) >= needed;
  };
  const Index spare = std::max<Index>(std::ssize(racks) - needed, -1);
  if (owner != kAbsent) return {spare + 1, survives(census.rack_of(owner))};
  return {spare, spare >= 0 && std::all_of(racks.begin(), racks.end(), survives)};
}

}  // namespace

std::vector<Placement> place_shards(std::span<const NodeName> owners,
                                    std::span<const StorageNode> nodes,
                                    std::span<const StorageNode> others) {
  const Census census(nodes);
  const auto rack_of_other = [&](const NodeName& name) {
    const auto found = std::ranges::find(others, name, &StorageNode::name);
    return found == others.end() ? kAbsent : census.find_rack(found->rack);
  };
  const std::vector<Index> ring = ring_of(census);
  std::vector<Index> place_in_ring(ring.size());
  for (Index place = 0; place < census.size(); ++place) place_in_ring[ring[place]] = place;

  std::vector<Placement> placements;
  for (const NodeName& name : owners) {
    const Index owner = census.find(name);
    const Index rack = owner == kAbsent ? rack_of_other(name) : census.rack_of(owner);
    HolderChoice choice(census, owner, rack);
    Placement placement{name, choice.data_fragments(), std::vector<NodeName>(choice.count())};
    choice.fill(placement.holders, ring,
                owner == kAbsent ? std::ssize(placements) : place_in_ring[owner]);
    placements.push_back(std::move(placement));
  }
  return placements;
}

bool is_readable(const Placement& placement, const std::function<bool(const NodeName&)>& is_up) {
  return is_up(placement.owner) ||
         std::count_if(placement.holders.begin(), placement.holders.end(), std::cref(is_up)) >=
             std::max<Index>(placement.data_fragments, 1);
}

double storage_factor(const Placement& placement) {
  return 1 + static_cast<double>(placement.holders.size()) /
                 static_cast<double>(std::max<Index>(placement.data_fragments, 1));
}

std::partial_ordering Protection::operator<=>(const Protection& other) const {
  if (*this == other) return std::partial_ordering::equivalent;
  const Protection least = weakest(*this, other);
  if (least == other) return std::partial_ordering::greater;
  return least == *this ? std::partial_ordering::less : std::partial_ordering::unordered;
}

Protection strongest(const Protection& a, const Protection& b) {
  return {std::max(a.workers, b.workers), a.rack || b.rack};
}

MILLRACE_JSON(Protection, workers, rack)

Protection weakest(const Protection& a, const Protection& b) {
  return {std::min(a.workers, b.workers), a.rack && b.rack};
}

std::vector<std::optional<Protection>> protection_if_whole(std::span<const ShardRecord> shards,
                                                           std::span<const StorageNode> nodes) {
  const Census census(nodes);
  const auto is_present = [&](const NodeName& name) { return census.find(name) != kAbsent; };
  std::vector<std::optional<Protection>> each;
  for (const ShardRecord& shard : shards) {
    const bool is_whole = is_present(shard.placement.owner) &&
                          std::ranges::all_of(shard.placement.holders, is_present);
    each.push_back(is_whole ? std::optional(protection_on(census, shard.placement)) : std::nullopt);
  }
  return each;
}

Protection protection_of(std::span<const Placement> placements,
                         std::span<const StorageNode> nodes) {
  if (placements.empty()) return {};
  const Census census(nodes);
  Protection least{census.size(), true};
  for (const Placement& placement : placements)
    least = weakest(least, protection_on(census, placement));
  return least;
}

}  // namespace millrace::inline saving
