// Choosing a job's layout and methods, and predicting what it needs. Pure functions: the same
// case, worker count and machine figures always give the same answer.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "case/case.hpp"

namespace millrace::inline planning {

// One machine of the cluster, as the cost model sees it. These are cluster settings.
struct MachineFigures {
  double arithmetic_speed = 1;  // relative to one core of the reference machine
  double network_bytes_per_second = 80e6;
  double message_seconds = 0.22e-3;  // a message's cost to its sender, however small
  double exchange_seconds = 1.6e-3;  // from sending until a neighbour has it
  double disk_bytes_per_second = 200e6;
};

// For the busiest worker.
struct Estimate {
  Index memory_bytes = 0;     // at the peak
  Index state_bytes = 0;      // its part of one save
  Index disk_bytes = 0;       // two saves, all that the job keeps, and the room left beside that
  Index save_disk_bytes = 0;  // one save, with the fragments that it holds for others
  Index bytes_per_step = 0;
  Index messages_per_step = 0;
  double seconds_per_step = 0;
  double seconds_per_save = 0;       // in the background
  double seconds_per_last_save = 0;  // at full speed, with no steps beside it
};

// The case's worker count, or one chosen from the grid and at most `available`.
Index wanted_workers(const Case& settings, Index available);

// How many of `wanted` workers the job steps on. A count with few factors allows only flat pencils,
// so a large job leaves a few over, as spares, if that is clearly faster. So does a job whose grid
// cannot be cut into that many.
Index stepping_workers(const Case& settings, Index wanted, const MachineFigures& machine);

// The fewest workers that the job may shrink to.
Index fewest_workers(const Case& settings, Index wanted);

// The cheapest layout of exactly `workers` pencils that keeps whatever the case pins, or nothing if
// the grid cannot be cut into that many. A job keeps its scheme for life, so set
// settings.solver.scheme before asking for its next layout.
std::optional<Layout> choose_layout(const Case& settings, Index workers,
                                    const MachineFigures& machine);

Estimate estimate(const Case& settings, const Layout& layout, const MachineFigures& machine);
// That member alone, which is far quicker to find.
double seconds_per_step(const Case& settings, const Layout& layout, const MachineFigures& machine);

// A step goes at the pace of its slowest machine, and the more there are, the slower that one is.
// `estimate` leaves this out, since it does not favour one layout over another.
double slowest_machine_factor(Index workers);

// A sentence if the job will step on fewer workers than the case asks for.
std::optional<std::string> worker_count_warning(const Case& settings,
                                                const MachineFigures& machine);

// Sentences about a grid too coarse, or a box too small, for the expected Reynolds number.
std::vector<std::string> resolution_warnings(const Case& settings);
// Those, and sentences about maps that repeat and timetables that the job does not reach.
std::vector<std::string> case_warnings(const Case& settings);

MILLRACE_HAS_JSON(MachineFigures);
MILLRACE_HAS_JSON(Estimate);

}  // namespace millrace::inline planning
