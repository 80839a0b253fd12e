// Deciding when a save counts, and when it never will.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Takes in what one rank says of its saves.
void take_save_report(Cluster& cluster, Job& job, const AttemptReport& report);

// Commits a save whose every shard and fragment is durable, and whose rows are all in the log,
// unless it is put off for being weaker than the last.
void commit_ready_save(Cluster& cluster, Job& job);

// Gives up on a save that cannot commit, and on the attempt if it cannot do without it.
void watch_saves(Cluster& cluster, Job& job);

// Whether its shard is late, or has failed on its own disk.
bool holds_up_a_save(const Cluster& cluster, const Worker& worker);

// These three are for a job with an unwritable rank. Whether its disk has gained room since it last
// failed, so that the next save should succeed.
bool has_room_again(const Job& job);
// Whether the trouble has lasted long enough to justify another layout, and so other bits.
bool is_worth_shrinking_to_save(const Cluster& cluster, const Job& job);
// Ends the attempt, at the cost of its unsaved steps, and blames that rank's worker.
void give_up_on_saves(Cluster& cluster, Job& job);

// A sentence, or nothing if saves are keeping up.
std::optional<std::string> save_delay(const Cluster& cluster, const Job& job);

}  // namespace millrace::leader
