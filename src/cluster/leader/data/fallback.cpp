#include "cluster/leader/data/fallback.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/events.hpp"
#include "cluster/leader/jobs/requests.hpp"
#include "cluster/leader/jobs/shown_steps.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// The leader holds every row since the fallback in memory.
constexpr Index kMostStepsBehind = 1'000'000;
// The machines of a save are awaited for this share of the time that it would take to compute.
constexpr double kShareAwaited = 0.5;
constexpr Protection kUnreadable{-1, false};

// A machine that is off may return with its copies, until it is removed.
std::vector<StorageNode> listed_nodes(const Cluster& cluster) {
  return nodes_where(cluster, [](const Worker&) { return true; });
}

// A built-in start cannot be lost, so it counts as the safest that a save could be.
Protection protection_of(const Cluster& cluster, const Job& job, const SavePoint& point,
                         std::span<const StorageNode> nodes) {
  if (const std::optional<DatasetId>& id = point.save ? point.save : job.spec().start) {
    const Dataset* const dataset = find(cluster.datasets, *id);
    return dataset != nullptr && !dataset->deleted ? protection_on(dataset->next, nodes)
                                                   : kUnreadable;
  }
  return best_protection(nodes);
}

SavePoint last_save(const Job& job) { return {job.progress().save, job.progress().saved_row}; }

// An earlier save may be safer than its manifest says, since a repair leaves out the copies of
// workers that are away, and finds them again if they are needed. So it is kept until the last one
// is as safe as any could be. Copies on a worker that has restarted count once they are checked.
bool is_needless(const Cluster& cluster, const Job& job, const SavePoint& earlier) {
  const Progress& progress = job.progress();
  if (progress.saved() - earlier.row.step > kMostStepsBehind) return true;
  Protection given = protection_of(cluster, job, last_save(job), up_nodes(cluster));
  if (const Dataset* const dataset = find(cluster.datasets, *progress.save))
    given = weakest(given, dataset->protection.value_or(given));
  const Protection named = protection_of(cluster, job, earlier, listed_nodes(cluster));
  const auto staying =
      nodes_where(cluster, [](const Worker& worker) { return !worker.record.drained; });
  const bool is_built_in = !earlier.save && !job.spec().start;
  return given >= best_protection(staying) && (is_built_in || given >= named);
}

// What a fallback really survives is known only while every worker answers.
bool has_last_save_become_the_safest(const Cluster& cluster, const Job& job,
                                     const SavePoint& next) {
  const auto nodes =
      nodes_where(cluster, [](const Worker& worker) { return worker.up() && !worker.is_hung; });
  const auto given = [&](const SavePoint& point) {
    return protection_of(cluster, job, point, nodes);
  };
  const Protection last = given(last_save(job)), earlier = given(*job.progress().fallback);
  return last > earlier && !(given(next) >= last) &&
         (nodes.size() == cluster.workers.size() || earlier.workers < 0);
}

std::string name_of(const SavePoint& point) {
  return point.save ? fmt::format("the save of step {}", point.row.step) : "its start";
}

bool is_readable_on(const Cluster& cluster, const Job& job, const SavePoint& point,
                    std::span<const StorageNode> nodes) {
  return protection_of(cluster, job, point, nodes).workers >= 0;
}

// While the last save may yet return, going back must be sure to give the same bits.
bool should_go_back(Cluster& cluster, Job& job) {
  const Progress& progress = job.progress();
  const auto up = up_nodes(cluster);
  if (is_readable_on(cluster, job, last_save(job), up)) {
    job.unreadable_since.reset();
    return false;
  }
  job.unreadable_since = job.unreadable_since.value_or(cluster.now);
  const double waited = cluster.now - *job.unreadable_since;
  const Step from = progress.fallback->row.step;
  if (waited < kBriefWaitSeconds || !job.has_let_go() || progress.state == JobState::cancelled ||
      progress.state == JobState::failed || !is_readable_on(cluster, job, *progress.fallback, up))
    return false;
  if (!is_readable_on(cluster, job, last_save(job), listed_nodes(cluster))) return true;
  return waited >
             kShareAwaited * job.seconds_per_step * static_cast<double>(progress.saved() - from) &&
         has_one_author_after(job, from) && has_authors_crew(cluster, job);
}

void go_back(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  const SavePoint earlier = *std::exchange(progress.fallback, std::nullopt);
  if (!progress.lost) progress.lost = last_save(job);
  progress.cause = fmt::format("{} cannot be made whole, so it is computed again from {}",
                               name_of(last_save(job)), name_of(earlier));
  resume_from(cluster, job, earlier);
  job.unreadable_since.reset();
  tell(cluster, job, "save", progress.cause);
  if (progress.state == JobState::finished) progress.active = true;
  show(cluster, job, JobState::recovering, std::string(progress.cause));
}

// An attempt that is under way would get there too, but this is quicker.
void go_forward(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  const SavePoint found = *progress.lost, earlier = progress.fallback.value_or(last_save(job));
  const std::string cause = fmt::format("{} is whole again", name_of(found));
  if (job.run) end_attempt(cluster, job, cause);
  progress.lost.reset();
  progress.fallback = earlier;
  resume_from(cluster, job, found);
  tell(cluster, job, "save", cause);
  if (is_complete(job)) halt(cluster, job, JobState::finished, reason_for_finish(job));
}

}  // namespace

bool would_weaken(const Cluster& cluster, const Job& job) {
  if (!beginning(job.next)) return false;
  const auto present = nodes_where(cluster, [&](const Worker& worker) {
    return !worker.record.down || cluster.now - worker.down_at < kBriefWaitSeconds;
  });
  return !(saving::protection_of(job.placements, present) >=
           protection_of(cluster, job, last_save(job), present));
}

void advance_save(Cluster& cluster, Job& job, const SavePoint& save) {
  Progress& progress = job.progress();
  if (!progress.fallback || is_needless(cluster, job, *progress.fallback) ||
      has_last_save_become_the_safest(cluster, job, save))
    progress.fallback = last_save(job);
  progress.save = save.save;
  progress.saved_row = save.row;
  if (is_needless(cluster, job, *progress.fallback)) progress.fallback.reset();
  if (progress.lost && progress.lost->row.step <= save.row.step) progress.lost.reset();
  job.held_up_since.reset();
  job.unreadable_since.reset();
}

// Records are cut at each save, and these saves come at other steps than the first time.
void replace_earlier_output(Cluster& cluster, Job& job, const DatasetId& remade) {
  Progress& progress = job.progress();
  if (!progress.lost) return;
  const bool is_records = remade.kind == DatasetKind::records;
  if (is_records) progress.lost->save.reset();
  for (const DatasetId& id : kept_datasets(cluster, job.id, remade.kind)) {
    if (is_records ? id.step <= progress.saved() : id.step != remade.step) continue;
    cluster.datasets.at(id).next.kept = false;
    cluster.touch(id);
    cluster.loose.insert(id);
  }
}

void tend_fallback(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (job.deleted || !job.new_datasets.empty()) return;
  if (const auto& lost = progress.lost; lost && lost->save &&
                                        has_one_author_after(job, lost->row.step) &&
                                        is_readable_on(cluster, job, *lost, up_nodes(cluster)))
    return go_forward(cluster, job);
  if (!progress.fallback) return;
  if (is_needless(cluster, job, *progress.fallback)) {
    progress.fallback.reset();
    cluster.touch(job.id);
  } else if (should_go_back(cluster, job)) {
    go_back(cluster, job);
  }
}

void require_latest_save(const Job& job) {
  const Progress& progress = job.durable->progress;
  if (progress.lost)
    throw Rejection(503, fmt::format("job {}: {}", job.id, *fallback_warning(progress)));
}

std::optional<std::string> fallback_warning(const Progress& progress) {
  if (progress.lost)
    return fmt::format("the save of step {} cannot be made whole, and {}", progress.lost->row.step,
                       progress.active || is_pausing(progress)
                           ? "is being computed again"
                           : "is computed again when the job is resumed");
  if (!progress.fallback || !progress.fallback->save) return std::nullopt;
  return fmt::format("the save of step {} is not fully protected, so {} is kept meanwhile",
                     progress.saved(), name_of(*progress.fallback));
}

}  // namespace millrace::leader
