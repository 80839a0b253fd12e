// A machine that has given wrong bits has a strike for each time, until the administrator clears
// them. The second drains it, even if that leaves too few: its other errors may be ones that no
// check sees. A damaged message could be the fault of either end, or of neither, so it is noted
// against both and is no strike.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Each attempt counts once. Nothing happens unless `name` is a listed worker's.
void add_strike(Cluster& cluster, const NodeName& name, const Strike& strike);
// If the worker says that it computed a wrong code or fragment. Each step of a job counts once.
void take_slip(Cluster& cluster, const Worker& worker, const ProtectResult& result);
void withdraw_strike(Cluster& cluster, const NodeName& name, const AttemptId& attempt);
// Blames the end that has had more of them, or else the sender.
void take_damaged_message(Cluster& cluster, Worker& sender, Worker& receiver);
// The administrator's undo of a drain. Its earlier errors no longer count, even if yet to be
// proven.
void clear_for_work(Cluster& cluster, Worker& worker);

// A sentence for `millrace nodes`. It is empty if the worker has no strike or damaged message.
std::string strikes_note(const Worker& worker);

}  // namespace millrace::leader
