// One worker's save of 4 million points (160 MB), among Keepers on loopback and one disk. The first
// argument is their number, which decides the code. The CPU column is the whole process's: the
// owner's and all its holders'.
#include <benchmark/benchmark.h>

#include "saving/rebuilding.hpp"
#include "saving/storage_cluster.hpp"

namespace millrace::inline saving::storage {
namespace {

const Box kBlock{{0, 64}, {0, 64}, {0, 976}};
const Box kTinyBlock{{0, 8}, {0, 8}, {0, 16}};

struct Saver {
  Saver(const benchmark::State& state, const Box& block) : cluster(state.range(0)) {
    for (const char* name : {"u", "v", "w", "p", "q"}) fields.emplace_back(name, block);
    for (const KnownArray& field : fields) arrays.push_back(field.named());
  }

  void write() {
    ++id.step;
    record = write_shard(cluster.folder(owner), {id, Rank(0)}, arrays);
    record.placement = place_shards({&owner, 1}, cluster.nodes).front();
  }
  void protect() {
    if (const ProtectResult result = cluster.protect(id, record); !result.error.empty())
      throw std::runtime_error(result.error);
  }
  void remove() {
    for (const StorageNode& node : cluster.nodes) cluster.keeper(node.name).remove(id);
  }
  // So that the deletion falls outside the next timing.
  void remove_and_wait() {
    remove();
    for (const StorageNode& node : cluster.nodes)
      eventually([&] { return !std::filesystem::exists(cluster.folder(node.name) / id.text()); });
  }

  StorageCluster cluster;
  const NodeName owner = StorageCluster::name(0);
  DatasetId id = kSave;
  std::vector<KnownArray> fields;
  std::vector<NamedArray> arrays;
  ShardRecord record;
};

void stop_the_stepping(benchmark::State& state) {
  Saver saver(state, kBlock);
  while (state.KeepRunning()) {
    saver.write();
    state.PauseTiming();
    saver.remove_and_wait();
    state.ResumeTiming();
  }
}

void protect(benchmark::State& state) {
  Saver saver(state, kBlock);
  while (state.KeepRunning()) {
    state.PauseTiming();
    saver.remove_and_wait();
    saver.write();
    state.ResumeTiming();
    saver.protect();
  }
}

// The second argument is the number of lost nodes, the owner first.
void restore(benchmark::State& state) {
  Saver saver(state, kBlock);
  saver.write();
  saver.protect();
  std::vector<NodeName> lost = nodes_of(saver.record.placement);
  lost.resize(state.range(1));
  std::vector<double> values(kBlock.size());
  while (state.KeepRunning()) {
    DatasetReader reader = saver.cluster.reader({saver.id, {}, {saver.record}}, lost);
    for (const NamedArray& array : saver.arrays)
      reader.read(array.name, View::packed(values.data(), kBlock));
  }
}

void tiny_save(benchmark::State& state) {
  Saver saver(state, kTinyBlock);
  while (state.KeepRunning()) {
    saver.write();
    saver.protect();
    saver.remove();
  }
}

void place_four_thousand(benchmark::State& state) {
  std::vector<StorageNode> nodes;
  std::vector<NodeName> owners;
  for (Index i = 0; i < 4000; ++i) {
    nodes.push_back({StorageCluster::name(i), fmt::format("rack{}", i / 20)});
    owners.push_back(nodes.back().name);
  }
  while (state.KeepRunning()) benchmark::DoNotOptimize(place_shards(owners, nodes));
}

void timed(benchmark::internal::Benchmark* benchmark) {
  benchmark->Unit(benchmark::kMillisecond)->MeasureProcessCPUTime()->UseRealTime();
}

BENCHMARK(stop_the_stepping)->Arg(11)->Apply(timed);
BENCHMARK(protect)->Arg(11)->Arg(kNodesForWideCode)->Apply(timed);
BENCHMARK(restore)->ArgsProduct({{11, kNodesForWideCode}, {0, 1, 3}})->Apply(timed);
BENCHMARK(tiny_save)->Arg(11)->Arg(kNodesForWideCode)->Apply(timed);
BENCHMARK(place_four_thousand)->Apply(timed);

}  // namespace
}  // namespace millrace::inline saving::storage

BENCHMARK_MAIN();
