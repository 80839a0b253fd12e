#include "cluster/leader/jobs/announcements.hpp"

namespace millrace::leader {
namespace {

// Of one job, while a slow hook falls behind. The oldest give way.
constexpr std::size_t kMostWaiting = 8;

}  // namespace

void note_event(Progress& progress, const Progress& before) {
  if (progress.state == before.state || (progress.state != JobState::paused && !progress.ended))
    return;
  std::vector<JobEvent>& waiting = progress.unannounced;
  const Index number = waiting.empty() ? 1 : waiting.back().number + 1;
  if (waiting.size() == kMostWaiting) waiting.erase(waiting.begin());
  waiting.push_back({number, progress.state, progress.reason});
}

std::optional<Announcement> next_announcement(const Cluster& cluster) {
  for (const auto& [id, job] : cluster.jobs) {
    if (!job.durable || job.durable->progress.unannounced.empty()) continue;
    const JobEvent& event = job.durable->progress.unannounced.front();
    return Announcement{id,           event.number,    Json(event.state),
                        event.reason, job.spec().user, job.spec().settings.name};
  }
  return std::nullopt;
}

void mark_announced(Cluster& cluster, const JobId& id, Index number) {
  Job* const job = find(cluster.jobs, id);
  if (job == nullptr) return;
  std::erase_if(job->progress().unannounced,
                [&](const JobEvent& event) { return event.number <= number; });
  cluster.touch(id);
}

}  // namespace millrace::leader
