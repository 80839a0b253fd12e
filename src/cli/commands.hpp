// Every command of the program.
#pragma once

#include <vector>

#include "cli/command.hpp"

namespace millrace::inline cli {

// In the order of the help. A command without `run` only groups those that follow it.
std::vector<Command> all_commands();

Command run_command();
Command bench_command();
Command bench_exchange_command();
Command calibrate_command();
Command keep_command();
Command rekey_command();
Command solver_command();
Command plan_command();
Command submit_command();
Command amend_command();
Command watch_command();
Command export_command();
Command compare_command();
Command inflow_command();
Command archive_command();
Command check_command();
std::vector<Command> pack_commands();
std::vector<Command> view_commands();     // status, queue, nodes, usage
std::vector<Command> control_commands();  // pause, resume, ..., drain, user add
std::vector<Command> cluster_commands();  // cluster up, down and init
std::vector<Command> node_commands();     // coordinator, worker

}  // namespace millrace::inline cli
