// Measures what a step costs, with statistics on and without saves.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/file.hpp"
#include "case/case.hpp"
#include "case/row.hpp"
#include "grid/view.hpp"
#include "messages/team.hpp"
#include "solver/usage.hpp"

namespace millrace::inline solver {

struct BenchmarkLength {
  Index warm_up_steps = 3;
  Index steps = 20;
  std::optional<double> seconds;  // instead of `steps`
};

// One rank's means over the timed steps.
struct RankCost {
  std::vector<std::pair<std::string, double>> phases;  // seconds, waiting included
  std::map<std::string, double> waits;                 // by phase
  double seconds_waiting = 0;
  double seconds_sending = 0;
  double processor_seconds = 0;  // of all its threads, the kernel's work for them included
  ResourceUsage usage;
  double bytes_sent = 0;
  double messages_sent = 0;
  double packets_sent = 0;
  double bare_acknowledgements = 0;
  double bytes_resent = 0;
  // These are not means.
  double set_up_seconds = 0;  // of its arrays and tables
  Index points = 0;
  Index peers = 0;
  Index peak_memory_bytes = 0;
  Index peak_buffer_bytes = 0;
};

struct StepCosts {
  double set_up_seconds = 0;
  std::vector<double> step_seconds;  // of each timed step on rank 0
  double seconds = 0;                // until every rank had finished them all
  double simulated_time = 0;
  Row last_row;
  std::vector<RankCost> ranks;
};

// Starts from `velocity`, which is as for Simulation::start_from, or else from the case's built-in
// start. Only rank 0's result is whole. A MessageTrace goes to `trace_folder`, unless that is
// empty.
StepCosts benchmark_steps(const Case& settings, Team& team, const BenchmarkLength& length,
                          ArraySource* velocity = nullptr, const Path& trace_folder = {});

MILLRACE_HAS_JSON(RankCost);

}  // namespace millrace::inline solver
