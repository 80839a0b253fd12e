#include "cluster/leader/state/copies.hpp"

#include "base/json.hpp"

namespace millrace::leader {

bool Copies::has(std::set<Rank> Holder::*ranks, Rank rank, const NodeName& node) const {
  const auto holder = holders_.find(node);
  return holder != holders_.end() && (holder->second.*ranks).contains(rank);
}

bool Copies::has_bad() const {
  return std::ranges::any_of(holders_, [](const auto& entry) { return !entry.second.bad.empty(); });
}

bool Copies::counts(Rank rank, const NodeName& node) const {
  const auto entry = holders_.find(node);
  if (entry == holders_.end()) return true;
  const Holder& holder = entry->second;
  return !holder.bad.contains(rank) && !holder.unchecked.contains(rank) &&
         !holder.replaced.contains(rank);
}

bool Copies::is_former_holder(const NodeName& node) const {
  return holders_.contains(node) && holders_.at(node).is_former;
}

std::set<ShardCopy> Copies::bad() const {
  std::set<ShardCopy> copies;
  for (const auto& [node, holder] : holders_)
    for (const Rank rank : holder.bad) copies.emplace(rank, node);
  return copies;
}

std::set<NodeName> Copies::former_holders() const {
  std::set<NodeName> nodes;
  for (const auto& [node, holder] : holders_)
    if (holder.is_former) nodes.insert(node);
  return nodes;
}

std::set<Rank> Copies::shards_in_question() const {
  std::set<Rank> all;
  for (const auto& [node, holder] : holders_)
    for (const std::set<Rank>* ranks : {&holder.bad, &holder.unchecked, &holder.replaced})
      all.insert(ranks->begin(), ranks->end());
  return all;
}

void Copies::mark_unchecked(Rank rank, const NodeName& node) {
  if (holders_[node].unchecked.insert(rank).second) ++unchecked_;
}

void Copies::mark_checked(Rank rank, const NodeName& node, bool is_sound) {
  const auto holder = holders_.find(node);
  if (holder == holders_.end()) return;
  unchecked_ -= holder->second.unchecked.erase(rank);
  if (is_sound) holder->second.bad.erase(rank);
}

void Copies::mark_replaced(Rank rank, const NodeName& node) {
  if (!counts(rank, node)) discount_replaced(rank, node);
  if (!is_bad(rank, node)) add_former_holder(node);
  mark_checked(rank, node, true);  // for any new copy that it has in place of this one
}

void Copies::on_durable(const std::set<Rank>& moved) {
  for (auto& [node, holder] : holders_)
    std::erase_if(holder.replaced, [&](Rank rank) { return !moved.contains(rank); });
  std::erase_if(holders_, [](const auto& entry) { return entry.second == Holder{}; });
}

bool Copies::drop_former_holder(const NodeName& node) {
  return holders_.contains(node) && std::exchange(holders_.at(node).is_former, false);
}

void to_json(Json& json, const Copies& value) {
  json = {{"bad", value.bad()}, {"former_holders", value.former_holders()}};
  if (value.former_depth() > 0) json["former_depth"] = value.former_depth();
}

void from_json(const Json& json, Copies& value) {
  for (const auto& [rank, node] : json.value("bad", std::set<ShardCopy>()))
    value.mark_bad(rank, node);
  for (const NodeName& node : json.value("former_holders", std::set<NodeName>()))
    value.add_former_holder(node);
  value.note_former_depth(json.value("former_depth", Index{0}));
}

}  // namespace millrace::leader
