// The table that says which of a dataset's copies count, by worker. It has only the exceptions: a
// copy that the manifest names, and the table does not, is sound.
#pragma once

#include <map>
#include <set>

#include "saving/dataset.hpp"

namespace millrace::leader {

using ShardCopy = std::pair<Rank, NodeName>;

class Copies {
 public:
  // It is missing or damaged.
  bool is_bad(Rank rank, const NodeName& node) const { return has(&Holder::bad, rank, node); }
  // It may have changed, as on a worker that has restarted. That can also be so of a bad one.
  bool is_unchecked(Rank rank, const NodeName& node) const {
    return has(&Holder::unchecked, rank, node);
  }
  bool has_bad() const;
  bool has_unchecked() const { return unchecked_ > 0; }
  // Whether the copy that the durable manifest names is known to be sound.
  bool counts(Rank rank, const NodeName& node) const;
  // Whether it may have copies besides those that the manifest names.
  bool is_former_holder(const NodeName& node) const;

  // These three are all that is stored.
  std::set<ShardCopy> bad() const;
  std::set<NodeName> former_holders() const;
  Index former_depth() const { return former_depth_; }
  // Those with a copy that does not count.
  std::set<Rank> shards_in_question() const;

  // Returns whether that is news.
  bool mark_bad(Rank rank, const NodeName& node) { return holders_[node].bad.insert(rank).second; }
  void mark_unchecked(Rank rank, const NodeName& node);
  void mark_checked(Rank rank, const NodeName& node, bool is_sound);
  // The next manifest no longer names this copy.
  void mark_replaced(Rank rank, const NodeName& node);
  // Of a copy that has been replaced, and is still in the durable manifest.
  void discount_replaced(Rank rank, const NodeName& node) { holders_[node].replaced.insert(rank); }
  // For a manifest that has become durable, and is the latest in all but the shards that `moved`.
  void on_durable(const std::set<Rank>& moved);

  void add_former_holder(const NodeName& node) { holders_[node].is_former = true; }
  // For a shard whose copies are replaced, with the workers that its old ones could lose.
  void note_former_depth(Index depth) { former_depth_ = std::max(former_depth_, depth); }
  // Once it has reported that it has none, or its disk is gone. Returns whether it was one.
  bool drop_former_holder(const NodeName& node);

 private:
  struct Holder {
    std::set<Rank> bad;
    std::set<Rank> unchecked;
    std::set<Rank> replaced;  // bad or unchecked, and named only by the durable manifest
    bool is_former = false;
    bool operator==(const Holder&) const = default;
  };

  bool has(std::set<Rank> Holder::*ranks, Rank rank, const NodeName& node) const;

  std::map<NodeName, Holder> holders_;
  Index former_depth_ = 0;
  std::size_t unchecked_ = 0;  // the sum over all holders
};

MILLRACE_HAS_JSON(Copies);

}  // namespace millrace::leader
