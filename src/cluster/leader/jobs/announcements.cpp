#include "cluster/leader/jobs/announcements.hpp"

namespace millrace::leader {
namespace {

// Of one job, while a slow hook falls behind. The oldest give way.
constexpr std::size_t kMostWaiting = 8;
// Of all deleted jobs together, likewise: one for each job of the largest sweep.
constexpr std::size_t kMostOrphans = 1000;

}  // namespace

void note_event(JobRecord& record, const Progress& before) {
  Progress& progress = record.progress;
  const JobState state = progress.life.shown_state();
  if (record.spec->rebuild || state == before.life.shown_state() ||
      (state != JobState::paused && !progress.life.ended()))
    return;
  std::vector<JobEvent>& waiting = progress.unannounced;
  const Index number = waiting.empty() ? 1 : waiting.back().number + 1;
  if (waiting.size() == kMostWaiting) waiting.erase(waiting.begin());
  waiting.push_back({number, state, progress.life.reason()});
}

void keep_unannounced(Ledger& ledger, const Job& job) {
  JobRecord last = job.next;
  note_event(last, job.durable ? job.durable->progress : Progress{});
  std::vector<OrphanedEvent>& waiting = ledger.unannounced;
  for (const JobEvent& event : last.progress.unannounced) {
    if (waiting.size() == kMostOrphans) waiting.erase(waiting.begin());
    waiting.push_back({job.id, job.spec().user, job.spec().settings.name, event});
  }
}

std::optional<Announcement> next_announcement(const Cluster& cluster) {
  // A job leaves the list once its erasure is durable.
  for (const auto& [id, user, name, event] : cluster.ledger.unannounced)
    if (!cluster.jobs.contains(id))
      return Announcement{id, event.number, Json(event.state), event.reason, user, name};
  for (const auto& [id, job] : cluster.jobs) {
    if (!job.durable || job.durable->progress.unannounced.empty()) continue;
    const JobEvent& event = job.durable->progress.unannounced.front();
    return Announcement{id,           event.number,    Json(event.state),
                        event.reason, job.spec().user, job.spec().settings.name};
  }
  return std::nullopt;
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
