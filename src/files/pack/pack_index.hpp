// A pack: all that a job needs to go on in another cluster. docs/development/formats.md gives the
// format.
#pragma once

#include "base/json.hpp"
#include "files/part.hpp"
#include "saving/shard_upload.hpp"

namespace millrace::inline files {

struct PackedDataset {
  Manifest manifest;  // without placements
  bool is_snapshot = false;

  static PackedDataset of(Manifest manifest, bool is_snapshot) {
    for (ShardRecord& shard : manifest.shards) shard.placement = {};
    return {std::move(manifest), is_snapshot};
  }
};

// A run of rows in the file of rows.
struct PackedRows {
  Index bytes = 0;
  std::uint64_t checksum = 0;
};

// Where a shard's arrays lie in its part's file of data.
struct PackedShard {
  Index dataset = 0;
  Index shard = 0;
  Index offset = 0;
};

// Each part has an index, which describes the whole pack.
struct PackIndex {
  Part part;
  JobId job;
  double submitted = 0;
  Step step;
  std::string edition;  // of the job's case; empty from an earlier release
  Json records;         // the leader's, as it stores them
  // The first is what the job goes on from, unless it has neither a save nor a start field.
  std::vector<PackedDataset> datasets;
  std::vector<PackedRows> rows;  // in the first part
  std::vector<DatasetId> lost;  // of a kept copy: output that it lacks, since its manifest was lost

  // The same for all the parts of a pack, and for no others but those with another edition.
  std::string id() const;
  bool has_another_case_than(const PackIndex& other) const {
    return !edition.empty() && !other.edition.empty() && edition != other.edition;
  }
  // The part's share of each dataset, in the order of its file.
  std::vector<PackedShard> shards() const;
  Index data_bytes() const;
  const ShardRecord& record_of(const PackedShard& shard) const {
    return datasets[shard.dataset].manifest.shards[shard.shard];
  }
  Copy copy_of(const PackedShard& shard) const {
    return Copy::whole(datasets[shard.dataset].manifest.id, record_of(shard));
  }

  Path data_path(const Path& folder) const;
  Path rows_path(const Path& folder) const;
  static Path path(const Path& folder, const Part& part);
  static std::vector<Path> all_in(const Path& folder);

  // As its file has it.
  std::string text() const;
  // Nothing if it is damaged. Throws BadInput, with that name, if a newer millrace wrote it.
  static std::optional<PackIndex> parse(std::string_view whole, const std::string& name);

  // The part is whole once this has returned.
  void write(const Path& folder) const;
  // Throws BadInput if it is damaged, or a newer millrace wrote it.
  static PackIndex read(const Path& path);
};

// PackIndex::records, from the lists of numbers that the leader gives.
Json as_binary(Json records);

// From the part's file of data. Each reading of it ends by throwing BadInput, unless what it gave
// has the shard's checksum.
Payload payload_in(const File& data, const PackIndex& index, const PackedShard& shard);

// Reads all of the part's shards, and throws BadInput unless each has its manifest's checksum.
void verify_data(const PackIndex& index, const Path& folder);

// Calls `visit` with each run of rows, as packed_rows.hpp has them. Throws BadInput likewise.
void for_each_run_of_rows(const PackIndex& index, const Path& folder,
                          const std::function<void(ByteView)>& visit);

// The indexes of every part of the folder's pack, or of only that one. Throws BadInput, with the
// cause, unless they and their files are all there and sound.
std::vector<PackIndex> open_pack(const Path& folder, const std::optional<Part>& only);

}  // namespace millrace::inline files
