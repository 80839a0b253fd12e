// Joining datasets of records. Each array of a *joined* dataset is that array of its *parts*, one
// after another along y. A piece of such a dataset spans all of its array in y.
#pragma once

#include "saving/dataset.hpp"

namespace millrace::inline saving {

// No attempt writes a joined dataset. In an attempt's place, its id has the term of the only leader
// that can commit it, and a number that this leader gives out once.
DatasetId joined_id(const DatasetId& last_part, Index term, Index serial);
// Nothing for any other dataset.
std::optional<Index> term_that_joins(const DatasetId& id);

using RowsByArray = std::map<std::string, Index>;

// The length in y of each array.
RowsByArray lengths_in(const Manifest& records);

// What one joined shard takes from one part, or one shard of a part from the joined dataset.
struct JoinSource {
  DatasetId dataset;
  std::vector<ShardRecord> shards;
  // Only where the source is the joined dataset: the rows that come before the part's own.
  std::optional<RowsByArray> rows_before;
};

// For writing a part's shard again, with the checksum that it had.
JoinSource source_in_joined(const Manifest& joined, const ShardRecord& of_part,
                            RowsByArray rows_before);

// How the joined dataset is cut into shards. The parts may be cut in any ways. Small shards that
// lie side by side become one, so a dataset has fewer shards each time that it is joined.
class JoinPlan {
 public:
  explicit JoinPlan(std::span<const Manifest* const> parts);

  Index size() const { return std::ssize(shards_); }
  // It has neither a checksum nor a placement.
  const ShardRecord& shard(Index number) const { return shards_[number]; }
  // `parts` are the same datasets, wherever their copies now lie.
  std::vector<JoinSource> sources(Index number, std::span<const Manifest* const> parts) const;

 private:
  std::vector<ShardRecord> shards_;
  // Of each part: for runs of its shards, a box round the pieces of each array.
  std::vector<std::vector<std::vector<Piece>>> outlines_;
};

MILLRACE_HAS_JSON(JoinSource);

}  // namespace millrace::inline saving
