// Writing a job's results.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/file.hpp"
#include "case/case.hpp"
#include "case/row.hpp"
#include "files/export/folder_lock.hpp"
#include "files/hdf5.hpp"
#include "grid/view.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline files {

struct StoredDataset {
  DatasetHeader header;
  std::shared_ptr<ArraySource> arrays;
  std::vector<Box> blocks;  // tile its fields, and each lies on one machine; may be unknown
  Index readers = 1;        // threads that may read `arrays` at once
  // Of a cluster's dataset: reads a run of a shard's payload as it is stored.
  std::function<void(Index shard, Index offset, std::span<std::uint8_t> into)> read_stored;
};

// Checksums of the places of each set of probes, in the order that numbers their files.
using ProbeSets = std::vector<std::uint64_t>;

// A job as of its latest saved step, wherever it is read from.
class JobResults {
 public:
  virtual ~JobResults() = default;

  virtual const Case& settings() const = 0;
  // The job's status, with its case's text, build and history.
  virtual const Json& status() const = 0;
  // Calls `visit` for each row from step 1 to the saved step.
  virtual void for_each_row(const std::function<void(const Row&)>& visit) = 0;
  virtual std::optional<DatasetId> save() const = 0;
  virtual std::vector<DatasetId> snapshots() const = 0;
  virtual std::vector<DatasetId> records() const = 0;
  // Every plane that it has had, in order. It may be empty if they were never changed.
  virtual std::vector<PlaneSettings> all_planes() const { return {}; }
  // What export_records gave when the cluster last let records go.
  virtual ProbeSets archived_probes() const { return {}; }
  // Thread-safe.
  virtual StoredDataset open(const DatasetId& id) = 0;
};

struct ExportOptions {
  std::optional<Box> box;                 // of the fields; by default all cells
  std::array<Index, 3> stride{1, 1, 1};   // in x, y and z
  std::optional<double> statistics_from;  // drops the windows that end before this time
  std::optional<double> statistics_to;    // drops those that begin after this time
  bool fields = true;                     // false: no final field, snapshots, planes or probes
  std::optional<Part> part;               // of each field; the first has all the other files too
  bool aligned = false;  // fields on the walls' grid, with the velocity at the centres too
  // These three are of the fields too.
  std::vector<std::string> variables;  // by default all
  bool single_precision = false;
  hdf5::Storage storage = hdf5::Storage::contiguous;

  bool has_all_files() const { return !part || part->number == 1; }
};

// Writes summary.json, the diagnostics, fields, statistics, planes, probes and the report, into the
// folder that is locked for `options.part`. A `run` that is at work there keeps its own
// diagnostics. Each file appears whole or not at all, and no whole field is held in memory. It
// keeps the fields that the folder has already, and goes on with those that were interrupted.
void export_results(JobResults& job, const FolderLock& lock, const ExportOptions& options);

// Brings the folder's planes and probes up to date, as export_results would. It adds only the
// records of steps beyond `after`.
ProbeSets export_records(JobResults& job, const FolderLock& lock, std::optional<Step> after = {});

// Writes those snapshots as export_results would, and tells of each once it is durable.
void export_snapshots(JobResults& job, const std::vector<DatasetId>& snapshots, const Path& folder,
                      const FolderUser& user, const ExportOptions& options,
                      const std::function<void(Step)>& written);

}  // namespace millrace::inline files
