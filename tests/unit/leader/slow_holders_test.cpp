// Where saves go when some machines are slow.
#include <gmock/gmock.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

// A job with large shards on every worker, so that it cannot leave any.
struct Crowded {
  explicit Crowded(Index workers, Index racks = 0) : world(workers, 1, racks) {
    Case settings = small_case(workers, kEndless, 40);
    settings.grid = {6, 3, 128, 32 * workers, tanh_faces(128, 0)};
    settings.resources.layout = {1, workers};
    world.machines.seconds_per_cell = 0.25 * workers / settings.grid.points();
    job = world.submit(settings);
    world.run_for(30);
  }

  // Of the latest save.
  Index fragments_on(Index number) {
    const NodeName& name = world.machine(number).info.name;
    Index count = 0;
    for (const ShardRecord& shard : world.store.manifests.rbegin()->second.shards)
      count += std::ranges::count(shard.placement.holders, name);
    return count;
  }
  Json protection() { return world.status(job)["protection"]; }

  World world;
  JobId job;
};

TEST(SlowHolders, HoldNoFragmentsUntilTheyRecover) {
  Crowded run(64);
  const Json before = run.protection();
  const std::set<Index> slow{3, 4, 5, 6, 30, 50};
  for (const Index number : slow) run.world.machine(number).speed = 0.7;
  run.world.run_for(90);
  EXPECT_EQ(run.protection(), before);
  for (Index number = 0; number < 64; ++number)
    EXPECT_LE(run.fragments_on(number), slow.contains(number) ? 0 : 23) << number;

  for (const Index number : slow) run.world.machine(number).speed = 1;
  run.world.run_for(90);
  for (const Index number : slow) EXPECT_EQ(run.fragments_on(number), 20);
}

TEST(SlowHolders, AreRelievedOnlyOfWhatIsAsSafeWithoutThem) {
  for (const auto& [workers, racks] : {std::pair{8, 0}, {12, 2}, {24, 0}, {42, 21}, {60, 10}}) {
    Crowded run(workers, racks);
    const Json before = run.protection();
    const Index data =
        run.world.store.manifests.rbegin()->second.shards[0].placement.data_fragments;
    for (Index number = 0; number<workers; number += racks> 0 ? racks : 3)
      run.world.machine(number).speed = 0.7;
    run.world.run_for(90);
    EXPECT_EQ(run.protection(), before) << workers;
    for (const ShardRecord& shard : run.world.store.manifests.rbegin()->second.shards)
      EXPECT_EQ(shard.placement.data_fragments, data) << workers;
  }
}

TEST(SlowHolders, NewPlacesNeverHaveACommittedSaveSentAgain) {
  Crowded run(32);
  run.world.longest_commit_seconds = 1.5;
  const auto& solvers = run.world.machine(0).solvers;
  Placement placement = solvers.front().duty.placement;
  Index changes = 0;
  for (const double end = run.world.now + 400; run.world.now < end; run.world.tick()) {
    run.world.machine(7).speed = std::fmod(run.world.now, 120) < 60 ? 0.7 : 1;
    run.world.machine(23).speed = run.world.machine(7).speed;
    if (std::exchange(placement, solvers.front().duty.placement) == solvers.front().duty.placement)
      continue;
    ++changes;
    EXPECT_THAT(solvers.front().unprotected, testing::IsEmpty());
  }
  EXPECT_GT(changes, 3);
}

}  // namespace
}  // namespace millrace::model
