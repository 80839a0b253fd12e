// Sound chunks of a shard, from its owner, or else from its fragments.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "grid/view.hpp"
#include "saving/copy_source.hpp"
#include "saving/stripe.hpp"

namespace millrace::inline saving::storage {

// It repairs chunk by chunk, so damage in many copies is harmless unless it meets in one stripe.
// Every chunk that it gives has passed the checksum that the solver made. For one thread.
class ShardFetcher {
 public:
  // More chunks at once would only take more memory.
  static constexpr Index kBatchChunks = 256;

  // A caller that has another way to the data need not wait for nodes that are silent.
  enum class Silence { wait, give_up };

  explicit ShardFetcher(CopySource source, Silence silence = Silence::wait)
      : source_(std::move(source)), silence_(silence) {}

  // The shard's chunks with these rising numbers, one after another; their seals may be anything.
  // Valid until the next call. Throws Unreadable.
  Chunks fetch(const Copy& whole, const Placement& placement, std::span<const Index> numbers);
  // Throws WrongBits if those chunks have changed since they passed their checksums.
  void verify_fetched() const;

  const std::vector<Damage>& damage() const { return damage_; }

 private:
  struct Batch;
  using Stripes = std::map<Index, Stripe>;
  using Sums = std::shared_ptr<const ChunkSums>;
  // The first or last chunk of an earlier batch, which a neighbouring box will need too.
  struct Edge {
    ShardId shard;
    Index number;
    Bytes chunk;
    WordSum sum;
  };

  void take_edges(Batch& batch);
  void keep_edges(const Batch& batch);
  void fetch_whole(Batch& batch, const NodeName& node);
  void fetch_fragments(Batch& batch, const Placement& placement);
  void gather(const Batch& batch, const Placement& placement, Stripes& stripes);
  // These give null if they fail.
  Sums sums_for(Batch& batch, const Placement& placement);
  Sums fetch_sums(const Batch& batch, const Placement& placement);
  Sums compute_sums(Batch& batch, const Placement& placement, std::optional<Index> left_out);
  bool is_worth_asking(const NodeName& node, const Copy& copy) const;
  void run(const Batch& batch, std::span<Fetch> fetches);
  void note(const Fetch& fetch);
  void add_damage(const NodeName& node, const ShardId& shard, const std::string& what);
  [[noreturn]] void give_up(const Batch& batch, const Placement& placement) const;

  CopySource source_;
  Silence silence_;
  Bytes chunks_;
  std::vector<WordSum> passed_;             // of those that were last fetched
  std::deque<Edge> edges_;                  // the newest last
  std::map<NodeName, std::string> silent_;  // and the error
  std::map<std::pair<NodeName, std::string>, std::string> refused_;  // by node and copy
  std::pair<Copy, Sums> last_sums_;                                  // and their shard
  std::set<std::pair<NodeName, ShardId>> damaged_;
  std::vector<Damage> damage_;
};

}  // namespace millrace::inline saving::storage
