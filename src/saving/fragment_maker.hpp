// Making a shard's fragments, so that a faulty core or memory cannot seal a wrong one.
#pragma once

#include <functional>
#include <map>

#include "saving/erasure.hpp"

namespace millrace::inline saving::storage {

// Every chunk is checked against the shard's own checksums after it has been sealed. A fault before
// that moment fails the check, and a later one breaks the seal.
class FragmentMaker {
 public:
  // Gives the shard's chunks from number `first`, unchecked.
  using Read = std::function<void(Index first, Chunks into)>;

  // It makes all the data fragments, and any parity fragments among those that are `wanted`.
  // It calls `on_slip` whenever this machine has made a wrong stripe of a sound shard.
  FragmentMaker(const Copy& whole, Index data_fragments, std::span<const Index> wanted, Read read,
                std::function<void()> on_slip);

  // Makes the next few chunks of each fragment, unless all have been made. Throws BadCopy if the
  // shard is damaged, and another error if this machine keeps computing wrongly.
  bool advance();

  // Of the chunks that the last `advance` made. They are all of stripes, or all of the list.
  Index first() const { return made_.begin; }
  ByteView chunks_of(Index fragment) const;

 private:
  struct Output {
    Seal seal;
    FragmentRecipe recipe;
    FragmentRecipe way_back;  // for parity: to data fragment 0, from this and the other data
    Bytes chunks;
  };

  void read_stripes(Range stripes);
  void make_stripe(Index stripe);
  bool try_stripe(Index stripe);
  void make_list();
  Chunks input_of(Index stripe);

  Copy whole_;
  Copy shape_;  // any one of the fragments
  Seal shard_seal_;
  Read read_;
  std::function<void()> on_slip_;
  Bytes input_;
  Bytes decoded_ = Bytes(kChunkBytes);
  std::map<Index, Output, std::greater<>> outputs_;  // by fragment, the parity first
  ChunkSums sums_;                                   // of the stripes so far
  Range made_;
};

}  // namespace millrace::inline saving::storage
