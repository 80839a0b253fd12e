// Where fragments go, and what losses that survives. Pure functions.
#pragma once

#include <compare>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "saving/dataset.hpp"

namespace millrace::inline saving {

inline constexpr Index kDataFragments = 8;  // where there are nodes enough
inline constexpr Index kParityFragments = 2;

struct StorageNode {
  NodeName name;
  std::string rack;  // empty: a rack of its own
};

// One placement for each owner, with holders spread evenly over `nodes` and outside the owner's
// rack: 8 + 2 fragments, or the most protection that so few nodes allow. An owner that is not among
// `nodes`, as when its disk is full, has its rack looked up in `others`.
std::vector<Placement> place_shards(std::span<const NodeName> owners,
                                    std::span<const StorageNode> nodes,
                                    std::span<const StorageNode> others = {});

bool is_readable(const Placement& placement, const std::function<bool(const NodeName&)>& is_up);

// The bytes that all copies of a shard take, the owner's included, for each byte of the shard.
double storage_factor(const Placement& placement);

struct Protection {
  Index workers = 0;  // any this many can be lost; -1 if a shard is already unreadable
  bool rack = false;  // any one rack can be lost
  bool operator==(const Protection&) const = default;
  // Neither part makes up for the other. So two can be unordered, and `!(a >= b)`, not `a < b`,
  // says that going from b to a gives something up.
  std::partial_ordering operator<=>(const Protection& other) const;
};
// What both survive.
Protection weakest(const Protection& a, const Protection& b);
// The better of each part.
Protection strongest(const Protection& a, const Protection& b);
MILLRACE_HAS_JSON(Protection);
// Of each shard. Nothing for one that has a place without one of `nodes`.
std::vector<std::optional<Protection>> protection_if_whole(std::span<const ShardRecord> shards,
                                                           std::span<const StorageNode> nodes);
// The least over all the shards, counting only copies on `nodes`.
Protection protection_of(std::span<const Placement> placements, std::span<const StorageNode> nodes);

}  // namespace millrace::inline saving
