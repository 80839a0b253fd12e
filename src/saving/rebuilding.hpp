// How a shard that has lost copies, or must leave a node, gets its protection back. Pure functions.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "saving/placement.hpp"

namespace millrace::inline saving {

// A node whose copies count.
struct Site {
  std::string rack;
  bool is_leaving = false;  // its copies should move, if that costs no protection
  bool is_doomed = false;   // it is leaving with its disk, so its copies give no protection
};
using Sites = std::map<NodeName, Site>;

// A shard's placement, and the same with no name in the place of each copy that does not count.
struct Holdings {
  Placement named;
  Placement sound;
};

// What a repair has to work with.
struct Means {
  const Sites& sites;
  std::span<const NodeName> targets;  // sorted; the sites that can take new copies
  std::function<bool(const NodeName& owner)> can_own;
  std::function<bool(const NodeName& owner, const NodeName& holder)> can_send;
  Protection goal;                         // more than this is not worth a repair
  Protection most_kept = kFullProtection;  // up to this, nothing that the shard has is given up
  // Sorted; the targets that have room to spare. Only they serve to code a shard anew for more than
  // full protection, or to move its copies for more racks than even shares would survive.
  std::span<const NodeName> roomy = targets;
  Index racks_of_even_shares = goal.racks;
};

// Nothing if the placement has no place for that node.
std::optional<CopyKind> copy_on(const Placement& placement, const NodeName& node);
// The owner first, and without the empty places.
std::vector<NodeName> nodes_of(const Placement& placement);
// With no name in the other places.
Placement only_where(Placement placement, const std::function<bool(const NodeName&)>& keeps);

Protection protection_at(const Placement& placement, const Sites& sites);

// The best placement that can be made of sound copies and new ones. It either gains protection or
// has fewer copies on sites that are leaving; or else there is none. The count of data fragments
// changes only if that is better. `salt` spreads different shards' choices.
std::optional<Placement> plan_rebuilding(const Holdings& holdings, const Means& means, Index salt);

// The best placement that can be made of copies that exist. The earlier ones are preferred.
Placement assemble(std::span<const std::pair<NodeName, CopyKind>> copies, const Sites& sites);

// What to record once the copies of `planned` that are `done` are known to be sound. An earlier
// copy stays wherever nothing has taken its place, unless it was meant to leave.
Placement settle(const Placement& before, const Placement& planned,
                 const std::function<bool(const NodeName&)>& is_done, const Sites& sites);

}  // namespace millrace::inline saving
