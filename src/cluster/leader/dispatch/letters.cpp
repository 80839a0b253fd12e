#include "cluster/leader/dispatch/letters.hpp"

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/drains.hpp"
#include "cluster/leader/data/leftovers.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/save_interval.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/runs/saves.hpp"

namespace millrace::leader {
namespace {

// Whether the job that it last worked for is about to start again, or would if it ended now.
bool is_about_to_restart(const Cluster& cluster, const Worker& worker) {
  if (!worker.claim && worker.reserved_until <= cluster.now) return false;
  const Job* const job =
      find(cluster.jobs, worker.claim ? worker.claim->id.job : worker.reserved_for);
  return job != nullptr && job->life().has_workers();
}

// Workers that are stopped together hear of it one by one, and the saves that their jobs must then
// make need holders.
bool may_leave(const Cluster& cluster, const Worker& worker) {
  constexpr double kStoppedTogetherSeconds = 3;
  return worker.leaving && cluster.now - worker.leaving_since >= kStoppedTogetherSeconds &&
         std::ranges::none_of(cluster.jobs, [&](const auto& entry) {
           const std::optional<LiveAttempt>& run = entry.second.run;
           return run && std::ranges::any_of(run->members, &Worker::leaving);
         });
}

}  // namespace

const Job* job_served(const Cluster& cluster, const Worker& worker) {
  if (worker.claim) return find(cluster.jobs, worker.claim->id.job);
  if (is_in_takeover(cluster, worker)) return find(cluster.jobs, worker.takeover_in);
  return is_about_to_restart(cluster, worker) ? find(cluster.jobs, worker.reserved_for) : nullptr;
}

const Job* job_to_rehearse(const Cluster& cluster, const Worker& worker) {
  const Job* const job =
      worker.standby_until > cluster.now ? find(cluster.jobs, worker.standby_for) : nullptr;
  return job != nullptr && job->life().has_workers() && worker.is_healthy() ? job : nullptr;
}

Letter bare_letter(const Cluster& cluster, const Worker& worker) {
  Letter letter{.may_leave = may_leave(cluster, worker)};
  Errands& errands = letter.errands;
  errands.dead = dead_on(cluster, worker);
  errands.receipts = receipts_for(cluster, errands.dead);
  errands.keeps_solver = is_about_to_restart(cluster, worker);
  errands.is_released = worker.is_doomed() && !is_in_use(cluster, worker);
  errands.hurries = has_copies_to_rescue(cluster, worker);
  errands.tries_disk = worker.unfit_until > cluster.now || holds_up_a_save(cluster, worker);
  // Between two attempts every member is idle for a moment.
  errands.measures_speed = !errands.keeps_solver && should_be_timed(cluster, worker);
  for (const auto& [id, repair] : worker.repairs) errands.repairs.push_back(repair);
  errands.to_list = datasets_to_list(worker);
  errands.leftovers = leftovers_on(cluster, worker);
  errands.floor_bytes = worker.floor_bytes;
  errands.settled_losses = worker.settled_losses;
  if (worker.fetches_until > cluster.now) errands.fetch_ahead = worker.fetch_ahead;
  return letter;
}

Directive common_directive(const Job& job) {
  const JobRecord& record = *job.durable;
  return {.saved = record.progress.saved(),
          .abandoned = record.progress.abandoned,
          .save_and_stop = is_due_to_stop(record),
          .hurries_saves = job.run && job.run->hurries_saves};
}

Directive first_ranks_directive(const Cluster& cluster, const Job& job) {
  const JobRecord& record = *job.durable;
  Directive directive = common_directive(job);
  directive.logged = computed(record, job.log.durable());
  directive.save_interval = save_interval(cluster, job);
  if (record.attempt->takeover && record.attempt->takeover->ordered)
    directive.takeover = takeover_of(*record.attempt);
  return directive;
}

Takeover takeover_of(const AttemptRecord& attempt) {
  if (!attempt.takeover) return {};
  Takeover takeover{.number = attempt.takeovers, .then_saves = attempt.takeover->then_saves};
  for (const auto& [rank, successor] : attempt.takeover->successors)
    takeover.successors[rank] = successor.mesh;
  return takeover;
}

}  // namespace millrace::leader
