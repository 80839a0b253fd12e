// The daemon on each machine: it stores data, and runs a solver when the leader says so.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::inline worker {

struct WorkerOptions {
  ClusterFolder cluster;
  std::string name;
  std::string rack;  // empty: a rack of its own
  Path data;
  std::string host;        // listened on
  std::string known_as;    // the address that is told to the others
  std::uint16_t port = 0;  // for storage; solvers take the next. 0 takes free ones
  int threads = 1;
  std::string fingerprint;
  std::optional<std::uint64_t> known_answer;
  bool is_ephemeral = false;  // it loses its disk when it stops
};

// Runs until SIGTERM or SIGINT. A worker that keeps its disk needs no orderly end: killing it is as
// safe.
void run_worker(const WorkerOptions& options);

}  // namespace millrace::inline worker
