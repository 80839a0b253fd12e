#include "cluster/leader/data/fallback.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/remade_output.hpp"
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
// Copies on workers that have just restarted may have to be checked first.
constexpr double kLeastWaitForOutputSeconds = 30;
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

// Whether the steps after it, computed again, would be the very same, and record the same.
bool can_be_repeated(const Job& job, const SavePoint& from) {
  return !from.had_other_output && has_one_author_after(job, from.row.step);
}

Protection best_for(const Cluster& cluster) {
  return best_protection(
      nodes_where(cluster, [](const Worker& worker) { return !worker.record.drained; }));
}

// An earlier save may be safer than its manifest says, since a repair leaves out the copies of
// workers that are away, and finds them again if they are needed. So it is kept until the last one
// is as safe as any could be. Copies on a worker that has restarted count once they are checked.
bool is_superseded(const Cluster& cluster, const Job& job, const SavePoint& earlier) {
  Protection given = protection_of(cluster, job, last_save(job), up_nodes(cluster));
  if (const Dataset* const dataset = find(cluster.datasets, *job.progress().save))
    given = weakest(given, dataset->protection.value_or(given));
  const bool is_built_in = !earlier.save && !job.spec().start;
  return given >= best_for(cluster) &&
         (is_built_in || given >= protection_of(cluster, job, earlier, listed_nodes(cluster)));
}

// The output that was saved with weak saves is as weak as they were, until it has been repaired.
bool is_needless(const Cluster& cluster, const Job& job, const SavePoint& earlier) {
  const Progress& progress = job.progress();
  return progress.saved() - earlier.row.step > kMostStepsBehind ||
         (is_superseded(cluster, job, earlier) &&
          (protection_of_output(cluster, job, earlier.row.step) >= best_for(cluster) ||
           !can_be_repeated(job, earlier)));
}

// Than the last save, on the workers that are up.
bool is_safer_here(const Cluster& cluster, const Job& job, const SavePoint& earlier) {
  const auto up = up_nodes(cluster);
  return !(protection_of(cluster, job, last_save(job), up) >=
           protection_of(cluster, job, earlier, up));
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

// Whether output that is so protected cannot be read, and going back would give the very same.
bool is_worth_making(Cluster& cluster, Job& job, const SavePoint& from, const Protection& output) {
  return output.workers < 0 && job.progress().state != JobState::cancelled &&
         can_be_repeated(job, from) && has_authors_crew(cluster, job);
}

// While the last save may yet return, going back must be sure to give the same results. Even once
// it is gone, only a user may give up output. A job that is running will soon have another save.
bool should_go_back(Cluster& cluster, Job& job) {
  const Progress& progress = job.progress();
  const SavePoint& earlier = *progress.fallback;
  const auto up = up_nodes(cluster);
  const bool lacks_save = !job.run && !is_readable_on(cluster, job, last_save(job), up);
  if (!lacks_save && !is_worth_making(cluster, job, earlier,
                                      protection_of_output(cluster, job, earlier.row.step))) {
    job.unreadable_since.reset();
    return false;
  }
  job.unreadable_since = job.unreadable_since.value_or(cluster.now);
  const double waited = cluster.now - *job.unreadable_since;
  if (waited < (lacks_save ? kBriefWaitSeconds : kLeastWaitForOutputSeconds) ||
      !(job.run || job.has_let_go()) || progress.state == JobState::cancelled ||
      progress.state == JobState::failed || !is_readable_on(cluster, job, earlier, up))
    return false;
  if (lacks_save && progress.may_break) return true;
  if (earlier.had_other_output) return false;
  if (!is_readable_on(cluster, job, last_save(job), listed_nodes(cluster))) return true;
  const auto steps = static_cast<double>(progress.saved() - earlier.row.step);
  return waited > kShareAwaited * job.seconds_per_step * steps && can_be_repeated(job, earlier) &&
         has_authors_crew(cluster, job);
}

// Going forward is only a short cut, so it must cost nothing that the replay has made or could
// still make. Once the replay has saved, the job can no longer go back to where it began.
bool can_go_forward(Cluster& cluster, Job& job) {
  const Progress& progress = job.progress();
  const std::optional<SavePoint>& lost = progress.lost;
  const auto up = up_nodes(cluster);
  if (!lost || !lost->save || !has_one_author_after(job, lost->row.step) ||
      !is_readable_on(cluster, job, *lost, up))
    return false;
  const Protection output = protection_of_lost_output(cluster, job);
  if (progress.saved() == progress.lost_output.after)
    return !is_worth_making(cluster, job, last_save(job), output);
  const bool has_own_save = is_readable_on(cluster, job, last_save(job), up);
  // Machines that are only off may have the safest copies, which cannot be weighed meanwhile.
  if (!has_own_save && is_readable_on(cluster, job, last_save(job), listed_nodes(cluster)))
    return false;
  if (progress.state == JobState::cancelled || !can_be_repeated(job, last_save(job)))
    return can_spare_remade_records(cluster, job);
  if (!has_own_save) return output.workers >= 0 && can_spare_remade_records(cluster, job);
  return weakest(output, present_protection(cluster, cluster.datasets.at(*lost->save))) >=
         best_for(cluster);
}

// A job that started from a save which was lost takes the one that has been made in its place.
void renew_start(Cluster& cluster, Job& job) {
  const std::optional<DatasetId>& start = job.spec().start;
  const Job* const parent = start && start->kind == DatasetKind::save && !job.run
                                ? find(cluster.jobs, start->job)
                                : nullptr;
  if (parent == nullptr || !parent->durable ||
      std::ranges::count(possible_beginnings(job.next), start) == 0)
    return;
  const Dataset* const old = find(cluster.datasets, *start);
  if (old == nullptr || !old->protection || old->protection->workers >= 0) return;
  std::vector<DatasetId> saves = kept_datasets(cluster, parent->id, DatasetKind::save);
  if (const auto& latest = parent->durable->progress.save) saves.push_back(*latest);
  const auto remade = std::ranges::find_if(saves, [&](const DatasetId& id) {
    return id.step == start->step && id.attempt > start->attempt && find_committed(cluster, id);
  });
  if (remade == saves.end()) return;
  JobSpec spec = job.spec();
  spec.start = *remade;
  job.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  cluster.touch(job.id);
}

void go_back(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  const SavePoint earlier = *std::exchange(progress.fallback, std::nullopt);
  const std::string cause = fmt::format(
      "what was saved up to step {} cannot be made whole, so it is computed again from {}",
      progress.saved(), name_of(earlier));
  if (job.run) end_attempt(cluster, job, cause);
  if (progress.lost) {
    progress.superseded.push_back(
        {progress.lost_output.last + 1, progress.attempt, earlier.row.step});
  } else {
    progress.lost = last_save(job);
    progress.lost_output = {Attempt(), progress.attempt, earlier.row.step};
  }
  progress.cause = cause;
  resume_from(cluster, job, earlier);
  job.unreadable_since.reset();
  tell(cluster, job, "save", cause);
  if (progress.state == JobState::finished) progress.active = true;
  show(cluster, job, JobState::recovering, cause);
  if (!earlier.had_other_output) return;
  progress.departed = progress.resumes_after() + 1;
  allow_new_realisation(cluster, job);
}

// An attempt that is under way would get there too, but this is quicker.
void go_forward(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  const SavePoint found = *progress.lost;
  SavePoint earlier = progress.fallback.value_or(last_save(job));
  // The records that count from now on were not cut at the saves that have been made again.
  if (earlier.row.step != progress.lost_output.after &&
      !kept_datasets(cluster, job.id, DatasetKind::records).empty())
    earlier.had_other_output = true;
  progress.superseded.push_back({progress.lost_output.last + 1, progress.attempt, Step()});
  const std::string cause = fmt::format("{} is whole again", name_of(found));
  if (job.run) end_attempt(cluster, job, cause);
  progress.lost.reset();
  progress.fallback = earlier;
  resume_from(cluster, job, found);
  tell(cluster, job, "save", cause);
  if (is_complete(job) && progress.state != JobState::cancelled)
    halt(cluster, job, JobState::finished, reason_for_finish(job));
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
  const bool has_caught_up = progress.lost && progress.lost->row.step <= save.row.step;
  // After a break, nothing has been made in the place of the old output.
  if (has_caught_up && progress.gap() && progress.saved() == progress.lost_output.after)
    give_up_lost_output(cluster, job);
  else if (has_caught_up)
    progress.superseded.push_back(progress.lost_output);
  const bool keeps_older = progress.fallback && !is_needless(cluster, job, *progress.fallback) &&
                           !has_last_save_become_the_safest(cluster, job, save);
  if (!keeps_older) progress.fallback = last_save(job);
  progress.save = save.save;
  progress.saved_row = save.row;
  const bool is_safe = !keeps_older && is_superseded(cluster, job, *progress.fallback);
  if (is_safe) job.lacks_room_for_fallback = false;
  if (is_safe || (job.lacks_room_for_fallback && !is_safer_here(cluster, job, *progress.fallback)))
    progress.fallback.reset();
  if (has_caught_up) progress.lost.reset();
  job.held_up_since.reset();
}

void make_room_for_saves(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (!progress.fallback || !progress.fallback->save ||
      is_safer_here(cluster, job, *progress.fallback))
    return;
  tell(cluster, job, "save",
       fmt::format(
           "{} is let go, since saves lack room and it is no safer on the workers that are up",
           name_of(*progress.fallback)));
  progress.fallback.reset();
  job.lacks_room_for_fallback = true;
  cluster.touch(job.id);
}

void tend_fallback(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (job.deleted || !job.new_datasets.empty()) return;
  renew_start(cluster, job);
  let_superseded_output_go(cluster, job);
  if (can_go_forward(cluster, job)) return go_forward(cluster, job);
  if (!progress.fallback) job.unreadable_since.reset();
  if (!progress.fallback) return;
  if (is_needless(cluster, job, *progress.fallback)) {
    progress.fallback.reset();
    cluster.touch(job.id);
  } else if (should_go_back(cluster, job)) {
    go_back(cluster, job);
  }
}

bool has_fallback(const Cluster& cluster, const DatasetId& id) {
  const Job* const job = find(cluster.jobs, id.job);
  if (job == nullptr) return false;
  const Progress& progress = job->progress();
  const SavePoint earlier = progress.fallback.value_or(last_save(*job));
  return id.step > earlier.row.step && is_readable_on(cluster, *job, earlier, up_nodes(cluster));
}

void require_latest_save(const Job& job) {
  const Progress& progress = job.durable->progress;
  if (progress.lost)
    throw Rejection(progress.state == JobState::cancelled ? 500 : 503,
                    fmt::format("job {}: {}", job.id, *fallback_warning(job)));
  if (!progress.superseded.empty())
    throw Rejection(503, fmt::format("job {} is letting go of output that it has twice", job.id));
}

std::optional<std::string> fallback_warning(const Job& job) {
  const Progress& progress = job.durable->progress;
  if (progress.lost)
    return fmt::format("what was saved up to step {} cannot be made whole, and {}",
                       progress.lost->row.step,
                       progress.active || is_pausing(progress) ? "is being computed again"
                       : progress.state == JobState::cancelled
                           ? "waits for its machines, since the job was cancelled"
                           : "is computed again when the job is resumed");
  if (progress.fallback && job.unreadable_since && !job.run &&
      progress.state != JobState::cancelled)
    return fmt::format(
        "it has kept {}; if the machines that it lacks will not return, `millrace resume {} "
        "--new-realisation` goes on from that, and marks a break if the steps cannot be repeated",
        name_of(*progress.fallback), job.id);
  if (!progress.fallback || !progress.fallback->save) return std::nullopt;
  return fmt::format(
      "what was saved up to step {} is not all fully protected, so {} is kept meanwhile",
      progress.saved(), name_of(*progress.fallback));
}

}  // namespace millrace::leader
