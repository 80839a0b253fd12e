// The payload of a coded shard: its pieces' profiles, the codes of their bricks, and a table of
// where those begin. docs/development/formats.md has the format.
#pragma once

#include <deque>

#include "base/thread_pool.hpp"
#include "places/place.hpp"
#include "saving/copy_file.hpp"
#include "saving/gather.hpp"

namespace millrace::inline saving::storage {

// Of its pieces. A shard that is shorter is *coded*, and none is longer.
Index plain_bytes(const ShardRecord& shard);
inline bool is_coded(const ShardRecord& shard) { return shard.bytes < plain_bytes(shard); }

// What a shard holds of an array's profile.
std::span<const double> stored_profile(const SplitView& array);

// Where the parts of a coded shard with these pieces lie.
struct CodedLayout {
  explicit CodedLayout(std::span<const Piece> pieces);

  // Whether the payload could have this size.
  bool allows(Index bytes) const;
  Index table_bytes() const;

  // For each piece, and then their ends.
  std::vector<Index> profiles{0};  // offsets
  std::vector<Index> bricks{0};    // numbers
};

// It may come out longer than the arrays.
Payload coded_payload(std::span<const NamedArray> arrays, ThreadPool& threads);

// Decodes parts of the shards of one dataset. For one thread.
class BrickReader {
 public:
  using Take = std::function<void(const AnyConstView& brick)>;

  // Gives `take` each brick of the shard's piece that meets `part`. It checks a brick after that
  // use, and throws WrongBits unless it had the values that were coded.
  void read(Gather& gather, const ShardRecord& shard, Index piece, const Box& part,
            const Take& take);

 private:
  struct Table {
    Rank rank;
    std::vector<Index> offsets;
  };
  // Bricks of which only the lower planes were wanted. The others are usually wanted next.
  struct Begun {
    Rank rank;
    Index piece;
    std::map<Index, std::vector<std::uint32_t>> codes;  // by their numbers in the piece
    Index bytes = 0;
  };

  const std::vector<Index>& table_of(Gather& gather, const ShardRecord& shard,
                                     const CodedLayout& layout);
  Begun take_begun(Rank rank, Index piece);
  void keep(Begun begun);

  // The newest last.
  std::deque<Table> tables_;
  std::deque<Begun> begun_;
};

// Decodes all of a coded shard's file. Throws BadCopy if its chunks are damaged, and WrongBits if
// they are sound but do not give what was coded.
void verify_code(const CopyReader& file, const ShardRecord& shard,
                 const std::function<void()>& on_progress);

}  // namespace millrace::inline saving::storage
