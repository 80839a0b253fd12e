#include <gtest/gtest.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

// A job with a step of a quarter of a second.
struct Timed {
  Timed(Index workers, Index spares, bool pinned = false) : world(workers + spares, 1) {
    Case settings = small_case(workers, 1'000'000, 200);
    settings.grid = {6, 3, 256, 384, tanh_faces(256, 0)};
    if (pinned) settings.resources.layout = {2, workers / 2};
    world.machines.seconds_per_cell = 0.25 * workers / settings.grid.points();
    world.run_for(20);
    job = world.submit(settings);
    world.run_for(20);
  }
  Timed(const Timed&) = delete;
  Timed& operator=(const Timed&) = delete;
  ~Timed() {
    if (!testing::Test::HasFailure()) return;
    for (const std::string& note : world.notes) fmt::print("{}\n", note);
  }
  Json status() { return world.status(job); }
  // Relative to the same number of machines of speed 1.
  double speed() { return 0.25 / status()["seconds_per_step"].get<double>(); }
  double seconds_until_named(const NodeName& node, const std::string& resource) {
    const double seconds = world.run_until([&] { return !status()["stragglers"].empty(); }, 120);
    EXPECT_EQ(status()["stragglers"].size(), 1);
    EXPECT_EQ(status()["stragglers"][0]["node"], node);
    EXPECT_EQ(status()["stragglers"][0]["resource"], resource);
    return seconds;
  }
  void expect_no_more_changes() {
    const Json attempt = status()["attempt"];
    world.replace_leader(2);
    world.run_for(900);
    EXPECT_EQ(status()["attempt"], attempt);
  }

  World world;
  JobId job;
};

TEST(Stragglers, ASlowProcessorIsNamedThenSwappedForASpareWithTheSameBits) {
  Timed run(8, 1);
  run.world.machine(3).speed = 1.0 / 3;
  run.world.run_for(18);
  EXPECT_EQ(run.world.leader().workers()[3]["slow"], "processor");
  EXPECT_GT(run.speed(), 0.99);
  EXPECT_EQ(run.status()["lineage"], 1);
  run.expect_no_more_changes();
}

TEST(Stragglers, SeveralSlowMachinesAreSwappedInOneMove) {
  Timed run(16, 4, true);
  for (const Index slow : {2, 7, 11}) run.world.machine(slow).speed = 0.5;
  run.world.run_for(70);
  EXPECT_GT(run.speed(), 0.99);
  EXPECT_EQ(run.status()["attempt"], 2);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Stragglers, ALaterJobStartsOnTheMachinesThatWereFastestEvenUnderAnotherLeader) {
  Timed run(8, 0, true);
  for (const Index slower : {0, 2, 3, 6}) run.world.machine(slower).speed = 0.8;
  run.world.run_for(100);
  run.world.ask("cancel", run.job);
  run.world.replace_leader(1);
  run.world.run_for(10);
  const JobId later = run.world.submit(small_case(4, 1000));
  run.world.run_until(later, "running", 30);
  EXPECT_EQ(run.world.status(later)["nodes"].get<std::set<NodeName>>(),
            (std::set<NodeName>{"w0001", "w0004", "w0005", "w0007"}));
}

TEST(Stragglers, APauseOfFiveSecondsMovesNothing) {
  Timed run(8, 2);
  run.world.machine(3).speed = 0.05;
  run.world.run_for(6);
  run.world.machine(3).speed = 1;
  run.world.run_for(900);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Stragglers, ASlowLinkIsNamedAndLeftOut) {
  Timed run(8, 0);
  run.world.machine(5).sending_seconds = 0.5;
  run.world.machine(4).sending_seconds = 0.2;  // held up by its neighbour
  EXPECT_LT(run.seconds_until_named("w0005", "network"), 30);
  run.world.machine(4).sending_seconds = 0;
  run.world.run_for(60);
  EXPECT_GT(run.speed(), 0.8);
  run.expect_no_more_changes();
}

TEST(Stragglers, ASlowLinkGetsASpareIfThereIsOneButNotForABriefJam) {
  Timed run(4, 3);
  run.world.machine(1).sending_seconds = 0.5;
  run.world.run_for(15);
  run.world.machine(1).sending_seconds = 0;
  run.world.run_for(60);
  EXPECT_EQ(run.status()["attempt"], 1);
  run.world.machine(1).sending_seconds = 0.5;
  run.world.run_for(70);
  EXPECT_GT(run.speed(), 0.99);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Stragglers, ALinkThatIsSlowWhicheverMachineHasTheRankCostsOneSwap) {
  Timed run(4, 3);
  while (run.world.now < 1800) {
    const Json nodes = run.status()["nodes"];
    for (auto& [name, machine] : run.world.machines.all)
      machine.sending_seconds = !nodes.empty() && nodes[0] == name ? 1 : 0;
    run.world.run_for(1);
  }
  EXPECT_EQ(run.status()["attempt"], 2);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Stragglers, ASlowDiskIsNamedAtTheNextSave) {
  Timed run(8, 0);
  run.world.machine(2).disk_seconds = 30;
  EXPECT_LT(run.seconds_until_named("w0002", "disk"), 60);
}

TEST(Stragglers, WithoutASpareAJobShrinksEvenly) {
  for (const Index workers : {4, 8, 16, 48}) {
    Timed run(workers, 0);
    run.world.machine(1).speed = 1.0 / 3;
    run.world.run_for(120);
    EXPECT_GE(run.speed(), 0.74) << workers;
    EXPECT_LT(run.status()["workers"], workers);
    EXPECT_TRUE(run.status()["stragglers"].empty());
    EXPECT_EQ(run.world.leader().workers()[1]["slow"], "processor");
    fmt::print("{} workers: {:.2f} with {}\n", workers, run.speed(), run.status()["layout"].dump());
    run.expect_no_more_changes();
  }
}

TEST(Stragglers, SpeedsSpreadOverTwofoldNeverChangeTheBits) {
  for (const Index workers : {4, 16, 48}) {
    Timed run(workers, 0);
    for (Index i = 0; i < workers; ++i)
      run.world.machine(i * 7 % workers).speed = 0.5 + 0.5 * i / (workers - 1);
    run.world.run_for(600);
    EXPECT_EQ(run.status()["attempt"], 1);
  }
}

TEST(Stragglers, MachinesThatWanderByTwofoldAreNeverNamed) {
  Timed run(48, 2);
  while (run.world.now < 3600) {
    for (auto& [name, machine] : run.world.machines.all)
      if (run.world.pick(4) != 0) machine.speed = run.world.pick(8) == 0 ? 0.5 : 1;
    run.world.run_for(3);
    ASSERT_TRUE(run.status()["stragglers"].empty());
  }
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Stragglers, APinnedLayoutNeverChanges) {
  Timed run(8, 0, true);
  run.world.machine(3).speed = 1.0 / 3;
  run.expect_no_more_changes();
  EXPECT_EQ(run.status()["stragglers"].size(), 1);
}

}  // namespace
}  // namespace millrace::model
