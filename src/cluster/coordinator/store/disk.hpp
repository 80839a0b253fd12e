// A coordinator's data folder as a whole: what is known of its history, and putting it aside.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/site.hpp"
#include "cluster/protocol/testimony.hpp"

namespace millrace::coordinator {

// A start from a copy of a data folder. forks.hpp says what it is for.
struct Restore {
  std::string name;  // the coordinator's
  Index age = 0;     // of the copy
  bool is_vouched_for = false;
  bool is_backed_up = false;  // a copy of the records that went on from it has been started
  bool operator==(const Restore&) const = default;
};

// Stored in the data folder. peers.hpp says what an age is.
struct DiskRecord {
  std::string owner;  // the coordinator and its cluster
  Index age = 0;
  DiskAges witnessed;
  Index workers = 0;     // that the cluster had, when it last had any
  bool joining = false;  // its etcd data, if any, is of a learner that has not caught up
  // Its records are a sole survivor's, or workers have refuted them, and none has vouched since.
  bool doubted = false;
  // Its present spell, as doubts.hpp has it, by which others name a doubt that they share with it.
  // 0 while the disk is empty.
  Index doubt = 0;
  std::set<Index> spells;                      // the latest that its records descend from
  std::map<std::string, Index> shared_doubts;  // the others' spells; empty unless it is doubted
  Index vouched_age = 0;                       // its last age at which workers stood by its records
  Index stamp = 0;                             // of the folder in which they last did
  DiskAges witnessed_vouched;  // the greatest `vouched_age` that it has seen of each other disk
  Index upgraded_age = 0;      // at which a release that lacks the former last wrote it
  std::string heir;            // as in moves.hpp, until it has begun to join that one
  std::map<Index, Restore> restores;  // that it has met, by the spells that they began
  bool was_overruled = false;         // its present doubt began with the workers, not a survivor
  std::string key_in_use;  // the name of the last node.key that it saw used with these records
  bool operator==(const DiskRecord&) const = default;
};

MILLRACE_HAS_JSON(DiskRecord);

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

// Doubted disks go on ageing, so ages alone would take the newer folders for old ones when they are
// put back. Of `disks`, by name, these are the ones that the doubted must give way to: a majority,
// or else one that has seen all that was ever vouched for on the doubted. Ages say nothing of one
// that a restore has left behind, which counts if that restore was overruled. Empty if there are
// none.
std::vector<std::string> newer_disks(const std::map<std::string, DiskRecord>& disks,
                                     Index majority);

// Nothing if it has room for etcd to begin another log file.
std::optional<std::string> lack_of_room(const Site& site);

// Moves the etcd data into a new folder under set-aside/, which is a whole data folder.
void set_aside(const Site& site);
// The same with a copy, for etcd data that is about to be rewritten. etcd must have stopped.
void set_copy_aside(const Site& site);
// Nothing if there is room for that copy, and for etcd to go on beside it.
std::optional<std::string> lack_of_room_for_copy(const Site& site);
// For when workers have vouched for other records. It keeps the newest one, if there is room.
void thin_set_aside(const Site& site);

}  // namespace millrace::coordinator
