#include "cluster/leader/jobs/invariants.hpp"

#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

// Remembers the first that does not hold.
class Invariants {
 public:
  void require(bool holds, std::string_view invariant) {
    if (!holds && !broken) broken = invariant;
  }

  std::optional<std::string_view> broken;
};

// Halting a job makes all of these true.
void check_phase(Invariants& all, const Job& job) {
  const auto& [spec, attempt, progress] = job.next;
  all.require(progress.life.is_live() == job.run.has_value(),
              "an attempt is watched while it is live");
  if (!progress.life.is_live()) return;
  all.require(attempt && std::ssize(attempt->members) == attempt->layout.ranks(),
              "a live attempt has a machine for each rank");
  all.require(attempt && attempt->from <= progress.saved(),
              "an attempt saves only steps after its beginning");
  all.require(job.is_rebuild() || progress.verified <= job.log.end(),
              "only steps in the log are checked against it");
}

void check_change(Invariants& all, const Progress& before, const Progress& after) {
  all.require(after.attempt >= before.attempt, "the count of attempts never falls");
  if (after.attempt == before.attempt) {
    all.require(before.life.is_live() || !after.life.is_live(),
                "an attempt that has ended is never live again");
    all.require(after.abandoned >= before.abandoned, "an abandoned save stays so");
  }
  all.require(!before.life.is_final() || after.life == before.life,
              "a job that was cancelled, or blew up, stays so");
}

void check_line(Invariants& all, const Progress& before, const Progress& after) {
  all.require(after.saved() >= before.saved(), "the saved step never falls");
  all.require(after.save == before.save || after.saved() > before.saved() || !before.save,
              "a saved step never gets another save");
  all.require(after.breaks.size() >= before.breaks.size(), "a break is never taken back");
}

// These are asked only as the saves change, so a record that was stored broken can still be halted,
// cancelled and deleted.
void check_saves(Invariants& all, const Cluster& cluster, const Job& job) {
  const Progress& progress = job.progress();
  all.require(std::ranges::is_sorted(progress.fallbacks, {},
                                     [](const SavePoint& point) { return point.row.step; }),
              "fallbacks are in the order of their steps");
  all.require(progress.fallbacks.empty() || progress.fallbacks.back().row.step <= progress.saved(),
              "no fallback is later than the last save");
  all.require(std::ranges::count(progress.fallbacks, progress.save, &SavePoint::save) == 0,
              "the last save is no fallback");
  if (!progress.save || (job.durable && job.durable->progress.save == progress.save)) return;
  const DatasetId& id = *progress.save;
  all.require(id.job == job.id && id.kind == DatasetKind::save && id.step == progress.saved() &&
                  id.attempt <= progress.attempt,
              "a job's last save is its own, and of its saved step");
  all.require(id.step <= job.log.end(), "the rows up to a save are in the log");
  const Dataset* const save = find(cluster.datasets, id);
  all.require(save != nullptr && !save->deleted &&
                  (save->durable || std::ranges::count(job.new_datasets, id) > 0),
              "a save's manifest is committed no later than the save");
}

// Forgets all that was decided of the job since it was last written, apart from users' settings.
void revert(Cluster& cluster, Job& job) {
  const JobRecord before = job.durable.value_or(JobRecord{});
  for (auto& [name, worker] : cluster.workers)
    if (worker.claim && worker.claim->id.job == job.id &&
        (!before.progress.life.is_live() || worker.claim->id.attempt != before.progress.attempt))
      worker.claim.reset();
  for (const DatasetId& id : std::exchange(job.new_datasets, {}))
    if (const Dataset* const dataset = find(cluster.datasets, id); dataset && !dataset->durable)
      cluster.datasets.erase(id);
    else
      cluster.touch(id);
  job.log.drop_unwritten();
  job.run.reset();
  job.next.attempt = before.attempt;
  const TakenOrders orders = job.progress().orders;
  job.progress() = before.progress;
  job.progress().orders = orders;
}

}  // namespace

std::optional<std::string_view> broken_invariant(const Cluster& cluster, const Job& job) {
  Invariants all;
  const Progress nothing;
  const Progress& before = job.durable ? job.durable->progress : nothing;
  check_phase(all, job);
  check_change(all, before, job.progress());
  if (job.is_rebuild()) {
    all.require(job.log.end() == Step(0) && job.progress().fallbacks.empty(),
                "a rebuild has no rows and no fallbacks");
    return all.broken;
  }
  check_line(all, before, job.progress());
  if (before.save != job.progress().save || before.fallbacks != job.progress().fallbacks)
    check_saves(all, cluster, job);
  return all.broken;
}

void halt_if_broken(Cluster& cluster, Job& job) {
  const std::optional<std::string_view> invariant = broken_invariant(cluster, job);
  if (!invariant) return;
  const std::string reason = fmt::format(
      "millrace halted it on finding a bug of its own, against the rule that {}. What was saved "
      "is intact. Please report this; `millrace resume {}` tries again",
      *invariant, job.shown_id());
  cluster.broken_invariants.push_back(fmt::format("job {}: {}", job.id, *invariant));
  revert(cluster, job);
  become(cluster, job, job.life().stopped());
  job.progress().cause = reason;
  halt(cluster, job, Phase::failed, reason);
  tell(cluster, job, "state", reason);
}

}  // namespace millrace::leader
