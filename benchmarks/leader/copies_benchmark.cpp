// The leader's processor time and memory for the care of stored data, with 10,000 workers and four
// datasets. The packing of manifests is counted by itself.
#include <malloc.h>

#include <ctime>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/repair.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

constexpr Index kWorkers = 10'000;
constexpr Index kDatasets = 4;

DatasetRecord populate(Cluster& cluster, Index rack_size = 20) {
  std::vector<NodeName> names;
  for (Index number = 0; number < kWorkers; ++number)
    greet(cluster, {.name = names.emplace_back(fmt::format("node{}", number)),
                    .rack = fmt::format("rack{}", number / rack_size),
                    .disk_bytes = Index{1} << 40});
  update_storage(cluster);
  DatasetRecord record;
  for (const Placement& placement : place_shards(names, cluster.storage)) {
    const Index rank = std::ssize(record.manifest.shards);
    std::vector<Piece> pieces;
    for (const char* const array : {"u", "v", "w", "p", "q"})
      pieces.push_back({array, {{0, 1536}, {0, 64}, {100 * rank, 100 * rank + 100}}});
    record.manifest.shards.push_back({Rank(rank), pieces, 500'000'000, 0, placement});
  }
  return record;
}

double heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd);
}

// Every repair succeeds at once.
void pass(Cluster& cluster, Repairer& repairer, double seconds) {
  for (const double end = cluster.now + seconds; cluster.now < end;) {
    cluster.date = cluster.now += 0.1;
    for (auto& [name, worker] : cluster.workers) worker.heard_at = cluster.now;
    repairer.on_tick();
    for (const NodeName& name : std::exchange(cluster.to_order, {})) {
      Worker& worker = cluster.workers.at(name);
      while (!worker.repairs.empty()) {
        const auto& [id, repair] = *worker.repairs.begin();
        repairer.take_report(worker, {id, {.sound = nodes_of(repair.task.record.placement)}});
      }
    }
  }
}

void measure(std::string_view what, const std::function<void()>& work) {
  const std::clock_t began = std::clock();
  work();
  fmt::print("{:<32}{:8.3f} s\n", what, static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
}

void measure_all() {
  Cluster cluster;
  DatasetRecord record = populate(cluster);
  std::vector<Bytes> packed;
  measure("packing the manifests", [&] {
    for (Index step = 1; step <= kDatasets; ++step) {
      record.manifest.id = {"1", Attempt(1), Step(step)};
      packed.push_back(pack(record));
    }
  });
  record = {};
  const double before = heap_bytes();
  for (const Bytes& bytes : packed) {
    measure("loading one", [&] { adopt(cluster, unpack<DatasetRecord>(bytes)); });
    fmt::print("  {} bytes a shard are stored; {:.1f} MB of memory so far\n",
               bytes.size() / kWorkers, (heap_bytes() - before) / 1e6);
  }
  Repairer repairer(cluster);
  measure("a new leader's first second", [&] { pass(cluster, repairer, 1); });
  measure("five minutes of scrubbing", [&] { pass(cluster, repairer, 300); });
  measure("a crash and its repairs", [&] {
    mark_down(cluster, cluster.workers.at("node5000"), "it crashed");
    update_storage(cluster);
    pass(cluster, repairer, 15);
  });
  measure("1,000 workers restart", [&] {
    for (Index number = 0; number < 1000; ++number)
      on_restart(cluster, cluster.workers.at(fmt::format("node{}", number)), false);
  });
}

// From the end of the wait until the last shard of one save has its task. No task ends meanwhile.
void measure_loss_of_a_rack(Index size) {
  Cluster cluster;
  DatasetRecord record = populate(cluster, size);
  record.manifest.id = {"1", Attempt(1), Step(1)};
  for (ShardRecord& shard : record.manifest.shards) shard.bytes = 1'000'000;
  adopt(cluster, std::move(record));
  Repairer repairer(cluster);
  pass(cluster, repairer, 1);
  for (Index number = 0; number < size; ++number)
    mark_down(cluster, cluster.workers.at(fmt::format("node{}", number)), "it crashed");
  update_storage(cluster);
  pass(cluster, repairer, 9.85);
  const Dataset& dataset = cluster.datasets.begin()->second;
  const auto is_hit = [&](const ShardRecord& shard) {
    return std::ranges::any_of(nodes_of(shard.placement),
                               [&](auto& node) { return cluster.workers.at(node).record.down; });
  };
  const Index hit = std::ranges::count_if(dataset.next.manifest.shards, is_hit);
  Index ticks = 0;
  measure(fmt::format("planning for a rack of {}", size), [&] {
    for (; std::ssize(dataset.repairs) < hit && ticks < 1000; ++ticks) {
      cluster.now += 0.1;
      for (auto& [name, worker] : cluster.workers) worker.heard_at = cluster.now;
      repairer.on_tick();
    }
  });
  fmt::print("  {} shards have tasks after {} ticks\n", dataset.repairs.size(), ticks);
}

}  // namespace
}  // namespace millrace::leader

int main() {
  millrace::leader::measure_all();
  for (const millrace::Index size : {20, 40, 400, 2000})
    millrace::leader::measure_loss_of_a_rack(size);
}
