#include "cluster/leader/jobs/predecessors.hpp"

#include "base/error.hpp"
#include "case/idle_keys.hpp"
#include "case/snapshot_times.hpp"
#include "case/step_size.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/losses.hpp"
#include "grid/start_grid.hpp"
#include "stepping/history.hpp"

namespace millrace::leader {
namespace {

const Job* existing_job(Cluster& cluster, const JobId& id) {
  const Job* const job = find_shown(cluster, id);
  return job != nullptr && !job->deleted ? job : nullptr;
}

// The save that a finished job ended with must be durable too.
bool has_finished(const Job& job) {
  return job.life().is(Phase::finished) && job.durable->progress.life.is(Phase::finished);
}

std::optional<History> history_in(const DatasetHeader& save) {
  try {
    return decode_history(save.scalars.at("simulation")).history;
  } catch (const std::exception&) {
    return std::nullopt;  // a pack may bring any header
  }
}

// That of the step which ended there, or else the longest that it can have been.
double size_of_last_step(const DatasetHeader& save, const Case& settings) {
  const auto history = history_in(save);
  return history ? history->dt : StepSize(settings).longest();
}

// That of the first step which reached that time.
DatasetId snapshot_at(Cluster& cluster, const Job& parent, double time) {
  std::string times;
  for (const DatasetId& snapshot : kept_datasets(cluster, parent.id, DatasetKind::save)) {
    const DatasetHeader& header = cluster.datasets.at(snapshot).next.manifest.header;
    const double own = header.field.time;
    const double before = own - size_of_last_step(header, parent.spec().settings);
    if (with_rounding(own) >= time && (snapshot.step <= Step(1) || with_rounding(before) < time))
      return snapshot;
    times += fmt::format("{} {:.6g}", times.empty() ? "; it has them at" : ",", own);
  }
  fail<BadInput>("job {} has no snapshot at time {}{:.300}", parent.id, time, times);
}

void require_snapshot_time(const JobId& id, const Case& parent, double time) {
  constexpr double kRounding = 1e-7;
  const double before = time * (1 - kRounding);
  if (count_snapshot_times_exactly(parent.output, before, with_rounding(time)) == 0 ||
      before > parent.time.end_time.value_or(time))
    fail<BadInput>("job {} takes no snapshot at time {}; give one of its snapshot times", id, time);
}

DatasetId parent_save(Cluster& cluster, const Case& child, std::optional<Index> shared) {
  const InitialSettings& initial = child.initial;
  const Job* const parent = existing_job(cluster, initial.job);
  if (parent == nullptr)
    fail<BadInput>("[initial] names job {}, and there is no such job", initial.job);
  if (const auto time = time_in_parent(child)) return snapshot_at(cluster, *parent, *time);
  const Progress& progress = parent->durable->progress;
  for (const SavePoint& point : progress.fallbacks)
    if (point.save && initial.step == point.row.step && point.row.step < progress.saved())
      return *point.save;
  const std::optional<DatasetId>& latest = progress.save;
  if (!latest) fail<BadInput>("job {} has not saved yet, so none can start from it", initial.job);
  if (shared && !initial.step && Step(*shared) < latest->step)
    for (const auto& [id, dataset] : cluster.datasets)
      if (id.job == initial.job && id.kind == DatasetKind::save && id.step == Step(*shared) &&
          find_committed(cluster, id) != nullptr)
        return id;
  if (initial.step.value_or(latest->step) == latest->step) return *latest;
  std::string steps;
  for (const DatasetId& snapshot : kept_datasets(cluster, parent->id, DatasetKind::save)) {
    if (snapshot.step == *initial.step) return snapshot;
    if (snapshot != *latest) steps += fmt::format("{}, ", snapshot.step);
  }
  fail<BadInput>("job {} has no snapshot at step {}; its fields are at steps {}{}", initial.job,
                 *initial.step, steps, latest->step);
}

void convert(const Cluster& cluster, JobSpec& spec) {
  Case& child = spec.settings;
  const Case& parent = cluster.jobs.at(child.initial.job).spec().settings;
  const auto& header = cluster.datasets.at(*spec.start).next.manifest.header;
  const double time = header.field.time;
  std::function<double()> bulk_velocity;
  if (const auto history = history_in(header))
    bulk_velocity = [bulk = history->bulk_velocity] { return bulk; };
  Conversion conversion =
      conversion_between(parent, time, first_x_at(parent, time), child, 0, bulk_velocity);
  for (const ScalarSettings& scalar : child.scalars)
    if (const auto name = stored_name_of(scalar, child, scalar_names(parent)))
      conversion.stored_as[scalar.array_name()] = ScalarSettings{*name}.array_name();
  inherit(conversion.inherited, child);
  spec.conversion = conversion;
}

void require_turn_of_branch(const Conversion& conversion, const Case& child,
                            std::string_view more = "") {
  try {
    require_stated_turn(conversion, child);
  } catch (const BadInput& error) {
    fail<BadInput>("cannot start from job {}: {}{}", child.initial.job, error.what(), more);
  }
}

void release(Cluster& cluster, Job& job) {
  JobSpec spec = job.spec();
  const bool is_branch = starts_from_predecessor(spec);
  if (is_branch) start_from_parent(cluster, spec);
  // Only now is the way known in which a changing drive has left the flow. A job that is not active
  // cannot fail by that, so it goes on waiting until it is resumed.
  const bool may_turn =
      is_branch &&
      factor_depends_on_time(cluster.jobs.at(spec.after).spec().settings, spec.settings);
  if (may_turn && !job.life().is_active())
    require_turn_of_branch(spec.conversion.value(), spec.settings);
  spec.after.clear();
  job.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  cluster.touch(job.id);
  if (may_turn)
    require_turn_of_branch(job.spec().conversion.value(), job.spec().settings,
                           ". Resuming this job turns the field round");
}

}  // namespace

void start_from_parent(Cluster& cluster, JobSpec& spec, std::optional<Index> shared) {
  const Case& child = spec.settings;
  spec.start = parent_save(cluster, child, shared);
  require_parent_whole(cluster, cluster.jobs.at(child.initial.job), *spec.start);
  require_fillable(cluster.datasets.at(*spec.start).next.manifest.header.field.grid, child.grid);
  convert(cluster, spec);
  const JobRecord& parent = *cluster.jobs.at(child.initial.job).durable;
  const SavePoint last = parent.progress.last_save();
  spec.start_report = report_on_branch(
      *spec.conversion, parent.spec->settings, child,
      last.save == spec.start ? std::optional(last.row.bulk_velocity) : std::nullopt);
}

void convert_earlier_branches(Cluster& cluster) {
  for (auto& [id, job] : cluster.jobs) {
    const JobSpec& spec = job.spec();
    if (spec.settings.initial.kind != StartKind::job || !spec.start || spec.conversion || job.run ||
        job.is_rebuild() || job.log.end() > Step(0) || spec.start->job != spec.settings.initial.job)
      continue;
    const Job* const parent = existing_job(cluster, spec.start->job);
    if (!parent || has_lost_case(*parent) || !cluster.datasets.contains(*spec.start)) continue;
    JobSpec converted = spec;
    try {
      convert(cluster, converted);
    } catch (const BadInput& error) {
      if (job.life().is_active()) halt(cluster, job, Phase::failed, error.what());
      continue;
    }
    job.next.spec = std::make_shared<const JobSpec>(std::move(converted));
    cluster.touch(id);
  }
}

void require_fit_to_parent(const Cluster& cluster, const JobSpec& spec) {
  const Case& child = spec.settings;
  if (child.initial.kind != StartKind::job) return;
  const Case& parent = cluster.jobs.at(child.initial.job).spec().settings;
  if (const auto time = time_in_parent(child))
    require_snapshot_time(child.initial.job, parent, *time);
  for (const ScalarSettings& scalar : child.scalars)
    if (!stored_name_of(scalar, child, scalar_names(parent)))
      require_working_buoyancy(child, scalar);
  if (spec.conversion)
    require_turn_of_branch(*spec.conversion, child);
  else if (!factor_depends_on_time(parent, child))
    require_turn_of_branch(conversion_between(parent, 0, 0, child), child);
}

std::optional<StartReport> start_report_of(const JobSpec& spec) {
  if (spec.start_report || !spec.conversion) return spec.start_report;
  return report_on(*spec.conversion, spec.settings.grid, spec.settings);
}

bool starts_from_predecessor(const JobSpec& spec) {
  return spec.settings.initial.kind == StartKind::job && spec.settings.initial.job == spec.after;
}

void require_predecessor(Cluster& cluster, const JobSpec& spec) {
  if (spec.after.empty()) return;
  const Job* const other = existing_job(cluster, spec.after);
  if (other == nullptr) fail<BadInput>("there is no job {:.100} to wait for", spec.after);
  const Life& life = other->life();
  if (life.ended() && !life.is(Phase::finished))
    fail<BadInput>("it is to wait for job {}, which {}", spec.after,
                   life.is_cancelled() ? "was cancelled" : "has failed");
}

void require_no_follower_at(Cluster& cluster, const Job& parent, Step step) {
  // A failed follower still gets its start if the parent finishes, as a cancelled one never will.
  if (parent.life().is_cancelled() && parent.life().is(Phase::halted)) return;
  const auto starts_there = [&](const Case& child) {
    const auto time = time_in_parent(child);
    try {
      return step == (time ? snapshot_at(cluster, parent, *time).step : child.initial.step);
    } catch (const BadInput&) {
      return false;  // its snapshot is yet to come
    }
  };
  for (const auto& [id, job] : cluster.jobs)
    if (job.spec().after == parent.id && starts_from_predecessor(job.spec()) && !job.deleted &&
        !job.life().is_cancelled() && starts_there(job.spec().settings))
      fail<Refused>("job {} is waiting to start from the snapshot of step {}", id, step);
}

void follow_predecessors(Cluster& cluster) {
  for (auto& [id, job] : cluster.jobs) {
    if (job.spec().after.empty() || job.deleted) continue;
    const bool active = job.life().is_active();
    const Job* const other = existing_job(cluster, job.spec().after);
    const bool finished = other != nullptr && has_finished(*other);
    if (!active && (!finished || job.life().is_cancelled())) continue;
    try {
      require_predecessor(cluster, job.spec());
      if (finished)
        release(cluster, job);
      else
        become(cluster, job,
               job.life().queued(fmt::format("waiting for job {} to finish", other->id)));
    } catch (const BadInput& error) {
      if (active) halt(cluster, job, Phase::failed, error.what());
    }
  }
}

}  // namespace millrace::leader
