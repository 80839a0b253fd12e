#include "saving/rebuilding.hpp"

#include <algorithm>
#include <limits>
#include <set>

#include "saving/survival.hpp"

namespace millrace::inline saving {
namespace {

// Racks are tried by lot, so that they take shares like their sizes, and only then in turn.
constexpr Index kDraws = 16;

std::uint64_t next_lot(std::uint64_t lot) { return checksum(bytes_of(std::span(&lot, 1))); }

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
  return {owner, code.data, NodeNames::of_kept(std::vector<Interned<NodeName>>(code.fragments()))};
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

// Calls `visit` with each node of a placement and the kind of its copy, the owner first.
void for_each_copy(const Placement& placement, const auto& visit) {
  if (!placement.owner.empty()) visit(Interned(placement.owner), CopyKind{});
  for (Index place = 0; const Interned<NodeName>& holder : placement.holders.kept())
    if (const CopyKind kind = kind_of_holder(placement.data_fragments, place++);
        !holder.get().empty())
      visit(holder, kind);
}

// A placement whose places are being filled. Each change of a Placement makes its list anew.
struct Draft {
  explicit Draft(const Placement& from)
      : owner(from.owner), data_fragments(from.data_fragments), holders(from.holders.kept()) {}

  Placement placement() const { return {owner, data_fragments, NodeNames::of_kept(holders)}; }
  Index empty_places() const { return std::ranges::count(holders, Interned<NodeName>()); }
  bool has(const Interned<NodeName>& node) const {
    return node == owner || std::ranges::count(holders, node) > 0;
  }

  // Gives an empty place to the copy that `node` has, if one suits it.
  void enter(const Interned<NodeName>& node, CopyKind kind) {
    if (has(node)) return;
    if (kind == CopyKind{} && owner.get().empty()) return void(owner = node);
    for (Index place = 0; place < std::ssize(holders); ++place)
      if (kind_of_holder(data_fragments, place) == kind && holders[place].get().empty())
        return void(holders[place] = node);
  }

  Interned<NodeName> owner;
  Index data_fragments;
  std::vector<Interned<NodeName>> holders;
};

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

// How many of a placement's holders each rack has.
class Crowding {
 public:
  Crowding(const Placement& placement, const Sites& sites) : sites_(sites) {
    for (const NodeName& node : placement.holders)
      if (!node.empty()) add(node, 1);
  }

  void add(const NodeName& node, Index count) {
    const std::string_view rack = rack_of(sites_, node);
    const auto known = std::ranges::find(counts_, rack, &Count::first);
    (known == counts_.end() ? counts_.emplace_back(rack, 0) : *known).second += count;
  }
  Index operator()(std::string_view rack) const {
    const auto known = std::ranges::find(counts_, rack, &Count::first);
    return known == counts_.end() ? 0 : known->second;
  }
  Index around(const NodeName& node) const {
    return node.empty() ? 0 : (*this)(rack_of(sites_, node));
  }

 private:
  using Count = std::pair<std::string_view, Index>;

  const Sites& sites_;
  std::vector<Count> counts_;
};

class Planner {
 public:
  Planner(const Holdings& holdings, const Means& means, Index salt)
      : named_(holdings.named),
        sound_(holdings.sound),
        means_(means),
        present_(protection_at(sound_, means.sites)),
        goal_(strongest(present_, means.goal)),
        kept_(weakest(present_, means.most_kept)),
        lot_(salt),
        leaving_(leaving_in(named_)),
        best_merit_(merit_of(present_, std::ssize(leaving_))) {}

  std::optional<Placement> plan() {
    const Index own = named_.data_fragments;
    const Index parity = (goal_.workers > kFullProtection.workers ? kWideCode : kNarrowCode).parity;
    // A new code takes room beside the old one, so more than full protection is left to the caller.
    const bool may_narrow = kFullProtection >= kept_ || !(present_ >= up_to_full(goal_));
    for (const std::vector<NodeName>& dropped : ways_to_leave()) {
      const Index staying = std::ssize(leaving_) - std::ssize(dropped);
      if (best_merit_ >= merit_of(goal_, staying)) break;
      const NodeName owner = choose_owner(dropped);
      if (owner.empty()) continue;
      if (own > 0) weigh(build(owner, {own, parity}, dropped));
      if (!may_narrow || best_merit_ >= merit_of(up_to_full(goal_), staying)) continue;
      // Only the widened form of that code can gain a rack and keep more than three workers.
      if (const Code code = narrow_code_for(owner); code.data != own)
        weigh(build(owner, kFullProtection >= kept_ ? code : widest_code_with(code.data), dropped));
    }
    return best_;
  }

  // Returns whether it is the best so far.
  bool weigh(const Placement& placement) {
    const Protection protection = protection_at(placement, means_.sites);
    const Merit merit = merit_of(protection, std::ssize(leaving_in(placement)));
    if (protection.workers < 0 || !(protection >= kept_) || merit <= best_merit_) return false;
    best_merit_ = merit;
    best_ = trimmed(placement);
    return true;
  }

  NodeName choose_owner() { return choose_owner(leaving_); }

 private:
  // Full protection comes before leaving a site, and that before any more.
  using Level = std::pair<Index, Index>;  // workers, then racks
  using Merit = std::tuple<Level, Index, Level>;

  Merit merit_of(const Protection& protection, Index leaving) const {
    const Protection wanted = weakest(protection, goal_), full = up_to_full(wanted);
    return {{full.workers, full.racks}, -leaving, {wanted.workers, wanted.racks}};
  }

  std::vector<NodeName> leaving_in(const Placement& placement) const {
    std::vector<NodeName> nodes = nodes_of(placement);
    std::erase_if(nodes, [&](const NodeName& node) { return !is_leaving(means_.sites, node); });
    return nodes;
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
    return means_.sites.contains(node) &&
           means_.targets.contains({node, rack_of(means_.sites, node)});
  }

  const NodeName* pick(const Crowding& crowding, Index enough, const auto& suits) {
    return means_.targets.pick(lot_ = next_lot(lot_), std::cref(crowding), enough,
                               std::cref(suits));
  }

  // A new one displaces as few fragments from its rack as it can.
  NodeName choose_owner(const std::vector<NodeName>& dropped) {
    for (const NodeName& node : nodes_of(sound_))
      if (copy_on(sound_, node) == CopyKind{} && !has(dropped, node) && means_.can_own(node))
        return node;
    if (sound_.owner.empty() && is_target(named_.owner) && means_.can_own(named_.owner))
      return named_.owner;
    Crowding crowding(sound_, means_.sites);
    for (const NodeName& node : dropped)
      if (has(sound_.holders, node)) crowding.add(node, -1);
    const Index enough = goal_.racks > 1 ? 0 : kNarrowCode.parity;
    const NodeName* const free = pick(crowding, enough, [&](const NodeName& node) {
      return !has(sound_.holders, node) && means_.can_own(node);
    });
    if (free != nullptr && crowding.around(*free) <= enough) return *free;
    const NodeName* const any = pick(crowding, enough, means_.can_own);
    if (any == nullptr) return {};
    return free != nullptr && crowding.around(*free) <= crowding.around(*any) ? *free : *any;
  }

  // Fewer data fragments are larger, so fewer targets may have room for them.
  Code narrow_code_for(const NodeName& owner, Index most = kNarrowCode.data) const {
    const std::string& rack = rack_of(means_.sites, owner);
    Index outside = 0, mates = 0;
    for (const StorageNode& node : means_.targets.nodes()) {
      Index& count = node.rack == rack ? mates : outside;
      if (count < kNarrowCode.fragments() && node.name != owner &&
          means_.can_send(owner, node.name, most))
        ++count;
      if (outside == kNarrowCode.fragments()) break;
    }
    if (goal_.racks > 0 && outside > 0) mates = std::min(mates, kNarrowCode.parity);
    const Index data = std::clamp<Index>(outside + mates - kNarrowCode.parity, 1, most);
    return data == most ? Code{data, kNarrowCode.parity} : narrow_code_for(owner, data);
  }

  bool can_hold(const Placement& placement, const NodeName& node) const {
    return !copy_on(placement, node) &&
           means_.can_send(placement.owner, node, placement.data_fragments);
  }

  Placement build(const NodeName& owner, Code code, const std::vector<NodeName>& dropped) {
    const Index whole_copies = std::max(up_to_full(goal_).workers, kept_.workers);
    const auto lacks_holders = [&](Index empty_places) {
      return empty_places > 0 && (code.data > 1 || code.fragments() - empty_places < whole_copies);
    };
    Draft draft(empty_placement(owner, code));
    for_each_copy(sound_, [&](const Interned<NodeName>& node, CopyKind kind) {
      if (!has(dropped, node)) draft.enter(node, kind);
    });
    // A bad copy is written again where it is, so that it leaves nothing behind.
    for_each_copy(named_, [&](const Interned<NodeName>& node, CopyKind kind) {
      if (!draft.has(node) && lacks_holders(draft.empty_places()) && is_target(node) &&
          means_.can_send(owner, node, code.data))
        draft.enter(node, kind);
    });

    Placement placement = draft.placement();
    NodeNames& holders = placement.holders;
    Crowding crowding(placement, means_.sites);
    crowding.add(owner, code.fragments());  // so that its rack comes last
    const Index share = goal_.racks > 1 ? code.parity / (goal_.racks - 1) : code.fragments();
    const auto suits = [&](const NodeName& node) { return can_hold(placement, node); };
    for (Index left = draft.empty_places(); lacks_holders(left); --left) {
      const NodeName* const node = pick(crowding, std::max<Index>(share - 1, 0), suits);
      if (node == nullptr) break;
      holders.set(std::ranges::find(holders, NodeName()) - holders.begin(), *node);
      crowding.add(*node, 1);
    }
    return evened_out(placement, crowding);
  }

  // Moves copies out of the owner's rack, or else the fullest, as far as that gains racks.
  Placement evened_out(Placement placement, Crowding& crowding) {
    Index racks = protection_at(placement, means_.sites).racks;
    for (Placement moved = placement; racks < goal_.racks;) {
      const auto from = std::ranges::max_element(
          moved.holders, {}, [&](const NodeName& node) { return crowding.around(node); });
      const NodeName* const to =
          pick(crowding, 0, [&](const NodeName& node) { return can_hold(moved, node); });
      if (to == nullptr || crowding.around(*to) + 1 >= crowding.around(*from) ||
          rack_of(means_.sites, *to) == rack_of(means_.sites, moved.owner))
        break;
      crowding.add(*from, -1);
      crowding.add(*to, 1);
      moved.holders.set(from - moved.holders.begin(), *to);
      if (const Index now = protection_at(moved, means_.sites).racks; now > racks) {
        racks = now;
        placement = moved;
      }
    }
    return placement;
  }

  const Placement& named_;
  const Placement& sound_;
  const Means& means_;
  Protection present_;
  Protection goal_;
  Protection kept_;  // none of this is given up
  std::uint64_t lot_;
  std::vector<NodeName> leaving_;
  Merit best_merit_;
  std::optional<Placement> best_;
};

auto rack_and_name(const StorageNode& node) { return std::tie(node.rack, node.name); }

}  // namespace

Targets::Targets(std::vector<StorageNode> nodes) : nodes_(std::move(nodes)) {
  for (StorageNode& node : nodes_)
    if (node.rack.empty()) node.rack = node.name;
  std::ranges::sort(nodes_, {}, rack_and_name);
  for (Index place = 0; place < std::ssize(nodes_); ++place) {
    if (place == 0 || nodes_[place].rack != nodes_[place - 1].rack)
      racks_.push_back({place, place});
    ++racks_.back().end;
  }
}

bool Targets::contains(const StorageNode& node) const {
  return std::ranges::binary_search(nodes_, rack_and_name(node), {}, rack_and_name);
}

const NodeName* Targets::pick(std::uint64_t lot,
                              const std::function<Index(const std::string&)>& crowding,
                              Index enough,
                              const std::function<bool(const NodeName&)>& suits) const {
  const NodeName* best = nullptr;
  Index least = std::numeric_limits<Index>::max();
  const Index racks = std::ssize(racks_), draws = racks > 1 ? kDraws : 0;
  std::set<Index> barren;
  for (Index turn = 0, rack = 0; turn < draws + racks && least > enough; ++turn) {
    if (turn <= draws) lot = next_lot(lot);
    const auto drawn = static_cast<Index>(lot % nodes_.size());
    rack = turn < draws ? std::ranges::upper_bound(racks_, drawn, {}, &Range::end) - racks_.begin()
                        : (rack + 1) % racks;
    const Range& range = racks_[rack];
    const Index crowd = crowding(nodes_[range.begin].rack);
    if (crowd >= least || barren.contains(rack)) continue;
    for (Index look = 0; look < range.size() && crowd < least; ++look)
      if (const NodeName& node = nodes_[range.begin + (drawn + look) % range.size()].name;
          suits(node))
        std::tie(best, least) = std::pair(&node, crowd);
    if (crowd < least && turn < draws) barren.insert(rack);
  }
  return best;
}

std::optional<CopyKind> copy_on(const Placement& placement, const NodeName& node) {
  if (node.empty()) return std::nullopt;
  if (node == placement.owner) return CopyKind{};
  const auto holder = std::ranges::find(placement.holders, node);
  if (holder == placement.holders.end()) return std::nullopt;
  return kind_of_holder(placement.data_fragments, holder - placement.holders.begin());
}

std::vector<NodeName> nodes_of(const Placement& placement) {
  std::vector<NodeName> nodes;
  nodes.reserve(placement.holders.size() + 1);
  if (!placement.owner.empty()) nodes.push_back(placement.owner);
  for (const NodeName& holder : placement.holders)
    if (!holder.empty()) nodes.push_back(holder);
  return nodes;
}

Placement only_where(Placement placement, const std::function<bool(const NodeName&)>& keeps) {
  const auto is_left_out = [&](const NodeName& node) { return !node.empty() && !keeps(node); };
  if (is_left_out(placement.owner)) placement.owner.clear();
  std::vector<Interned<NodeName>> holders;  // copied at the first change
  for (std::size_t place = 0; place < placement.holders.size(); ++place) {
    if (!is_left_out(placement.holders[place])) continue;
    if (holders.empty()) holders = placement.holders.kept();
    holders[place] = {};
  }
  if (!holders.empty()) placement.holders = NodeNames::of_kept(holders);
  return placement;
}

Protection protection_at(const Placement& placement, const Sites& sites) {
  const auto rack_if_it_counts = [&](const NodeName& node) -> std::optional<std::string_view> {
    const auto site = sites.find(node);
    if (site == sites.end() || site->second.is_doomed) return std::nullopt;
    return site->second.rack.empty() ? node : site->second.rack;
  };
  std::vector<std::string_view> holders;
  holders.reserve(placement.holders.size());
  for (const NodeName& node : placement.holders)
    if (const auto rack = rack_if_it_counts(node)) holders.push_back(*rack);
  return survival_of(placement.data_fragments, rack_if_it_counts(placement.owner), holders);
}

std::optional<Placement> plan_rebuilding(const Holdings& holdings, const Means& means, Index salt) {
  return Planner(holdings, means, salt).plan();
}

bool is_better(const Placement& other, const Holdings& holdings, const Means& means) {
  return Planner(holdings, means, 0).weigh(other);
}

NodeName choose_owner(const Holdings& holdings, const Means& means, Index salt) {
  return Planner(holdings, means, salt).choose_owner();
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
          Draft draft(placement);
          draft.enter(Interned(node), kind);
          placement = draft.placement();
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
  Draft draft(after);
  draft.holders.resize(
      std::max(std::ssize(after.holders), widest_code_with(after.data_fragments).fragments()));
  for (const bool leaves : {true, false})
    for_each_copy(before, [&](const Interned<NodeName>& node, CopyKind kind) {
      if (is_leaving(sites, node) == leaves && !(leaves && is_complete)) draft.enter(node, kind);
    });
  return trimmed(draft.placement());
}

}  // namespace millrace::inline saving
