// Judges all that a job has shown as saved: its latest save, each snapshot, and each step's
// records. A *way* to one is a dataset that has it, or an earlier save. The job may let go of a way
// only if, by what the disks really hold, another is as safe.
#pragma once

#include "leader/disk_oracle.hpp"

namespace millrace::model {

class OutputOracle {
 public:
  OutputOracle(World& world, const DiskOracle& disks, JobId job);
  OutputOracle(const OutputOracle&) = delete;
  OutputOracle& operator=(const OutputOracle&) = delete;

  // Throws unless that reply to `hold` has all the output up to its save, once each.
  void check_listing(const Json& held) const;
  // And unless that is the latest save, and all can be read.
  void check_export(const Json& held) const;

 private:
  using Item = std::pair<DatasetKind, Step>;
  struct Ways {
    std::vector<std::optional<DatasetId>> saves;  // nothing for the built-in start
    std::vector<DatasetId> output;
    bool operator==(const Ways&) const = default;
  };

  void watch();
  void check_what_is_left(const Ways& before, Step saved) const;
  void note_named_copies(const Manifest& manifest);
  void remember(const Manifest& manifest, bool is_output);
  // The losses that the safest way to each item survives.
  std::map<Item, Index> safety_by(const Ways& ways, Step saved, bool only_as_named) const;

  World& world_;
  const DiskOracle& disks_;
  JobId job_;
  Index batches_ = 0;
  Ways ways_;
  std::map<DatasetId, Manifest> manifests_;  // also of those that are gone
  // The most losses that each has had named copies for. Stray copies can add to that by chance.
  std::map<DatasetId, Index> named_;
  std::map<Step, Bytes> fields_;
  std::set<Step> snapshots_;
  std::map<Step, double> probes_;  // where the probe was at each step
};

}  // namespace millrace::model
