// A coordinator's data folder as a whole: what is known of its history, and putting it aside.
#pragma once

#include <optional>
#include <string>

#include "cluster/coordinator/site.hpp"
#include "cluster/coordinator/store/history.hpp"

namespace millrace::coordinator {

// Nothing if it is missing or damaged. Throws BadInput if a newer millrace wrote it.
std::optional<DiskRecord> read_disk_record(const Site& site);
void write_disk_record(const Site& site, const DiskRecord& record);
// The same, unless a copy has been put in place of the last since that was read or written.
bool replace_disk_record(const Site& site, const DiskRecord& last, const DiskRecord& record);

// A *stamp* is the time at which the kernel made an empty file. No program can copy that, so it
// tells the folder from a copy of its files, though not from a snapshot of its whole volume.
inline constexpr Index kStampOfACopy = -1;  // which no file has
bool is_a_copy(const Site& site, const DiskRecord& record);
Index add_stamp(const Site& site, Index beside);
void remove_stamps_but(const Site& site, Index kept);

bool has_etcd_data(const Site& site);
// Exact if etcd has stopped. Nothing if its log is damaged.
std::optional<LastChange> progress_of_records(const Site& site, const DiskRecord& record);

// Nothing if it has room for etcd to begin another log file.
std::optional<std::string> lack_of_room(const Site& site);

// Moves the etcd data into a new folder under set-aside/, which is a whole data folder.
void set_aside(const Site& site);
// The same with a copy, for etcd data that is about to be rewritten. etcd must have stopped.
void set_copy_aside(const Site& site);
// Nothing if there is room for that copy, and for etcd to go on beside it.
std::optional<std::string> lack_of_room_for_copy(const Site& site);
// Of the records that were last set aside. They take the place of any that it has.
bool has_records_aside(const Site& site);
void take_back_records(const Site& site);
// For when workers have vouched for other records. It keeps the newest one, if there is room.
void thin_set_aside(const Site& site);

}  // namespace millrace::coordinator
