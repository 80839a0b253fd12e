#include "cli/jobs/status_text.hpp"

#include <fmt/ranges.h>

#include <cmath>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "case/start_report.hpp"
#include "cluster/client/row_stream.hpp"

namespace millrace::inline cli {
namespace {

std::string member(const Json& object, const char* name) {
  return plain_text(object.value(name, Json()));
}

std::string member(const Json& object, const char* name, std::string (*format)(double)) {
  const Json value = object.value(name, Json());
  return value.is_number() ? format(value.get<double>()) : "-";
}

std::string time_text(double time) { return fmt::format("{:.6g}", time); }

std::string hours_text(double hours) { return fmt::format("{:.2f}", hours); }

std::string left_text(const Json& status) {
  if (has_ended(member(status, "state")) || status.at("seconds_left").is_null()) return "-";
  const bool may_end_sooner = !status.at("end").at("until_converged").is_null();
  return member(status, "seconds_left", duration_text) + (may_end_sooner ? " at most" : "");
}

std::string end_text(const Json& end) {
  return end.at("steps").is_null() ? "time " + member(end, "end_time", time_text)
                                   : "step " + member(end, "steps");
}

// Only convergence gives a finished job a reason.
std::string way_text(const Json& status) {
  const std::string end = end_text(status.at("end"));
  return status.at("state") == "finished" && !status.at("reason").get<std::string>().empty()
             ? "converged before " + end
             : fmt::format("{} of the way to {}", percent_text(status), end);
}

std::string save_text(const Json& save) {
  if (save.is_null()) return "none yet";
  const double age = std::max(unix_seconds() - save.at("date").get<double>(), 1.0);
  return fmt::format("step {}, time {}, {} ago ({} in {})", member(save, "step"),
                     member(save, "time", time_text), duration_text(age),
                     member(save, "bytes", bytes_text), member(save, "seconds", duration_text));
}

std::string kept_text(const Json& kept) {
  if (kept.is_null()) return "none";
  return fmt::format("step {}, {} old, in {}", member(kept, "step"),
                     duration_text(std::max(kept.at("age_seconds").get<double>(), 1.0)),
                     member(kept, "place"));
}

std::string share_text(double share) { return fmt::format("{:.2f}%", 100 * share); }

std::string last_hour_text(const Json& hour) {
  const auto percent = [&](const char* part) { return 100 * hour.at(part).get<double>(); };
  return fmt::format(
      "{:.0f}% computing, {:.1f}% saves, {:.0f}% losses and {:.0f}% waiting, over {}",
      percent("computing"), percent("saves"), percent("losses"), percent("waiting"),
      member(hour, "seconds", duration_text));
}

void add_statistics(const Json& statistics, TextTable& table) {
  table.push_back({"statistics", member(statistics, "verdict")});
  if (statistics.value("samples", 0) == 0) return;
  const Json& error = statistics.at("re_tau_error");
  table.push_back(
      {"averaged",
       fmt::format(
           "time {} to {}, or {:.1f} eddy turnovers{}", member(statistics, "first_time", time_text),
           member(statistics, "last_time", time_text), statistics.at("turnovers").get<double>(),
           statistics.at("transient_end").is_null() ? "" : ", after the transient")});
  table.push_back(
      {"Re_tau", fmt::format("{}{}; drift {}, error of the stress balance {}",
                             member(statistics, "re_tau", time_text),
                             error.is_null() ? "" : fmt::format(" +- {:.2g}", error.get<double>()),
                             member(statistics, "drift", share_text),
                             member(statistics, "stress_balance_error", share_text))});
}

std::string node_note(const Json& node) {
  std::vector<std::string> notes;
  if (node.value("leader", Json()) == true) notes.emplace_back("leader");
  if (node.value("slow", Json()).is_string()) notes.push_back("slow " + member(node, "slow"));
  if (node.value("damaged", Json()) > 0)
    notes.push_back(member(node, "damaged") + " damaged files");
  if (const std::string note = member(node, "note"); !note.empty() && note != "-")
    notes.push_back(note);
  return fmt::format("{}", fmt::join(notes, "; "));
}

}  // namespace

std::string state_text(const Json& status) {
  const std::string reason = status.at("reason");
  return member(status, "state") + (reason.empty() ? "" : ": " + reason);
}

std::string percent_text(const Json& status) {
  return fmt::format("{:.0f}%", std::floor(100 * status.at("progress").get<double>()));
}

std::string verdict_text(const Json& status) {
  const std::string reason = status.at("reason");
  return fmt::format("{}Statistics: {}\n",
                     reason.empty() ? "" : fmt::format("It ended because {}\n", reason),
                     member(status.at("statistics"), "verdict"));
}

std::string straggler_text(const Json& straggler) {
  return fmt::format("{} holds the job back: its {} is {:.1f} times slower than the others'",
                     member(straggler, "node"), member(straggler, "resource"),
                     straggler.at("slowdown").get<double>());
}

TextTable status_table(const Json& status) {
  TextTable table{
      {"job", fmt::format("{} ({}), of {}", member(status, "job"), member(status, "name"),
                          member(status, "user"))},
      {"state", state_text(status)},
      {"progress", fmt::format("step {}, time {}: {}", member(status, "step"),
                               member(status, "time", time_text), way_text(status))},
      {"a step takes", member(status, "seconds_per_step", duration_text)},
      {"time left", left_text(status)},
      {"last save", save_text(status.at("last_save"))},
      {"workers", fmt::format("{} (wants {}, needs {})", member(status, "workers"),
                              member(status, "wanted_workers"), member(status, "min_workers"))},
      {"layout", member(status, "layout_id")},
      {"precision", status.value("precision", "double")},
      {"attempt", member(status, "attempt")},
      {"submitted", member(status, "submitted", date_text)},
  };
  if (const Json& history = status.at("history"); history.size() > 1)
    table.push_back(
        {"last restart",
         fmt::format("{}, from step {}: {}", member(history.back(), "date", date_text),
                     member(history.back(), "from_step"), member(history.back(), "cause"))});
  if (status.contains("statistics")) add_statistics(status.at("statistics"), table);
  if (const Json& protection = status.at("protection"); protection.is_object())
    table.push_back({"protection", member(protection, "text")});
  if (const Json kept = status.value("kept", Json()); kept.is_object())
    table.push_back({"kept copy", kept_text(kept)});
  if (const Json& parent = status.at("parent"); parent.is_object())
    table.push_back(
        {"parent", fmt::format("job {}, step {}", member(parent, "job"), member(parent, "step"))});
  if (const Json report = status.value("conversion", Json()); report.is_object())
    table.push_back({"its start", text_of(report.get<StartReport>())});
  if (const std::vector<Index> steps = status.at("snapshots"); !steps.empty())
    table.push_back({"snapshots", fmt::format("at steps {}", fmt::join(steps, ", "))});
  if (status.at("spare_workers") > 0) table.push_back({"spares", member(status, "spare_workers")});
  if (const Json breakdown = status.value("step_breakdown", Json()); breakdown.is_object())
    table.push_back({"its pace", member(breakdown, "verdict")});
  if (const Json hour = status.value("last_hour", Json()); hour.is_object())
    table.push_back({"last hour", last_hour_text(hour)});
  for (const Json& straggler : status.at("stragglers"))
    table.push_back({"slow machine", straggler_text(straggler)});
  if (const auto more =
          status.at("slow_workers").get<std::size_t>() - status.at("stragglers").size();
      more > 0)
    table.push_back(
        {"slow machines", fmt::format("{} more; see `millrace nodes --state slow`", more)});
  for (const Json& warning : status.at("warnings")) table.push_back({"warning", warning});
  return table;
}

TextTable queue_table(const Json& jobs) {
  TextTable table{{"JOB", "NAME", "USER", "STATE", "WORKERS", "STEP", "DONE", "LEFT", "REASON"}};
  for (const Json& job : jobs)
    table.push_back(
        {member(job, "job"), member(job, "name"), member(job, "user"), member(job, "state"),
         member(job, "workers") + "/" + member(job, "wanted_workers"), member(job, "step"),
         percent_text(job), left_text(job), member(job, "reason")});
  return table;
}

TextTable nodes_table(const Json& nodes) {
  TextTable table{{"NAME", "ROLE", "STATE", "RACK", "JOB", "PID", "BUILD", "FREE DISK", "NOTE"}};
  for (const Json& node : nodes)
    table.push_back({member(node, "name"), member(node, "role"), member(node, "state"),
                     member(node, "rack"), member(node, "job"), member(node, "pid"),
                     member(node, "build"), member(node, "free_disk_bytes", bytes_text),
                     node_note(node)});
  return table;
}

TextTable kept_table(const Json& jobs) {
  TextTable table{{"JOB", "USER", "STATE", "SAVED STEP", "KEPT COPY", "TROUBLE"}};
  for (const Json& job : jobs)
    table.push_back({member(job, "job"), member(job, "user"), member(job, "state"),
                     member(job, "saved_step"), kept_text(job.at("kept")),
                     member(job, "kept_trouble")});
  return table;
}

TextTable usage_table(const Json& users) {
  TextTable table{{"USER", "MACHINE-HOURS", "RECENT", "WORKERS", "RUNNING", "QUEUED", "JOBS"}};
  for (const Json& user : users)
    table.push_back({member(user, "user"), member(user, "machine_hours", hours_text),
                     member(user, "recent_machine_hours", hours_text), member(user, "workers"),
                     member(user, "running"), member(user, "queued"), member(user, "jobs")});
  return table;
}

}  // namespace millrace::inline cli
