#include "saving/rebuilding.hpp"

#include <algorithm>
#include <random>
#include <set>

namespace millrace::inline saving {
namespace {

// Nodes that are weighed as a shard's new owner.
constexpr std::size_t kMostNewOwners = 6;
constexpr Index kMostNewOwnersInARack = 2;
// Nodes that are weighed for each empty place of a wide code.
constexpr Index kMostNewHolders = 256;

bool has(const auto& names, const NodeName& name) {
  return std::ranges::find(names, name) != names.end();
}

Index count_named(const NodeNames& names) {
  return std::ssize(names) - std::ranges::count(names, NodeName());
}

bool is_leaving(const Sites& sites, const NodeName& node) {
  const auto site = sites.find(node);
  return site != sites.end() && site->second.is_leaving;
}

// A node without a label is a rack of its own.
const std::string& rack_of(const Sites& sites, const NodeName& node) {
  const std::string& label = sites.at(node).rack;
  return label.empty() ? node : label;
}

Index data_fragments_of(const Placement& placement) {
  return std::max<Index>(placement.data_fragments, 1);
}

CopyKind kind_of_holder(Index data_fragments, Index place) {
  return data_fragments == 1 ? CopyKind{} : CopyKind{data_fragments, place};
}

Placement empty_placement(const NodeName& owner, Code code) {
  return {owner, code.data, std::vector<NodeName>(code.fragments())};
}

// Whole copies are too large to be kept in greater numbers than full protection takes.
Code widest_code_with(Index data_fragments) {
  return {data_fragments, (data_fragments == 1 ? kNarrowCode : kWideCode).parity};
}

// Whole copies have no order, so their empty places mean nothing. A widened code that has none of
// its further fragments is the narrow one.
Placement trimmed(Placement placement) {
  const Index k = placement.data_fragments, narrow = k + kNarrowCode.parity;
  if (k == 1) {
    placement.holders = nodes_of({.holders = placement.holders});
  } else if (k <= kNarrowCode.data && std::ssize(placement.holders) > narrow) {
    const auto first = placement.holders.begin(), further = std::next(first, narrow);
    if (std::all_of(further, placement.holders.end(), std::mem_fn(&NodeName::empty)))
      placement.holders = std::vector<NodeName>(first, further);
  }
  if (placement.holders.empty()) placement.data_fragments = 0;
  return placement;
}

// Gives an empty place of `placement` to the copy that `node` has, if one suits it.
void enter(Placement& placement, const NodeName& node, CopyKind kind) {
  if (copy_on(placement, node)) return;
  if (kind == CopyKind{} && placement.owner.empty()) {
    placement.owner = node;
    return;
  }
  for (Index place = 0; place < std::ssize(placement.holders); ++place)
    if (kind_of_holder(placement.data_fragments, place) == kind && placement.holders[place].empty())
      return placement.holders.set(place, node);
}

using Copies = std::span<const std::pair<NodeName, CopyKind>>;

// Empties a fragment's place if its holder has another that is free, or can be freed in turn. This
// is the augmenting path of a bipartite matching.
bool vacate(Placement& placement, CopyKind kind, Copies copies, std::set<CopyKind>& tried) {
  if (kind.data_fragments != placement.data_fragments || kind.data_fragments == 1 ||
      kind.fragment < 0 || kind.fragment >= std::ssize(placement.holders) ||
      !tried.insert(kind).second)
    return false;
  const NodeName holder = placement.holders[kind.fragment];
  if (holder.empty()) return true;
  for (const auto& [node, other] : copies) {
    if (node != holder || !vacate(placement, other, copies, tried)) continue;
    placement.holders.set(other.fragment, holder);
    placement.holders.set(kind.fragment, "");
    return true;
  }
  return false;
}

class Planner {
 public:
  Planner(const Holdings& holdings, const Means& means, Index salt)
      : named_(holdings.named),
        sound_(holdings.sound),
        means_(means),
        present_(protection_at(sound_, means.sites)),
        goal_(strongest(present_, means.goal)),
        kept_(weakest(present_, means.most_kept)),
        start_(checksum(bytes_of(std::span(&salt, 1))) / 2),
        leaving_(leaving_in(named_)),
        best_merit_(merit_of(present_, named_)) {}

  std::optional<Placement> plan() {
    if (is_perfect()) return std::nullopt;
    const std::vector<NodeName> owners = possible_owners();
    for (const std::vector<NodeName>& dropped : ways_to_leave())
      for (const Code code : possible_codes())
        for (const NodeName& owner : owners) {
          if (has(dropped, owner)) continue;
          const bool recodes = is_new_code(code.data);
          if (recodes && std::ssize(means_.roomy) >= code.fragments() &&
              could_gain(code.data, true))
            weigh(evened_out(build(owner, code, dropped, true), true));
          if (could_gain(code.data, false))
            weigh(evened_out(build(owner, code, dropped, false), false));
        }
    return best_;
  }

 private:
  // Full protection comes before leaving a site, that before the rest of what is kept, and that
  // before any more.
  using Level = std::pair<Index, Index>;  // workers, then racks
  using Merit = std::tuple<Level, Index, Level, Level>;

  // Its own comes first, with more parity if the goal takes that.
  std::vector<Code> possible_codes() const {
    const Index own = named_.data_fragments;
    const bool widens = goal_.workers > kFullProtection.workers;
    const bool must_stay_wide = kept_.workers > kFullProtection.workers;
    std::vector<Code> codes;
    if (!named_.holders.empty()) codes.push_back({own, (widens ? kWideCode : kNarrowCode).parity});
    const auto add_from = [&](Code code, Index fewest) {
      for (; code.data >= fewest; --code.data)
        if (code.data != own) codes.push_back(code);
    };
    if (must_stay_wide || (widens && own <= 1)) {
      add_from(kWideCode, kWideCode.data);
      add_from(kWidenedCode, must_stay_wide ? 1 : 2);
    } else if (widens && means_.most_kept.workers > kFullProtection.workers) {
      add_from(kWidenedCode, kWidenedCode.data);
    }
    if (!must_stay_wide) add_from(kNarrowCode, 1);
    return codes;
  }

  std::vector<NodeName> leaving_in(const Placement& placement) const {
    return nodes_of(only_where(
        placement, [&](const NodeName& node) { return is_leaving(means_.sites, node); }));
  }

  bool is_new_code(Index k) const {
    return named_.data_fragments > 1 && k != named_.data_fragments;
  }

  bool is_roomy(const NodeName& node) const {
    return std::ranges::binary_search(means_.roomy, node);
  }

  // Replaced fragments stay for a while. So a shard that has some is coded anew only for what is
  // kept, and into few data fragments, which take the most room, only for full protection or
  // for racks that even shares do not give.
  Merit merit_of(const Protection& protection, const Placement& placement,
                 bool has_room = true) const {
    Protection wanted = weakest(protection, goal_);
    const Index k = placement.data_fragments;
    const bool is_stretched = weakest(protection, means_.goal).racks > means_.racks_of_even_shares;
    const bool is_worth_room = has_room && (k >= kWidenedCode.data || is_stretched);
    if (is_new_code(k))
      wanted = weakest(wanted, is_worth_room ? means_.most_kept : kFullProtection);
    const auto up_to = [&](const Protection& most) {
      const Protection counted = weakest(wanted, most);
      return Level(counted.workers, counted.racks);
    };
    return {up_to(kFullProtection), -std::ssize(leaving_in(placement)), up_to(means_.most_kept),
            up_to(goal_)};
  }

  bool is_perfect() const {
    return best_merit_ == merit_of(goal_, {.data_fragments = named_.data_fragments});
  }

  bool could_gain(Index k, bool has_room) const {
    return best_merit_ < merit_of(goal_, {.data_fragments = k}, has_room);
  }

  // That is not done for a second rack, or all whole shards would crowd into the smallest.
  bool moves_a_settled_shard(const Placement& placement) const {
    return copy_on(sound_, placement.owner) != CopyKind{} && !sound_.owner.empty() &&
           !is_leaving(means_.sites, sound_.owner) && means_.can_own(sound_.owner);
  }

  void weigh(const Placement& placement) {
    // A new shape is of no use with empty places, since a narrower one would do better.
    const Index k = placement.data_fragments;
    if (k > 1 && k != named_.data_fragments && has(placement.holders, "")) return;
    const bool has_room = std::ranges::all_of(placement.holders,
                                              [&](const NodeName& node) { return is_roomy(node); });
    // Where there are workers enough for its own code, another could only keep a second rack.
    if (!has_room && is_new_code(k) && kept_.racks > 1 && present_ >= kFullProtection &&
        means_.targets.size() > named_.holders.size())
      return;
    Protection protection = protection_at(placement, means_.sites);
    if (moves_a_settled_shard(placement)) protection = up_to_one_rack(protection);
    const Merit merit = merit_of(protection, placement, has_room);
    if (protection.workers < 0 || !(protection >= kept_) || merit <= best_merit_) return;
    best_merit_ = merit;
    best_ = trimmed(placement);
  }

  // All at once; or one of them, since another may have to stay; or none.
  std::vector<std::vector<NodeName>> ways_to_leave() const {
    std::vector<std::vector<NodeName>> ways{leaving_};
    if (leaving_.size() > 1)
      for (const NodeName& node : leaving_) ways.push_back({node});
    if (!leaving_.empty()) ways.emplace_back();
    return ways;
  }

  bool is_target(const NodeName& node) const {
    return std::ranges::binary_search(means_.targets, node);
  }

  const NodeName& target(std::size_t turn) const {
    return means_.targets[(start_ + turn) % means_.targets.size()];
  }

  // Those that have the whole shard already, and then those that would displace the fewest
  // fragments.
  std::vector<NodeName> possible_owners() const {
    std::vector<NodeName> owners;
    std::map<std::string, Index> holders_in_rack, owners_in_rack;
    for (const NodeName& node : nodes_of(sound_)) {
      if (copy_on(sound_, node) == CopyKind{}) owners.push_back(node);
      if (node != sound_.owner) ++holders_in_rack[rack_of(means_.sites, node)];
    }
    if (sound_.owner.empty() && is_target(named_.owner)) owners.push_back(named_.owner);
    std::erase_if(owners, std::not_fn(means_.can_own));

    std::vector<std::tuple<Index, bool, std::size_t>> costs;
    for (std::size_t turn = 0, free = 0; turn < means_.targets.size() && free < kMostNewOwners;
         ++turn) {
      const NodeName& node = target(turn);
      if (has(owners, node) || !means_.can_own(node)) continue;
      const Index displaced = holders_in_rack[rack_of(means_.sites, node)];
      costs.emplace_back(displaced, has(sound_.holders, node), turn);
      if (displaced == 0) ++free;
    }
    std::ranges::sort(costs);
    const std::size_t most = owners.size() + kMostNewOwners;
    for (const auto& [displaced, holds, turn] : costs)
      if (owners.size() < most &&
          ++owners_in_rack[rack_of(means_.sites, target(turn))] <= kMostNewOwnersInARack)
        owners.push_back(target(turn));
    return owners;
  }

  // Fills empty places from the racks that have the fewest fragments. Targets are drawn by lot,
  // since those that follow each other mostly share a rack.
  void spread(NodeNames& holders, const std::function<bool(const NodeName&)>& suits) const {
    std::map<std::string_view, Index> in_rack;
    for (const NodeName& node : holders)
      if (!node.empty()) ++in_rack[rack_of(means_.sites, node)];
    std::mt19937_64 lots(start_);
    for (std::size_t place = 0; place < holders.size() && !means_.targets.empty(); ++place) {
      if (!holders[place].empty()) continue;
      Index fewest = std::ssize(holders);
      for (Index draw = 0; draw < kMostNewHolders && fewest > 0; ++draw) {
        const NodeName& node = target(lots());
        const Index mates = in_rack[rack_of(means_.sites, node)];
        if (mates >= fewest || !suits(node)) continue;
        fewest = mates;
        holders.set(place, node);
      }
      if (!holders[place].empty()) ++in_rack[rack_of(means_.sites, holders[place])];
    }
  }

  bool can_hold(const Placement& placement, const NodeName& node, bool only_roomy) const {
    return !copy_on(placement, node) && (!only_roomy || is_roomy(node)) &&
           means_.can_send(placement.owner, node);
  }

  Placement build(const NodeName& owner, Code code, const std::vector<NodeName>& dropped,
                  bool only_roomy) const {
    const Index k = code.data;
    const Index whole_copies = std::max(up_to_full(goal_).workers, kept_.workers);
    Placement placement = empty_placement(owner, code);
    NodeNames& holders = placement.holders;
    const auto lacks_holders = [&] {
      return has(holders, "") && (k > 1 || count_named(holders) < whole_copies);
    };
    const auto can_take = [&](const NodeName& node) {
      return can_hold(placement, node, only_roomy);
    };
    const auto is_outside = [&](const NodeName& node) {
      return !node.empty() && rack_of(means_.sites, node) != rack_of(means_.sites, owner);
    };
    const auto lacks_rack = [&] {
      return goal_.racks > 0 && std::ranges::count_if(holders, is_outside) < k;
    };

    for (const NodeName& node : nodes_of(sound_))
      if (!has(dropped, node)) enter(placement, node, *copy_on(sound_, node));
    // A bad copy is written again where it is, so that it leaves nothing behind.
    for (const NodeName& node : nodes_of(named_))
      if (lacks_holders() && is_target(node) && can_take(node))
        enter(placement, node, *copy_on(named_, node));
    if (k > 1 && code.parity > kNarrowCode.parity)
      spread(holders, [&](const NodeName& node) { return is_outside(node) && can_take(node); });
    for (const bool only_outside : {true, false}) {
      for (std::size_t turn = 0; turn < means_.targets.size(); ++turn) {
        if (!lacks_holders() && !(only_outside && lacks_rack())) break;
        const NodeName& node = target(turn);
        if ((only_outside && !is_outside(node)) || !can_take(node)) continue;
        const auto place = has(holders, "") ? std::ranges::find(holders, NodeName())
                                            : std::ranges::find_if_not(holders, is_outside);
        holders.set(place - holders.begin(), node);
      }
    }
    return placement;
  }

  // Moves one copy out of the owner's rack, or else the fullest, to the rack that has the fewest.
  bool move_to_emptier_rack(Placement& placement, bool only_roomy) const {
    std::map<std::string, Index> in_rack;
    const auto crowding = [&](const NodeName& node) {
      return node.empty() ? 0 : in_rack[rack_of(means_.sites, node)];
    };
    for (const NodeName& node : nodes_of(placement)) ++in_rack[rack_of(means_.sites, node)];
    in_rack[rack_of(means_.sites, placement.owner)] += std::ssize(placement.holders);
    Index from = 0;
    for (Index place = 1; place < std::ssize(placement.holders); ++place)
      if (crowding(placement.holders[place]) > crowding(placement.holders[from])) from = place;
    Index fewest = crowding(placement.holders[from]) - 1;
    const NodeName* to = nullptr;
    for (std::size_t turn = 0; turn < means_.targets.size() && fewest > 0; ++turn) {
      const NodeName& node = target(turn);
      if (crowding(node) >= fewest || !can_hold(placement, node, only_roomy)) continue;
      fewest = crowding(node);
      to = &node;
    }
    if (to != nullptr) placement.holders.set(from, *to);
    return to != nullptr;
  }

  // With only those moves that let it survive more racks.
  Placement evened_out(Placement placement, bool only_roomy) const {
    if (goal_.racks <= 1) return placement;
    Index racks = protection_at(placement, means_.sites).racks;
    for (Placement moved = placement;
         racks < goal_.racks &&
         move_to_emptier_rack(moved, only_roomy || racks >= means_.racks_of_even_shares);)
      if (const Index now = protection_at(moved, means_.sites).racks; now > racks) {
        racks = now;
        placement = moved;
      }
    return placement;
  }

  const Placement& named_;
  const Placement& sound_;
  const Means& means_;
  Protection present_;
  Protection goal_;
  Protection kept_;  // none of this is given up
  std::size_t start_;
  std::vector<NodeName> leaving_;
  Merit best_merit_;
  std::optional<Placement> best_;
};

}  // namespace

std::optional<CopyKind> copy_on(const Placement& placement, const NodeName& node) {
  if (node.empty()) return std::nullopt;
  if (node == placement.owner) return CopyKind{};
  const auto holder = std::ranges::find(placement.holders, node);
  if (holder == placement.holders.end()) return std::nullopt;
  return kind_of_holder(placement.data_fragments, holder - placement.holders.begin());
}

std::vector<NodeName> nodes_of(const Placement& placement) {
  std::vector<NodeName> nodes{placement.owner};
  nodes.insert(nodes.end(), placement.holders.begin(), placement.holders.end());
  std::erase(nodes, NodeName());
  return nodes;
}

Placement only_where(Placement placement, const std::function<bool(const NodeName&)>& keeps) {
  const auto is_left_out = [&](const NodeName& node) { return !node.empty() && !keeps(node); };
  if (is_left_out(placement.owner)) placement.owner.clear();
  for (std::size_t place = 0; place < placement.holders.size(); ++place)
    if (is_left_out(placement.holders[place])) placement.holders.set(place, "");
  return placement;
}

Protection protection_at(const Placement& placement, const Sites& sites) {
  std::vector<StorageNode> nodes;
  for (const NodeName& node : nodes_of(placement))
    if (const auto site = sites.find(node); site != sites.end() && !site->second.is_doomed)
      nodes.push_back({node, site->second.rack});
  return protection_of({&placement, 1}, nodes);
}

std::optional<Placement> plan_rebuilding(const Holdings& holdings, const Means& means, Index salt) {
  return Planner(holdings, means, salt).plan();
}

Placement assemble(Copies copies, const Sites& sites) {
  std::vector<std::pair<NodeName, CopyKind>> ordered(copies.begin(), copies.end());
  std::stable_partition(ordered.begin(), ordered.end(),
                        [](const auto& copy) { return copy.second == CopyKind{}; });
  Placement best;
  std::set<Index, std::greater<>> shapes{1};
  for (const auto& [node, kind] : copies)
    shapes.insert(std::clamp<Index>(kind.data_fragments, 1, kWideCode.data));
  for (const Index k : shapes) {
    Placement placement = empty_placement("", widest_code_with(k));
    for (const bool only_outside : {true, false})
      for (const bool may_displace : {false, true})
        for (const auto& [node, kind] : ordered) {
          if (copy_on(placement, node) || (only_outside && !placement.owner.empty() &&
                                           rack_of(sites, node) == rack_of(sites, placement.owner)))
            continue;
          if (std::set<CopyKind> tried; may_displace) vacate(placement, kind, copies, tried);
          enter(placement, node, kind);
        }
    if (k > 1 && count_named(placement.holders) < k) continue;
    if (protection_at(placement, sites) > protection_at(best, sites)) best = placement;
  }
  return trimmed(best);
}

Placement settle(const Placement& before, const Placement& planned,
                 const std::function<bool(const NodeName&)>& is_done, const Sites& sites) {
  Placement after = only_where(planned, [&](const NodeName& node) {
    return is_done(node) || copy_on(before, node) == copy_on(planned, node);
  });
  const bool is_complete = after == planned;
  after.data_fragments = data_fragments_of(planned);
  while (std::ssize(after.holders) < widest_code_with(after.data_fragments).fragments())
    after.holders.push_back("");
  for (const bool leaves : {true, false})
    for (const NodeName& node : nodes_of(before))
      if (is_leaving(sites, node) == leaves && !(leaves && is_complete))
        enter(after, node, *copy_on(before, node));
  return trimmed(after);
}

}  // namespace millrace::inline saving
