#include "cluster/leader/machines/stragglers.hpp"

#include <algorithm>

#include "base/quantile.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

constexpr double kSlowSaveSeconds = 5;
constexpr double kSlowSaveFactor = 4;      // times the expected
constexpr std::size_t kAmpleStorage = 12;  // nodes, so that one fewer protects as well

}  // namespace

void measure_disks(Cluster& cluster, Job& job, const PendingSave& save) {
  LiveAttempt& run = *job.run;
  const double expected = run.estimate.seconds_per_last_save;  // shards' times leave out pauses
  std::unordered_map<std::string_view, Index> counts;          // most saves need none
  const auto shards_on = [&](const NodeName& node) {
    if (counts.empty())
      for (const auto& [rank, shard] : save.shards) {
        ++counts[shard.placement.owner];
        for (const NodeName& holder : shard.placement.holders) ++counts[holder];
      }
    const Index* const count = find(counts, node);
    return count != nullptr ? *count : 0;
  };
  const std::map<NodeName, double> known = std::exchange(run.slow_disks, {});
  std::set<NodeName> found;
  double longest = 0;
  for (const auto& [node, waits] : save.waits) {
    const double seconds = median(waits);
    Worker* const worker = find(cluster.workers, node);
    if (worker == nullptr || seconds < std::max(kSlowSaveSeconds, kSlowSaveFactor * expected) ||
        2 * std::ssize(waits) <= shards_on(node))
      continue;
    if (!known.contains(node)) {
      found.insert(node);
      longest = std::max(longest, seconds);
    }
    if (cluster.storage.size() > kAmpleStorage) mark_unfit(cluster, node, "its disk is slow");
    run.slow_disks[node] = seconds / std::max(expected, 1.0);
    // A slow processor or link delays saves too.
    if (worker->record.slow == "disk" || !is_slow(cluster, *worker))
      mark_slow(cluster, *worker, "disk");
  }
  if (!found.empty())
    tell(cluster, job, "machine",
         fmt::format("a save waited {:.0f} s for {}", longest, list_of(found)));
  for (auto& [name, worker] : cluster.workers)
    if (worker.record.slow == "disk" && !run.slow_disks.contains(name) && shards_on(name) > 0)
      mark_slow(cluster, worker, "");
}

std::vector<Straggler> stragglers_of(const Job& job) {
  std::vector<Straggler> named;
  const auto add = [&](const Straggler& slow) {
    if (std::ranges::count(named, slow.node, &Straggler::node) == 0) named.push_back(slow);
  };
  for (const Worker* worker : job.run->members)
    if (worker->is_named() && !worker->times.empty())
      add({worker->name(), worker->record.slow, 1 / worker->record.speed});
  std::ranges::stable_sort(named, std::greater(), &Straggler::slowdown);
  for (const auto& [node, slowdown] : job.run->slow_disks) add({node, "disk", slowdown});
  return named;
}

}  // namespace millrace::leader
