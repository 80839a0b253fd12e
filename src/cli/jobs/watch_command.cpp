#include "base/json.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/job_follower.hpp"

namespace millrace::inline cli {
namespace {

struct WatchOptions {
  std::string job;
  std::optional<Index> from;
  bool json = false;
};

// `step` first, and every other value written so that it reads back as the same double.
std::string json_line(const Row& row) {
  std::string line = fmt::format("{{\"step\":{}", row.step);
  row.for_each_column([&](std::string_view name, double value) {
    const std::string number = fmt::to_string(value);
    line.append(",\"").append(name).append("\":").append(number);
    if (number.find_first_of(".e") == std::string::npos) line += ".0";
  });
  return line + "}\n";
}

std::string table_line(const Row& row) {
  return fmt::format("{:>10} {:>12.6g} {:>10.3e} {:>6.3f} {:>13.6g} {:>9.3f} {:>16.6e} {:>14.2e}\n",
                     row.step, row.time, row.dt, row.cfl, row.bulk_velocity, row.re_tau,
                     row.turbulent_energy, row.max_divergence);
}

void watch(Client& client, const WatchOptions& options) {
  if (options.from.value_or(0) < 0) throw BadInput("--from must not be negative");
  JobFollower follower(client, options.job, Step(options.from.value_or(1)));
  bool needs_header = !options.json;
  while (!follower.has_ended()) {
    const auto rows = follower.poll();
    if (rows.empty()) continue;
    follower.progress().clear();
    if (std::exchange(needs_header, false))
      fmt::print("{:>10} {:>12} {:>10} {:>6} {:>13} {:>9} {:>16} {:>14}\n", "step", "time", "dt",
                 "cfl", "bulk_velocity", "re_tau", "turbulent_energy", "max_divergence");
    for (const Row& row : rows) fmt::print("{}", options.json ? json_line(row) : table_line(row));
    if (std::fflush(stdout) != 0) fail_errno("cannot write the output");
    follower.progress().redraw();
  }
  // Only a failure needs another request, for its reason; the quorum may have gone by now.
  if (!follower.has_finished()) require_success(client.get(brief_status_path(options.job)));
}

}  // namespace

Command watch_command() {
  const auto options = std::make_shared<WatchOptions>();
  return client_command("watch", "Follow a job's diagnostics to its end",
                        {job_option(options->job),
                         {"--from", &options->from, "The first step to show; by default 1"},
                         {"--json", &options->json, "Print one JSON object a line"}},
                        [options](Client& client) { watch(client, *options); });
}

}  // namespace millrace::inline cli
