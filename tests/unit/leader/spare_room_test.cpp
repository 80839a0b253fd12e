// A worker holds more than its even share only to keep the protection that a job has had, and only
// in room that it can spare.
#include <gmock/gmock.h>

#include "leader/weak_saves.hpp"
#include "leader/wide_job.hpp"

namespace millrace::model {
namespace {

Index most_fragments_on_a_worker(const Manifest& manifest) {
  std::map<NodeName, Index> held;
  Index most = 0;
  for (const ShardRecord& shard : manifest.shards)
    for (const NodeName& holder : shard.placement.holders) most = std::max(most, ++held[holder]);
  return most;
}

// The counts of data fragments with which the last save has ever been sent. A whole copy has 0.
std::set<Index> codes_written(const WideJob& run) {
  std::set<Index> codes;
  for (const auto& [node, copy] : run.world.store.written.at(run.manifest().id))
    codes.insert(copy.data_fragments);
  return codes;
}

void add(WideJob& run, Index count, const std::string& rack) {
  for (Index more = 0; more < count; ++more) run.world.machines.add().info.rack = rack;
}

void expect_new_saves_to_survive(WideJob& run, Index racks) {
  const Index saved = run.world.seen[run.job].saved_step;
  run.world.run_for(30);
  EXPECT_GT(run.world.seen[run.job].saved_step, saved);
  EXPECT_EQ(run.protection()["racks"], racks);
  EXPECT_TRUE(run.fallbacks().empty());
}

TEST(SpareRoom, SmallRacksHoldAboutTheirShare) {
  WideJob run("aaaaaaabbbbbbbccddeeff", 20);
  run.world.replace_leader(1);
  run.world.run_for(60);
  EXPECT_LE(most_fragments_on_a_worker(run.manifest()), kNarrowCode.fragments() * 3 / 2);
}

TEST(SpareRoom, NoneIsTakenForARackThatTheJobNeverSurvived) {
  WideJob run(28, 4, 10, 4);
  run.world.run_for(60);
  EXPECT_EQ(run.manifest().shards[0].placement.data_fragments, kWideCode.data);
}

TEST(SpareRoom, NothingIsCodedAnewOntoTheDisksWithoutSpareRoom) {
  for (const auto& [cramped, workers] : {std::pair(9, 5), {3, 6}}) {
    WideJob run(24, 4);
    fill_disks(run.world, {0, cramped});
    run.stop({20, 24});
    run.world.run_for(60);
    EXPECT_EQ(run.protection()["workers"], workers);
    EXPECT_EQ(run.manifest().shards[0].placement.data_fragments == kWideCode.data, cramped == 9);
    for (Index n = 0; n < cramped; ++n)
      for (const CopyId& copy : run.world.machine(n).disk)
        ASSERT_NE(copy.data_fragments, kWidenedCode.data) << cramped;
    EXPECT_EQ(run.world.ask("remove", "w0023").status, 200);
  }
}

TEST(SpareRoom, AJobThatGoesOnAfterADrainKeepsItsSecondRack) {
  for (const bool is_gone : {false, true}) {
    WideJob run(25, 4, 10, 5);
    run.drain({24, 25});
    if (is_gone) {
      run.stop({24, 25});
      run.world.replace_leader(1);
      run.world.run_for(30);
    }
    run.world.ask("extend", run.job, {{"steps", 30}});
    expect_new_saves_to_survive(run, 2);
  }
}

TEST(SpareRoom, SavesKeepTheSecondRackThatHangsOnADrainedWorker) {
  for (const bool is_full : {false, true}) {
    WideJob run(25, 4, kEndless, 5);
    if (is_full)
      run.world.machine(24).full_until = kForEver;
    else
      run.world.ask("pause", run.job);
    run.world.watchers.emplace_back([&](bool /*is_shown*/) {
      const auto points = progress_of(run.world.store, run.job)->save_points();
      require(std::ranges::any_of(points, [](auto& point) { return point.protection->racks == 2; }),
              "no save that is kept survives two racks");
    });
    run.world.run_for(20);
    run.world.ask("drain", "w0024");
    run.world.run_for(30);
    run.world.ask("resume", run.job);
    expect_new_saves_to_survive(run, 2);
  }
}

TEST(SpareRoom, ADrainAfterUnevenGrowthCostsNoRack) {
  for (const auto& [racks, more, drained] :
       {std::tuple("aabbccddeeff", 3, Range{2, 3}), {"aaaaabbbbbcccccdddddeeeee", 12, {5, 15}}}) {
    WideJob run(racks, 8);
    add(run, more, "a");
    run.world.run_for(30);
    run.drain(drained);
    run.stop(drained);
    run.world.run_for(30);
    EXPECT_EQ(run.protection()["racks"], 2) << racks;
  }
}

TEST(SpareRoom, ADrainAfterUnevenGrowthWaitsIfTheOtherRacksAreTooFew) {
  WideJob run("aabbccddeeff", 8);
  add(run, 3, "a");
  run.world.run_for(30);
  for (Index n = 4; n < 12; ++n) run.world.ask("drain", run.world.machine(n).info.name);
  run.world.run_for(60);
  EXPECT_EQ(run.protection()["racks"], 2);
  EXPECT_THAT(run.world.leader().workers().dump(), testing::HasSubstr("draining"));
}

TEST(SpareRoom, SavesAfterADrainHaveFewerDataFragmentsIfTheSecondRackTakesThat) {
  for (const auto& [racks, drained] : {std::pair("aabbccddeeff", Range{2, 3}),
                                       {"aaaaaaaabbbbbbbbccccccccddddddddeeeeeeee", {8, 24}}}) {
    WideJob run(racks, 4, kEndless);
    const Json before = run.protection();
    ASSERT_EQ(before["racks"], 2);
    run.world.ask("pause", run.job);
    run.world.run_until(run.job, "paused", 30);
    run.drain(drained);
    run.stop(drained);
    run.world.ask("resume", run.job);
    expect_new_saves_to_survive(run, 2);
    EXPECT_EQ(run.protection(), before);
  }
}

TEST(SpareRoom, ASaveAtRestRegainsItsSecondRackOnceALostWorkerIsRemoved) {
  WideJob run("aabbccddeeff", 4, kEndless);
  run.stop({11, 12});
  run.world.run_for(20);
  run.world.ask("pause", run.job);
  run.world.run_for(30);
  run.world.ask("drain", "w0011");
  run.world.run_until([&] { return run.fallbacks().empty(); }, 60);
  EXPECT_EQ(run.protection()["racks"], 2);
  EXPECT_EQ(run.world.ask("remove", "w0011").status, 200);
}

TEST(SpareRoom, TheTwentyFourthWorkerCostsNoRack) {
  WideJob run("aaaaaaabbbcccdddeeeffgg", 4, kEndless);
  ASSERT_EQ(run.protection()["racks"], 2);
  add(run, 1, "a");
  expect_new_saves_to_survive(run, 2);
  EXPECT_EQ(run.protection()["workers"], 6);
  EXPECT_EQ(run.manifest().shards[0].placement.data_fragments, kWidenedCode.data);
}

TEST(SpareRoom, ARackThatGrowsTenfoldCostsNoRack) {
  WideJob run(25, 8, kEndless, 5);
  add(run, 45, run.world.machine(0).info.rack);
  expect_new_saves_to_survive(run, 2);
}

TEST(SpareRoom, UnevenGrowthOnDisksOverHalfFullCostsNoRack) {
  WideJob run(25, 8, kEndless, 5);
  fill_disks(run.world, {0, 25}, 3);
  ASSERT_EQ(run.protection()["racks"], 2);
  add(run, 15, run.world.machine(0).info.rack);
  expect_new_saves_to_survive(run, 2);
}

TEST(SpareRoom, WithoutAnySavesHaveEvenSharesAndTheSaferOneStaysUntilThereIsSome) {
  for (const bool is_full_first : {false, true}) {
    WideJob run(25, 8, kEndless, 5);
    if (is_full_first) fill_disks(run.world, {0, 25});
    add(run, 15, run.world.machine(0).info.rack);
    run.world.run_for(10);
    fill_disks(run.world, {0, 25});
    run.world.replace_leader(1);
    const Index saved = run.world.seen[run.job].saved_step;
    run.world.run_for(60);
    EXPECT_GT(run.world.seen[run.job].saved_step, saved);
    EXPECT_EQ(run.protection()["racks"], 1);
    ASSERT_EQ(run.fallbacks().size(), 1);
    EXPECT_EQ(run.fallbacks()[0].protection->racks, 2);
    EXPECT_THAT(run.world.status(run.job)["warnings"].dump(),
                testing::HasSubstr("should survive the loss of 2 racks, but there is no room"));
    fill_disks(run.world, {0, 25}, 0);
    expect_new_saves_to_survive(run, 2);
    EXPECT_THAT(run.world.status(run.job)["warnings"].dump(),
                testing::Not(testing::HasSubstr("no room")));
  }
}

TEST(SpareRoom, RepairsRegainTheRacksThatOnlyItGives) {
  WideJob run(25, 8, 10, 5);
  add(run, 45, run.world.machine(0).info.rack);
  for (Index n = 1; n < 25; n += 5) run.stop({n, n + 2});
  run.world.run_for(60);
  EXPECT_EQ(run.protection()["racks"], 2);
  for (Index n = 3; n < 25; n += 5) run.stop({n, n + 1});
  run.world.run_for(60);
  ASSERT_EQ(run.protection()["racks"], 1);
  for (auto& [name, machine] : run.world.machines.all) {
    if (machine.up) continue;
    run.world.machines.wipe(machine);
    run.world.machines.start(machine);
  }
  run.world.run_until([&] { return run.protection()["racks"] == 2; }, 120);
}

TEST(SpareRoom, JoinsGoOnAndKeepTheirSecondRackAfterADrain) {
  World world(25, 1, 5);
  Case settings = small_case(1, kEndless, 40);
  settings.output.probes = {{1, 0, 1}};
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.store.kept.size() == 4; }, 90);
  const DatasetId first = *world.store.kept.begin();
  world.ask("drain", "w0024");
  world.run_until([&] { return !world.store.kept.contains(first); }, 200);
  EXPECT_EQ(world.status(job)["protection"]["racks"], 2);
}

TEST(SpareRoom, AFallbackForASecondRackGoesBeforeASaveFillsTheDisks) {
  WideJob run(12, 4, kEndless, 6);
  for (auto& [name, machine] : run.world.machines.all) leave_room(machine, 1000);
  run.stop({11, 12});
  expect_new_saves_to_survive(run, 1);
}

TEST(SpareRoom, ADrainWaitsForTheRackOfAFallbackThatWentForRoom) {
  WideJob run(25, 4, kEndless, 5);
  for (auto& [name, machine] : run.world.machines.all) leave_room(machine, 1000);
  run.world.machine(24).full_until = kForEver;
  run.world.ask("drain", "w0024");
  run.world.run_for(20);
  run.world.replace_leader(1);
  run.world.run_for(20);
  expect_new_saves_to_survive(run, 1);
  const Json worker = run.world.leader().workers()[24];
  EXPECT_EQ(worker["state"], "draining");
  EXPECT_THAT(worker.value("note", ""), testing::HasSubstr("2 racks"));
  for (auto& [name, machine] : run.world.machines.all) machine.foreign_bytes = 0;
  run.drain({24, 25});
  run.stop({24, 25});
  expect_new_saves_to_survive(run, 2);
}

TEST(SpareRoom, ADrainThatBeginsAfterThatFallbackHasGoneWaitsToo) {
  WideJob run(25, 4, kEndless, 5);
  for (auto& [name, machine] : run.world.machines.all) leave_room(machine, 1000);
  run.stop({23, 24});
  expect_new_saves_to_survive(run, 1);
  run.world.ask("drain", "w0024");
  run.world.run_for(20);
  if (run.world.leader().workers()[24]["state"] == "drained") run.stop({24, 25});
  run.start({23, 24});
  expect_new_saves_to_survive(run, 2);
}

TEST(SpareRoom, AWorkerThatIsDrainedStaysSoWhenAFallbackGoesForRoom) {
  WideJob run("aaaaabbbbbbcccccdddddeeeee", 8);
  run.drain({5, 6});
  run.stop({25, 26});
  run.world.ask("extend", run.job, {{"steps", kEndless}});
  run.world.run_until([&] { return run.world.seen[run.job].step > 10; }, 10);
  for (auto& [name, machine] : run.world.machines.all) leave_room(machine, 1000);
  for (const double end = run.world.now + 20; run.world.now < end; run.world.tick())
    ASSERT_EQ(run.world.leader().workers()[5]["state"], "drained");
  EXPECT_GT(progress_of(run.world.store, run.job)->owed.racks, 1);
}

TEST(SpareRoom, ADrainThatMakesALargeClusterSmallWaitsIfTheOtherRacksAreTooFew) {
  for (const Index steps : {Index{10}, kEndless}) {
    WideJob wide(24, 4, steps, 8);
    const Index racks = wide.protection()["racks"];
    ASSERT_GE(racks, 2);
    for (Index n = 0; n < 24; ++n)
      if (n % 8 >= 2) wide.world.ask("drain", wide.world.machine(n).info.name);
    wide.world.run_for(120);
    for (Index n = 0; n < 24; ++n)
      if (wide.world.leader().workers()[n]["state"] == "drained") wide.stop({n, n + 1});
    wide.world.run_for(30);
    EXPECT_GE(wide.protection()["racks"], std::min<Index>(racks, 3)) << steps;
  }
}

TEST(SpareRoom, OnTightDisksSavesSurviveSixWorkersInAboutTheRoomThatWasPlanned) {
  for (const auto& [racks, off] :
       {std::pair("aaaaaaaaaaaabbbbbbbbbbbb", 0), {"aaaaaaaaaabbbbbbbbccccccc", 1}}) {
    WideJob run(racks, 4, kEndless);
    for (auto& [name, machine] : run.world.machines.all) leave_room(machine, 1000);
    run.stop({24, 24 + off});
    expect_new_saves_to_survive(run, 1);
    run.world.ask("pause", run.job);
    run.world.run_until(run.job, "paused", 30);
    for (const Index end : {23, 24}) {
      run.stop({23, end});
      run.world.run_for(30);
      EXPECT_EQ(run.protection()["text"], "survives the loss of any 6 workers, or of any one rack");
      EXPECT_LT(storage_factor(run.manifest().shards[0].placement), 2.5);
    }
  }
}

// The fragments of each code that it tried would stay, in the room that the last one needs.
TEST(SpareRoom, TightDisksThatAllFillForAMomentGetASaveInOneCode) {
  for (const double seconds_for_each : {0.05, 0.5}) {
    WideJob run("aaaaaaaaaabbbbbbbbccccccc", 4, kEndless);
    World& world = run.world;
    for (auto& [name, machine] : world.machines.all) leave_room(machine, 1000);
    world.run_for(2);
    for (Index n = 0; n < 25; ++n)
      world.machine(n).full_until = world.now + 3 + seconds_for_each * static_cast<double>(n);
    world.ask("pause", run.job);
    world.run_until(run.job, "paused", 30);
    EXPECT_EQ(world.status(run.job)["attempt"], 1);
    EXPECT_EQ(world.seen[run.job].saved_step, world.seen[run.job].step);
    EXPECT_THAT(codes_written(run), testing::ElementsAre(0, kWideCode.data)) << seconds_for_each;
  }
}

TEST(SpareRoom, TightDisksThatEmptySlowlyGetASaveInOneCode) {
  WideJob run("aaaaaaaaaabbbbbbbbccccccc", 4, kEndless);
  World& world = run.world;
  for (auto& [name, machine] : world.machines.all) leave_room(machine, 1000);
  world.run_for(2);
  for (Index n = 0; n < 25; ++n)
    world.machine(n).full_until = world.now + 3 + (n < 4 ? 0 : 1.5 * static_cast<double>(n));
  world.ask("pause", run.job);
  world.run_until(run.job, "paused", 60);
  EXPECT_THAT(codes_written(run), testing::ElementsAre(0, kWideCode.data));
}

TEST(SpareRoom, ASaveThatLosesAHolderKeepsTheFragmentsThatItHasSent) {
  WideJob run(30, 4, kEndless);
  Machine& holder = run.world.machines.all.at(run.manifest().shards[0].placement.holders[0]);
  holder.hides_fullness = holder.takes_only_records = true;
  run.world.ask("pause", run.job);
  run.world.run_until(run.job, "paused", 30);
  EXPECT_EQ(run.protection()["workers"], 6);
  EXPECT_EQ(run.world.store.written.at(run.manifest().id).size(), 4 * (1 + kWideCode.fragments()));
}

// Among so many workers, the leader chooses those that take copies only every few ticks.
TEST(SpareRoom, ASaveOutlastsHoldersThatStopOneAfterAnotherInAHugeCluster) {
  WideJob run(3000, 4, kEndless);
  World& world = run.world;
  const Placement placement = run.manifest().shards[0].placement;
  const Index term = world.term();
  for (auto& [name, machine] : world.machines.all) machine.protect_seconds = 5;
  world.ask("pause", run.job);
  world.run_for(1);
  for (const NodeName& holder : placement.holders) {
    world.crash(world.machines.all.at(holder));
    world.tick();
  }
  world.run_until(run.job, "paused", 60);
  EXPECT_EQ(world.term(), term);
  EXPECT_EQ(run.protection()["workers"], 6);
}

TEST(SpareRoom, ASaveOnTightDisksDoesNotWaitForEverForOneThatStaysFull) {
  WideJob run(25, 4, kEndless, 5);
  for (auto& [name, machine] : run.world.machines.all) leave_room(machine, 1000);
  run.world.machines.all.at(run.manifest().shards[0].placement.holders[10]).full_until = kForEver;
  run.world.ask("pause", run.job);
  run.world.run_until(run.job, "paused", 30);
  EXPECT_EQ(run.world.seen[run.job].saved_step, run.world.seen[run.job].step);
  EXPECT_EQ(run.protection()["workers"], 6);
}

TEST(SpareRoom, NoExtendedJobWaitsForRoomThatOnlyASecondRackTakes) {
  WideJob run(12, 4, 10, 6);
  run.stop({11, 12});
  run.world.run_for(20);
  run.world.ask("extend", run.job, {{"steps", 20}});
  run.world.run_for(20);
  ASSERT_EQ(run.fallbacks().size(), 1);
  run.world.watchers.emplace_back([&](bool /*is_shown*/) {
    const bool has_two = std::ranges::count(run.fallbacks(), Step(10),
                                            [](const auto& point) { return point.row.step; }) > 0;
    for (auto& [name, machine] : run.world.machines.all) {
      leave_room(machine, has_two ? 1 : machine.info.disk_bytes / 2);
      machine.stored_bytes = machine.foreign_bytes;
    }
  });
  run.world.run_for(10);
  ASSERT_EQ(run.world.ask("extend", run.job, {{"steps", 30}}).status, 200);
  run.world.run_until([&] { return run.world.seen[run.job].saved_step == 30; }, 30);
}

// It goes only if the job then fits.
TEST(SpareRoom, NoJobWaitsForRoomThatOnlyAnothersSecondRackTakes) {
  Case settings = small_case(11, 10);
  settings.grid.nx *= 3;
  const Index need = estimate(settings, choose_layout(settings, 11, {}).value(), {}).disk_bytes;
  for (const bool fits : {true, false}) {
    World world(12, 1, 6);
    world.machines.counts_bytes = true;
    const JobId job = world.submit(small_case(11, 10));
    world.run_until(job, "finished", 60);
    world.run_for(15);
    const Index one_save = world.machines.used_on(world.machine(5));
    world.crash(world.machine(11));
    world.run_for(20);
    world.ask("extend", job, {{"steps", 20}});
    world.run_until([&] { return world.seen[job].saved_step == 20; }, 30);
    world.run_for(60);
    for (auto& [name, machine] : world.machines.all)
      leave_room(machine, world.machines.used_on(machine) + need - (fits ? 1 : 3 * one_save / 2));
    world.run_for(10);
    ASSERT_EQ(progress_of(world.store, job)->fallbacks.size(), 1);
    const JobId other = world.submit(settings, "bo");
    world.run_for(5);
    ASSERT_EQ(world.seen[other].state, "queued");
    world.run_for(55);
    EXPECT_EQ(world.seen[other].state, fits ? "finished" : "queued");
    EXPECT_EQ(progress_of(world.store, job)->fallbacks.empty(), fits);
  }
}

}  // namespace
}  // namespace millrace::model
