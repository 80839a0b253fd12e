#include "cluster/leader/orders.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/health.hpp"
#include "grid/kept_heights.hpp"
#include "grid/resampling.hpp"

namespace millrace::leader {
namespace {

// Nothing once the records have moved on, for every rank must be given the same beginning.
std::optional<Assignment> assignment_for(const Cluster& cluster, const Job& job,
                                         const Claim& claim) {
  const JobRecord& record = *job.durable;
  const AttemptRecord& attempt = *record.attempt;
  if (record.progress.saved() != attempt.from || record.spec->revision != attempt.revision)
    return std::nullopt;
  Assignment assignment{.id = claim.id,
                        .rank = claim.rank,
                        .settings = record.spec->settings,
                        .layout = attempt.layout,
                        .logged_dt = job.log.time_steps(attempt.from, attempt.replay_to)};
  for (const Rank peer : attempt.layout.reachable(claim.rank))
    assignment.peers[peer] = attempt.members[peer.value].mesh;

  // The end may have been moved to before the last row shown, which still needs its save.
  TimeSettings& time = assignment.settings.time;
  if (attempt.replay_to > attempt.from &&
      time.reached(attempt.replay_to, job.log.at(attempt.replay_to).time)) {
    time.steps = attempt.replay_to;
    time.end_time.reset();
  }

  if (const std::optional<DatasetId>& id = beginning(record)) {
    const Dataset* const dataset = find(cluster.datasets, *id);
    if (dataset == nullptr) return std::nullopt;
    const Manifest& whole = dataset->durable->manifest;
    const Grid& grid = assignment.settings.grid;
    const Box block = attempt.layout.block(claim.rank, grid);
    if (record.progress.save)
      assignment.save =
          whole.part_for({block}, kept_heights(attempt.layout, claim.rank, grid.ny()));
    else
      assignment.start = whole.part_for(source_cells(whole.header.field.grid, grid, block));
    assignment.directory =
        addresses_of(cluster, assignment.save ? *assignment.save : *assignment.start);
  }
  return assignment;
}

std::optional<Duty> duty_for(const Cluster& cluster, const Worker& worker) {
  if (!worker.claim) return std::nullopt;
  const Claim& claim = *worker.claim;
  const Job& job = cluster.jobs.at(claim.id.job);
  const JobRecord& record = *job.durable;
  const Progress& progress = record.progress;
  if (!progress.live || progress.attempt != claim.id.attempt ||
      record.attempt->members[claim.rank.value].boot_id != worker.info().boot_id)
    return std::nullopt;

  Duty duty{.id = claim.id,
            .directive = {.logged = computed(record, job.log.durable()),
                          .saved = progress.saved(),
                          .abandoned = progress.abandoned,
                          .save_and_stop = progress.stop != Stop::none}};
  if (worker.running != claim.id) duty.assignment = assignment_for(cluster, job, claim);
  duty.placement = job.placements[claim.rank.value];
  add_addresses(cluster, duty.placement, duty.directory);
  return duty;
}

}  // namespace

Orders orders_for(const Cluster& cluster, const Worker& worker) {
  Orders orders{cluster.term, duty_for(cluster, worker), {}, dead_on(cluster, worker)};
  for (const auto& [id, repair] : worker.repairs) orders.repairs.push_back(repair);
  return orders;
}

}  // namespace millrace::leader
