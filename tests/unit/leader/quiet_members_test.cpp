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

TEST(QuietMembers, TheSpareThatWillHaveTheRankFetchesItsShardMeanwhile) {
  Case settings = small_case(4, kEndless);
  World world(12, 1);
  settings.grid = {6, 3, 128, 256, tanh_faces(64, 0)};
  world.machines.counts_bytes = true;
  world.machines.seconds_per_cell /= 128;
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].saved_step > 0; }, 30);
  Machine& lost = world.machines.all.at(world.status(job)["nodes"][2]);
  lost.frozen_until = 1e9;
  world.run_for(4);
  std::vector<const Machine*> fetchers;
  for (const auto& [name, machine] : world.machines.all)
    if (machine.fetch_ahead) fetchers.push_back(&machine);
  ASSERT_EQ(fetchers.size(), 1);
  const ProtectTask task = *fetchers[0]->fetch_ahead;
  EXPECT_EQ(task.record.rank, Rank(2));
  EXPECT_FALSE(task.directory.contains(lost.info.name));
  world.run_for(4);
  EXPECT_EQ(world.status(job)["nodes"][2], fetchers[0]->info.name);
  EXPECT_EQ(world.status(job)["history"].back()["from_step"], task.dataset.step.value);
}

}  // namespace
}  // namespace millrace::model
