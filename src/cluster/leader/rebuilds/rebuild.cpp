#include "cluster/leader/rebuilds/rebuild.hpp"

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/rebuilds/plan.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

// Machines that are down are awaited for this share of the time that a rebuild would take.
constexpr double kShareAwaited = 0.5;
// Copies on workers that have just restarted may have to be checked first, by repairs that begin
// 10 s after a loss.
constexpr double kLeastWaitForSaveSeconds = 15;
constexpr double kLeastWaitForOutputSeconds = 30;
constexpr double kStartSeconds = 5;  // for a rebuild to get workers that are free
constexpr double kWaitOfAFewWorkersSeconds = 600;

using Datasets = std::vector<const Dataset*>;

std::optional<SavePoint> checkpoint_of(const Job* rebuild) {
  if (rebuild == nullptr || !rebuild->progress().save) return std::nullopt;
  return rebuild->progress().last_save();
}

bool has_waited_enough(const Cluster& cluster, const Job& job, const Datasets& lost,
                       const Plan& plan) {
  const Loss& loss = job.loss;
  const double waited = cluster.now - loss.of_last_save_since.value_or(*loss.since);
  const auto steps = static_cast<double>(lost.back()->id().step - plan.source.row.step);
  return waited >=
             (loss.of_last_save_since ? kLeastWaitForSaveSeconds : kLeastWaitForOutputSeconds) &&
         (waited >= kShareAwaited * job.progress().seconds_per_step * steps ||
          !may_return(cluster, *lost.back()));
}

// While most machines are off, the few that are up should not be given all that they held.
std::vector<DatasetId> to_fetch(const Cluster& cluster, const Job& job, const Datasets& lost,
                                const Plan* plan) {
  std::vector<DatasetId> ids;
  const double waited = cluster.now - *job.loss.since;
  if (plan == nullptr || waited < kLeastWaitForSaveSeconds) return ids;
  if (plan->awaits_fetch) ids.push_back(*plan->source.save);
  for (auto each = lost.rbegin(); each != lost.rend(); ++each)
    if (generation_with(cluster, job, (*each)->id()) != nullptr) ids.push_back((*each)->id());
  if (!ids.empty() && waited < kWaitOfAFewWorkersSeconds &&
      std::ssize(cluster.storage) < job.spec().fewest && may_return(cluster, *lost.back()))
    ids.clear();
  return ids;
}

// The fewest workers and the most that a rebuild waits for. They are its job's, as far as the
// layout has ranks for them. A job that can no longer be resized makes do with those that there
// are.
std::pair<Index, Index> size_for(const Job& job, const Plan& plan) {
  const Index ranks = plan.task.author.layout.ranks();
  return {job.life().is_final() ? 1 : std::min(job.spec().fewest, ranks),
          std::min(job.spec().wanted, ranks)};
}

void assign(Cluster& cluster, Job& rebuild, const Job& job, Plan plan) {
  const auto [fewest, wanted] = size_for(job, plan);
  rebuild.next.spec = std::make_shared<const JobSpec>(JobSpec{.user = job.spec().user,
                                                              .settings = std::move(plan.settings),
                                                              .wanted = wanted,
                                                              .fewest = fewest,
                                                              .start = job.spec().start,
                                                              .submitted = job.spec().submitted,
                                                              .clock_lag = job.spec().clock_lag,
                                                              .conversion = job.spec().conversion,
                                                              .rebuild = std::move(plan.task)});
  Progress& progress = rebuild.progress();
  progress.save = plan.source.save;
  progress.saved_row = {.step = plan.source.row.step};
  progress.breaks.clear();
  if (const auto gap = job.progress().break_after(progress.saved()))
    progress.breaks.push_back(*gap);
  rebuild.layouts.clear();
  rebuild.capacity_as_of = -1;
  cluster.touch(rebuild.id);
}

bool is_assigned(const Job& rebuild, const Job& job, const Plan& plan) {
  const JobSpec& spec = rebuild.spec();
  return rebuild.progress().save == plan.source.save && spec.settings == plan.settings &&
         spec.rebuild->author == plan.task.author && spec.rebuild->datasets == plan.task.datasets &&
         std::pair(spec.fewest, spec.wanted) == size_for(job, plan);
}

Job& start_rebuild(Cluster& cluster, Job& job, Plan plan) {
  tell(cluster, job, "data",
       fmt::format("what was saved up to step {} cannot all be made whole, so it is computed again "
                   "from {}",
                   job.progress().saved(), name_of(plan.source)));
  const JobId id = std::to_string(cluster.ledger.next_job++);
  cluster.touch(Singleton::ledger);
  Job& rebuild = cluster.jobs[id];
  rebuild.id = id;
  rebuild.progress().cause = "data was lost";
  assign(cluster, rebuild, job, std::move(plan));
  return rebuild;
}

// It takes two calls, since a job is deleted only once its end is durable.
void end_rebuild(Cluster& cluster, Job& rebuild) {
  if (rebuild.life().is_active())
    halt(cluster, rebuild, Phase::halted, "nothing is left to compute again");
  else if (rebuild.has_let_go() && !std::exchange(rebuild.deleted, true))
    cluster.touch(rebuild.id);
}

// The job's record is written first, so a new leader may count a failure twice, but never miss one.
void note_failure(Cluster& cluster, Job& job, Job& rebuild) {
  if (!rebuild.has_let_go()) return;
  job.progress().failed_rebuilds.push_back(rebuild.spec().rebuild->author.arithmetic);
  cluster.touch(job.id);
  tell(cluster, rebuild, "data", "it has failed: " + rebuild.life().reason());
  end_rebuild(cluster, rebuild);
}

std::string name_of(const Job& job, const Dataset& lost) {
  const DatasetId& id = lost.id();
  return fmt::format("{} step {}",
                     id.kind == DatasetKind::records               ? "its planes and probes before"
                     : lost.next.kept && job.progress().save != id ? "its snapshot of"
                                                                   : "its save of",
                     id.step);
}

std::string how_to_branch(const Cluster& cluster, const Job& job, Step before) {
  std::optional<SavePoint> source = latest_source(cluster, job, before);
  if (!source) return "";
  if (!source->save) return "; it has no earlier save to branch from, so submit its case again";
  const Dataset* const dataset = dataset_of(cluster, job, *source);
  for (const Generation* each : generations_in_reach(cluster, job))
    if (each->save.step == source->row.step &&
        (dataset == nullptr || dataset->id() != each->save || is_unreadable(*dataset)))
      return fmt::format("; `millrace unpack {}` makes a new job of its kept copy", each->place);
  return fmt::format(
      "; to branch from what is kept, submit a case with kind = \"job\", job = {} and step = {} in "
      "[initial]",
      job.id, source->row.step);
}

// Empty if nothing that leads to that step can be read, as when all the machines are off. A branch
// that has lost its start too is referred to its parent, unless that will make the start again.
std::string way_out(const Cluster& cluster, const Job& job, Step before) {
  std::string own = how_to_branch(cluster, job, before);
  const std::optional<DatasetId>& start = job.spec().start;
  if (!own.empty() || !start || job.progress().earliest() > Step(0)) return own;
  const Job* const parent = find(cluster.jobs, start->job);
  if (parent == nullptr || parent->deleted || !parent->loss.since || parent->loss.can_be_rebuilt)
    return "";
  const std::string way = way_out(cluster, *parent, start->step);
  return way.empty() ? "" : fmt::format("; its start is lost with job {}{}", parent->id, way);
}

std::string how_to_forget(const DatasetId& id) {
  const bool is_field = id.kind == DatasetKind::save;
  return fmt::format("; to give it up, send {{\"{}\": {}}} to /v1/jobs/{}/forget{}",
                     is_field ? "step" : "records_to", id.step, id.job,
                     is_field ? "" : ", which gives up all earlier ones too");
}

// Whether it lacks nothing but free workers. Its capacity counts full disks too, since room often
// returns.
bool awaits_its_turn(Cluster& cluster, Job& rebuild) {
  const Index with_room = std::ranges::count_if(cluster.workers, [](const auto& entry) {
    return entry.second.is_healthy() && !is_full(entry.second);
  });
  return rebuild.capacity > 0 && rebuild.life().is(Phase::queued) &&
         rebuild.spec().fewest <= with_room && !why_stranded(cluster, rebuild);
}

std::string warning_of(Cluster& cluster, const Job& job, Job* rebuild, const Dataset& lost,
                       const std::string* obstacle) {
  std::string text = name_of(job, lost) + " cannot be made whole, and ";
  if (rebuild != nullptr && rebuild->run)
    return text + fmt::format("a rebuild that computes it again has reached step {}",
                              rebuild->progress().verified);
  if (obstacle != nullptr)
    text += "cannot be computed again, since " + *obstacle;
  else if (rebuild == nullptr)
    text += "will be computed again unless its machines return soon";
  else
    text += "is computed again by a rebuild, which has no workers now: " + rebuild->life().reason();
  if (lost.next.kept && job.progress().save != lost.id()) return text + how_to_forget(lost.id());
  if (obstacle == nullptr && rebuild != nullptr && awaits_its_turn(cluster, *rebuild)) return text;
  return text + way_out(cluster, job, lost.id().step);
}

// A finished job whose results cannot be had needs its user as much as one that cannot go on.
void halt_if_stranded(Cluster& cluster, Job& job, bool is_stranded) {
  const bool is_halted = job.life().is(Phase::halted);
  if (!(is_halted || job.life().is(Phase::finished)) || !job.has_let_go() || job.deleted ||
      !is_complete(cluster, job))
    return;
  if (is_stranded)
    halt(cluster, job, Phase::halted, job.loss.warning);
  else if (!job.loss.of_last_save_since)
    halt(cluster, job, Phase::finished, reason_for_finish(job));
  else if (is_halted && job.loss.can_be_rebuilt)
    halt(cluster, job, Phase::halted, "it has finished, and its last save is being computed again");
}

void tend(Cluster& cluster, Job& job, Job* rebuild) {
  const std::optional<Datasets> lost = lost_datasets_of(cluster, job);
  if (!lost) return;
  Loss& loss = job.loss;
  if (lost->empty()) {
    if (rebuild != nullptr) end_rebuild(cluster, *rebuild);
    if (!std::exchange(job.progress().failed_rebuilds, {}).empty()) cluster.touch(job.id);
    loss = {};
    if (job.life().is(Phase::halted)) halt_if_stranded(cluster, job, false);
    return;
  }
  loss.since = loss.since.value_or(cluster.now);
  const bool lacks_save = lost->back()->id() == job.progress().save;
  loss.of_last_save_since =
      lacks_save ? std::optional(loss.of_last_save_since.value_or(cluster.now)) : std::nullopt;

  auto plan = plan_rebuild(cluster, job, *lost, checkpoint_of(rebuild));
  const std::string* const obstacle = std::get_if<std::string>(&plan);
  const bool awaits_fetch = obstacle == nullptr && std::get<Plan>(plan).awaits_fetch;
  job.keeping.wanted = to_fetch(cluster, job, *lost, std::get_if<Plan>(&plan));
  if (rebuild != nullptr && rebuild->life().has_workers())
    for (const DatasetId& id : rebuild->spec().rebuild->datasets)
      std::erase(job.keeping.wanted, id);
  if (rebuild == nullptr) {
    if (obstacle == nullptr && !awaits_fetch &&
        has_waited_enough(cluster, job, *lost, std::get<Plan>(plan)))
      rebuild = &start_rebuild(cluster, job, std::move(std::get<Plan>(plan)));
  } else if (rebuild->life().is(Phase::failed) || rebuild->life().is(Phase::blown_up)) {
    note_failure(cluster, job, *rebuild);
  } else if (!rebuild->life().is_active()) {
    end_rebuild(cluster, *rebuild);
  } else if (rebuild->run && std::ranges::any_of(rebuild->spec().rebuild->datasets, [&](auto& id) {
               return find_committed(cluster, id) == nullptr;
             })) {
    end_attempt(cluster, *rebuild, "what it was to make has been given up");
  }
  loss.can_be_rebuilt = obstacle == nullptr || (rebuild != nullptr && rebuild->run);
  // Nobody waits long for machines, nor for free workers while the last save can be had.
  const bool is_imminent = cluster.now - *loss.since < kLeastWaitForOutputSeconds + kStartSeconds;
  const bool is_under_way =
      rebuild != nullptr &&
      (rebuild->life().has_workers() || (lacks_save && awaits_its_turn(cluster, *rebuild)));
  const bool is_fetching = !job.keeping.wanted.empty() && job.keeping.fetches.failures == 0;
  loss.is_worth_waiting_for = loss.can_be_rebuilt && (is_imminent || is_under_way || is_fetching);
  loss.warning = awaits_fetch ? name_of(job, *lost->back()) +
                                    " cannot be made whole, and will be restored from its kept copy"
                              : warning_of(cluster, job, rebuild, *lost->back(), obstacle);
  halt_if_stranded(cluster, job,
                   lacks_save && !loss.can_be_rebuilt &&
                       cluster.now - *loss.of_last_save_since >= kLeastWaitForSaveSeconds &&
                       !way_out(cluster, job, job.progress().saved()).empty());
}

// Whether those are the shards that the manifest describes, wherever they lie.
bool has_same_contents(const Manifest& made, const Manifest& committed) {
  return std::ranges::equal(
      made.shards, committed.shards, [](const ShardRecord& one, const ShardRecord& other) {
        return one.rank == other.rank && one.bytes == other.bytes && one.checksum == other.checksum;
      });
}

}  // namespace

void tend_rebuilds(Cluster& cluster) {
  std::map<JobId, Job*> rebuilds;  // by the job that each serves
  std::vector<Job*> jobs;
  for (auto& [id, job] : cluster.jobs) {
    if (job.deleted) continue;
    const Job* const served = find(cluster.jobs, job.shown_id());
    if (!job.is_rebuild()) {
      if (job.durable) jobs.push_back(&job);
    } else if (served == nullptr || served->deleted || !rebuilds.emplace(served->id, &job).second) {
      end_rebuild(cluster, job);
    }
  }
  for (Job* const job : jobs) {
    Job* const* const rebuild = find(rebuilds, job->id);
    tend(cluster, *job, rebuild != nullptr ? *rebuild : nullptr);
  }
}

bool take_next_task(Cluster& cluster, Job& rebuild) {
  const Job* const job = find(cluster.jobs, rebuild.shown_id());
  const std::optional<Datasets> lost = job ? lost_datasets_of(cluster, *job) : std::nullopt;
  if (!lost || lost->empty()) return false;
  auto plan = plan_rebuild(cluster, *job, *lost, checkpoint_of(&rebuild));
  if (const std::string* const obstacle = std::get_if<std::string>(&plan)) {
    block(cluster, rebuild, *obstacle);
    return false;
  }
  // A fetch and a rebuild of one dataset would write the same files.
  if (std::get<Plan>(plan).awaits_fetch ||
      std::ranges::any_of(std::get<Plan>(plan).task.datasets,
                          [&](const DatasetId& id) { return cluster.fetching.contains(id); })) {
    block(cluster, rebuild, "it waits for the kept copy to be fetched");
    return false;
  }
  if (!is_assigned(rebuild, *job, std::get<Plan>(plan)))
    assign(cluster, rebuild, *job, std::move(std::get<Plan>(plan)));
  return true;
}

void take_rebuilt(Cluster& cluster, Job& rebuild, std::vector<DatasetRecord> made, bool is_last) {
  DatasetId save = made.front().manifest.id;
  for (const DatasetId& id : rebuild.spec().rebuild->datasets) {
    if (id.step != save.step) continue;
    Dataset* const lost = find_committed(cluster, id);
    if (lost == nullptr) return end_attempt(cluster, rebuild, "what it made has been given up");
    const auto twin =
        std::ranges::find(made, id.kind, [](auto& one) { return one.manifest.id.kind; });
    if (twin == made.end() || !has_same_contents(twin->manifest, lost->next.manifest))
      return halt(cluster, rebuild, Phase::failed, id.text() + " came out with other contents");
    take_new_copies(cluster, *lost, *twin);
    rebuild.new_datasets.push_back(id);
    tell(cluster, rebuild, "remade", fmt::format("{} has been made again", id.text()));
    if (id.kind == DatasetKind::save) save = id;
  }
  if (save.job == rebuild.id) {
    made.front().kept = false;
    rebuild.new_datasets.push_back(add_dataset(cluster, std::move(made.front())).id());
  }
  rebuild.progress().save = save;
  rebuild.progress().saved_row = {.step = save.step};
  if (is_last) end_attempt(cluster, rebuild, fmt::format("it has reached step {}", save.step));
}

bool may_be_made_again(const Cluster& cluster, const DatasetId& id) {
  const Job* const job = find(cluster.jobs, id.job);
  if (job == nullptr) return false;
  if (const Dataset* const dataset = find(cluster.datasets, id);
      dataset != nullptr &&
      (!dataset->moved.empty() ||
       (is_unreadable(*dataset) && !unseen_holders(cluster, *dataset).unchecked.empty())))
    return true;
  if (id.kind == DatasetKind::records && job->splitting_until > cluster.now) return true;
  return (!job->loss.since || job->loss.is_worth_waiting_for) &&
         std::ranges::count(recoverable_datasets_of(cluster, *job), id, &Dataset::id) > 0;
}

std::string way_to_do_without(const Cluster& cluster, const DatasetId& id) {
  const Job* const job = find(cluster.jobs, id.job);
  const Dataset* const lost = find(cluster.datasets, id);
  if (job == nullptr || lost == nullptr || !lost->next.kept || job->progress().save == id)
    return "";
  return fmt::format("; so job {} lacks {}, which an archive may have{}", id.job,
                     name_of(*job, *lost), how_to_forget(id));
}

std::string prospect_of(const Cluster& cluster, const DatasetId& save) {
  const Job* const job = find(cluster.jobs, save.job);
  if (job == nullptr || !job->loss.since) return "";
  if (generation_with(cluster, *job, save) != nullptr)
    return "; meanwhile it is fetched from its kept copy";
  if (save.step <= earliest_source(cluster, *job)) return "";
  if (job->loss.can_be_rebuilt) return "; meanwhile it is computed again from an earlier save";
  return how_to_branch(cluster, *job, save.step);
}

}  // namespace millrace::leader
