#include <gtest/gtest.h>

#include "cluster/leader/state/records.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

// Two workers of one build, and three of an earlier one.
struct Releases : testing::Test {
  void make_old() {
    for (Index i = 2; i < 5; ++i) {
      Machine& machine = world.machine(i);
      world.crash(machine);
      machine.info.build = "old";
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

TEST_F(Releases, AJobRunsAndRestartsOnTheCommonerBuild) {
  make_old();
  const JobId job = world.submit(small_case(3, 1'000'000));
  world.run_until([&] { return world.seen[job].saved_step > 0; }, 60);
  world.crash(world.machine(3));
  world.machines.start(world.machine(3));
  const Index shown = world.seen[job].step;
  world.run_until([&] { return world.seen[job].saved_step > shown; }, 60);
  EXPECT_EQ(world.status(job)["build"], "old");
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
