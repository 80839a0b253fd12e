// Faults that no one attempt can lay at the right door.
#include <gmock/gmock.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

constexpr double kForEver = 1e9;

// Without a save, so that a machine which is cut off does not give itself away by failing to read.
JobId start_pair(World& world) {
  JobId job = world.submit(small_case(2, kEndless, kEndless));
  world.run_until([&] { return world.seen[job].step > 5; }, 30);
  return job;
}

double seconds_to_go_on(World& world, const JobId& job) {
  return world.run_until(
      [&, step = world.seen[job].step] { return world.seen[job].step > step + 5; }, 600);
}

TEST(Blame, AWorkerThatIsCutOffIsLeftOutAfterTwoAttempts) {
  for (const Index rank : {0, 1}) {
    World world(10, 1);
    const JobId job = start_pair(world);
    world.machines.all.at(world.status(job)["nodes"][rank]).isolated_until = kForEver;
    seconds_to_go_on(world, job);
    EXPECT_LE(world.status(job)["attempt"], 3);
  }
}

TEST(Blame, SparesThatAreCutOffAreNotTriedInTurnBesideSoundOnes) {
  World world(8, 1);
  const JobId job = start_pair(world);
  for (const Index spare : {2, 3}) world.machine(spare).isolated_until = kForEver;
  world.crash(world.machine(0));
  seconds_to_go_on(world, job);
  EXPECT_LE(world.status(job)["attempt"], 5);
}

TEST(Blame, ASpareThatIsStillDoubtedIsTriedBeforeTheWorkerThatIsCutOff) {
  World world(3, 1);
  const JobId job = start_pair(world);
  for (Index turn = 0; turn < 8; ++turn) {
    world.machines.start(world.machine(2));
    world.run_for(2);
  }
  world.machine(1).isolated_until = kForEver;
  seconds_to_go_on(world, job);
  EXPECT_LE(world.status(job)["attempt"], 4);
}

// The job would like all three workers, but the one that waits keeps it from growing.
TEST(Blame, AJobThatMayNotGrowStillLeavesTheWorkerThatIsCutOff) {
  World world(6, 1);
  const JobId job = start_pair(world);
  Case other = small_case(3, kEndless);
  other.resources.min_workers = 3;
  world.run_until(world.submit(other), "running", 30);
  world.submit(other);
  world.ask("resize", job, {{"workers", 3}, {"min_workers", 2}});
  Machine& doubted = world.machine(5);
  for (Index turn = 0; turn < 8; ++turn) {
    world.machines.start(doubted);
    world.run_for(2);
  }
  Machines::cut(world.machine(0), world.machine(1), kForEver);
  seconds_to_go_on(world, job);
  EXPECT_LE(world.status(job)["attempt"], 4);
  EXPECT_EQ(world.status(job)["workers"], 2);
  EXPECT_THAT(world.status(job)["nodes"], testing::Contains(doubted.info.name));
}

// The job grows back whenever the doubt ends, and saves in between.
TEST(Blame, TheEndsOfABadLinkAreNotBlamedInTurn) {
  World world(4, 1);
  Case settings = small_case(4, kEndless);
  settings.resources.min_workers = 2;
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].step > 5; }, 30);
  Machines::cut(world.machine(0), world.machine(1), kForEver);
  world.run_for(600);
  std::set<std::string> blamed;
  for (const std::string& note : world.notes)
    if (const auto at = note.find("lost touch with"); at != std::string::npos)
      blamed.insert(note.substr(at));
  EXPECT_THAT(blamed, testing::SizeIs(1));
}

TEST(Blame, AJobThatPausesForLostMachinesNamesThemThoughOthersAreOnlyBusy) {
  for (const Index others : {0, 1}) {
    World world(2 + others, 1);
    Case settings = small_case(2, kEndless);
    settings.resources.min_workers = 2;
    const JobId job = world.submit(settings);
    world.run_for(5);
    if (others > 0) world.submit(small_case(1, kEndless));
    world.run_for(5);
    world.crash(world.machine(1));
    world.run_until(job, "paused", 60);
    EXPECT_THAT(world.status(job).value("reason", ""), testing::EndsWith("; w0001 is down"));
  }
}

TEST(Blame, TheMachineThatDamagedMessagesHaveInCommonIsNamedAndLeftOut) {
  Running running(2);
  World& world = running.world;
  const std::string faulty = running.status()["nodes"][2];
  const auto node = [&](const std::string& name) {
    for (const Json& entry : world.leader().workers())
      if (entry["name"] == name) return entry;
    return Json();
  };
  std::vector<std::string> senders;
  for (const Index rank : {0, 1}) {
    senders.push_back(running.status()["nodes"][rank]);
    SolverStatus& status = world.machines.all.at(faulty).solvers.front().report.status;
    status.phase = SolverPhase::broken;
    status.suspect = Rank(rank);
    status.by_damage = world.machines.all.at(faulty).has_news = true;
    running.seconds_to_step_again();
    world.run_for(60);
  }
  EXPECT_THAT(running.status()["nodes"], testing::Not(testing::Contains(faulty)));
  EXPECT_THAT(node(faulty).value("note", ""), testing::StartsWith("2 messages between it and "));
  EXPECT_EQ(node(faulty)["strikes"], 0);
  EXPECT_EQ(node(senders[0])["note"], "a message between it and " + faulty + " arrived damaged");

  world.ask("drain", faulty, {{"undo", true}});
  EXPECT_EQ(node(faulty)["note"], "");
  EXPECT_EQ(node(senders[0])["note"], "");
}

TEST(Blame, TroubleThatHasPassedDoesNotHideALaterStall) {
  Running running(1);
  World& world = running.world;
  Machine& member = running.rank(2);
  for (const SolverPhase phase : {SolverPhase::broken, SolverPhase::stepping}) {
    member.solvers.front().report.status.phase = phase;
    member.has_news = true;
    world.tick();
  }
  world.run_for(5);
  ASSERT_EQ(running.status()["attempt"], 1);
  member.solvers.front().team->done = true;  // so it never steps again
  running.seconds_to_step_again();
}

}  // namespace
}  // namespace millrace::model
