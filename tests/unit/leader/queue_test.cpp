#include <gtest/gtest.h>

#include <cmath>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

TEST(Queue, ALightUserGoesBeforeAHeavyUsersBacklog) {
  World world(4, 1);
  for (Index job = 0; job < 20; ++job) world.submit(small_case(2, 200), "heavy");
  const JobId light = world.submit(small_case(2, 200), "light");
  world.run_for(1);
  EXPECT_EQ(world.status(light)["reason"], "waiting for 2 free workers");
  EXPECT_LT(world.run_until(light, "running", 600), 55);
  const Json usage = world.leader().usage();
  EXPECT_NEAR(usage[0]["machine_hours"].get<double>() * 3600, 4 * 51, 12);
  EXPECT_EQ(usage[0]["jobs"], 20);
}

TEST(Queue, SmallJobsFillTheGapButGiveItBackWithoutLosingSteps) {
  World world(4, 1);
  const JobId first = world.submit(small_case(2, 200), "ada");
  const JobId large = world.submit(small_case(4, 40), "bo");
  const JobId small = world.submit(small_case(2, 2000), "cy");
  EXPECT_LT(world.run_until(small, "running", 10), 3);
  world.replace_leader(1);
  world.run_until(first, "finished", 60);
  EXPECT_LT(world.run_until(large, "running", 60), 4);
  EXPECT_EQ(world.seen[small].state, "queued");
  EXPECT_EQ(world.seen[small].saved_step, world.seen[small].step);
  world.run_until(small, "finished", 600);
  EXPECT_EQ(world.status(small)["lineage"], 1);
}

TEST(Queue, ALargeJobWithAPrimeCountLeavesASpareAndUsesIt) {
  World world(17, 1);
  Case settings = small_case(17, 1'000'000);
  settings.grid = {6, 3, 512, 512, tanh_faces(256, 0)};
  world.machines.seconds_per_cell = 4.0 / settings.grid.points();
  const JobId job = world.submit(settings);
  world.run_for(60);
  EXPECT_EQ(world.status(job)["workers"], 16);
  EXPECT_EQ(world.status(job)["wanted_workers"], 17);
  EXPECT_TRUE(world.status(job)["warnings"].empty());
  world.crash(world.machine(3));
  world.run_for(60);
  EXPECT_EQ(world.status(job)["attempt"], 2);
  EXPECT_EQ(world.status(job)["lineage"], 1);
}

TEST(Queue, AJobThatHasStartedAgainKeepsNoOtherWorkersReserved) {
  World world(4, 1);
  const JobId first = world.submit(small_case(2, 1000));
  world.run_for(5);
  world.ask("resize", first, {{"workers", 1}});
  EXPECT_LT(world.run_until(world.submit(small_case(3, 1000)), "running", 30), 4);
}

TEST(Queue, AHeavyUsersLargeJobOutwaitsAnEndlessStreamOfNewcomers) {
  World world(4, 1);
  world.run_until(world.submit(small_case(4, 400), "heavy"), "finished", 200);
  Index users = 0;
  const auto newcomer = [&] {
    world.submit(small_case(1, 60 + world.pick(60)), fmt::format("user{}", ++users));
  };
  for (Index job = 0; job < 8; ++job) newcomer();
  const JobId large = world.submit(small_case(4, 40), "heavy");
  while (world.seen[large].state != "finished") {
    ASSERT_LT(users, 200);
    newcomer();
    world.run_for(5);
  }
}

// Busy is the share of healthy workers that hold a rank, over the time for which a job is waiting.
TEST(Queue, FortyUsersKeepTheClusterBusyWhileWorkersAndLeadersFail) {
  constexpr Index kWorkers = 32;
  World world(kWorkers, 1);
  world.tick_seconds = 0.5;
  world.longest_commit_seconds = world.longest_message_seconds = 0.1;
  // The load has its own generator, so that it is the same for any policy. --gtest_random_seed
  // gives another.
  std::mt19937_64 load(GTEST_FLAG_GET(random_seed));
  const auto heavy_tailed = [&](double least, double most) {
    const double uniform = static_cast<double>(load() % 10'000 + 1) / 10'000;
    return static_cast<Index>(std::min(least / std::pow(uniform, 0.9), most));
  };
  Index submitted = 0, finished = 0;
  double busy = 0, healthy = 0;
  Machine* lost = nullptr;
  for (Index second = 0; finished < 200; ++second) {
    ASSERT_LT(second, 20'000);
    if (submitted < 200 && load() % 2 == 0) {
      const auto user = submitted++ % 5 == 0 ? submitted / 5 : static_cast<Index>(load() % 3);
      const Index workers = heavy_tailed(1, 24);
      world.send(world.submission(small_case(workers, heavy_tailed(80, 1200), 200),
                                  fmt::format("user{}", user)));
    }
    if (second % 300 == 150) world.replace_leader(2);
    if (second % 60 == 10) world.crash(*(lost = &world.machine(world.pick(kWorkers))));
    if (second % 60 == 40) world.machines.start(*lost);
    world.run_for(1);

    bool waiting = false;
    finished = 0;
    for (const auto& [job, seen] : world.seen) {
      waiting |= seen.state == "queued" || seen.state == "paused";
      if (seen.state == "finished") ++finished;
    }
    for (const auto& [name, machine] : world.machines.all) {
      if (waiting && machine.up) ++healthy;
      if (waiting && !machine.solvers.empty()) ++busy;
    }
  }
  EXPECT_EQ(world.leader().queue().size(), 200);
  EXPECT_EQ(world.leader().usage().size(), 40);
  EXPECT_GE(busy / healthy, 0.85);

  std::array<double, 2> waited{}, jobs{};  // of the three heavy users, and of the others
  for (const Json& job : world.leader().queue()) {
    const bool light = std::stoi(job["user"].get<std::string>().substr(4)) >= 3;
    waited[light] += job["started"].get<double>() - job["submitted"].get<double>();
    ++jobs[light];
  }
  EXPECT_LT(waited[1] / jobs[1], waited[0] / jobs[0] / 3);
  fmt::print("{:.1f}% busy; done in {:.0f} s; heavy users waited {:.0f} s, others {:.0f} s\n",
             100 * busy / healthy, world.now, waited[0] / jobs[0], waited[1] / jobs[1]);
}

}  // namespace
}  // namespace millrace::model
