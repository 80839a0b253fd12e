#include "cluster/leader/orders.hpp"

#include "analysis/converted.hpp"
#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/drains.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/failure_rate.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/runs/saves.hpp"
#include "grid/kept_heights.hpp"

namespace millrace::leader {
namespace {

// Solvers notice a silent machine before it counts as down. A reader would wait for it first, so
// it is left out where the fragments can do without it.
void omit_silent_owners(const Cluster& cluster, const Manifest& manifest, Directory& directory) {
  const auto answers = [&](const NodeName& node) {
    return directory.contains(node) && is_responsive(cluster, cluster.workers.at(node));
  };
  for (const ShardRecord& shard : manifest.shards) {
    const auto& [owner, data_fragments, holders] = shard.placement;
    if (!answers(owner) && std::ranges::count_if(holders, answers) > data_fragments)
      directory.erase(owner);
  }
}

// Without its beginning.
Assignment bare_assignment(const Job& job, Rank rank) {
  const JobRecord& record = *job.durable;
  const AttemptRecord& attempt = *record.attempt;
  Assignment assignment{.id = {job.id, record.progress.attempt},
                        .rank = rank,
                        .settings = record.spec->settings,
                        .layout = attempt.layout,
                        .shown = attempt.replay_to,
                        .on_trial = attempt.shown_by.has_value(),
                        .shown_sizes = record.spec->rebuild
                                           ? record.spec->rebuild->sizes
                                           : sizes_to_repeat(attempt, record.progress, job.log)};
  assignment.excused_until = record.progress.inquiry.excused_until;
  assignment.needs_new_solver = !record.progress.inquiry.findings.empty();
  if (attempt.shown_with) assignment.settings.output = attempt.shown_with->output;
  for (const Rank peer : attempt.layout.reachable(rank))
    assignment.peers[peer] = attempt.members[peer.value].mesh;

  // The end may have been moved to before the last row shown, which still needs its save.
  TimeSettings& time = assignment.settings.time;
  if (attempt.replay_to > record.progress.saved() &&
      time.reached(attempt.replay_to, job.log.at(attempt.replay_to).time)) {
    time.steps = attempt.replay_to;
    time.end_time.reset();
  }
  if (!attempt.until) return assignment;
  time.steps = attempt.until;
  time.end_time.reset();
  time.until_converged.reset();
  return assignment;
}

// Nothing once the records have moved on, for every rank must be given the same beginning.
std::optional<Assignment> assignment_for(const Cluster& cluster, const Job& job, Rank rank) {
  const JobRecord& record = *job.durable;
  const AttemptRecord& attempt = *record.attempt;
  if (record.progress.saved() != attempt.from || record.spec->revision != attempt.revision ||
      attempt.takeovers > 0)
    return std::nullopt;
  Assignment assignment = bare_assignment(job, rank);
  assignment.gap = record.progress.gap();
  if (record.spec->rebuild)
    for (const DatasetId& id : record.spec->rebuild->datasets) {
      const Dataset* const lost = find(cluster.datasets, id);
      if (lost == nullptr) return std::nullopt;
      if (const ShardRecord* const shard = find_shard(lost->durable->manifest, rank))
        assignment.lost_shards.push_back({id, shard->checksum});
    }
  if (const std::optional<DatasetId>& id = beginning(record)) {
    const Dataset* const dataset = find(cluster.datasets, *id);
    if (dataset == nullptr) return std::nullopt;
    const Manifest& whole = dataset->durable->manifest;
    const Grid& grid = assignment.settings.grid;
    const Box block = attempt.layout.block(rank, grid);
    if (record.progress.save)
      assignment.save = whole.part_for({block}, kept_heights(attempt.layout, rank, grid.ny()));
    else
      assignment.start = whole.part_for(cells_to_start_from(
          whole.header.field.grid, record.spec->conversion.value_or(Conversion{}),
          assignment.settings, block));
    if (assignment.start) assignment.conversion = record.spec->conversion;
    const Manifest& part = assignment.save ? *assignment.save : *assignment.start;
    assignment.directory = addresses_of(cluster, part);
    if (job.fruitless <= 1) omit_silent_owners(cluster, part, assignment.directory);
  }
  return assignment;
}

Takeover takeover_of(const AttemptRecord& attempt) {
  Takeover takeover{.number = attempt.takeovers, .then_saves = attempt.takeover->then_saves};
  for (const auto& [rank, successor] : attempt.takeover->successors)
    takeover.successors[rank] = successor.mesh;
  return takeover;
}

std::optional<Assignment> successors_assignment(const Job& job, Rank rank) {
  const AttemptRecord& attempt = *job.durable->attempt;
  if (job.durable->spec->revision != attempt.revision) return std::nullopt;
  Assignment assignment = bare_assignment(job, rank);
  assignment.joined = attempt.takeovers;
  assignment.predecessor = attempt.members[rank.value].mesh;
  for (const auto& [peer, address] : takeover_of(attempt).successors)
    if (assignment.peers.contains(peer)) assignment.peers[peer] = address;
  return assignment;
}

Duty bare_duty(const Cluster& cluster, const Job& job, const Worker& worker, Rank rank) {
  const JobRecord& record = *job.durable;
  const Progress& progress = record.progress;
  Duty duty{.id = {job.id, progress.attempt},
            .directive = {.logged = computed(record, job.log.durable()),
                          .saved = progress.saved(),
                          .abandoned = progress.abandoned,
                          .save_and_stop = is_due_to_stop(record)},
            .rank = rank};
  if (rank == Rank(0))
    duty.directive.seconds_between_failures =
        seconds_between_failures(cluster, record.attempt->machines());
  if (rank == Rank(0)) duty.directive.save_timings = progress.save_timings;
  if (rank == Rank(0) && record.attempt->takeover && record.attempt->takeover->ordered)
    duty.directive.takeover = takeover_of(*record.attempt);
  if (job.placements[rank.value].owner == worker.name()) {
    duty.placement = job.placements[rank.value];
    add_addresses(cluster, duty.placement, duty.directory);
  }
  return duty;
}

// A successor has its duty as soon as the plan is durable, and its predecessor until the change is.
std::vector<Duty> duties_of(const Cluster& cluster, const Worker& worker) {
  std::vector<Duty> duties;
  const bool is_moving = is_in_takeover(cluster, worker);
  if (!worker.claim && !is_moving) return duties;
  const Job& job = cluster.jobs.at(worker.claim ? worker.claim->id.job : worker.takeover_in);
  const auto& [spec, attempt, progress] = *job.durable;
  const AttemptId id{job.id, progress.attempt};
  if (!progress.life.is_live() || (worker.claim && worker.claim->id != id)) return duties;

  std::set<Rank> ranks = worker.claim ? worker.claim->ranks : std::set<Rank>();
  if (is_moving && attempt->takeover)
    for (const auto& [rank, successor] : attempt->takeover->successors) ranks.insert(rank);
  for (const Rank rank : ranks) {
    const Member* const successor =
        attempt->takeover ? find(attempt->takeover->successors, rank) : nullptr;
    const bool succeeds = successor != nullptr && is_member(*successor, worker);
    const Member& member = succeeds ? *successor : attempt->members[rank.value];
    if (!is_member(member, worker)) continue;
    Duty& duty = duties.emplace_back(bare_duty(cluster, job, worker, rank));
    duty.joined = member.joined;
    if (worker.running != id || !worker.reported.contains({rank, member.joined}))
      duty.assignment =
          succeeds ? successors_assignment(job, rank) : assignment_for(cluster, job, rank);
  }
  return duties;
}

std::optional<Rehearsal> rehearsal_for(const Cluster& cluster, const Worker& worker) {
  const Job* const job =
      worker.standby_until > cluster.now ? find(cluster.jobs, worker.standby_for) : nullptr;
  if (job == nullptr || !job->life().has_workers() || !worker.is_healthy()) return std::nullopt;
  return Rehearsal{job->id, job->spec().settings, job->next.attempt->layout};
}

// Whether the job that it last worked for is about to start again.
bool is_about_to_restart(const Cluster& cluster, const Worker& worker) {
  if (!worker.claim && worker.reserved_until <= cluster.now) return false;
  const Job* const job =
      find(cluster.jobs, worker.claim ? worker.claim->id.job : worker.reserved_for);
  return job != nullptr && job->life().has_workers();
}

// Workers that are stopped together hear of it one by one, and the saves that their jobs must then
// make need holders.
bool may_be_needed_as_holder(const Cluster& cluster, const Worker& worker) {
  constexpr double kStoppedTogetherSeconds = 3;
  const bool is_early =
      !worker.leaving || cluster.now - worker.leaving_since < kStoppedTogetherSeconds;
  return std::ranges::any_of(cluster.jobs, [&](const auto& entry) {
    const std::optional<LiveAttempt>& run = entry.second.run;
    return run && (is_early || std::ranges::any_of(run->members, &Worker::leaving));
  });
}

}  // namespace

Orders orders_for(const Cluster& cluster, const Worker& worker) {
  Orders orders{.term = cluster.term, .dead = dead_on(cluster, worker)};
  orders.heartbeat_seconds = heartbeat_seconds(cluster);
  orders.duties = duties_of(cluster, worker);
  if (orders.duties.empty()) {
    orders.keeps_solver = is_about_to_restart(cluster, worker);
    orders.rehearsal = rehearsal_for(cluster, worker);
  }
  orders.stays_for_saves = may_be_needed_as_holder(cluster, worker);
  orders.is_released = worker.is_doomed() && !is_in_use(cluster, worker);
  orders.hurries = has_copies_to_rescue(cluster, worker);
  orders.tries_disk = worker.unfit_until > cluster.now || holds_up_a_save(cluster, worker);
  orders.measures_speed = may_have_recovered(cluster, worker);
  for (const auto& [id, repair] : worker.repairs) orders.repairs.push_back(repair);
  orders.era = cluster.ledger.revocations;
  orders.rights_until = worker.rights ? worker.rights->clock + kRightsLeaseSeconds : 0;
  orders.to_list = datasets_to_list(worker);
  orders.settled_losses = worker.settled_losses;
  return orders;
}

}  // namespace millrace::leader
