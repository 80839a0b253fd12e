#include "cluster/leader/state/events.hpp"

#include "base/json.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostEvents = 300;
constexpr std::size_t kLongestText = 1000;

// Or they would crowd out the rest. The first three may come with every save, so a notice of a loss
// or a repair is of the kind "data".
Index most_of(std::string_view kind) {
  if (kind == "save" || kind == "rebuild" || kind == "remade") return 20;
  if (kind == "straggler") return 10;
  if (kind == "data") return 60;
  return kind == "machine" ? 150 : kMostEvents;
}

Event event_of(const Cluster& cluster, Step step, std::string kind, std::string_view text) {
  return {cluster.date, step, std::move(kind), std::string(text.substr(0, kLongestText))};
}

void add(std::vector<Event>& events, Event event) {
  const std::string& kind = event.kind;
  if (std::ranges::count(events, kind, &Event::kind) >= most_of(kind))
    events.erase(std::ranges::find(events, kind, &Event::kind));
  if (std::ssize(events) >= kMostEvents) events.erase(events.begin());
  events.push_back(std::move(event));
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
  Job* const shown = find(cluster.jobs, job.shown_id());
  if (shown == nullptr) return;
  add(shown->events, event_of(cluster, shown->log.durable(), std::move(kind), text));
  shown->events_due = cluster.now;
  cluster.touch(shown->id);
}

std::vector<Event> events_of_change(const Cluster& cluster, const JobRecord& before,
                                    const JobRecord& after, Step logged) {
  std::vector<Event> changes;
  const auto note = [&](std::string kind, std::string_view text) {
    changes.push_back(event_of(cluster, logged, std::move(kind), text));
  };
  const Progress &was = before.progress, &is = after.progress;
  if (!before.spec) note("state", fmt::format("submitted by {}", after.spec->user));
  if (const auto& report = after.spec->start_report;
      report && !(before.spec && before.spec->start_report))
    note("state", "its start: " + text_of(*report));
  if (is.save != was.save)
    note("save", fmt::format("saved step {} in {:.2g} s; a step takes {:.3g} s", is.saved(),
                             is.save_seconds, is.seconds_per_step));
  const bool has_ended = was.life.is_live() && (!is.life.is_live() || is.attempt != was.attempt);
  if (has_ended) note("attempt", fmt::format("attempt {} ended: {}", was.attempt, is.cause));
  if (is.attempt != was.attempt && is.life.is_live()) note("attempt", start_text(after));
  const std::string& reason = is.life.reason();
  const JobState state = is.life.shown_state();
  const bool has_new_reason = reason != was.life.reason() && !reason.empty() && reason != is.cause;
  if (state != was.life.shown_state() || has_new_reason)
    note("state", Json(state).get<std::string>() + (has_new_reason ? ": " + reason : ""));
  return changes;
}

std::vector<Event> with_changes(std::vector<Event> events, const std::vector<Event>& changes) {
  for (const Event& change : changes) add(events, change);
  return events;
}

void tell_changes(Cluster& cluster, Job& job, const std::vector<Event>& changes) {
  for (Event change : changes) {
    if (job.is_rebuild()) {
      if (change.kind == "attempt") tell(cluster, job, "rebuild", change.text);
      continue;
    }
    if (change.kind == "attempt")
      cluster.notes.push_back(fmt::format("job {}: {}", job.id, change.text));
    // It then follows one that was told meanwhile, and is stored again with that.
    if (job.events_due <= cluster.now) change.date = cluster.date;
    add(job.events, std::move(change));
  }
}

}  // namespace millrace::leader
