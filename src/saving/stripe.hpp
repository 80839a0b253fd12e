// Getting a shard's chunks out of one stripe of its fragments, some of which may be wrong although
// their seals hold.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "saving/copy.hpp"

namespace millrace::inline saving::storage {

class Stripe {
 public:
  Stripe(Index number, Index data_fragments) : number_(number), data_fragments_(data_fragments) {}

  // That data fragment's chunk is to be put there.
  void want(Index fragment, Chunks into) { wanted_[fragment] = into; }
  void take(Index fragment, ByteView chunk) { known_[fragment].assign(chunk.begin(), chunk.end()); }

  // The fragments to ask for next, none of them twice: the wanted ones; if one is lost, enough to
  // decode it; and once a check has failed, all.
  std::vector<Index> plan(const std::vector<bool>& is_usable);

  // Writes the wanted chunks that it can, and returns their fragments. They are unchecked.
  std::vector<Index> decode();
  // Likewise, but only those that pass the check. If one fails, it can `plan` again, and the next
  // call tries every choice of fragments.
  std::vector<Index> decode(const ShardCheck& check);

  bool has_failed_a_check() const { return has_failed_a_check_; }
  // Fragments that have been shown to be wrong.
  const std::set<Index>& wrong() const { return wrong_; }

 private:
  void compute(Index fragment, std::span<const Index> from, Chunks into) const;
  bool passes(const ShardCheck& check, Index fragment, ByteView chunk) const;
  void drop_wrong_data(const ShardCheck& check);
  bool restores_data(const ShardCheck& check, std::span<const Index> from);
  void search(const ShardCheck& check);

  Index number_;
  Index data_fragments_;
  std::map<Index, Chunks> wanted_;  // by data fragment
  std::map<Index, Bytes> known_;    // by fragment
  std::set<Index> asked_;
  std::set<Index> wrong_;
  bool has_failed_a_check_ = false;
};

}  // namespace millrace::inline saving::storage
