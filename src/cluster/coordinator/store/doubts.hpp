// Tells a doubted disk that has only missed the verdict on its records from one with other records.
//
// Each start of a coordinator, and each time that its records are replaced, begins a *spell* of its
// disk. A disk keeps the names of the spells in which its records were written, its own and those
// of its quorum. A doubted disk also keeps the spells of the others with which it last shared its
// doubt. If a disk that is not doubted descends from one of those, the doubt has been settled.
//
// A spell is named before its disk can be in a quorum, and nobody else needs to store anything
// about the doubted disk. So it does not matter at which moment that one stops.
#pragma once

#include "cluster/coordinator/store/disk.hpp"

namespace millrace::coordinator {

using Disks = std::map<std::string, DiskRecord>;  // by the coordinators' names

// For a start. The folder may be a backup, which goes another way from here.
void begin_spell(DiskRecord& record);
// For records that no longer go on from those that the disk has had.
void begin_first_spell(DiskRecord& record);

// For a disk that is in a quorum with the others, or is about to fetch their records.
void note_quorum(DiskRecord& record, const Disks& others);
// For a disk whose etcd is about to start beside the others. It may then go their way, and so it
// shares its doubt only with their present spells, and only if they descend from its last quorum.
void note_start_beside(DiskRecord& record, const Disks& others);

// Whether the records that this disk is doubted for have since been vouched for on another.
bool has_missed_verdict(const std::string& name, const Disks& disks);

// Whether a disk that is not doubted has seen this one vouched for at a later age than it
// remembers. Unlike its age, that does not change while a backup runs with no worker to vouch for
// it.
bool is_outdated(const std::string& name, const Disks& disks);

}  // namespace millrace::coordinator
