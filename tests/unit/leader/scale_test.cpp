#include <gtest/gtest.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

TEST(Scale, ALargeClustersWorkersBeatLessOftenAndAreWaitedForLonger) {
  for (const auto& [workers, period, state] :
       {std::tuple(400, 1.0, "down"), {1000, 2.5, "suspect"}}) {
    Store store;
    Machines machines(store);
    Leader leader(1, {}, {}, 0, 0);
    for (int i = 0; i < workers; ++i)
      leader.on_summary(0, first_summary(*machines.heartbeat(machines.add())));
    double asked = 0;
    for (double now = 0.5; now < 15; now += 0.5) {
      leader.on_tick(now);
      const Leader::Output output = leader.take_output(now);
      if (!output.bulletins.empty())
        asked = output.bulletins.front().second.common.heartbeat_seconds;
      if (output.batch) leader.on_committed(now);
    }
    EXPECT_EQ(asked, period);
    EXPECT_EQ(leader.workers().front().at("state"), state);
  }
}

// One small core takes about 1,000 a second.
TEST(Scale, FourThousandWorkersBeatNoMoreOftenThanOneCoreCanHear) {
  constexpr int kWorkers = 4000;
  Store store;
  Machines machines(store);
  Leader leader(1, {}, {}, 0, 0);
  for (int i = 0; i < kWorkers; ++i)
    leader.on_summary(0, first_summary(*machines.heartbeat(machines.add())));
  const double each_second =
      kWorkers / leader.take_output(1).bulletins.at(0).second.common.heartbeat_seconds;
  EXPECT_LE(each_second, 1000);
}

TEST(Scale, TheRosterIsSeldomWrittenWhileThousandsJoin) {
  Store store;
  Machines machines(store);
  Leader leader(1, {}, {}, 0, 0);
  leader::StoredState stored;
  Index bytes = 0;
  for (int turn = 0; turn < 160; ++turn) {
    const double now = 0.05 * turn;
    for (int i = 0; i < 50 && turn < 80; ++i)
      leader.on_summary(now, first_summary(*machines.heartbeat(machines.add())));
    const Leader::Output output = leader.take_output(now);
    if (!output.batch) continue;
    for (const auto& [name, file] : output.batch->files) {
      stored.files.erase(name);
      if (file) bytes += std::ssize(stored.files[name] = *file);
    }
    leader.on_committed(now);
  }
  EXPECT_LT(bytes, 16e6);
  EXPECT_EQ(Leader(2, stored, {}, 0, 0).unheard().size(), 4000);
}

TEST(Scale, AnOverrunLeaderGivesUpNoWorkerForItsOwnDelay) {
  World world(4, 1);
  const JobId job = world.submit(small_case(4, 1'000'000));
  world.run_until([&] { return world.seen[job].saved_step > 0; }, 30);
  world.leader().set_backlog(20);
  for (Index turn = 0; turn < 10; ++turn) {
    for (auto& [name, machine] : world.machines.all) machine.mute_until = world.now + 20;
    world.run_for(21);
  }
  EXPECT_EQ(world.status(job)["attempt"], 1);
  EXPECT_GT(world.seen[job].saved_step, 100);

  world.leader().set_backlog(0);
  world.machine(0).mute_until = world.now + 20;
  world.run_for(13);
  EXPECT_EQ(world.leader().workers()[0]["state"], "down");
}

// A job that has saved, on all but a few spares. The workers beat as seldom as so many are asked
// to.
struct LargeJob {
  LargeJob(Index in_x, Index in_z, double period, Index heights = 16)
      : world(in_x * in_z * 25 / 24, 1, 0, kUsualBranches) {
    world.machines.seconds_per_cell *= 16 / static_cast<double>(heights);
    world.watchers.emplace_back([this, period](bool /*is_shown*/) {
      for (auto& [name, machine] : world.machines.all)
        if (machine.beat_at != beats[&machine])
          beats[&machine] = machine.beat_at += period - kHeartbeatSeconds;
    });
    Case settings = small_case(in_x * in_z, 1'000'000);
    settings.grid = {6, 3, 16 * in_x, 16 * in_z, tanh_faces(heights, 0)};
    settings.resources.layout = {in_x, in_z};
    job = world.submit(settings);
    world.run_until([&] { return world.seen[job].saved_step > 0; }, 600);
  }

  // The seconds are simulated, so they are those for which the leader chooses to wait.
  double seconds_to_recover(bool is_silent) {
    const Json before = world.status(job);
    Machine& lost = world.machines.all.at(before["nodes"][before["nodes"].size() / 2]);
    is_silent ? world.machines.stop(lost) : world.crash(lost);
    const auto steps_again = [&] {
      const Json status = world.status(job);
      return status["attempt"] != before["attempt"] && status["state"] == "running";
    };
    return world.run_until(steps_again, 60);
  }

  std::map<const Machine*, double> beats;
  World world;
  JobId job;
};

TEST(Scale, TheLeaderWaitsNoLongerToRecoverAJobOfNineHundredAndSixtyWorkers) {
  LargeJob run(32, 30, 2.5);
  EXPECT_LT(run.seconds_to_recover(false), 3);
  EXPECT_LT(run.seconds_to_recover(true), 18);
}

TEST(Scale, NorOneOfNearlyFourThousand) {
  LargeJob run(64, 60, 4);
  EXPECT_LT(run.seconds_to_recover(false), 3);
  EXPECT_LT(run.seconds_to_recover(true), 22.5);
}

TEST(Scale, FourThousandShardsAreSoonCheckedAfterAPowerCut) {
  LargeJob run(64, 60, 4);
  World& world = run.world;
  world.ask("pause", run.job);
  world.run_until(run.job, "paused", 120);
  for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
  const auto survived = [&] { return world.status(run.job)["protection"]["workers"].get<Index>(); };
  world.run_until([&] { return survived() < 6; }, 30);
  EXPECT_LT(world.run_until([&] { return survived() == 6; }, 120), 30);
}

// Once each worker had an assignment of its own, and the last were blamed before theirs had left.
TEST(Scale, ASlowLeaderIsOnlySlow) {
  LargeJob run(32, 30, 2.5, 1536);
  World& world = run.world;
  for (Index attempt = 1; const double share : {0.1, 0.02}) {
    world.leaders_share = share;
    world.crash(world.machine(500 + attempt));
    world.run_for(40);
    const Json status = world.status(run.job);
    EXPECT_EQ(status["attempt"], ++attempt) << status["history"];
    EXPECT_EQ(status["state"], "running");
  }
}

TEST(Scale, ARecoveryCostsTheLeaderNoMoreMessagesOrBytesInALargerJob) {
  const auto cost = [](Index in_x, Index in_z, Index heights) {
    LargeJob run(in_x, in_z, 2.5, heights);
    run.world.machines.seconds_per_cell *= 10;  // so that no save falls into it
    run.world.run_for(5);
    run.world.leaders_share = 1e3;
    run.seconds_to_recover(false);
    return run.world.said;
  };
  const World::Traffic small = cost(20, 16, 16), large = cost(48, 40, 1536);
  EXPECT_LT(large.messages, 2 * small.messages);
  EXPECT_LT(large.bytes, 2 * small.bytes);
}

}  // namespace
}  // namespace millrace::model
