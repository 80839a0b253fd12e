// Judges a job by what the disks really hold, while faults last. Protection that
// was shown, and was true, is owed from then on: only a disk that the test destroys takes any away.
#pragma once

#include "leader/world.hpp"
#include "saving/placement.hpp"

namespace millrace::model {

class DiskOracle {
 public:
  using Counts = std::function<bool(const Machine&)>;

  DiskOracle(World& world, JobId job);
  DiskOracle(const DiskOracle&) = delete;
  DiskOracle& operator=(const DiskOracle&) = delete;

  // Nothing until the job has saved.
  const std::optional<Protection>& owed() const { return owed_; }
  // Call these as the test destroys one disk, or all those of a rack.
  void note_lost_disk();
  void note_lost_rack();
  // In the last so many seconds. A rack counts as more than any save survives.
  Index disks_lost_within(double seconds) const;
  // As the job is deleted.
  void owe_nothing() { is_over_ = true; }
  // No more is owed than the machines that stay could give.
  void note_smaller_cluster(const Counts& stays);
  // Destroys the copies of a worker that is shown as drained.
  void empty_drained(Machine& machine);

  // Of the copies that the latest save's manifest names, on the machines that count.
  Protection of_latest_save(const Counts& counts) const;
  // Of all its copies, named or not.
  Protection of_any_copies(const Manifest& manifest, const Counts& counts = {}) const;
  // The machines, among those that `losses` allows, whose loss would leave none of `ways` readable.
  std::optional<std::set<NodeName>> fatal_loss(std::span<const Manifest* const> ways,
                                               const Protection& losses) const;

 private:
  void check(bool is_shown);
  bool has_save_that_survives(const Protection& losses, const Counts& counts) const;

  World& world_;
  JobId job_;
  std::optional<Protection> owed_;
  double lost_at_ = 0;
  std::vector<double> losses_;  // when each disk was destroyed
  bool is_over_ = false;
  std::vector<std::size_t> counts_;
};

}  // namespace millrace::model
