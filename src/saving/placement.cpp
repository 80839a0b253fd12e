// A shard is lost only with its owner *and* more holders than it has parity fragments. So m
// parity fragments survive any m + 1 workers, and any rack if at most m holders share the owner's.
#include "saving/placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>

#include "base/json.hpp"
#include "saving/survival.hpp"

namespace millrace::inline saving {
namespace {

// A wide code's holders are the best spread among this many more nodes. That evens out racks which
// lack a few machines, and no node holds over a fifth more than its share for it.
constexpr Index kSpareCandidates = 4;

constexpr Index kAbsent = -1;

// Nodes and racks by number.
class Census {
 public:
  explicit Census(std::span<const StorageNode> nodes, Index cluster_size = 0)
      : nodes_(nodes), is_large_(std::max(cluster_size, size()) >= kNodesForWideCode) {
    numbers_.reserve(nodes.size());
    for (const StorageNode& node : nodes) {
      numbers_.emplace(node.name, std::ssize(rack_of_));
      Index rack = std::ssize(rack_sizes_);
      if (!node.rack.empty()) rack = labelled_racks_.emplace(node.rack, rack).first->second;
      if (rack == std::ssize(rack_sizes_)) rack_sizes_.push_back(0);
      ++rack_sizes_[rack];
      rack_of_.push_back(rack);
    }
  }

  Index size() const { return std::ssize(nodes_); }
  bool is_large() const { return is_large_; }
  Index racks() const { return std::ssize(rack_sizes_); }
  const NodeName& name(Index node) const { return nodes_[node].name; }
  const std::string& rack_label(Index node) const {
    return nodes_[node].rack.empty() ? name(node) : nodes_[node].rack;
  }
  Index find(const NodeName& name) const {
    const auto found = numbers_.find(name);
    return found == numbers_.end() ? kAbsent : found->second;
  }
  Index find_rack(const std::string& label) const {
    const auto found = labelled_racks_.find(label);
    return found == labelled_racks_.end() ? kAbsent : found->second;
  }
  Index rack_of(Index node) const { return rack_of_[node]; }
  Index rack_size(Index rack) const { return rack_sizes_[rack]; }

  // A shard survives r racks if its owner's and any r - 1 others hold at most its parity count. So
  // each other rack may have an equal part of that, and the remainder gives some of them one more.
  // The owner's rack is taken to be the largest. Whole copies are too large for the wide parity.
  Index most_data_fragments(Index parity, Index survived) const {
    if (size() == 0) return 0;
    const auto owners = std::ranges::max_element(rack_sizes_);
    Index fragments = size() - 1;
    if (survived == 1) fragments = std::min(fragments, size() - *owners + parity);
    if (survived > 1) {
      const Index part = parity / (survived - 1);
      Index larger = 0;
      fragments = 0;
      for (const Index& rack_size : rack_sizes_) {
        if (&rack_size == &*owners) continue;
        fragments += std::min(rack_size, part);
        larger += rack_size > part ? 1 : 0;
      }
      fragments += std::min(larger, parity % (survived - 1));
    }
    const Index data = fragments - parity;
    if (parity == kNarrowCode.parity) return std::min(data, kNarrowCode.data);
    return data >= kWideCode.data ? kWideCode.data : data > 1 ? data : 0;
  }

  // Calls `visit` with each place in `nodes`, and how many nodes up to there are in its rack.
  void count_by_rack(std::span<const Index> nodes, const auto& visit) const {
    counts_.resize(racks());
    for (Index place = 0; place < std::ssize(nodes); ++place)
      visit(place, ++counts_[rack_of(nodes[place])]);
    for (const Index node : nodes) counts_[rack_of(node)] = 0;
  }

 private:
  std::span<const StorageNode> nodes_;
  bool is_large_;
  std::unordered_map<std::string_view, Index> numbers_;
  std::unordered_map<std::string_view, Index> labelled_racks_;
  std::vector<Index> rack_of_;
  std::vector<Index> rack_sizes_;
  mutable std::vector<Index> counts_;  // by rack; all are 0 outside count_by_rack
};

// Racks or machines with neighbouring names often share a switch or a power feed. So a cluster that
// is larger than one shard's holders is shuffled, by the checksums of the names.
std::vector<Index> in_order(const Census& census) {
  std::vector<std::uint64_t> lots(census.size());
  if (census.is_large())
    for (Index node = 0; node < census.size(); ++node)
      lots[node] = checksum(bytes_of(census.rack_label(node)));
  std::vector<Index> nodes(census.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::sort(nodes, {}, [&](Index node) { return std::tie(lots[node], census.name(node)); });
  return nodes;
}

// Every rack is spread evenly round the ring. Owners use the nodes that follow them, so each node
// receives about as many fragments as it sends.
std::vector<Index> ring_of(const Census& census) {
  std::vector<Index> ring = in_order(census);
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

// One owner's holders, taken from the nodes that follow `start` on the ring.
class HolderChoice {
 public:
  // The owner can be absent while its rack is not.
  HolderChoice(const Census& census, std::span<const Index> ring, Index start, Index owner,
               Index rack, bool is_lean)
      : census_(census), ring_(ring), start_(start), owner_(owner), rack_(rack) {
    if (census.is_large() && census.size() > kWidenedCode.fragments()) {
      count_for(kWideCode);
      // One fewer than it could have, or the loss of any holder would have it coded anew.
      const Index lean = is_lean ? data_fragments() - 1 : 0;
      if (!is_wide()) count_for({std::max(kWidenedCode.data, lean), kWidenedCode.parity});
    }
    if (data_fragments() <= 1) count_for(kNarrowCode);
    take(count_ + (is_wide() ? kSpareCandidates : 0), [](Index /*node*/) { return true; });
    while (std::ssize(holders_) > count_)
      holders_.erase(holders_.begin() + last_of_fullest_rack(holders_));
  }

  Index parity() const { return parity_; }
  Index data_fragments() const { return count_ == 0 ? 0 : std::max<Index>(count_ - parity_, 1); }
  const std::vector<Index>& holders() const { return holders_; }

  bool survives(Index racks) const {
    std::vector<Index> held = holders_;
    for (Index& place : held) place = census_.rack_of(place);
    return survival_of<Index>(data_fragments(), rack_, held).racks >= racks;
  }

  // Takes its fragments from the nodes' room.
  void charge(std::vector<double>& room) const {
    for (const Index node : holders_) room[node] -= 1 / static_cast<double>(data_fragments());
  }

  // Chooses again, as Census::most_data_fragments reckons, among the nodes that have room. It is of
  // no use if that fails.
  bool stretch(Code code, Index racks, std::vector<double>& room) {
    count_ = code.fragments();
    parity_ = code.parity;
    mates_ = 0;
    const Index part = parity_ / (racks - 1);
    Index with_one_more = parity_ % (racks - 1);
    std::vector<Index> in_rack(census_.racks());
    take(count_, [&](Index node) {
      if (room[node] * static_cast<double>(code.data) < 1) return false;
      const Index before = in_rack[census_.rack_of(node)]++;
      return before < part || (before == part && with_one_more-- > 0);
    });
    charge(room);
    return std::ssize(holders_) == count_;
  }

 private:
  bool is_wide() const { return count_ == kWideCode.fragments(); }

  void take(Index wanted, const auto& suits) {
    holders_.clear();
    for (Index turn = 0, mates = 0; turn < std::ssize(ring_) && std::ssize(holders_) < wanted;
         ++turn) {
      const Index node = ring_[(start_ + turn) % std::ssize(ring_)];
      if (node == owner_ || (census_.rack_of(node) == rack_ && mates++ >= mates_)) continue;
      if (suits(node)) holders_.push_back(node);
    }
  }

  void count_for(Code code) {
    parity_ = code.parity;
    const Index rack_size = rack_ == kAbsent ? 0 : census_.rack_size(rack_);
    const Index outside = census_.size() - rack_size;
    const Index mates = owner_ == kAbsent ? rack_size : rack_size - 1;
    if (rack_size > kMostLopsided * outside) {
      count_ = std::min(code.fragments(), outside + mates);
      mates_ = mates;
    } else {
      count_ = std::min(code.fragments(), outside + std::min(mates, code.parity));
      mates_ = std::max<Index>(count_ - outside, 0);
    }
  }

  Index last_of_fullest_rack(std::span<const Index> nodes) const {
    Index last = 0;
    Index most = 0;
    census_.count_by_rack(nodes, [&](Index place, Index so_far) {
      if (so_far >= most) std::tie(last, most) = std::pair(place, so_far);
    });
    return last;
  }

  const Census& census_;
  std::span<const Index> ring_;
  Index start_;
  Index owner_;
  Index rack_;
  Index count_ = 0;
  Index parity_ = 0;
  Index mates_ = 0;  // the most holders that may share the owner's rack
  std::vector<Index> holders_;
};

// All or none, since a dataset is only as safe as its weakest shard. Nor does any node take so many
// times its share that its link would stop the save.
void stretch_all(const Census& census, const Stretch& stretch, std::span<const NodeName> owners,
                 std::vector<HolderChoice>& choices) {
  const auto will_do = [&](const HolderChoice& choice) { return choice.survives(stretch.racks); };
  if (stretch.racks <= 1 || std::ranges::all_of(choices, will_do)) return;
  const Index parity = std::ranges::max_element(choices, {}, &HolderChoice::parity)->parity();
  Code code{census.most_data_fragments(parity, stretch.racks), parity};
  if (code.data < kWideCode.data) code.data = std::min(code.data, kWidenedCode.data);
  if (code.data < 1) return;
  const Index most = 2 * kMostLopsided * ceil_div(std::ssize(owners), census.size());
  std::vector<double> room(census.size());
  for (Index node = 0; node < census.size(); ++node)
    room[node] = std::min(stretch.room(census.name(node)), static_cast<double>(most));
  for (const NodeName& name : owners)
    if (const Index owner = census.find(name); owner != kAbsent) --room[owner];
  for (const HolderChoice& choice : choices)
    if (will_do(choice)) choice.charge(room);
  std::vector<HolderChoice> stretched = choices;
  for (HolderChoice& choice : stretched)
    if (!will_do(choice) && !choice.stretch(code, stretch.racks, room)) return;
  choices.swap(stretched);
}

Protection protection_on(const Census& census, const Placement& placement) {
  const auto rack_of = [&](const NodeName& name) {
    const Index node = census.find(name);
    return node == kAbsent ? std::nullopt : std::optional(census.rack_of(node));
  };
  std::vector<Index> holders;
  holders.reserve(placement.holders.size());
  for (const NodeName& name : placement.holders)
    if (const std::optional<Index> rack = rack_of(name)) holders.push_back(*rack);
  return survival_of(placement.data_fragments, rack_of(placement.owner), holders);
}

}  // namespace

std::vector<Placement> place_shards(std::span<const NodeName> owners,
                                    std::span<const StorageNode> nodes,
                                    std::span<const StorageNode> others, Index cluster_size,
                                    const Stretch& stretch, bool is_lean) {
  const Census census(nodes, cluster_size);
  const Census outside(others);
  const auto rack_of_other = [&](const NodeName& name) {
    const Index other = outside.find(name);
    return other == kAbsent ? kAbsent : census.find_rack(others[other].rack);
  };
  const std::vector<Index> ring = ring_of(census);
  std::vector<Index> place_in_ring(ring.size());
  for (Index place = 0; place < census.size(); ++place) place_in_ring[ring[place]] = place;

  // Owners that are not on the ring are spread evenly round it.
  const Index absent = std::ranges::count(owners, kAbsent, std::bind_front(&Census::find, &census));
  std::vector<HolderChoice> choices;
  choices.reserve(owners.size());
  for (Index turn = 0; const NodeName& name : owners) {
    const Index owner = census.find(name);
    if (owner == kAbsent)
      choices.emplace_back(census, ring, turn++ * census.size() / absent, owner,
                           rack_of_other(name), is_lean);
    else
      choices.emplace_back(census, ring, place_in_ring[owner], owner, census.rack_of(owner),
                           is_lean);
  }
  stretch_all(census, stretch, owners, choices);

  std::vector<Interned<NodeName>> names(nodes.size());  // of those that have been chosen
  std::vector<Interned<NodeName>> holders;
  std::vector<Placement> placements;
  for (const NodeName& name : owners) {
    const HolderChoice& choice = choices[placements.size()];
    holders.clear();
    for (const Index node : choice.holders()) {
      if (names[node].get().empty()) names[node] = Interned<NodeName>(census.name(node));
      holders.push_back(names[node]);
    }
    placements.push_back({name, choice.data_fragments(), NodeNames::of_kept(holders)});
  }
  return placements;
}

bool is_readable(const Placement& placement, const std::function<bool(const NodeName&)>& is_up) {
  return is_up(placement.owner) ||
         std::count_if(placement.holders.begin(), placement.holders.end(), std::cref(is_up)) >=
             std::max<Index>(placement.data_fragments, 1);
}

Index depth_of(const Placement& placement) {
  return std::ssize(placement.holders) + 1 - std::max<Index>(placement.data_fragments, 1);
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
  return {std::max(a.workers, b.workers), std::max(a.racks, b.racks)};
}

void to_json(Json& json, const Protection& value) {
  json = {{"workers", value.workers}, {"rack", value.racks > 0}};
  if (value.racks > 1) json["racks"] = value.racks;
}

void from_json(const Json& json, Protection& value) {
  bool survives_a_rack = false;
  read_member(json, "rack", survives_a_rack);
  value.racks = survives_a_rack ? 1 : 0;
  read_member(json, "racks", value.racks);
  read_member(json, "workers", value.workers);
}

Protection weakest(const Protection& a, const Protection& b) {
  return {std::min(a.workers, b.workers), std::min(a.racks, b.racks)};
}

std::vector<std::optional<Protection>> protection_if_whole(std::span<const ShardRecord> shards,
                                                           std::span<const StorageNode> nodes) {
  const Census census(nodes);
  std::vector<std::optional<Protection>> each;
  each.reserve(shards.size());
  for (const ShardRecord& shard : shards) {
    const Protection survival = protection_on(census, shard.placement);
    each.push_back(survival.workers == depth_of(shard.placement) ? std::optional(survival)
                                                                 : std::nullopt);
  }
  return each;
}

Protection protection_of(std::span<const Placement> placements,
                         std::span<const StorageNode> nodes) {
  if (placements.empty()) return {};
  const Census census(nodes);
  Protection least{census.size(), census.size()};
  for (const Placement& placement : placements)
    least = weakest(least, protection_on(census, placement));
  return least;
}

// It places a shard for every node, and each save asks about the same nodes, so answers are kept.
Index racks_for_any_owner(std::span<const StorageNode> nodes, Index cluster_size) {
  constexpr std::size_t kMostAnswers = 16;
  std::pair question(cluster_size, std::vector(nodes.begin(), nodes.end()));
  thread_local std::map<decltype(question), Index> answers;
  if (const auto known = answers.find(question); known != answers.end()) return known->second;
  if (answers.size() == kMostAnswers) answers.clear();
  std::vector<NodeName> owners(nodes.size());
  std::ranges::transform(nodes, owners.begin(), &StorageNode::name);
  const Index racks = protection_of(place_shards(owners, nodes, {}, cluster_size), nodes).racks;
  return answers[std::move(question)] = racks;
}

Index most_data_fragments(std::span<const StorageNode> nodes, const Protection& goal) {
  const Code code = goal.workers > kFullProtection.workers ? kWideCode : kNarrowCode;
  return Census(nodes).most_data_fragments(code.parity, goal.racks);
}

}  // namespace millrace::inline saving
