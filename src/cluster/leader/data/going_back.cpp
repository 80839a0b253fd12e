#include "cluster/leader/data/going_back.hpp"

#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/jobs/events.hpp"
#include "cluster/leader/jobs/legs.hpp"
#include "cluster/leader/jobs/requests.hpp"
#include "cluster/leader/jobs/shown_steps.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// The machines of a save are awaited for this share of the time that it would take to compute.
constexpr double kShareAwaited = 0.5;
// Copies on workers that have just restarted may have to be checked first, by repairs that begin
// 10 s after a loss.
constexpr double kLeastWaitForSaveSeconds = 15;
constexpr double kLeastWaitForOutputSeconds = 30;
constexpr double kLongestWaitToStartSeconds = 20;
// After a replay that was held up. Its results can be archived meanwhile, which makes room.
constexpr double kRestSeconds = 600;

bool lacks_start(const Cluster& cluster, const Job& job) {
  const Dataset* const start = dataset_of(cluster, job, {});
  return !job.progress().save && start != nullptr && is_unreadable(*start);
}

// Its start is another job's save, which that has made again.
bool has_new_start(const Cluster& cluster, const Job& job) {
  if (!lacks_start(cluster, job)) return false;
  const Dataset& start = *dataset_of(cluster, job, {});
  const Job* const parent = find(cluster.jobs, start.id().job);
  return parent != nullptr && parent != &job && !parent->deleted &&
         replacement_for(cluster, *parent, start) != nullptr;
}

// The less output it lacks the better, and then the later.
std::pair<Index, Step> merit_of(const Cluster& cluster, const Job& job, const SavePoint& point) {
  return {-std::ranges::count_if(output_with(cluster, job, point),
                                 [](const Dataset* each) { return is_unreadable(*each); }),
          point.row.step};
}

// It has gone back, but its user or a lack of room or machines has stopped it.
bool is_held_up(const Cluster& cluster, const Job& job) {
  const Progress& progress = job.progress();
  const double waited = cluster.now - std::max(job.went_at, job.stopped_at);
  return progress.lost && !job.run &&
         (progress.state == JobState::paused || waited > kLongestWaitToStartSeconds) &&
         is_readable_on(cluster, job, progress.last_save(), up_nodes(cluster));
}

// Whether the job would be sure to have its latest save again, with the very same results.
bool is_sure(Cluster& cluster, Job& job, const SavePoint& point) {
  const Progress& progress = job.progress();
  return is_readable_on(cluster, job, point, up_nodes(cluster)) &&
         (point.row.step >= progress.shown_saved_row().step ||
          (!progress.is_called_off && !is_held_up(cluster, job) &&
           can_repeat_steps_after(cluster, job, point.row.step)));
}

// A job that is running will soon have another save.
const SavePoint* best_sure_fallback(Cluster& cluster, Job& job) {
  const SavePoint last = job.progress().last_save();
  std::optional<std::pair<Index, Step>> to_beat;
  if (job.run || is_sure(cluster, job, last)) to_beat = merit_of(cluster, job, last);
  const SavePoint* best = nullptr;
  for (const SavePoint& point : job.progress().fallbacks)
    if (const auto merit = merit_of(cluster, job, point);
        merit > to_beat && is_sure(cluster, job, point)) {
      to_beat = merit;
      best = &point;
    }
  return best;
}

// A trial may fail, so it is not made while the last save may yet return. Only a user may give
// steps up.
const SavePoint* last_resort(const Cluster& cluster, const Job& job) {
  const Progress& progress = job.progress();
  if (progress.is_called_off) return nullptr;
  const bool is_gone = !may_return(cluster, job, progress.last_save());
  const SavePoint* latest = nullptr;
  for (const SavePoint& point : progress.fallbacks)
    if (is_readable_on(cluster, job, point, up_nodes(cluster)) &&
        (progress.may_break || (is_gone && can_be_tried(job, point.row.step))))
      latest = &point;
  return latest;
}

double seconds_to_wait(const Cluster& cluster, const Job& job, const SavePoint& point,
                       bool lacks_save) {
  const Progress& progress = job.progress();
  if (point.row.step > progress.saved()) return 0;
  if (lacks_save && (progress.may_break || !may_return(cluster, job, progress.last_save())))
    return kLeastWaitForSaveSeconds;
  const auto steps = static_cast<double>(progress.saved() - point.row.step);
  const double least = lacks_save        ? kLeastWaitForSaveSeconds
                       : job.was_held_up ? kRestSeconds
                                         : kLeastWaitForOutputSeconds;
  return std::max(least, kShareAwaited * job.seconds_per_step * steps);
}

std::string how_to_forget(const DatasetId& id) {
  const bool is_field = id.kind == DatasetKind::save;
  return fmt::format("send {{\"{}\": {}}} to /v1/jobs/{}/forget{}",
                     is_field ? "step" : "records_to", id.step, id.job,
                     is_field ? "" : ", which gives up all earlier ones too");
}

// A job that has ended for good has no use for the steps that it never saved.
Step goal_of_trials(const Job& job) {
  const Progress& progress = job.progress();
  return progress.is_final() && has_lost_steps(progress) ? progress.lost->row.step : job.log.end();
}

// The first step ahead at which another job needs a new save, or else `end`.
Step first_lost_start(const Cluster& cluster, const Job& job, Step end) {
  for (const Dataset* start : starts_of_others(cluster, job))
    if (is_unreadable(*start) && start->id().step > job.progress().resumes_after())
      end = std::min(end, start->id().step);
  return end;
}

void go_to(Cluster& cluster, Job& job, SavePoint point) {
  Progress& progress = job.progress();
  const bool goes_back = point.row.step < progress.saved();
  const std::string cause = goes_back ? fmt::format(
                                            "what was saved up to step {} cannot be made whole, so "
                                            "it is computed again from {}",
                                            progress.saved(), name_of(point))
                                      : fmt::format("{} is whole again", name_of(point));
  job.was_held_up = is_held_up(cluster, job);
  job.went_at = cluster.now;
  if (job.run) end_attempt(cluster, job, cause);
  if (!progress.lost) progress.lost = {.row = progress.saved_row, .met_error = progress.met_error};
  close_leg(job);
  std::erase(progress.fallbacks, point);
  point.leave_out_attempts_to(progress.attempt);
  resume_from(cluster, job, std::move(point));
  note_catching_up(job);
  job.unreadable_since.reset();
  tell(cluster, job, "save", cause);
  if (is_complete(cluster, job))
    return halt(cluster, job, JobState::finished, reason_for_finish(job));
  // Its reason may name steps as unsaved that no longer are.
  if (!goes_back && progress.state == JobState::paused && !progress.active &&
      !progress.awaits_replay)
    pause_at_once(cluster, job);
  if (!goes_back) return;
  progress.cause = cause;
  progress.awaits_replay = has_lost_steps(progress);
  if (progress.ended) progress.active = true;
  show(cluster, job, JobState::recovering, cause);
  if (progress.may_break) allow_new_realisation(cluster, job);
}

}  // namespace

void choose_save(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (job.deleted || !job.new_datasets.empty()) return;
  // Without a save of its own, it can only be told to take a start that has been made again.
  if ((progress.fallbacks.empty() || !job.next.attempt) && !lacks_start(cluster, job))
    return job.unreadable_since.reset();
  const bool is_whole = is_readable_on(cluster, job, progress.last_save(), up_nodes(cluster));
  // Bad copies are tried, for they may give every chunk between them. Only a step shows that.
  if (!is_whole && job.run && !job.run->first_row_at) return;
  const bool lacks_save = !is_whole && !job.run;
  job.saveless_since =
      lacks_save ? std::optional(job.saveless_since.value_or(cluster.now)) : std::nullopt;
  const SavePoint* point = best_sure_fallback(cluster, job);
  if (point == nullptr && !lacks_save) {
    // The order was about this loss, and not about the next.
    const bool repeats_steps =
        progress.is_final() ? has_lost_steps(progress) : has_unsaved_steps(job);
    if (!repeats_steps && std::exchange(progress.may_break, false)) cluster.touch(job.id);
    return job.unreadable_since.reset();
  }
  job.unreadable_since = job.unreadable_since.value_or(cluster.now);
  if (point == nullptr) point = last_resort(cluster, job);
  // One that has failed, and could be resumed, waits for that.
  const bool may_go =
      (job.run || job.has_let_go()) && (progress.state != JobState::failed || progress.is_final());
  // A wait for output was not one for the machines of a save that has gone since.
  const double since = std::max(*job.unreadable_since, job.saveless_since.value_or(kLongAgo));
  if (point != nullptr && may_go &&
      cluster.now - since >= seconds_to_wait(cluster, job, *point, lacks_save))
    go_to(cluster, job, *point);
}

bool has_lost_steps(const Progress& progress) {
  return progress.lost && progress.lost->row.step > progress.resumes_after();
}

bool awaits_lost_save(const Progress& progress) {
  return progress.lost && (has_lost_steps(progress) || !progress.is_final());
}

void note_catching_up(Job& job) {
  Progress& progress = job.progress();
  if (progress.lost && progress.lost->row.step <= progress.saved()) progress.lost.reset();
  if (has_lost_steps(progress)) return;
  progress.awaits_replay = false;
  if (progress.is_final()) progress.active = false;
}

std::optional<Step> end_of_replay(const Cluster& cluster, const Job& job) {
  const Leg* const leg = leg_ahead(job);
  if (leg == nullptr) return std::nullopt;
  const Progress& progress = job.progress();
  Step end = leg->until;
  if (has_lost_steps(progress)) end = std::min(end, progress.lost->row.step);
  for (const Break& gap : progress.breaks)
    if (gap.saved_step > progress.resumes_after()) end = std::min(end, gap.saved_step);
  return first_lost_start(cluster, job, end);
}

std::optional<Step> end_of_next_trial(const Cluster& cluster, const Job& job, Step agreed) {
  if (leg_ahead(job) == nullptr) return std::nullopt;
  const std::optional<Step> kept = last_step_to_keep(cluster, job, agreed);
  return kept ? first_lost_start(cluster, job, *kept) : goal_of_trials(job);
}

std::optional<Step> last_step_to_keep(const Cluster& cluster, const Job& job, Step agreed) {
  const Progress& progress = job.progress();
  if (agreed <= progress.resumes_after()) return std::nullopt;
  if (agreed >= goal_of_trials(job)) return goal_of_trials(job);
  if (!progress.may_break || !has_lost_steps(progress)) return std::nullopt;
  std::vector<const Dataset*> output = starts_of_others(cluster, job);
  for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records})
    std::ranges::copy(all_output(cluster, job, kind), std::back_inserter(output));
  Step last_lost, last_records;
  for (const Dataset* each : output) {
    const DatasetId& id = each->id();
    if (is_unreadable(*each) && id.step <= agreed) last_lost = std::max(last_lost, id.step);
    if (!is_unreadable(*each) && id.kind == DatasetKind::records)
      last_records = std::max(last_records, id.step);
  }
  // Records that are left of the steps beyond would not join on to those of a new save.
  if (const Leg* const leg = leg_ahead(job);
      leg != nullptr && last_records <= leg->until &&
      leg->until <= std::min(agreed, progress.lost->row.step) &&
      leg->author.arithmetic.fingerprint == job.next.attempt->arithmetic.fingerprint)
    return leg->until;  // so that the next leg has its own layout, and perhaps its own bits
  if (agreed >= progress.lost->row.step) return progress.lost->row.step;
  if (last_lost <= progress.resumes_after() || last_lost < last_records) return std::nullopt;
  return last_lost;
}

void require_latest_save(const Cluster& cluster, const Job& job) {
  const Progress& progress = job.durable->progress;
  if (awaits_lost_save(progress))
    throw Rejection(progress.is_final() && !progress.active ? 500 : 503,
                    fmt::format("job {}: {}", job.id, *fallback_warning(cluster, job)));
}

std::optional<std::string> fallback_warning(const Cluster& cluster, const Job& job) {
  const Progress& progress = job.durable->progress;
  if (awaits_lost_save(progress) && progress.is_final() && progress.departed)
    return fmt::format(
        "what was saved up to step {} cannot be made whole, and step {} came out differently; "
        "`millrace resume {} --new-realisation` gives up the saves that cannot be made again",
        progress.lost->row.step, *progress.departed, job.id);
  if (awaits_lost_save(progress))
    return fmt::format(
        "what was saved up to step {} cannot be made whole, and {}", progress.lost->row.step,
        progress.active || is_to_catch_up(progress) ? "is being computed again"
        : progress.is_final() ? "`millrace resume` computes it again, but takes the job no further"
                              : "is computed again when the job is resumed");
  if (!progress.fallbacks.empty() && progress.is_called_off)
    return fmt::format(
        "it has kept {}, from which `millrace resume` computes again whatever is lost, but takes "
        "the job no further",
        name_of(progress.fallbacks.front()));
  const auto offer = [&](const std::string& what) {
    return fmt::format(
        "{}; if the machines that it lacks will not return, `millrace resume {} "
        "--new-realisation` goes on from that, and marks a break if the steps cannot be repeated",
        what, job.id);
  };
  if (!job.run && has_new_start(cluster, job)) return offer("its start has been computed again");
  if (progress.fallbacks.empty()) return std::nullopt;
  if (is_readable_on(cluster, job, progress.last_save(), up_nodes(cluster))) {
    for (const Dataset* output : output_with(cluster, job, progress.last_save()))
      if (output->next.kept && is_unreadable(*output) &&
          output->id().step > progress.earliest_row().step)
        return fmt::format(
            "its {} step {} cannot be made whole, so {} is kept meanwhile to compute that again, "
            "which takes free workers and room for a third save. A job that cannot go on for lack "
            "of that room lets it go after 10 minutes. To give it up at once, {}",
            output->id().kind == DatasetKind::save ? "snapshot of" : "planes and probes before",
            output->id().step, name_of(progress.fallbacks.front()), how_to_forget(output->id()));
  } else if (job.unreadable_since && !job.run) {
    return offer("it has kept " + name_of(progress.fallbacks.front()));
  }
  const auto kept = std::ranges::find_if(
      progress.fallbacks, [](const SavePoint& point) { return point.save.has_value(); });
  if (kept == progress.fallbacks.end()) return std::nullopt;
  return fmt::format(
      "what was saved up to step {} is not all fully protected, so {} is kept meanwhile",
      progress.saved(), name_of(*kept));
}

}  // namespace millrace::leader
