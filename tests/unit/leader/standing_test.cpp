// Who goes next, and who makes way, among jobs that never end by themselves.
#include <gmock/gmock.h>

#include "leader/running_job.hpp"
#include "saving/copy_file.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

Case exactly(Index workers, Index steps = kEndless) {
  Case settings = small_case(workers, steps);
  settings.grid = small_case(6, steps).grid;
  settings.resources.min_workers = workers;
  return settings;
}

struct Queue : World {
  explicit Queue(Index workers, std::uint64_t seed = 1) : World(workers, seed) {
    machines.seconds_per_cell /= 6;
  }
  JobId queued(const Case& settings, const std::string& user = "ada") {
    JobId job = submit(settings, user);
    run_for(4);
    EXPECT_EQ(seen[job].state, "queued");
    return job;
  }
  JobId running(const Case& settings, const std::string& user = "ada") {
    JobId job = submit(settings, user);
    run_until([&] { return seen[job].saved_step > 0; }, 30);
    return job;
  }
  Machine& idle_machine() {
    const Json workers = leader().workers();
    const auto is_idle = [](const Json& each) { return each["state"] == "idle"; };
    return machines.all.at(std::ranges::find_if(workers, is_idle)->at("name"));
  }
  Machine& member(const JobId& job, Index rank) {
    return machines.all.at(status(job)["nodes"][rank]);
  }
};

TEST(Standing, AJobThatLostAMachineGetsItsWorkersBackWhenThatReturns) {
  for (const bool is_silent : {false, true}) {
    Queue world(4);
    const JobId large = world.running(exactly(4));
    const JobId small = world.queued(exactly(1), "bo");
    Machine& lost = world.member(large, 3);
    is_silent ? world.machines.stop(lost) : world.crash(lost);
    world.run_until(small, "running", 60);
    world.replace_leader(1);
    world.run_for(30);
    world.machines.start(lost);
    world.run_until(large, "running", 15);
    EXPECT_EQ(world.seen[small].saved_step, world.seen[small].step);
  }
}

TEST(Standing, AJobWhoseSaveIsOutOfReachGetsItsWorkersBackToo) {
  Queue world(5);
  const JobId large = world.running(exactly(5));
  const JobId small = world.queued(exactly(1), "bo");
  for (Index number = 1; number < 5; ++number) world.crash(world.machine(number));
  world.run_until(small, "running", 60);
  world.run_for(30);
  for (Index number = 1; number < 5; ++number) world.machines.start(world.machine(number));
  world.run_until(large, "running", 30);
}

TEST(Standing, AJobThatLostAMachineToADrainGoesFirst) {
  Queue world(5);
  world.running(exactly(1));
  const JobId job = world.running(exactly(4));
  const JobId later = world.queued(exactly(3), "bo");
  const NodeName name = world.member(job, 1).info.name;
  world.ask("drain", name);
  world.run_until(later, "running", 60);
  EXPECT_EQ(world.seen[job].state, "paused");
  world.ask("drain", name, {{"undo", true}});
  world.run_until(job, "running", 15);
}

TEST(Standing, TheWorkersThatAreFreedForTheHeadGoToIt) {
  Queue world(5);
  world.running(exactly(1));
  const JobId first = world.running(exactly(2), "bo");
  const JobId head = world.queued(exactly(4));
  world.running(exactly(2));
  const JobId late = world.queued(exactly(3), "cy");
  world.ask("cancel", first);
  world.run_until(head, "running", 15);
  EXPECT_EQ(world.status(late)["attempt"], 0);
}

TEST(Standing, AJobMakesWayForEachThatItOvertook) {
  Queue world(4);
  const JobId first = world.running(exactly(3));
  const JobId brief = world.queued(exactly(3, 20));
  const JobId large = world.queued(exactly(4));
  world.running(exactly(1));
  world.ask("cancel", first);
  world.run_until(brief, "finished", 30);
  world.run_until(large, "running", 15);
}

TEST(Standing, AJobIsNotStoppedForOneThatHasHadItsTurn) {
  Queue world(4);
  const JobId first = world.running(exactly(3), "bo");
  const JobId large = world.queued(exactly(3, 20));
  const JobId small = world.running(exactly(1), "bo");
  world.ask("cancel", first);
  world.run_until(large, "finished", 30);
  world.ask("resize", large, {{"workers", 4}, {"min_workers", 4}});
  world.ask("extend", large, {{"steps", kEndless}});
  world.run_for(30);
  EXPECT_EQ(world.seen[small].state, "running");
  EXPECT_EQ(world.status(small)["attempt"], 1);
}

TEST(Standing, OnlyTheOvertakersThatTheHeadNeedsAreStopped) {
  Queue world(6);
  const JobId first = world.running(exactly(3));
  const JobId head = world.queued(exactly(5));
  world.running(exactly(2));
  const JobId spared = world.running(exactly(1));
  world.ask("cancel", first);
  world.run_until(head, "running", 15);
  EXPECT_EQ(world.seen[spared].state, "running");
  EXPECT_EQ(world.status(spared)["attempt"], 1);
}

TEST(Standing, AnOvertakerGivesBackTheMemoryOfASharedHost) {
  const auto memory_of = [](Index workers) {
    const Case settings = exactly(workers);
    return workers * estimate(settings, *choose_layout(settings, workers, {}), {}).memory_bytes;
  };
  Queue world(6);
  for (Index port = 0; auto& [name, machine] : world.machines.all) {
    machine.info.storage = {"host", static_cast<std::uint16_t>(++port)};
    machine.info.memory_bytes = memory_of(4) + memory_of(1) - 1;
    world.machines.start(machine);
  }
  world.run_for(30);
  const JobId first = world.running(exactly(3));
  const JobId head = world.queued(exactly(4));
  world.running(exactly(1));
  world.ask("cancel", first);
  world.run_until(head, "running", 15);
}

TEST(Standing, ResizingIsNoWayPastTheHead) {
  for (const Index fewest : {1, 3}) {
    Queue world(6);
    const JobId first = world.running(exactly(3), "bo");
    const JobId small = world.running(exactly(1), "bo");
    const JobId head = world.queued(exactly(5));
    world.ask("resize", small, {{"workers", 3}, {"min_workers", fewest}});
    world.ask("extend", small, {{"steps", 2 * kEndless}});  // which starts it again
    world.run_for(30);
    EXPECT_EQ(world.seen[small].state, "running");
    world.ask("cancel", first);
    world.run_until(head, "running", 15);
    world.ask("cancel", head);
    world.run_until([&] { return world.status(small)["workers"] == 3; }, 30);
  }
}

TEST(Standing, TimeSpentRunningOrStoppedDoesNotCountAsWaiting) {
  for (const std::string order : {"resize", "resume", "extend"}) {
    SCOPED_TRACE(order);
    Queue world(6);
    const JobId first = world.running(exactly(3));
    const JobId old = world.running(order == "extend" ? exactly(1, 20) : exactly(1));
    if (order == "resume") world.ask("pause", old);
    if (order != "resize") {
      world.run_for(30);
      world.ask("resize", old, {{"workers", 3}, {"min_workers", 3}});
    }
    world.run_for(60);
    const JobId head = world.queued(exactly(5));
    world.ask(order, old, {{"workers", 3}, {"min_workers", 3}, {"steps", kEndless}});
    world.run_for(30);
    EXPECT_EQ(world.status(old)["workers"], 3);
    world.ask("cancel", first);
    world.run_until(head, "running", 15);
  }
}

TEST(Standing, AQueuedJobThatOnceRanGainsNothingWhileAMachineIsAway) {
  Queue world(7);
  const JobId old = world.submit(exactly(7, 5));
  world.run_until(old, "finished", 30);
  world.running(exactly(1));
  const JobId first = world.running(exactly(3));
  const JobId head = world.queued(exactly(5));
  world.running(exactly(2));
  world.ask("extend", old, {{"steps", 10}});
  Machine& idle = world.idle_machine();
  world.crash(idle);
  world.run_until(old, "paused", 30);
  world.replace_leader(1);
  world.machines.start(idle);
  world.run_for(30);
  EXPECT_EQ(world.seen[old].state, "queued");
  world.ask("cancel", first);
  world.run_until(head, "running", 15);
}

TEST(Standing, AFailureIsNoWayToGrowPastTheHead) {
  Queue world(6);
  const JobId first = world.running(exactly(2), "bo");
  Case settings = exactly(1);
  settings.grid.nx *= 16;  // so that it is still in its first step, with nothing to repeat
  const JobId small = world.submit(settings, "bo");
  world.run_until(small, "running", 5);
  const JobId head = world.submit(exactly(5));
  world.ask("resize", small, {{"workers", 3}, {"min_workers", 1}});
  world.run_for(1);
  Machine& lost = world.member(small, 0);
  world.crash(lost);
  world.machines.start(lost);
  world.run_for(60);
  EXPECT_GT(world.status(small)["attempt"], 1);
  EXPECT_EQ(world.status(small)["workers"], 1);
  world.ask("cancel", first);
  world.run_until(head, "running", 15);
}

TEST(Standing, AJobDoesNotGrowPastTheHeadWhileAnIdleWorkerIsDown) {
  for (const auto& [seconds, has_new_leader] : {std::pair(60, false), {60, true}, {900, false}}) {
    Queue world(6);
    const JobId first = world.running(exactly(2), "bo");
    const JobId small = world.running(exactly(1), "bo");
    const JobId head = world.queued(exactly(5));
    world.ask("resize", small, {{"workers", 3}, {"min_workers", 1}});
    Machine& idle = world.idle_machine();
    world.crash(idle);
    world.run_for(5);
    if (has_new_leader) world.replace_leader(1);
    world.run_for(seconds);
    world.machines.start(idle);
    world.ask("cancel", first);
    EXPECT_NO_THROW(world.run_until(head, "running", 30)) << seconds << " s";
  }
}

TEST(Standing, AJobThatGrewMakesWayOnceTheHeadAsksForFewer) {
  Queue world(4);
  const JobId grown = world.running(exactly(2), "bo");
  const JobId head = world.queued(exactly(4));
  world.ask("resize", grown, {{"workers", 3}, {"min_workers", 2}});
  world.run_until([&] { return world.status(grown)["workers"] == 3; }, 30);
  world.ask("resize", head, {{"workers", 2}, {"min_workers", 2}});
  world.run_until(head, "running", 30);
  world.run_for(30);
  EXPECT_EQ(world.status(grown)["workers"], 2);
  world.ask("cancel", head);
  world.run_until([&] { return world.status(grown)["workers"] == 3; }, 60);
}

TEST(Standing, AJobThatIsResumedWhileItCatchesUpForAPauseTakesItsTurn) {
  Queue world(4);
  const JobId first = world.running(exactly(2));
  Case settings = exactly(2);
  settings.checkpoint.every_steps = 1000;
  const JobId jumper = world.submit(settings);
  world.run_for(30);
  const JobId head = world.queued(exactly(4), "bo");
  world.ask("pause", jumper, {{"at_once", true}});
  world.run_for(5);
  world.ask("pause", jumper);
  world.run_until([&] { return world.status(jumper)["workers"] == 2; }, 10);
  world.replace_leader(1);
  world.ask("resume", jumper);
  world.run_for(90);
  ASSERT_EQ(world.seen[jumper].state, "running");
  world.ask("cancel", first);
  world.run_until(head, "running", 15);
}

TEST(Standing, APauseOfAJobThatHasLongBeenHaltedWaitsBrieflyForWorkersToSaveItsSteps) {
  Queue world(2);
  Case settings = exactly(2);
  settings.checkpoint.every_steps = 1000;
  const JobId job = world.submit(settings);
  world.run_for(10);
  world.ask("pause", job, {{"at_once", true}});
  const JobId other = world.running(exactly(2), "bo");
  world.run_for(60);
  world.ask("pause", job);
  world.run_for(2);
  world.ask("cancel", other);
  world.run_until([&] { return world.seen[job].saved_step == world.seen[job].step; }, 60);
}

TEST(Standing, AJobWhoseRanksShareAWorkerHeedsARaisedMinimum) {
  Queue world(2);
  Case settings = exactly(2);
  settings.resources.min_workers = 1;
  const JobId job = world.running(settings);
  world.ask("drain", "w0001");
  world.run_until([&] { return world.status(job)["workers"] == 1; }, 30);
  ASSERT_EQ(world.status(job)["nodes"].size(), 2);
  const JobId other = world.queued(exactly(1), "bo");
  world.machines.add();
  world.run_until(other, "running", 10);
  ASSERT_EQ(world.ask("resize", job, {{"workers", 2}, {"min_workers", 2}}).status, 200);
  world.run_until([&] { return world.status(job)["workers"] != 1; }, 15);
}

TEST(Standing, APinnedJobCannotBeGivenAMinimumThatWouldHaveNoEffect) {
  Queue world(4);
  Case settings = exactly(4);
  settings.resources.layout = {2, 2};
  const JobId job = world.running(settings);
  EXPECT_EQ(world.ask("resize", job, {{"workers", 4}, {"min_workers", 3}}).status, 400);
  EXPECT_EQ(world.ask("resize", job, {{"workers", 4}, {"min_workers", 4}}).status, 200);
}

TEST(Standing, AJobDoesNotGrowOntoTheWorkersOfOneThatLostAMachine) {
  Queue world(5);
  const JobId large = world.running(exactly(4));
  const JobId small = world.running(exactly(1), "bo");
  world.ask("resize", small, {{"workers", 3}, {"min_workers", 1}});
  Machine& lost = world.member(large, 3);
  world.crash(lost);
  world.run_for(60);
  world.machines.start(lost);
  world.run_until(large, "running", 15);
}

TEST(Standing, AWorkerThatKeepsRestartingHoldsUpNoJob) {
  Queue world(5);
  Case settings = exactly(6);
  settings.resources.min_workers = 3;
  JobId job;
  for (Index turn = 0; turn < 10; ++turn) {
    world.crash(world.machine(4));
    world.run_for(1);
    world.machines.start(world.machine(4));
    world.run_for(0.75);
    if (turn == 0) job = world.submit(settings);
  }
  EXPECT_GT(world.status(job)["attempt"], 0);
}

TEST(Standing, AJobThatCannotRepeatItsStepsSaysSoAndBarsNobody) {
  World world(5, 1);
  world.machines.spread = 0.1;
  const Case settings = small_case(4, kEndless, kEndless);
  for (auto& [name, machine] : world.machines.all) {
    machine.info.memory_bytes =
        3 * estimate(settings, *choose_layout(settings, 4, {}), {}).memory_bytes / 2;
    world.machines.start(machine);
  }
  world.run_for(30);
  const JobId other = world.submit(small_case(1, kEndless), "bo");
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].step > 40; }, 30);
  world.crash(world.machines.all.at(world.status(job)["nodes"][3]));
  world.run_for(60);
  const std::string reason = world.status(job)["reason"];
  EXPECT_THAT(reason, HasSubstr("4 machines"));
  EXPECT_THAT(reason, HasSubstr("--new-realisation"));
  world.run_until(world.submit(small_case(1, kEndless), "cy"), "running", 10);
  world.ask("cancel", other);
  world.run_until(job, "running", 15);
}

TEST(Standing, AWorkerThatNeverLetsGoBarsNobody) {
  Queue world(4);
  const JobId first = world.running(exactly(1));
  world.member(first, 0).deaf_until = world.now + 1000;
  world.ask("cancel", first);
  world.queued(exactly(4));
  world.run_until(world.submit(exactly(1)), "running", 30);
}

TEST(Standing, AJobIsNotStoppedToGrowIntoDiskSpaceThatItCouldNotStartWith) {
  const Case settings = exactly(4);
  const Index save = estimate(settings, *choose_layout(settings, 4, {}), {}).save_disk_bytes;
  for (Index saves = 3; saves <= 12; ++saves) {
    Queue world(4);
    const JobId job = world.running(exactly(2));
    for (Index port = 0; auto& [name, machine] : world.machines.all) {
      machine.info.storage = {"host", static_cast<std::uint16_t>(++port)};
      world.machines.start(machine);
    }
    world.ask("drain", world.machine(2).info.name);
    world.ask("drain", world.machine(3).info.name);
    world.run_for(30);
    world.ask("resize", job, {{"workers", 4}, {"min_workers", 2}});
    for (auto& [name, machine] : world.machines.all) {
      const Index whole = machine.info.disk_bytes;
      machine.foreign_bytes = room_for_copies(whole, whole) - saves * save;
      world.ask("drain", name, {{"undo", true}});
    }
    world.run_for(120);
    EXPECT_LE(world.status(job)["attempt"], 5) << "with room for " << saves << " shards";
  }
}

// Several users submit, cancel and resize endless jobs, while machines and leaders come and go.
class QueueSchedule {
 public:
  explicit QueueSchedule(std::uint64_t seed) : world_(6, seed) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 8;
  }

  void run() {
    for (Index turn = 0; turn < 20; ++turn) {
      act();
      world_.run_for(30);
      check();
    }
  }
  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }

 private:
  using Statuses = std::map<JobId, Json>;

  void act() {
    const Index choice = world_.pick(10);
    if (world_.seen.empty() || choice < 4) {
      const std::string user = fmt::format("user{}", world_.pick(2));
      world_.send(world_.submission(exactly(1 + world_.pick(6)), user));
      return;
    }
    const JobId job = std::to_string(1 + world_.pick(std::ssize(world_.seen)));
    const Index workers = 1 + world_.pick(6);
    if (choice == 4 || choice == 5) world_.ask("cancel", job);
    if (choice == 6) world_.ask("resize", job, {{"workers", workers}, {"min_workers", workers}});
    if (choice == 7) world_.replace_leader(1);
    if (choice < 8) return;
    Machine& machine = world_.machine(0);
    machine.up ? world_.crash(machine) : world_.machines.start(machine);
  }

  // No job waits beside enough idle workers, nor the head for workers that were taken past it.
  void check() {
    const Json workers = world_.leader().workers();
    const Index idle =
        std::ranges::count_if(workers, [](const Json& each) { return each["state"] == "idle"; });
    Statuses now;
    for (const auto& [job, seen] : world_.seen) now[job] = world_.status(job);
    const auto paused = std::ranges::count_if(
        now, [](const auto& entry) { return entry.second["state"] == "paused"; });
    for (const auto& [job, status] : now) {
      const bool is_paused = status["state"] == "paused";
      if (!is_paused && status["state"] != "queued") continue;
      require(status["min_workers"] > idle, "job {} waits beside {} idle workers", job, idle);
      if (is_paused ? paused == 1 : paused == 0 && status["place"] == 1)
        require(status["min_workers"] > idle + taken_past(status, now),
                "job {} waits for its overtakers", job);
    }
  }

  // By jobs in their first attempt that surely came after it in the order.
  static Index taken_past(const Json& head, const Statuses& all) {
    Index taken = 0;
    for (const auto& [job, other] : all) {
      if (other["state"] != "running" || other["attempt"] != 1) continue;
      const bool has_run = head["attempt"] != 0;
      // Nothing started beside a job on every worker, until that had lost one.
      if (has_run ? head["state"] == "paused" && head["history"].back()["workers"] == 6
                  : other["user"] == head["user"] && other["submitted"] > head["submitted"])
        taken += other["workers"].get<Index>();
    }
    return taken;
  }

  Queue world_;
};

TEST(Standing, NoJobThatCouldRunIsStuckInSeededSchedules) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    QueueSchedule schedule(seed);
    try {
      schedule.run();
    } catch (const std::exception& error) {
      FAIL() << "seed " << seed << ": " << error.what() << "\n" << schedule.story();
    }
  }
}

}  // namespace
}  // namespace millrace::model
