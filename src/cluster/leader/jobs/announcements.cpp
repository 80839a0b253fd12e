#include "cluster/leader/jobs/announcements.hpp"

namespace millrace::leader {
namespace {

// Of one job, and of all deleted jobs together, which is one for each job of the largest sweep. The
// oldest give way.
constexpr std::size_t kMostWaiting = 1000;

}  // namespace

void note_event(JobRecord& record, const Progress& before, double date) {
  Progress& progress = record.progress;
  const JobState state = progress.life.shown_state();
  if (record.spec->rebuild || state == before.life.shown_state() ||
      (state != JobState::paused && !progress.life.ended()))
    return;
  std::vector<JobEvent>& waiting = progress.unannounced;
  const Index number =
      std::max(static_cast<Index>(1e6 * date), waiting.empty() ? 1 : waiting.back().number + 1);
  if (waiting.size() == kMostWaiting) waiting.erase(waiting.begin());
  waiting.push_back({number, state, progress.life.reason()});
}

void keep_unannounced(Ledger& ledger, const Job& job, double date) {
  JobRecord last = job.next;
  note_event(last, job.durable ? job.durable->progress : Progress{}, date);
  std::vector<OrphanedEvent>& waiting = ledger.unannounced;
  for (const JobEvent& event : last.progress.unannounced) {
    if (waiting.size() == kMostWaiting) waiting.erase(waiting.begin());
    waiting.push_back({job.id, job.spec().user, job.spec().settings.name, event});
  }
}

std::optional<Announcement> next_announcement(const Cluster& cluster) {
  // A job leaves the list once its erasure is durable.
  for (const auto& [id, user, name, event] : cluster.ledger.unannounced)
    if (!cluster.jobs.contains(id))
      return Announcement{id, event.number, Json(event.state), event.reason, user, name};
  const auto waiting = [](const Job& job) {
    return job.durable ? job.durable->progress.unannounced.size() : 0;
  };
  const Job* next = nullptr;
  for (const auto& [id, job] : cluster.jobs)
    if (waiting(job) > 0 && (next == nullptr || waiting(job) < waiting(*next))) next = &job;
  if (next == nullptr) return std::nullopt;
  const JobEvent& event = next->durable.value().progress.unannounced.front();
  return Announcement{next->id,     event.number,      Json(event.state),
                      event.reason, next->spec().user, next->spec().settings.name};
}

void mark_announced(Cluster& cluster, const JobId& id, Index number) {
  const auto is_told = [&](const OrphanedEvent& orphan) {
    return orphan.job == id && orphan.event.number <= number;
  };
  if (std::erase_if(cluster.ledger.unannounced, is_told) > 0) cluster.touch(Singleton::ledger);
  Job* const job = find(cluster.jobs, id);
  if (job == nullptr) return;
  std::erase_if(job->progress().unannounced,
                [&](const JobEvent& event) { return event.number <= number; });
  cluster.touch(id);
}

}  // namespace millrace::leader
