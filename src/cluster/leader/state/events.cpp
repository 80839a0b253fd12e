#include "cluster/leader/state/events.hpp"

#include "base/json.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostEvents = 300;
// Among them, or they would crowd out the rest.
constexpr Index kMostSaves = 20;
constexpr Index kMostOfMachines = 150;
constexpr std::size_t kLongestText = 1000;
constexpr double kStoreAfterSeconds = 5;
constexpr double kStoreSavesAfterSeconds = 120;

void add(const Cluster& cluster, Job& job, std::string kind, std::string_view text) {
  if (job.is_rebuild()) return;
  std::vector<Event>& events = job.events;
  const bool is_save = kind == "save";
  const Index most = is_save ? kMostSaves : kind == "machine" ? kMostOfMachines : kMostEvents;
  if (std::ranges::count(events, kind, &Event::kind) >= most)
    events.erase(std::ranges::find(events, kind, &Event::kind));
  if (std::ssize(events) >= kMostEvents) events.erase(events.begin());
  events.push_back({cluster.date, job.log.durable(), std::move(kind),
                    std::string(text.substr(0, kLongestText))});
  job.events_due = std::min(job.events_due,
                            cluster.now + (is_save ? kStoreSavesAfterSeconds : kStoreAfterSeconds));
}

std::string start_text(const JobRecord& record) {
  const AttemptSummary& attempt = record.attempt->history.back();
  return fmt::format("attempt {} starts from step {} on {} worker{}, with layout {}",
                     attempt.attempt, attempt.from_step, attempt.workers,
                     attempt.workers == 1 ? "" : "s", attempt.layout_id);
}

}  // namespace

void tell(Cluster& cluster, Job& job, std::string kind, std::string text) {
  if (job.is_rebuild()) text = "rebuild: " + text;
  cluster.notes.push_back(fmt::format("job {}: {}", job.shown_id(), text));
  if (Job* const shown = find(cluster.jobs, job.shown_id()))
    add(cluster, *shown, std::move(kind), text);
}

void tell_changes(Cluster& cluster, Job& job, const JobRecord& before) {
  const JobRecord& after = *job.durable;
  const Progress &was = before.progress, &is = after.progress;
  if (!before.spec) add(cluster, job, "state", fmt::format("submitted by {}", after.spec->user));
  if (const auto& report = after.spec->start_report;
      report && !(before.spec && before.spec->start_report))
    add(cluster, job, "state", "its start: " + text_of(*report));
  if (is.save != was.save)
    add(cluster, job, "save",
        fmt::format("saved step {} in {:.2g} s; a step takes {:.3g} s", is.saved(), is.save_seconds,
                    is.seconds_per_step));
  const bool has_ended = was.life.is_live() && (!is.life.is_live() || is.attempt != was.attempt);
  if (has_ended)
    tell(cluster, job, "attempt", fmt::format("attempt {} ended: {}", was.attempt, is.cause));
  if (is.attempt != was.attempt && is.life.is_live())
    tell(cluster, job, "attempt", start_text(after));
  const std::string& reason = is.life.reason();
  const JobState state = is.life.shown_state();
  const bool has_new_reason = reason != was.life.reason() && !reason.empty() && reason != is.cause;
  if (state != was.life.shown_state() || has_new_reason)
    add(cluster, job, "state",
        Json(state).get<std::string>() + (has_new_reason ? ": " + reason : ""));
}

}  // namespace millrace::leader
