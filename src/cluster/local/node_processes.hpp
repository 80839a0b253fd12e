// Finding and ending a local cluster's processes.
//
// A node is recognised in /proc by its data folder. No process id is ever stored, so none can go
// stale and be signalled after another program has taken it.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file.hpp"

namespace millrace::inline local {

struct NodeProcess {
  std::string role;  // "worker" or "coordinator"
  std::string name;
  pid_t pid = 0;        // leads its process group
  bool killed = false;  // and about to go
};

// The group leaders that were started as `millrace ROLE --data DATA ...`, where DATA now leads to
// NODES_FOLDER/NAME.
std::vector<NodeProcess> running_nodes(const Path& nodes_folder);

// Sends `signal` to each node, and after a few seconds kills what is left of their groups. Returns
// when they are all gone.
void end_nodes(const std::vector<NodeProcess>& nodes, int signal);

// Collects the exit status of every child that has ended, so that none lingers as a zombie.
void reap_children();

}  // namespace millrace::inline local
