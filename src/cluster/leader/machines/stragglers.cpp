#include "cluster/leader/machines/stragglers.hpp"

#include <algorithm>
#include <cmath>

#include "base/quantile.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"

namespace millrace::leader {
namespace {

constexpr double kSmoothing = 0.2;  // the weight of each second's figure
// A straggler takes this much longer than the median machine, which costs this share of the step.
// It stays one until it is below half of either, so that noise does not restart its clock.
constexpr double kExcessCost = 0.5;
constexpr double kExcessSending = 2;
constexpr double kShareOfStep = 0.15;
constexpr double kNameAfterSeconds = 10;
constexpr double kStoreMarksSeconds = 10;
constexpr double kSlowSaveSeconds = 5;
constexpr double kSlowSaveFactor = 4;        // times the expected
constexpr std::size_t kAmpleStorage = 12;    // nodes, so that one fewer protects as well
constexpr double kFirstRetrySeconds = 3600;  // doubled each time that it is found slow again

void smooth(double& average, double sample) {
  average = average == 0 ? sample : average + kSmoothing * (sample - average);
}

// Messages are also held up by a receiver that is slow, or whose own link is.
bool has_slower_peer(const Job& job, std::size_t rank) {
  const Run& run = *job.run;
  const std::vector<Rank> peers =
      job.next.attempt->layout.reachable(Rank(static_cast<Index>(rank)));
  return std::any_of(peers.begin(), peers.end(), [&](Rank peer) {
    const Straggler* const straggler = find(run.stragglers, job.members()[peer.value].name);
    return run.sending[peer.value] > run.sending[rank] ||
           (straggler != nullptr && straggler->resource == "processor");
  });
}

// An empty `resource` clears the mark.
void mark(Cluster& cluster, Worker& worker, const std::string& resource) {
  WorkerRecord& record = worker.record;
  if (record.slow == resource && (resource.empty() || is_slow(cluster, worker))) return;
  if (!resource.empty() && record.slow_until < cluster.date) ++record.times_slow;
  record.slow = resource;
  if (!resource.empty())
    record.slow_until =
        cluster.date + std::ldexp(kFirstRetrySeconds, static_cast<int>(record.times_slow) - 1);
  cluster.touch_roster_within(kStoreMarksSeconds);
}

}  // namespace

void measure_speeds(Cluster& cluster, Job& job) {
  Run& run = *job.run;
  const std::size_t ranks = run.statuses.size();
  if (ranks < 2 || job.seconds_per_step <= 0 ||
      !std::all_of(run.statuses.begin(), run.statuses.end(), [](const SolverStatus& status) {
        return status.phase == SolverPhase::stepping && status.busy_seconds_per_step > 0;
      }))
    return;
  if (run.busy.empty()) run.measured_since = cluster.now;
  run.busy.resize(ranks);
  run.sending.resize(ranks);
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    smooth(run.busy[rank], run.statuses[rank].busy_seconds_per_step);
    smooth(run.sending[rank], run.statuses[rank].send_seconds_per_step);
  }

  const std::vector<double> costs = costs_of(run, run.busy);
  const double usual_cost = median(costs);
  const double usual_busy = median(run.busy);
  const double usual_sending = median(run.sending);
  const double step = mean_step_seconds(job);
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    Worker& worker = *run.members[rank];
    const Straggler* const known = find(run.stragglers, worker.name());
    const double bar = known ? 0.5 : 1;
    const double slowdown = costs[rank] / usual_cost;
    const double held_up = run.sending[rank] - usual_sending;
    Straggler straggler{worker.name(), "", slowdown, known ? known->since : cluster.now};
    // One whose block has been cut to suit it is still slow, but no longer holds the job back.
    if (slowdown - 1 > bar * kExcessCost &&
        run.busy[rank] - usual_busy > bar * kShareOfStep * step) {
      straggler.resource = "processor";
    } else if (held_up > bar * std::max(kExcessSending * usual_sending, kShareOfStep * step) &&
               !has_slower_peer(job, rank)) {
      straggler.resource = "network";
      straggler.slowdown = step / std::clamp(step - held_up, std::min(run.busy[rank], step), step);
    }
    if (cluster.now - run.measured_since >= kNameAfterSeconds && straggler.resource.empty() &&
        worker.record.slow != "disk" && slowdown - 1 < kExcessCost)
      mark(cluster, worker, "");
    if (straggler.resource.empty()) {
      run.stragglers.erase(worker.name());
      continue;
    }
    if (cluster.now - straggler.since >= kNameAfterSeconds)
      mark(cluster, worker, straggler.resource);
    run.stragglers[worker.name()] = std::move(straggler);
  }
  take_sample(cluster, job);
}

void measure_disks(Cluster& cluster, Job& job, const PendingSave& save) {
  Run& run = *job.run;
  const double expected = run.estimate.seconds_per_last_save;  // shards' times leave out pauses
  std::map<std::string_view, Index> shards_on;
  for (const auto& [rank, shard] : save.shards) {
    ++shards_on[shard.placement.owner];
    for (const NodeName& holder : shard.placement.holders) ++shards_on[holder];
  }
  std::map<NodeName, Straggler> slow;
  for (const auto& [node, waits] : save.waits) {
    const double seconds = median(waits);
    Worker* const worker = find(cluster.workers, node);
    if (worker == nullptr || 2 * std::ssize(waits) <= shards_on[node] ||
        seconds < std::max(kSlowSaveSeconds, kSlowSaveFactor * expected))
      continue;
    const Straggler* const known = find(run.slow_disks, node);
    // It was slow all through the save, so it is named at once.
    slow[node] = {node, "disk", seconds / std::max(expected, 1.0),
                  known ? known->since : cluster.now - kNameAfterSeconds};
    if (!run.stragglers.contains(node)) mark(cluster, *worker, "disk");
    if (cluster.storage.size() > kAmpleStorage) mark_unfit(cluster, node, "its disk is slow");
  }
  for (const auto& [node, shards] : shards_on)
    if (Worker* const worker = find(cluster.workers, NodeName(node));
        worker != nullptr && worker->record.slow == "disk" && !slow.contains(worker->name()))
      mark(cluster, *worker, "");
  run.slow_disks = std::move(slow);
}

std::vector<Straggler> stragglers_of(const Cluster& cluster, const Job& job) {
  std::vector<Straggler> named;
  const auto add = [&](const Straggler& straggler) {
    if (cluster.now - straggler.since >= kNameAfterSeconds) named.push_back(straggler);
  };
  for (const auto& [node, straggler] : job.run->stragglers) add(straggler);
  std::stable_sort(named.begin(), named.end(),
                   [](auto& a, auto& b) { return a.slowdown > b.slowdown; });
  // A slow processor or link delays saves too.
  for (const auto& [node, straggler] : job.run->slow_disks)
    if (!job.run->stragglers.contains(node)) add(straggler);
  return named;
}

bool is_slow(const Cluster& cluster, const Worker& worker) {
  return !worker.record.slow.empty() && cluster.date < worker.record.slow_until;
}

double mean_step_seconds(const Job& job) {
  const std::vector<double>& busy = job.run->busy;
  return std::max(job.seconds_per_step, *std::max_element(busy.begin(), busy.end()));
}

}  // namespace millrace::leader
