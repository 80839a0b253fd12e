// The vocabulary of stored data. A *dataset* is a set of named global arrays: a save, an uploaded
// start field, or recorded planes and probes. Each rank's part is a *shard*, an immutable file on
// its owner's disk. Reed-Solomon *fragments* of each shard lie on other machines.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "grid/grid.hpp"
#include "grid/view.hpp"
#include "messages/address.hpp"
#include "messages/cluster_key.hpp"
#include "saving/interned.hpp"

namespace millrace::inline saving {

using NodeName = std::string;
using NodeNames = InternedList<NodeName, Interned<NodeName>>;
using JobId = std::string;

enum class DatasetKind { save, records, upload };

// Why a copy is written, which decides whether it may take a disk's *floor*: the room that is held
// for the next saves of running jobs. A rescue is of a shard that one more loss would destroy.
enum class WriteClass { save, rescue, other };

// In bytes.
struct Floor {
  Index asked = 0;  // as of the last try to allocate it
  Index held = 0;
};

// Never reused.
struct DatasetId {
  JobId job;  // for an upload, the upload's own id
  Attempt attempt;
  Step step;
  DatasetKind kind = DatasetKind::save;

  // As in "save-JOB-2-1500". It is safe as a file name: this throws unless `job` is 1 to 128
  // letters, digits, dots, dashes and underscores.
  std::string text() const;
  static std::optional<DatasetId> parse(std::string_view text);
  auto operator<=>(const DatasetId&) const = default;
};

struct ShardId {
  DatasetId dataset;
  Rank rank;
  auto operator<=>(const ShardId&) const = default;
};

// Where a shard's copies belong. Any `data_fragments` of its fragments rebuild it. A place that has
// no copy has no name.
struct Placement {
  NodeName owner;
  Index data_fragments = 0;
  NodeNames holders;  // of fragment 0, 1, ...; none on a cluster of one
  bool operator==(const Placement&) const = default;
};

// In a plain shard: the profile at the box's heights, if it has one, and then the box in (y, z, x)
// order.
struct Piece {
  std::string array;
  Box box;
  ArrayForm form;

  static Piece of(const NamedArray& array) {
    return {array.name, array.view.box(), array.view.form()};
  }
  bool is_statistic() const { return array.starts_with("statistics_"); }
  bool is_average() const { return array.starts_with("average_"); }
  Index profile_bytes() const {
    return form.has_profile && !box.empty() ? box.y.size() * Index{sizeof(double)} : 0;
  }
  Index bytes() const { return profile_bytes() + box.size() * form.value_bytes(); }
  bool operator==(const Piece&) const = default;
};

// What a shard holds, and how to know it. See coded_shard.hpp for one that is coded.
struct ShardRecord {
  Rank rank;
  InternedList<Piece> pieces;
  Index bytes = 0;
  std::uint64_t checksum = 0;
  Placement placement;

  // Whether its fields overlap one of `cells`, or it has statistics at `heights`, or an average
  // that overlaps `cells` along the axes that end its name, or any other array at the heights of
  // `cells`.
  bool is_needed_for(const std::vector<Box>& cells, Range heights) const;
  bool operator==(const ShardRecord&) const = default;
};

struct DatasetHeader {
  FieldInfo field;
  std::map<std::string, Bytes> scalars;  // by owner, such as "simulation" or "records"
};

// A committed dataset's index.
struct Manifest {
  DatasetId id;
  DatasetHeader header;
  std::vector<ShardRecord> shards;

  // With only the shards that are needed for those.
  Manifest part_for(const std::vector<Box>& cells, Range heights = {}) const;
  // The oldest that can hold it: 1 has only whole doubles, and 2 only plain shards.
  Index format() const;
};

// How many cells of `box` the shards hold of that array. One that several hold counts once.
Index cells_held(std::span<const ShardRecord> shards, std::string_view array, const Box& box);

// The storage addresses of nodes that are thought to be up.
using Directory = std::map<NodeName, Address>;

// A copy that was found missing or wrong.
struct Damage {
  ShardId shard;
  NodeName node;
  std::string what;
};

// Which of a shard's copies a file is. By default, the whole shard.
struct CopyKind {
  Index data_fragments = 1;
  Index fragment = 0;
  auto operator<=>(const CopyKind&) const = default;
};

// The files of a dataset that one disk has, whether or not they are sound.
struct Listing {
  DatasetId dataset;
  std::vector<std::pair<Rank, CopyKind>> copies;
};

// A copy that a node has vouched for, and whose file has since vanished or been cut short.
struct LostCopy {
  Index id = 0;  // unique within the node's process
  ShardId shard;
  CopyKind kind;
  std::string what;
};

MILLRACE_HAS_JSON(DatasetKind);
MILLRACE_HAS_JSON(WriteClass);
MILLRACE_HAS_JSON(DatasetId);
MILLRACE_HAS_JSON(ShardId);
MILLRACE_HAS_JSON(Placement);
MILLRACE_HAS_JSON(Piece);
MILLRACE_HAS_JSON(ShardRecord);
MILLRACE_HAS_JSON(DatasetHeader);
MILLRACE_HAS_JSON(Manifest);  // versioned: a newer one is refused
MILLRACE_HAS_JSON(Damage);
MILLRACE_HAS_JSON(CopyKind);
MILLRACE_HAS_JSON(Listing);
MILLRACE_HAS_JSON(LostCopy);

}  // namespace millrace::inline saving
