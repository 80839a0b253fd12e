// Tells disks whose records have gone different ways, though workers have vouched for both.
//
// That happens if the workers are restored too, while a coordinator is off. So each copy notes the
// age from which it goes on, and the others take that note before they witness any later age. A
// disk that has witnessed a later age without the note is from the history that the restore left
// behind.
#pragma once

#include "cluster/coordinator/store/doubts.hpp"

namespace millrace::coordinator {

// For the copy of that coordinator's folder, once its spell has begun.
void note_restore(DiskRecord& record, const std::string& name);
void vouch_for_restore(DiskRecord& record, const std::string& name);
bool awaits_vouching(const DiskRecord& record, const std::string& name);
// Whether it awaits none, and says of each restore that is vouched for in the `quorum` that it is.
bool has_noted_restores(const Disks::value_type& disk, const Disks& quorum);

// Before it witnesses the other's age. It takes all the notes if they `share_a_quorum`.
void meet_restores(DiskRecord& record, const std::string& name, const DiskRecord& other,
                   bool share_a_quorum);
// For a disk that is about to fetch the others' records. It forgets what it saw in another history.
void adopt_restores(DiskRecord& record, const std::string& name, const Disks& others);

bool has_left_behind(const DiskRecord& restored, const Disks::value_type& other);
// The same, unless the workers that have overruled it may know the other's history.
bool has_abandoned(const DiskRecord& restored, const Disks::value_type& other);
// Whether either has left the other behind.
bool have_forked(const Disks::value_type& one, const Disks::value_type& other);
// 0 if they have forked, for each history counts the ages anew.
Index age_seen_by(const Disks::value_type& witness, const Disks::value_type& disk);
// Whether it has forked from another, and no majority is on its side.
bool is_outnumbered(const std::string& name, const Disks& disks, Index majority);

}  // namespace millrace::coordinator
