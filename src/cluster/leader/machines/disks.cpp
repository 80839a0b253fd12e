#include "cluster/leader/machines/disks.hpp"

#include "saving/copy_file.hpp"

namespace millrace::leader {

Index usable_bytes(const Worker& worker, Index freed) {
  const Index whole = worker.info().disk_bytes;
  return room_for_copies(std::min(worker.free_disk_bytes.value_or(whole) + freed, whole), whole);
}

bool is_full(const Worker& worker) {
  return worker.is_unwritable || worker.is_hung ||
         (worker.free_disk_bytes && usable_bytes(worker) == 0);
}

bool is_filled_by_copies(const Worker& worker, Index bytes) {
  // With half of the reserve left, since folders and logs take a little of it.
  return usable_bytes(worker) < bytes &&
         usable_bytes(worker, worker.free_disk_bytes.value_or(0)) > 0;
}

bool has_disk_just_changed(const Cluster& cluster, const Worker& worker) {
  return cluster.now - worker.disk_changed_at < kDiskReportSeconds;
}

}  // namespace millrace::leader
