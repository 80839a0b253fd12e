#include "cluster/leader/requests/job_orders.hpp"

#include "case/case_file.hpp"
#include "case/idle_keys.hpp"
#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/losses.hpp"
#include "cluster/leader/jobs/predecessors.hpp"
#include "cluster/leader/requests/once.hpp"
#include "cluster/leader/requests/submissions.hpp"
#include "cluster/leader/runs/departures.hpp"
#include "cluster/leader/state/fields.hpp"
#include "cluster/protocol/going_on.hpp"

namespace millrace::leader {
namespace {

constexpr double kEarliestEnd = 1e-30;  // as in a case file
constexpr double kLatestEnd = 1e30;

void require_resumable(const Job& job) {
  if (job.life().is_cancelled())
    fail<BadInput>("job {} was cancelled; a new job can start from its last save", job.id);
  if (job.life().is(Phase::blown_up) || job.spec().is_placeholder())
    fail<BadInput>("job {} cannot go on: {}", job.id, job.life().reason());
}

void enqueue(Cluster& cluster, Job& job, const std::string& cause) {
  job.setbacks = job.fruitless = 0;
  job.retry_at = kLongAgo;
  become(cluster, job, job.life().with_goal(Goal::run));
  const bool is_out_of_turn = job.run && job.next.attempt->is_for_a_pause;
  if (!job.run || is_out_of_turn) job.progress().ticket.asked = cluster.date;
  job.progress().cause = cause;
  become(cluster, job, job.run ? job.life().explained("") : Life());
  if (is_out_of_turn) stop_at_save(cluster, job, Stop::yield, cause);
}

void pause(Cluster& cluster, Job& job, const Request& request) {
  const bool at_once = field<bool>(request.body, "at_once").value_or(false);
  if (job.life().ended()) return;
  if (job.life().is(Phase::halted) && !has_unsaved_steps(job)) return;
  become(cluster, job, job.life().with_goal(Goal::pause));
  if (at_once)
    pause_at_once(cluster, job);
  else if (job.run)
    stop_at_save(cluster, job, Stop::restart, "paused on request");
  else
    pause_once_saved(cluster, job);
}

void resume(Cluster& cluster, Job& job, const Request& request) {
  const bool may_break = field<bool>(request.body, "new_realisation").value_or(false);
  const bool retries_rebuild = !std::exchange(job.progress().failed_rebuilds, {}).empty();
  if (retries_rebuild) cluster.touch(job.id);
  if (retries_rebuild && job.life().is_final()) return;
  require_resumable(job);
  const bool is_stopped =
      !job.life().is_active() && !job.life().is(Phase::finished) && !is_complete(cluster, job);
  if (is_stopped) require_place_in_queue(cluster, job.spec().user);
  job.retry_at = kLongAgo;
  if (is_stopped) enqueue(cluster, job, "it was resumed");
  if (may_break) allow_new_realisation(cluster, job);
}

void cancel(Cluster& cluster, Job& job, const Request& request) {
  if (std::exchange(job.progress().may_break, false)) cluster.touch(job.id);
  if (job.life().ended()) return;
  become(cluster, job, job.life().with_goal(Goal::cancel));
  halt(cluster, job, Phase::halted, fmt::format("cancelled by {}", request.user));
}

void erase(Cluster& cluster, Job& job, const Request& request) {
  if (job.life().is_active() || job.life().is_pausing() || !job.has_let_go())
    fail<BadInput>("job {} has not stopped; cancel it first", job.id);
  if (const std::optional<JobId> branch = relies_on_fallbacks_of(cluster, job))
    fail<BadInput>(
        "job {1} starts from a save of job {0} that is not fully protected, and only job {0} could "
        "compute that again; bring back or remove the workers that are away, or delete job {1} "
        "first",
        job.id, *branch);
  add_mark(cluster.ledger.deletions, mark_by_id(request));
  add_mark(cluster.ledger.submissions, job.spec().request_mark);
  give_up_lost(cluster, job.id, [](const DatasetId&) { return true; });
  job.deleted = true;
  cluster.touch(job.id);
}

void remember_probes(Cluster& cluster, Job& job, const Request& request) {
  constexpr std::size_t kMostSets = 1000;
  auto sets = field<std::vector<std::uint64_t>>(request.body, "probes");
  if (!sets) return;
  sets->resize(std::min(sets->size(), kMostSets));
  if (sets->size() <= job.spec().archived_probes.size()) return;
  JobSpec spec = job.spec();
  spec.archived_probes = std::move(*sets);
  job.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  cluster.touch(job.id);
}

// It reaches back to the last dataset of that kind that stays, and so replaces earlier receipts.
void give_receipt(Cluster& cluster, Job& job, DatasetKind kind, Step through) {
  Receipt receipt{.job = job.id, .kind = kind, .through = through, .era = cluster.era};
  for (const Dataset* dataset : output_of(cluster, job))
    if (dataset->next.kept && receipt.covers(dataset->id())) receipt.after = dataset->id().step;
  for (const auto& [id, is_given_up] : cluster.lost_datasets)
    if (!is_given_up && receipt.covers(id)) receipt.after = id.step;
  if (receipt.after < through && add_receipt(job.progress().receipts, receipt))
    cluster.touch(job.id);
}

// Lets a snapshot go, or the planes and probes up to a step, once they have been archived.
void forget_data(Cluster& cluster, Job& job, const Request& request) {
  const auto step = field<Index>(request.body, "step");
  const auto last = field<Index>(request.body, "records_to");
  if (step.has_value() == last.has_value())
    fail<BadInput>("give either the step of the snapshot to forget, or records_to");
  // A restore may have given the same steps other output since `archive` read them.
  const auto read_in = field<double>(request.body, "attempt_date");
  if (read_in && !(job.next.attempt && has_gone_on_from(job.next.attempt->history, *read_in,
                                                        Step(step ? *step : *last))))
    throw Rejection(412, fmt::format("job {} has been put back since that was read", job.id));
  if (step) require_no_follower_at(cluster, job, Step(*step));
  remember_probes(cluster, job, request);
  const DatasetKind kind = step ? DatasetKind::save : DatasetKind::records;
  const auto is_meant = [&](const DatasetId& id) {
    return id.kind == kind && (step ? id.step == Step(*step) : id.step <= Step(*last));
  };
  if (!read_in) give_up_lost(cluster, job.id, is_meant);
  // With joined records that are only about to be kept, and with their parts.
  Step latest;
  for (const Dataset* kept : output_of(cluster, job)) {
    if (!kept->durable || !is_meant(kept->id())) continue;
    stop_keeping(cluster, kept->id());
    latest = std::max(latest, kept->id().step);
  }
  give_receipt(cluster, job, kind, latest);
}

void remember_planes(JobSpec& spec, const Case& before) {
  constexpr std::size_t kMostPlanes = 1000;
  const std::vector<PlaneSettings>& planes = spec.settings.output.planes;
  if (planes == before.output.planes) return;
  if (spec.all_planes.empty()) spec.all_planes = before.output.planes;
  for (auto plane = planes.begin(); plane != planes.end(); ++plane)
    if (std::count(planes.begin(), plane, *plane) >= std::ranges::count(spec.all_planes, *plane))
      spec.all_planes.push_back(*plane);
  if (spec.all_planes.size() > kMostPlanes)
    fail<BadInput>("a job may have at most {} different planes in its life", kMostPlanes);
}

// Gives `job` new settings, from its next save on if it is running.
void change(Cluster& cluster, Job& job, JobSpec spec) {
  require_resumable(job);
  const Case& before = job.spec().settings;
  const Case& after = spec.settings;
  const Row& last = job.log.last();
  if (after.time != before.time && last.step > Step(0) &&
      after.time.reached(last.step - 1, last.time - last.dt))
    fail<BadInput>("job {} is already past that end, at step {} and time {:.6g}", job.id, last.step,
                   last.time);
  // One that has finished is halted while its last save is lost.
  const bool had_finished =
      job.life().is(Phase::finished) || (job.life().is(Phase::halted) && is_complete(cluster, job));
  if (after.time != before.time && had_finished) require_place_in_queue(cluster, spec.user);
  if (after.resources != before.resources) {
    if (after.resources.workers || after.resources.layout)
      spec.wanted = wanted_workers(after, spec.wanted);
    else
      spec.wanted = std::max(spec.wanted, after.resources.min_workers.value_or(1));
    count_workers(cluster, spec);
  }
  const bool solver_must_know = after.time != before.time || after.output != before.output ||
                                after.checkpoint != before.checkpoint ||
                                after.resources.layout != before.resources.layout;
  if (solver_must_know) ++spec.revision;
  remember_planes(spec, before);

  Job trial{.id = job.id, .next = job.next};
  trial.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  // A later end or more output needs more disk. Machines that are away are no reason to refuse it.
  if (trial.spec().settings.resources != before.resources || capacity_for(cluster, job) > 0)
    require_room(cluster, trial);
  if (trial.spec().settings.output != before.output) keep_output_for_shown_steps(job);
  if (job.next.attempt &&
      trial.spec().fewest > std::max(job.spec().fewest, job.next.attempt->machines()))
    job.progress().ticket.asked = cluster.date;
  job.next.spec = trial.next.spec;
  job.layouts.clear();
  job.move.reset();
  job.capacity_as_of = -1;
  job.fitted_at = kLongAgo;
  cluster.touch(job.id);

  if (job.run) {
    const Index ranks = std::ssize(job.members());
    if (solver_must_know || ranks > job.spec().wanted ||
        job.next.attempt->machines() < job.spec().fewest)
      stop_at_save(cluster, job, Stop::restart, "its settings were changed");
  } else if (is_complete(cluster, job)) {
    halt(cluster, job, Phase::finished, reason_for_finish(job));
  } else if (had_finished) {
    enqueue(cluster, job, "it was extended");
  }
}

void amend(Cluster& cluster, Job& job, const Request& request) {
  JobSpec spec = job.spec();
  if (const auto read = field<std::string>(request.body, "edition");
      read && *read != edition_of(spec))
    throw Rejection(412, fmt::format("the case of job {} has changed since it was read", job.id));
  spec.settings = continue_case(spec.settings, spec.case_text, request.body.at("settings"));
  require_no_idle_output(spec.settings, job.spec().settings.output);
  spec.case_text = field<std::string>(request.body, "case").value_or(spec.case_text);
  spec.file_name = label(request.body, "file_name").value_or(spec.file_name);
  change(cluster, job, std::move(spec));
}

void extend(Cluster& cluster, Job& job, const Request& request) {
  const auto end_time = field<double>(request.body, "end_time");
  const auto steps = field<Index>(request.body, "steps");
  if (end_time.has_value() == steps.has_value()) fail<BadInput>("give either end_time or steps");
  if (end_time && !(*end_time >= kEarliestEnd && *end_time <= kLatestEnd))
    fail<BadInput>("end_time must be a positive number, from {:g} to {:g}", kEarliestEnd,
                   kLatestEnd);
  if (steps && (*steps < 1 || *steps > kMostSteps))
    fail<BadInput>("steps must be a positive number, from 1 to {}", kMostSteps);
  JobSpec spec = job.spec();
  // Having converged, it would otherwise never go on.
  if (job.progress().met_error) {
    spec.settings.time.until_converged.reset();
    spec.case_text = without_key(spec.case_text, "case", "time", "until_converged");
  }
  spec.settings.time.end_time = end_time;
  spec.settings.time.steps = steps ? std::optional(Step(*steps)) : std::nullopt;
  spec.case_text = steps
                       ? with_key(spec.case_text, "case", "time.steps", std::to_string(*steps))
                       : with_key(spec.case_text, "case", "time.end_time", Json(*end_time).dump());
  change(cluster, job, std::move(spec));
}

void resize(Cluster& cluster, Job& job, const Request& request) {
  const Index workers = field<Index>(request.body, "workers").value_or(0);
  const auto fewest = field<Index>(request.body, "min_workers");
  if (workers < 1 || workers > kMostWorkers)
    fail<BadInput>("workers must be from 1 to {}", kMostWorkers);
  if (fewest && (*fewest < 1 || *fewest > workers))
    fail<BadInput>("min_workers must be from 1 to workers, which is {}", workers);
  JobSpec spec = job.spec();
  override_workers(spec.settings, workers);
  if (spec.settings.resources.layout && fewest.value_or(workers) != workers)
    fail<BadInput>(
        "min_workers has no effect with a layout, since a pinned job never shrinks; first remove "
        "resources.layout with `millrace amend`");
  if (fewest) spec.settings.resources.min_workers = fewest;
  change(cluster, job, std::move(spec));
}

const std::map<std::string, void (*)(Cluster&, Job&, const Request&)> kOrders{
    {"pause", pause}, {"resume", resume}, {"cancel", cancel}, {"delete", erase},
    {"amend", amend}, {"extend", extend}, {"resize", resize}, {"forget", forget_data}};

}  // namespace

bool is_job_order(const std::string& action) { return kOrders.contains(action); }

void carry_out(Cluster& cluster, Job& job, const Request& request) {
  const auto act = [&] { kOrders.at(request.action)(cluster, job, request); };
  // Its followers take their start from it as it was shown, before the order changes that.
  if (job.life().is(Phase::finished)) follow_predecessors(cluster);
  // What has been forgotten stays so, and `archive` would crowd out the other orders' marks.
  if (request.action == "forget")
    act();
  else
    carry_out_once(cluster, request, job.id, job.progress().orders, act);
}

std::string edition_of(const JobSpec& spec) {
  return fmt::format(
      "{:016x}", checksum(encode(Json::array({spec.case_text, spec.file_name, spec.settings}))));
}

}  // namespace millrace::leader
