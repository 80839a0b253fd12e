// Orders that come at an awkward moment, or ask for something extreme.
#include <gtest/gtest.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

Reply amend(World& world, const JobId& job, const Case& settings) {
  return world.ask("amend", job, {{"settings", settings}});
}

// No machine has the memory for two pencils, and another layout gives other rows.
JobId start_without_room_to_share(World& world) {
  world.machines.spread = 0.1;
  const Case settings = small_case(4, kEndless, kEndless);
  for (auto& [name, machine] : world.machines.all) {
    machine.info.memory_bytes =
        3 * estimate(settings, *choose_layout(settings, 4, {}), {}).memory_bytes / 2;
    machine.speed = 0.2;
    world.machines.start(machine);
  }
  world.run_for(30);
  JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].step > 10; }, 30);
  return job;
}

TEST(AwkwardOrders, AnEndThatTheSolverHasJustPassedIsKept) {
  Running running(0, small_case(4, kEndless, 20));
  World& world = running.world;
  running.rank(0).mute_until = world.now + 3;
  world.run_for(2);
  const Index end = world.seen[running.job].step + 2;
  ASSERT_EQ(world.ask("extend", running.job, {{"steps", end}}).status, 200);
  world.run_until(running.job, "finished", 60);
  EXPECT_EQ(world.seen[running.job].step, end);
  EXPECT_EQ(world.seen[running.job].saved_step, end);
}

TEST(AwkwardOrders, AJobThatIsExtendedDuringTheSaveAtWhichItConvergedEndsThere) {
  Case settings = small_case(4, kEndless, 40);
  settings.time.until_converged = 0.01;
  Running running(0, settings);
  World& world = running.world;
  Machine& first = running.rank(0);
  world.run_until([&] { return world.seen[running.job].step >= 38; }, 30);
  first.mute_until = world.now + 10;
  Solver& solver = first.solvers.front();
  world.run_until([&] { return !solver.report.notices.empty(); }, 5);
  solver.team->done = solver.report.notices[0].last = solver.report.notices[0].finished = true;
  ASSERT_EQ(world.ask("extend", running.job, {{"steps", 2 * kEndless}}).status, 200);
  first.mute_until = 0;
  world.run_until(running.job, "finished", 30);
  EXPECT_EQ(world.seen[running.job].step, 40);
}

TEST(AwkwardOrders, ANewRealisationThatIsAllowedDuringATrialFollowsIt) {
  World world(4, 1);
  const JobId job = start_without_room_to_share(world);
  world.crash(world.machine(3));
  world.run_until([&] { return world.status(job)["attempt"] == 2; }, 30);
  const Index shown = world.seen[job].step;
  world.ask("resume", job, {{"new_realisation", true}});
  world.run_until([&] { return world.seen[job].step > shown; }, 60);
  EXPECT_EQ(world.status(job)["breaks"].size(), 1);
}

TEST(AwkwardOrders, ANewRealisationIsAllowedOnlyForTheStepsThatWereInDoubt) {
  World world(4, 1);
  const JobId job = start_without_room_to_share(world);
  world.crash(world.machine(3));
  world.run_until(job, "recovering", 5);
  world.ask("resume", job, {{"new_realisation", true}});
  world.machines.start(world.machine(3));
  world.run_until([&] { return world.seen[job].step > 20; }, 60);
  world.crash(world.machine(3));
  world.run_for(60);
  EXPECT_EQ(world.seen[job].state, "paused");
  EXPECT_TRUE(world.status(job)["breaks"].empty());
}

TEST(AwkwardOrders, AmendedOutputSparesTheStepsThatWereShownBeforeACrash) {
  for (const std::string moment : {"before the crash", "while it waits", "as it catches up"}) {
    SCOPED_TRACE(moment);
    Case settings = small_case(4, kEndless, kEndless);
    settings.resources.layout = {1, 4};
    settings.output.probes = {{0, 0, 0}};
    Running running(0, settings);
    World& world = running.world;
    Machine& lost = running.rank(3);
    const auto turn_off_if = [&](const std::string& now) {
      if (now != moment) return;
      settings.output.probes.clear();
      ASSERT_EQ(amend(world, running.job, settings).status, 200);
      ASSERT_EQ(world.ask("extend", running.job, {{"steps", 100}}).status, 200);
    };
    const Index shown = world.seen[running.job].step;
    world.machines.stop(lost);
    turn_off_if("before the crash");
    world.run_until(running.job, "recovering", 30);
    turn_off_if("while it waits");
    world.replace_leader(1);
    world.machines.start(lost);
    world.run_until(running.job, "running", 30);
    turn_off_if("as it catches up");
    world.run_until(running.job, "finished", 120);
    const Json records = world.ask("hold", running.job).body["records"];
    ASSERT_FALSE(records.empty());
    EXPECT_GE(records.back()["step"], shown);
    EXPECT_LT(records.back()["step"], shown + 10);
  }
}

TEST(AwkwardOrders, AnAmendedMinimumHoldsForACaseThatNamesNoCount) {
  World world(4, 1);
  Case settings = small_case(4, kEndless);
  settings.resources.workers.reset();
  const JobId job = world.submit(settings);
  world.run_until(job, "running", 10);
  settings.resources.min_workers = 5;
  EXPECT_EQ(amend(world, job, settings).status, 409);
  settings.resources.min_workers = 3;
  ASSERT_EQ(amend(world, job, settings).status, 200);
  world.run_until([&] { return world.status(job)["workers"] == 3; }, 30);
}

// With so many jobs, rounds of scheduling are several ticks apart.
TEST(AwkwardOrders, FollowersStartFromAParentThatIsDeletedAsSoonAsItHasFinished) {
  for (const bool leader_dies : {false, true}) {
    World world(1, 1);
    world.tick_seconds = 0.002;
    world.machines.seconds_per_cell /= 10;
    const JobId parent = world.submit(small_case(1, 5));
    world.ask("pause", parent);
    Case child = small_case(1, kEndless);
    child.initial = {.kind = StartKind::job, .job = parent};
    for (Index count = 0; count < 300; ++count) {
      Request request = world.submission(child, "ada");
      request.body["after"] = parent;
      world.send(request);
    }
    world.ask("resume", parent);
    world.run_until(parent, "finished", 30);
    if (leader_dies) world.longest_commit_seconds = 0.2;
    world.send({"ada", false, "delete", parent, Json::object()});
    world.run_until(parent, "deleted", 30);
    if (leader_dies) world.replace_leader(0);
    world.tick_seconds = 0.25;
    world.run_for(10);
    ASSERT_EQ(world.seen.size(), 301);
    for (const auto& [job, seen] : world.seen) ASSERT_NE(seen.state, "failed") << "job " << job;
  }
}

}  // namespace
}  // namespace millrace::model
