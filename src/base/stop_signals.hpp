// The signals that end a node.
//
// At a time limit, a batch system signals every process of a job. The nodes of `millrace run` must
// outlive that, so that the command can save the flow; it then ends them itself. So it starts them
// sheltered.
#pragma once

#include <string>
#include <vector>

namespace millrace::inline base {

// NAME=VALUE, for a node's environment.
std::string shelter_setting();

// Ends a node in good order, sheltered or not. No batch system sends it.
int orderly_stop_signal();

// Gives the signals at which this node should stop. A sheltered one, and the solvers that it
// starts, ignore SIGTERM, SIGINT and SIGHUP from now on.
std::vector<int> choose_stop_signals();

}  // namespace millrace::inline base
