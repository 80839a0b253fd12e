#include "cli/jobs/logs_text.hpp"

#include "base/json.hpp"
#include "cli/text.hpp"

namespace millrace::inline cli {
namespace {

std::string milliseconds(double seconds) { return fmt::format("{:.2f}", 1000 * seconds); }

void print_breakdown(const Json& breakdown) {
  const double step = breakdown.at("seconds");
  TextTable table{{"PHASE", "SHARE", "WORKING ms", "WAITING ms", "MOST WORKING ms", "ON"}};
  for (const Json& phase : breakdown.at("phases")) {
    const double working = phase.at("working"), waiting = phase.at("waiting");
    table.push_back({phase.at("phase"), fmt::format("{:.0f}%", 100 * (working + waiting) / step),
                     milliseconds(working), milliseconds(waiting),
                     milliseconds(phase.at("max_working")), phase.at("max_node")});
  }
  fmt::print("\nIn the last few seconds a step took {}, as a mean over the workers:\n",
             duration_text(step));
  print_table(table);
  const Json& busy = breakdown.at("busy");
  fmt::print("\nThe median machine was busy for {} of it, and {} for {}.\nWhy: {}.\n",
             duration_text(busy.at("median")), plain_text(busy.at("max_node")),
             duration_text(busy.at("max")), plain_text(breakdown.at("verdict")));
}

}  // namespace

void print_logs(const Json& logs) {
  TextTable table{{"DATE", "STEP", "EVENT"}};
  for (const Json& event : logs.at("events"))
    table.push_back({date_text(event.at("date")), plain_text(event.at("step")), event.at("text")});
  print_table(table);
  if (const Json& breakdown = logs.at("step_breakdown"); !breakdown.is_null())
    print_breakdown(breakdown);
}

}  // namespace millrace::inline cli
