// How full a worker's disk is.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

inline constexpr double kDiskReportSeconds = 5;  // for every disk to be measured and reported

// The bytes that writes for that purpose may still put on its disk, if so many were freed.
Index room_on(const Worker& worker, WriteClass purpose, Index freed = 0);
// The free bytes that no floor holds, which are all that other programs can have.
Index unheld_bytes(const Worker& worker);
// It has no room for a copy, or cannot write one. It gets neither ranks nor fragments.
bool is_full(const Worker& worker);
// Other programs have taken all but its floor.
bool has_only_its_floor(const Worker& worker);
// It lacks room for `bytes` more, and copies are what took it: they leave a reserve, which other
// programs do not.
bool is_filled_by_copies(const Worker& worker, Index bytes);
// It has only just filled, or gained room. Disks that fill or empty together say so one by one.
bool has_disk_just_changed(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
