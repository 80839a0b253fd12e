// What a job's snapshots, planes, boxes and probes cost it. journal/output-cost.md has the fits.
#pragma once

#include "planning/planner.hpp"

namespace millrace::inline planning {

struct OutputCost {
  double snapshot_bytes = 0;  // of one copy of them all
  double seconds = 0;         // that all its output adds to the job
};

// `step` is the estimate for that layout.
OutputCost output_cost(const Case& settings, const Layout& layout, const MachineFigures& machine,
                       const Estimate& step);

}  // namespace millrace::inline planning
