// A job that has saved, on a cluster of many workers or racks.
#pragma once

#include "leader/protection_audit.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::model {

// Other jobs' copies take so many fifths of those workers' disks. Four leave no spare room.
inline void fill_disks(World& world, Range numbers, Index fifths = 4) {
  for (Index n = numbers.begin; n < numbers.end; ++n) {
    Machine& machine = world.machine(n);
    machine.stored_bytes = machine.foreign_bytes = machine.info.disk_bytes / 5 * fifths;
  }
  world.run_for(2 * kHeartbeatSeconds);
}

struct WideJob {
  WideJob(Index workers, Index ranks, Index steps = 10, Index racks = 0)
      : world(workers, 1, racks) {
    begin(ranks, steps);
  }
  // With a letter for each worker's rack.
  WideJob(std::string_view racks, Index ranks, Index steps = 10) : world(std::ssize(racks), 1) {
    for (Index n = 0; n < std::ssize(racks); ++n) world.machine(n).info.rack = racks[n];
    world.run_for(15);
    begin(ranks, steps);
  }

  void begin(Index ranks, Index steps) {
    job = world.submit(small_case(ranks, steps));
    world.run_until([&] { return world.seen[job].saved_step >= 10; }, 60);
    world.run_for(15);
  }

  Json protection() { return world.status(job)["protection"]; }
  std::vector<leader::SavePoint> fallbacks() const {
    return progress_of(world.store, job)->fallbacks;
  }
  const Manifest& manifest() const { return world.store.manifests.rbegin()->second; }
  void destroy_copies(std::size_t count) {
    const std::vector<NodeName> nodes = nodes_of(manifest().shards[0].placement);
    for (const NodeName& node : std::span(nodes).first(count)) {
      world.crash(world.machines.all.at(node));
      world.machines.wipe(world.machines.all.at(node));
    }
  }
  void drain(Range numbers) {
    for (Index n = numbers.begin; n < numbers.end; ++n)
      world.ask("drain", world.machine(n).info.name);
    for (Index n = numbers.begin; n < numbers.end; ++n)
      world.run_until([&] { return world.leader().workers()[n]["state"] == "drained"; }, 60);
  }
  void stop(Range numbers) {
    for (Index n = numbers.begin; n < numbers.end; ++n) world.crash(world.machine(n));
  }
  void start(Range numbers) {
    for (Index n = numbers.begin; n < numbers.end; ++n) world.machines.start(world.machine(n));
  }

  World world;
  JobId job;
};

}  // namespace millrace::model
