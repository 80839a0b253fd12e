// Which workers are up, and how far each is trusted.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Silence for this long is a loss. A 5 s pause, and the heartbeats around it, fit well inside.
inline constexpr double kSilenceSeconds = 12;
// A new leader gives workers this long to find it.
inline constexpr double kSearchSeconds = 15;
// How long a job that has lost a machine keeps the others, hoping to keep its layout too.
inline constexpr double kBriefWaitSeconds = 10;

// Longer in a large cluster, so that a leader with one core has time for them all.
double heartbeat_seconds(const Cluster& cluster);

// The worker that has `info`'s name, if that is another one and may still be running.
const Worker* namesake_of(const Cluster& cluster, const WorkerInfo& info);

// Notes a heartbeat's sender, which may be new, restarted or back from the dead.
Worker& greet(Cluster& cluster, const WorkerInfo& info);
// For a worker that calls, and cannot be greeted until it has been recalled to older records. If
// those have it as down, it is awaited like any other that this leader has yet to hear.
void expect_back(Cluster& cluster, const WorkerInfo& info);

void mark_down(Cluster& cluster, Worker& worker, const std::string& why);
// Marks them down, and returns them.
std::vector<Worker*> find_silent_workers(Cluster& cluster);

// This leader has had time to hear from it, and has not, though it is not yet given up.
bool is_missing(const Cluster& cluster, const Worker& worker);
// Up, and its heartbeat is not overdue.
bool is_responsive(const Cluster& cluster, const Worker& worker);

// Blames `worker` for an attempt's end. It is then doubted, for longer each time.
void blame(Cluster& cluster, Worker& worker, const std::string& why);
double demerits_of(const Cluster& cluster, const Worker& worker);  // as they have faded by now
bool is_doubted(const Cluster& cluster, const Worker& worker);
bool is_repeat_offender(const Cluster& cluster, const Worker& worker);

// How many healthy workers have each, the commonest first.
std::vector<std::pair<Arithmetic, Index>> count_arithmetics(const Cluster& cluster);

// Keeps new fragments away from a node for a while, as far as that costs no protection.
void mark_unfit(Cluster& cluster, const NodeName& node, const std::string& why);
// The fault may lie with either, or between them. So only this sender is kept from that holder, and
// for all others the holder is merely unfit.
void note_failed_copy(Cluster& cluster, Worker& sender, const NodeName& holder,
                      const std::string& why);
void note_failed_copies(Cluster& cluster, Worker& sender, const ProtectResult& result);
// Lets `sender` try every holder again.
void retry_holders(Cluster& cluster, Worker& sender);
// For a holder that has returned, or whose disk has spoken for itself.
void forget_failed_copies_on(Cluster& cluster, Worker& holder);
void update_storage(Cluster& cluster);
// One that fails to reach most holders is itself the one at fault.
bool is_cut_off(const Cluster& cluster, const Worker& sender);
// Those of `nodes` that `sender` has not failed to reach.
std::vector<StorageNode> within_reach(const Worker& sender, std::vector<StorageNode> nodes);

std::vector<StorageNode> nodes_where(const Cluster& cluster,
                                     const std::function<bool(const Worker&)>& holds);
std::vector<StorageNode> up_nodes(const Cluster& cluster);       // as far as is known
std::vector<StorageNode> staying_nodes(const Cluster& cluster);  // up, and not drained
// A machine that is off may return with its copies, until it is removed.
std::vector<StorageNode> listed_nodes(const Cluster& cluster);
// Workers that are down count until they are drained or removed.
Index size_of(const Cluster& cluster);
// What a shard survives if it is placed afresh on `nodes`, whichever owns it. `cluster_size` is as
// for place_shards.
Protection best_protection(std::span<const StorageNode> nodes, Index cluster_size = 0);

// The storage addresses of those of `placement`'s nodes that may be up.
void add_addresses(const Cluster& cluster, const Placement& placement, Directory& directory);
Directory addresses_of(const Cluster& cluster, const Manifest& manifest);

// "a", "a and b", or "a, b, c, d and 7 more".
std::string list_of(const std::set<NodeName>& names);

// Not known to be down, and not drained; busy or not.
std::vector<Worker*> healthy_workers(Cluster& cluster);

}  // namespace millrace::leader
