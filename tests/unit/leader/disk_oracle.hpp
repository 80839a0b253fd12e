// Judges a job by what the disks really hold, while faults last. Protection that
// was shown, and was true, is owed from then on: only a disk that the test destroys takes any away.
#pragma once

#include "leader/world.hpp"
#include "saving/placement.hpp"

namespace millrace::model {

class DiskOracle {
 public:
  DiskOracle(World& world, JobId job);
  DiskOracle(const DiskOracle&) = delete;
  DiskOracle& operator=(const DiskOracle&) = delete;

  // Nothing until the job has saved.
  const std::optional<Protection>& owed() const { return owed_; }
  // Call these as the test destroys one disk, or all those of a rack.
  void note_lost_disk();
  void note_lost_rack();

  // Of the copies that the latest save's manifest names, on the machines that count.
  Protection of_latest_save(const std::function<bool(const Machine&)>& counts) const;

 private:
  void check(bool is_shown);
  Protection of_any_copies(const Manifest& manifest) const;

  World& world_;
  JobId job_;
  std::optional<Protection> owed_;
  double lost_at_ = 0;
  std::vector<std::size_t> counts_;
};

}  // namespace millrace::model
