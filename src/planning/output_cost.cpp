#include "planning/output_cost.hpp"

#include <algorithm>
#include <cmath>

#include "analysis/statistics/windows.hpp"
#include "case/expected_dt.hpp"
#include "case/snapshot_times.hpp"
#include "planning/kept_data.hpp"
#include "stepping/step_work.hpp"

namespace millrace::inline planning {
namespace {

// Processor time for a byte, on the machine that StepWork's arithmetic is of.
constexpr double kSecondsToWrite = 0.47e-9;
constexpr double kSecondsToSend = 1.3e-9;  // with its coding, and its holder's part
constexpr double kSecondsToCommit = 0.05;
// Records are joined four or more at a time, and then once more, after which they are large enough.
constexpr double kPartsOfAJoin = 4;
constexpr double kMostJoins = 2;

// A save has only the windows that are in use. Whenever all are, they are joined in pairs.
double share_of_windows(const Windows& first, double time) {
  const double filled = std::max(time - first.start_time, 0.0) / (kMostWindows * first.length);
  return filled <= 1 ? filled : filled / std::exp2(std::ceil(std::log2(filled)));
}

// The mean of that share over the snapshots, or if there are none over the job.
double mean_share_of_windows(const Case& settings) {
  constexpr int kSpans = 256;
  const Windows first = Windows::for_case(settings);
  const double span = expected_steps(settings) * expected_dt(settings) / kSpans;
  double of_job = 0, of_snapshots = 0, snapshots = 0;
  for (int n = 0; n < kSpans; ++n) {
    const double share = share_of_windows(first, (n + 1) * span);
    const double count = count_snapshot_times(settings.output, n * span, (n + 1) * span);
    of_job += share / kSpans;
    of_snapshots += count * share;
    snapshots += count;
  }
  return std::isnormal(snapshots) ? of_snapshots / snapshots : of_job;
}

}  // namespace

OutputCost output_cost(const Case& settings, const Layout& layout, const MachineFigures& machine,
                       const Estimate& step) {
  const Box block = layout.block(Rank(0), settings.grid);
  const double shard =
      std::lerp(step_work(settings, layout).state_bytes, static_cast<double>(step.state_bytes),
                mean_share_of_windows(settings));
  const double records = recorded_bytes(settings, block);
  const auto snapshots = static_cast<double>(count_snapshots(settings));
  // Records that fill their buffer call for a save of everything.
  const double saves = std::max(snapshots, std::floor(records / kRecordBufferBytes));
  const double joins =
      std::min(std::floor(std::log2(std::max(saves, 1.0)) / std::log2(kPartsOfAJoin)), kMostJoins);
  const double first_written = saves * shard + records, written = first_written + joins * records;
  const double sent = (copies_among(layout.ranks()) - 1) * written;

  const double in_solver =
      (recording_work(settings, block).seconds + kSecondsToWrite * first_written) /
      machine.arithmetic_speed;
  const double in_worker =
      (2 * kSecondsToWrite * joins * records + kSecondsToSend * sent) / machine.arithmetic_speed;
  // Output is stored while the job steps, and the steps wait only once that has fallen behind.
  const double steps = expected_steps(settings);
  const double storing = saves * kSecondsToCommit +
                         std::max((sent + steps * static_cast<double>(step.bytes_per_step)) /
                                      machine.network_bytes_per_second,
                                  (sent + written) / machine.disk_bytes_per_second);
  return {.snapshot_bytes = snapshots * shard * static_cast<double>(settings.grid.points()) /
                            static_cast<double>(block.size()),
          .seconds = in_solver + std::max(in_worker, storing - steps * step.seconds_per_step)};
}

}  // namespace millrace::inline planning
