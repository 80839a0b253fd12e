#include <gmock/gmock.h>

#include "cluster/leader/state/records.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

// Two workers of this release, and three of an earlier one.
struct Releases : testing::Test {
  void make_old() {
    for (Index i = 2; i < 5; ++i) {
      Machine& machine = world.machine(i);
      world.crash(machine);
      machine.info.build = "old";
      machine.info.assignment_version = 2;
      world.machines.start(machine);
    }
    world.run_for(60);
  }

  World world{5, 1};
};

TEST_F(Releases, AWorkerOfTheRarerBuildStillSaysWhatElseIsWrongWithIt) {
  make_old();
  world.machine(0).full_until = world.now + 100;
  world.run_for(20);
  const std::string note = world.leader().workers()[0].at("note");
  EXPECT_NE(note.find("its disk is full"), std::string::npos) << note;
  EXPECT_NE(note.find("differs from most"), std::string::npos) << note;
}

TEST_F(Releases, AJobThatOldWorkersCanReadRunsAndRestartsOnThem) {
  make_old();
  const JobId job = world.submit(small_case(3, 1'000'000));
  world.run_until([&] { return world.seen[job].saved_step > 0; }, 60);
  world.crash(world.machine(3));
  world.machines.start(world.machine(3));
  const Index shown = world.seen[job].step;
  world.run_until([&] { return world.seen[job].saved_step > shown; }, 60);
  EXPECT_EQ(world.status(job)["build"], "old");
}

TEST_F(Releases, ACaseOfALaterVersionGoesToTheFewerWorkersThatReadIt) {
  make_old();
  Case mixed = small_case(2, 20);
  mixed.solver.precision = Precision::mixed;
  const JobId job = world.submit(mixed);
  world.run_until(job, "finished", 60);
  EXPECT_NE(world.status(job)["build"], "old");
}

TEST_F(Releases, ASaveOfNewWorkersWaitsForNewWorkersAndSaysSo) {
  make_old();
  for (Index i = 2; i < 5; ++i) world.ask("drain", world.machine(i).info.name);
  Case settings = small_case(2, 1'000'000);
  settings.resources.min_workers = 2;
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].saved_step > 0; }, 60);
  for (Index i = 2; i < 5; ++i) world.ask("drain", world.machine(i).info.name, {{"undo", true}});
  world.ask("pause", job);
  world.run_until(job, "paused", 60);
  world.crash(world.machine(0));
  world.replace_leader(0);
  world.ask("resume", job);
  world.run_for(100);
  EXPECT_NE(world.status(job)["build"], "old");
  EXPECT_THAT(world.status(job)["reason"].dump(), HasSubstr("the coordinators' build"));

  world.machines.start(world.machine(0));
  const Index shown = world.seen[job].step;
  world.run_until([&] { return world.seen[job].step > shown; }, 60);
}

// A save waits for the batch before its own, and its workers may be started again meanwhile.
TEST_F(Releases, ASaveKeepsItsReleaseThoughItsWorkersGoBackToAnEarlierOne) {
  for (Index ticks = 0; ticks < 20; ++ticks) {
    World slow{2, 1};
    slow.longest_commit_seconds = 4;
    const JobId job = slow.submit(small_case(2, 1'000'000));
    slow.run_until([&] { return slow.seen[job].saved_step > 0; }, 60);
    for (Index i = 0; i < ticks; ++i) slow.tick();
    for (auto& [name, machine] : slow.machines.all) {
      slow.crash(machine);
      machine.info.build = "old";
      machine.info.assignment_version = 2;
      slow.machines.start(machine);
    }
    slow.run_for(60);
    EXPECT_NE(slow.status(job)["build"], "old") << ticks;
  }
}

// Earlier leaders take only version 2.
TEST_F(Releases, NoLeaderGivesWorkToALaterRelease) {
  EXPECT_NE(kAssignmentVersion, 2);
  for (auto& [name, machine] : world.machines.all) {
    world.crash(machine);
    ++machine.info.assignment_version;
    world.machines.start(machine);
  }
  world.run_for(60);
  EXPECT_EQ(world.ask("submit", "", world.submission(small_case(1, 20), "ada").body).status, 409);
}

TEST_F(Releases, AWaitingBranchThatAnEarlierReleaseAcceptedIsGivenItsConversion) {
  const JobId parent = world.submit(small_case(2, 20));
  world.run_until(parent, "finished", 60);
  const JobId ahead = world.submit(small_case(2, 1'000'000));
  Case child = small_case(2, 20);
  child.initial.kind = StartKind::job;
  child.initial.job = parent;
  Request waiting = world.submission(child, "ada");
  waiting.body["after"] = ahead;
  const JobId job = world.ask("submit", "", waiting.body).body.at("job");

  Bytes& stored = world.store.state.files.at("spec/" + job);
  const Bytes converted = stored;
  auto spec = leader::unpack<leader::JobSpec>(stored);
  spec.conversion.reset();
  stored = leader::pack(spec);
  world.replace_leader(0);
  world.run_for(10);
  EXPECT_EQ(stored, converted);
}

}  // namespace
}  // namespace millrace::model
