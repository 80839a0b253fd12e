#include "cluster/leader/machines/disks.hpp"

#include "saving/floor.hpp"

namespace millrace::leader {
namespace {

// Or half of it, since folders and logs take a little. Copies and floors never take any.
bool has_its_reserve(const Worker& worker) {
  return room_for_copies(2 * unheld_bytes(worker), worker.info().disk_bytes) > 0;
}

}  // namespace

Index room_on(const Worker& worker, WriteClass purpose, Index freed) {
  const Index whole = worker.info().disk_bytes;
  const Index room =
      room_for_copies(std::min(worker.free_disk_bytes.value_or(whole) + freed, whole), whole);
  if (purpose != WriteClass::other)
    return std::max(room, worker.floor.held + worker.floors_beside.held);
  return std::max<Index>(room - worker.floor_bytes - worker.floors_beside.asked, 0);
}

Index unheld_bytes(const Worker& worker) {
  const Index free = worker.free_disk_bytes.value_or(worker.info().disk_bytes);
  return std::max<Index>(free - worker.floor.held - worker.floors_beside.held, 0);
}

bool is_full(const Worker& worker) {
  return worker.is_unwritable || worker.is_hung ||
         (worker.free_disk_bytes && room_on(worker, WriteClass::save) == 0);
}

bool has_only_its_floor(const Worker& worker) {
  return worker.floor.held > 0 && !is_full(worker) && !has_its_reserve(worker);
}

bool is_filled_by_copies(const Worker& worker, Index bytes) {
  return room_on(worker, WriteClass::save) < bytes && has_its_reserve(worker);
}

bool has_disk_just_changed(const Cluster& cluster, const Worker& worker) {
  return cluster.now - worker.disk_changed_at < kDiskReportSeconds;
}

}  // namespace millrace::leader
