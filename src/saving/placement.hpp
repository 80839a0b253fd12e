// Where fragments go, and what losses that survives. Pure functions.
#pragma once

#include <compare>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "saving/dataset.hpp"

namespace millrace::inline saving {

// How many Reed-Solomon fragments of each kind a shard has.
struct Code {
  Index data = 0;
  Index parity = 0;
  constexpr Index fragments() const { return data + parity; }
};
inline constexpr Code kWideCode{15, 5};
inline constexpr Code kNarrowCode{8, 2};  // or fewer data fragments, where there are few nodes
// A fragment does not depend on how many others there are, so the narrow code becomes this one by
// adding to it. It serves in a large cluster that has too few nodes at hand for the wide code.
inline constexpr Code kWidenedCode{kNarrowCode.data, kWideCode.parity};
inline constexpr Index kNodesForWideCode = 24;  // a cluster of so many is *large*
// To survive the loss of a rack, the other nodes must hold a copy of all that is in it. Beyond
// this many of its nodes for each of them, their disks and links would stop every save.
inline constexpr Index kMostLopsided = 16;

struct StorageNode {
  NodeName name;
  std::string rack;  // empty: a rack of its own
  auto operator<=>(const StorageNode&) const = default;
};

// Leave to give nodes more than their even share, so that shards survive so many racks.
struct Stretch {
  Index racks = 0;
  std::function<double(const NodeName&)> room;  // in shards, for all that such a node then holds
};

// One placement for each owner, with holders spread evenly over `nodes` and outside the owner's
// rack, in the best code that they allow. An owner that is not among `nodes`, as when its disk is
// full, has its rack looked up in `others`. `cluster_size` also counts the workers that are away.
// The shards that fall short of `stretch` get one code that reaches it, if there is room for all.
// With `is_lean`, the widened code gets more data fragments where it can, which take less room.
std::vector<Placement> place_shards(std::span<const NodeName> owners,
                                    std::span<const StorageNode> nodes,
                                    std::span<const StorageNode> others = {},
                                    Index cluster_size = 0, const Stretch& stretch = {},
                                    bool is_lean = false);

bool is_readable(const Placement& placement, const std::function<bool(const NodeName&)>& is_up);

// The workers that can be lost while every place has a sound copy.
Index depth_of(const Placement& placement);

// The bytes that all copies of a shard take, the owner's included, for each byte of the shard.
double storage_factor(const Placement& placement);

struct Protection {
  Index workers = 0;  // any this many can be lost; -1 if a shard is already unreadable
  Index racks = 0;    // or any this many racks
  bool operator==(const Protection&) const = default;
  // Neither part makes up for the other. So two can be unordered, and `!(a >= b)`, not `a < b`,
  // says that going from b to a gives something up.
  std::partial_ordering operator<=>(const Protection& other) const;
};
// That of the narrow code. No save waits for more.
inline constexpr Protection kFullProtection{kNarrowCode.parity + 1, 1};
// What both survive.
Protection weakest(const Protection& a, const Protection& b);
// The better of each part.
Protection strongest(const Protection& a, const Protection& b);
// As much of it as a save waits for. Nothing may be deleted by this measure.
inline Protection up_to_full(const Protection& protection) {
  return weakest(protection, kFullProtection);
}
inline Protection up_to_one_rack(const Protection& protection) {
  return weakest(protection, {protection.workers, 1});
}
MILLRACE_HAS_JSON(Protection);

// Of each shard. Nothing for one that has a place without one of `nodes`.
std::vector<std::optional<Protection>> protection_if_whole(std::span<const ShardRecord> shards,
                                                           std::span<const StorageNode> nodes);
// The least over all the shards, counting only copies on `nodes`.
Protection protection_of(std::span<const Placement> placements, std::span<const StorageNode> nodes);
// The racks that a shard in even shares on `nodes` survives, whichever of them owns it.
Index racks_for_any_owner(std::span<const StorageNode> nodes, Index cluster_size);
// The most that a shard on `nodes` can have and survive that much, whichever of them owns it. It is
// 0 or less if no code would do. Beyond full protection, that of the wide code is meant.
Index most_data_fragments(std::span<const StorageNode> nodes, const Protection& goal);

}  // namespace millrace::inline saving
