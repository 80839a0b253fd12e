#include "cluster/leader/state/shard_index.hpp"

#include <algorithm>
#include <unordered_map>

namespace millrace::leader {

ShardIndex::ShardIndex(std::span<const ShardRecord> shards) {
  const auto for_each_copy = [&](const auto& visit) {
    for (const ShardRecord& shard : shards) {
      if (!shard.placement.owner.empty()) visit(shard.placement.owner, shard.rank);
      for (const NodeName& holder : shard.placement.holders)
        if (!holder.empty()) visit(holder, shard.rank);
    }
  };
  // First each node's count of copies, and then where its next one goes.
  std::unordered_map<std::string_view, std::uint32_t> numbers;
  for_each_copy([&](const NodeName& node, Rank /*rank*/) { ++numbers[node]; });

  std::vector<NodeName> names;
  names.reserve(numbers.size());
  for (const auto& [name, count] : numbers) names.emplace_back(name);
  std::ranges::sort(names);
  names_ = names;
  starts_.resize(names.size() + 1);
  for (std::size_t n = 0; n < names.size(); ++n)
    starts_[n + 1] = starts_[n] + std::exchange(numbers.at(names[n]), starts_[n]);

  ranks_.resize(starts_.back());
  for_each_copy([&](const NodeName& node, Rank rank) {
    ranks_[numbers.at(node)++] = static_cast<std::int32_t>(rank.value);
  });
}

std::vector<Rank> ShardIndex::shards_on(const NodeName& node) const {
  const std::optional<std::size_t> place = place_of(node);
  if (!place) return {};
  return {ranks_.begin() + starts_[*place], ranks_.begin() + starts_[*place + 1]};
}

std::optional<std::size_t> ShardIndex::place_of(const NodeName& node) const {
  const auto& names = names_.kept();
  const auto found = std::ranges::lower_bound(names, node, {}, &Interned<NodeName>::get);
  if (found == names.end() || found->get() != node) return std::nullopt;
  return found - names.begin();
}

}  // namespace millrace::leader
