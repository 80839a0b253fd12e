// How a shard that has lost copies, or must leave a node, gets its protection back. Pure functions.
#pragma once

#include <functional>
#include <optional>
#include <unordered_map>

#include "saving/placement.hpp"

namespace millrace::inline saving {

// A node whose copies count.
struct Site {
  std::string rack;
  bool is_leaving = false;  // its copies should move, if that costs no protection
  bool is_doomed = false;   // it is leaving with its disk, so its copies give no protection
};
using Sites = std::unordered_map<NodeName, Site>;

// A shard's placement, and the same with no name in the place of each copy that does not count.
struct Holdings {
  Placement named;
  Placement sound;
};

// The sites that can take new copies, by rack.
class Targets {
 public:
  explicit Targets(std::vector<StorageNode> nodes = {});

  // A node without a label has its name as one.
  std::span<const StorageNode> nodes() const { return nodes_; }
  bool contains(const StorageNode& node) const;
  // A node that `suits`, drawn by lot from a rack whose `crowding` is at most `enough`, or else
  // from the least crowded. Null if none suits.
  const NodeName* pick(std::uint64_t lot, const std::function<Index(const std::string&)>& crowding,
                       Index enough, const std::function<bool(const NodeName&)>& suits) const;

 private:
  std::vector<StorageNode> nodes_;  // by rack, then name
  std::vector<Range> racks_;        // of those
};

// What a repair has to work with.
struct Means {
  const Sites& sites;
  const Targets& targets;
  std::function<bool(const NodeName& owner)> can_own;
  // A copy with so many data fragments, for which the holder must have room.
  std::function<bool(const NodeName& owner, const NodeName& holder, Index data_fragments)> can_send;
  Protection goal;                         // more than this is not worth a repair
  Protection most_kept = kFullProtection;  // up to this, nothing that the shard has is given up
};

// Nothing if the placement has no place for that node.
std::optional<CopyKind> copy_on(const Placement& placement, const NodeName& node);
// The owner first, and without the empty places.
std::vector<NodeName> nodes_of(const Placement& placement);
// With no name in the other places.
Placement only_where(Placement placement, const std::function<bool(const NodeName&)>& keeps);

Protection protection_at(const Placement& placement, const Sites& sites);

// Fills the shard's empty places, and moves its copies from sites that are leaving and racks that
// are crowded. Only if that does not give full protection does it get the narrow code that the
// targets allow. The result gains protection or has fewer copies on sites that are leaving; or else
// there is none. `salt` spreads different shards' choices.
std::optional<Placement> plan_rebuilding(const Holdings& holdings, const Means& means, Index salt);
// Whether `other` would be such a result.
bool is_better(const Placement& other, const Holdings& holdings, const Means& means);
// A node that has the whole shard and stays, or else the best to take it. Empty if there is none.
NodeName choose_owner(const Holdings& holdings, const Means& means, Index salt);

// The best placement that can be made of copies that exist. The earlier ones are preferred.
Placement assemble(std::span<const std::pair<NodeName, CopyKind>> copies, const Sites& sites);

// What to record once the copies of `planned` that are `done` are known to be sound. An earlier
// copy stays wherever nothing has taken its place, unless it was meant to leave.
Placement settle(const Placement& before, const Placement& planned,
                 const std::function<bool(const NodeName&)>& is_done, const Sites& sites);

}  // namespace millrace::inline saving
