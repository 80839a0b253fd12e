#include <gmock/gmock.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

TEST(QuietMembers, SteppingResumesWithinEightSecondsOfASilentLoss) {
  for (const Index rank : {0, 2}) {
    Running run(1);
    run.rank(rank).frozen_until = 1e9;
    EXPECT_LT(run.seconds_to_step_again(), 8);
    EXPECT_EQ(run.status()["lineage"], 1);
  }
}

TEST(QuietMembers, FreezesOfFiveSecondsLoseNoStep) {
  Running run(1);
  for (Index turn = 0; turn < 8; ++turn) {
    run.rank(turn % 4).frozen_until = run.world.now + 5;
    run.world.run_for(7.25);
  }
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(QuietMembers, OneSignAloneIsNotEnough) {
  Running run(1);
  run.rank(1).mute_until = run.world.now + 8;
  run.world.run_for(12);
  run.rank(2).isolated_until = run.world.now + 8;
  run.world.run_for(12);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(QuietMembers, WithoutASpareAMemberHasLongerToReturn) {
  Running run(0);
  run.rank(1).frozen_until = run.world.now + 8;
  run.world.run_for(12);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(QuietMembers, LossesOfDifferentMachinesBringNoBackOff) {
  Running run(8, small_case(4, kEndless, 10'000));
  run.world.run_for(100);  // so that no attempt shows a new row
  for (Index loss = 0; loss < 6; ++loss) {
    run.rank(1 + loss % 3).frozen_until = 1e9;
    EXPECT_LT(run.seconds_to_step_again(), 8) << loss;
  }
}

TEST(QuietMembers, MembersThatFreezeTogetherNeedASpareEach) {
  Running run(1);
  run.rank(1).frozen_until = run.rank(2).frozen_until = run.world.now + 8;
  run.world.run_for(12);
  EXPECT_EQ(run.status()["attempt"], 1);
}

// A job on four workers that has saved shards which are worth fetching ahead.
struct Saved {
  explicit Saved(Index spares) : world(4 + spares, 1) {
    Case settings = small_case(4, kEndless, 100);
    settings.grid = {6, 3, 128, 256, tanh_faces(64, 0)};
    settings.resources.layout = {2, 2};
    world.machines.counts_bytes = true;
    world.machines.seconds_per_cell /= 128;
    job = world.submit(settings);
    world.run_until([&] { return world.seen[job].saved_step > 0; }, 60);
    world.run_for(2);
  }
  Json status() { return world.status(job); }
  Machine& rank(Index number) { return world.machines.all.at(status()["nodes"][number]); }
  std::vector<const Machine*> fetchers() {
    std::vector<const Machine*> found;
    for (const auto& [name, machine] : world.machines.all)
      if (machine.fetch_ahead) found.push_back(&machine);
    return found;
  }

  World world;
  JobId job;
};

TEST(QuietMembers, TheSpareThatWillHaveTheRankFetchesItsShardMeanwhile) {
  for (const std::vector<Index>& ranks : {std::vector<Index>{2}, {1, 2}}) {
    Saved run(8);
    const NodeName lost = run.rank(2).info.name;
    for (const Index rank : ranks) run.rank(rank).frozen_until = 1e9;
    run.world.run_for(4.5);
    std::map<NodeName, ProtectTask> tasks;
    for (const Machine* machine : run.fetchers()) tasks[machine->info.name] = *machine->fetch_ahead;
    EXPECT_LE(tasks.size(), ranks.size());
    run.world.run_for(3.5);
    const ProtectTask& task = tasks.at(run.rank(2).info.name);
    EXPECT_EQ(task.record.rank, Rank(2));
    EXPECT_FALSE(task.directory.contains(lost));
    EXPECT_EQ(run.status()["history"].back()["from_step"], task.dataset.step.value);
  }
}

TEST(QuietMembers, EveryShardOfAVanishedRackIsFetchedByTheSpareThatGetsIt) {
  Saved run(8);
  for (const Index rank : {0, 1, 2}) run.rank(rank).frozen_until = 1e9;
  run.world.run_for(4.5);
  std::map<Rank, NodeName> fetched;
  for (const Machine* machine : run.fetchers())
    fetched[machine->fetch_ahead->record.rank] = machine->info.name;
  EXPECT_EQ(run.fetchers().size(), 3);
  run.world.run_for(3.5);
  for (const Index rank : {0, 1, 2}) EXPECT_EQ(fetched[Rank(rank)], run.rank(rank).info.name);
}

TEST(QuietMembers, SoIsTheShardOfASlowMemberThatTheNextAttemptLeaves) {
  Saved run(0);
  const NodeName slow = run.rank(0).info.name;
  run.rank(0).speed = 0.25;
  run.world.run_until([&] { return !run.status()["stragglers"].empty(); }, 120);
  run.rank(2).frozen_until = 1e9;
  for (Index spare = 0; spare < 2; ++spare) run.world.machines.add();
  run.world.run_for(4.5);
  std::map<Rank, NodeName> fetched;
  for (const Machine* machine : run.fetchers())
    fetched[machine->fetch_ahead->record.rank] = machine->info.name;
  run.world.run_for(3.5);
  EXPECT_NE(run.rank(0).info.name, slow);
  for (const Index rank : {0, 2}) EXPECT_EQ(fetched[Rank(rank)], run.rank(rank).info.name);
}

TEST(QuietMembers, ASpareThatIsAboutToTakeOverStillCounts) {
  Saved run(1);
  const NodeName lost = run.rank(2).info.name;
  run.rank(2).frozen_until = 1e9;
  run.world.ask("drain", lost);
  run.world.run_for(7);
  EXPECT_EQ(run.status()["attempt"], 2);
  EXPECT_EQ(run.status()["workers"], 4);
}

TEST(QuietMembers, AWorkerThatCouldNotHoldTheRankIsNoSpare) {
  Saved run(0);
  run.world.machines.add().info.memory_bytes = 1 << 20;
  run.world.run_for(2);
  run.rank(1).frozen_until = run.world.now + 8;
  run.world.run_for(4);
  EXPECT_THAT(run.fetchers(), testing::IsEmpty());
  run.world.run_for(8);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(QuietMembers, WhatASpareHasFetchedDoesNotCostItThePlace) {
  Index fetches = 0;
  for (Index mebibytes = 40; mebibytes <= 200; mebibytes += 10) {
    Saved run(0);
    Machine& spare = run.world.machines.add();
    spare.info.disk_bytes = mebibytes << 20;
    run.world.run_for(2);
    run.rank(2).frozen_until = 1e9;
    run.world.run_for(4);
    if (!spare.fetch_ahead) continue;
    ++fetches;
    run.world.run_for(4);
    EXPECT_EQ(run.status()["state"], "running") << mebibytes;
    EXPECT_THAT(run.status()["nodes"], testing::Contains(spare.info.name)) << mebibytes;
  }
  EXPECT_GT(fetches, 2);
}

}  // namespace
}  // namespace millrace::model
