// Joins simulated workers to a cluster on this machine, until it is killed. SIGUSR1 restarts the
// worker that has a job's first rank.
//
//   simulated_workers CLUSTER_FOLDER WORKERS DATASETS_EACH
#include "simulated_workers.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

int main(int count, char** arguments) {
  if (count != 4) return 2;
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGUSR1, [](int) { millrace::SimulatedWorkers::is_crash_due = true; });
  spdlog::set_level(spdlog::level::err);
  millrace::SimulatedWorkers({arguments[1]}, std::stoi(arguments[2]), std::stoi(arguments[3]))
      .run({});
}
