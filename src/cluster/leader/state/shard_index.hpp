// The inverse of a manifest: the shards of which it gives each worker a copy.
#pragma once

#include "saving/dataset.hpp"

namespace millrace::leader {

class ShardIndex {
 public:
  ShardIndex() = default;
  explicit ShardIndex(std::span<const ShardRecord> shards);

  // Those that have any copy, sorted.
  const NodeNames& names() const { return names_; }
  bool contains(const NodeName& node) const { return place_of(node).has_value(); }
  // In the manifest's order.
  std::vector<Rank> shards_on(const NodeName& node) const;

 private:
  std::optional<std::size_t> place_of(const NodeName& node) const;

  NodeNames names_;
  // The ranks of names_[n] are from ranks_[starts_[n]] up to ranks_[starts_[n + 1]].
  std::vector<std::uint32_t> starts_;
  std::vector<std::int32_t> ranks_;
};

}  // namespace millrace::leader
