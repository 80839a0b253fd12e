// Workers hold the room for running jobs' next saves, on disks that count their bytes.
#include <gmock/gmock.h>

#include "leader/running_job.hpp"
#include "leader/seeds.hpp"
#include "planning/planner.hpp"

namespace millrace::model {
namespace {

Index floors_of(const World& world) {
  Index bytes = 0;
  for (const auto& [name, machine] : world.machines.all) bytes += machine.floor.held;
  return bytes;
}

TEST(Floors, AJobSavesThoughOtherProgramsFillEveryDiskAndHoldsNothingOnceItHasEnded) {
  World world(12, 1);
  world.machines.counts_bytes = true;
  const JobId job = world.submit(small_case(4, 400));
  world.run_until([&] { return world.seen[job].saved_step >= 20; }, 30);
  world.run_for(1.5);
  for (auto& [name, machine] : world.machines.all) machine.foreign_bytes = machine.info.disk_bytes;
  world.run_for(20);
  EXPECT_THAT(world.status(job)["warnings"].dump(), testing::HasSubstr("the disk is full"));
  world.replace_leader(2);
  world.run_until(job, "finished", 120);
  EXPECT_EQ(world.machines.refused_saves, 0);
  EXPECT_EQ(world.status(job)["attempt"], 1);
  EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  world.run_for(3);
  EXPECT_EQ(floors_of(world), 0);
}

TEST(Floors, ARankDoesNotStartOnADiskThatCannotHoldItsSave) {
  World world(5, 1);
  world.run_for(5);
  world.machine(0).full_until = 1e9;
  world.machine(0).hides_fullness = true;
  const JobId job = world.submit(small_case(4, kEndless, 1000));
  world.run_until([&] { return world.seen[job].step > 0; }, 10);
  EXPECT_THAT(world.status(job)["nodes"], testing::Not(testing::Contains("w0000")));
}

// Finished jobs take 40 to 95% of the fullest disk. While another job runs, one rack grows and
// workers are drained.
class Crowding {
 public:
  explicit Crowding(Index seed) : world_(6 + seed % 7 * 4, seed, 2 + seed % 5) {
    world_.machines.counts_bytes = true;
  }

  void play() {
    const Index workers = std::ssize(world_.machines.all);
    for (Index count = 0; count < 6; ++count)
      world_.run_until(world_.submit(small_case(workers / 4 * 4, 10)), "finished", 60);
    const JobId job = world_.submit(small_case(1 + world_.pick(4), kEndless));
    world_.run_until([&] { return world_.seen[job].saved_step >= 20; }, 60);
    world_.run_for(1.5);

    Index fullest = 0;
    for (const auto& [name, machine] : world_.machines.all)
      fullest = std::max(fullest, world_.machines.used_on(machine) + machine.floor.held);
    share_ = world_.uniform(0.4, 0.95);
    const auto size = static_cast<Index>(static_cast<double>(fullest) / share_);
    for (Index more = world_.pick(workers / 2); more > 0; --more)
      world_.machines.add(world_.machine(0).info.rack);
    for (auto& [name, machine] : world_.machines.all) machine.info.disk_bytes = size;
    const Json crew = world_.status(job)["nodes"];
    bool keeps_its_workers = true;
    for (Index drains = 1 + world_.pick(workers / 3); drains > 0; --drains) {
      world_.run_for(world_.uniform(0, 10));
      const NodeName& name = world_.machine(world_.pick(workers)).info.name;
      keeps_its_workers = keeps_its_workers && std::count(crew.begin(), crew.end(), name) == 0;
      world_.ask("drain", name);
    }
    world_.run_for(60);
    require(world_.machines.refused_saves == 0, "{} copies of saves were refused",
            world_.machines.refused_saves);
    const World::Seen& seen = world_.seen[job];
    // No other worker may have the room to be admitted in place of one that is drained.
    require(seen.state == "running" ? seen.saved_step >= seen.step - 20
                                    : !keeps_its_workers && seen.saved_step == seen.step,
            "the job is {} at step {}, and has saved step {}", seen.state, seen.step,
            seen.saved_step);
  }

  std::string story() const {
    return fmt::format("{:.2f} full\n{}", share_, fmt::join(world_.notes, "\n"));
  }

 private:
  World world_;
  double share_ = 0;
};

class FloorSchedules : public testing::TestWithParam<Index> {};

TEST_P(FloorSchedules, BackgroundWorkTakesNoRoomThatASaveNeeds) {
  play<Crowding>(GetParam(), 250, &Crowding::play);
}

INSTANTIATE_TEST_SUITE_P(, FloorSchedules, testing::Range<Index>(0, kShards));

// Four workers on one host, and what a rank of their job needs.
class OneHost : public testing::Test {
 protected:
  OneHost() {
    for (std::uint16_t port = 0; auto& [name, machine] : world_.machines.all)
      machine.info.storage = {"host", ++port};
    settings_.resources.min_workers = 4;
  }

  Reply submit(const std::function<void(WorkerInfo&)>& change) {
    for (auto& [name, machine] : world_.machines.all) change(machine.info);
    world_.run_for(3);
    return world_.ask("submit", "", world_.submission(settings_, "ada").body);
  }

  World world_{4, 1};
  Case settings_ = small_case(4, 10);
  Estimate need_ = estimate(settings_, choose_layout(settings_, 4, {}).value(), {});
};

TEST_F(OneHost, WorkersShareADiskOnlyIfTheyShareAFileSystem) {
  const auto on = [&](bool has_its_own) {
    return submit([&](WorkerInfo& info) {
      info.disk_bytes = 2 * need_.disk_bytes;
      info.surroundings.file_system = has_its_own ? info.name : "one";
    });
  };
  EXPECT_EQ(on(false).status, 409);
  EXPECT_EQ(on(true).status, 200);
}

TEST_F(OneHost, WorkersGiveUpTheirFloorsForOneThatRunsOutUnlessOtherProgramsFilledTheDisk) {
  const JobId job = world_.submit(small_case(4, kEndless));
  world_.run_until([&] { return world_.seen[job].saved_step >= 20; }, 30);
  const auto least_floors_while_one_refuses = [&](bool is_filled_by_others) {
    world_.machines.counts_bytes = true;
    const Index floors = floors_of(world_);
    for (auto& [name, machine] : world_.machines.all) {
      machine.foreign_bytes = is_filled_by_others ? machine.info.disk_bytes : 0;
      if (!is_filled_by_others) machine.info.disk_bytes = floors;
    }
    world_.run_for(3);
    world_.machine(0).full_until = world_.now + 5;
    world_.machine(0).hides_fullness = world_.machine(0).has_refused = true;
    Index least = floors;
    for (const double end = world_.now + 5; world_.now < end; world_.tick())
      least = std::min(least, floors_of(world_));
    world_.run_for(20);
    EXPECT_GT(floors_of(world_), 0);
    return least;
  };
  EXPECT_GT(least_floors_while_one_refuses(true), 0);
  EXPECT_EQ(least_floors_while_one_refuses(false), 0);
}

TEST_F(OneHost, ALimitOnMemoryIsSharedByTheWorkersThatAreUnderIt) {
  const auto under = [&](Index ranks_on_host, bool has_its_own) {
    return submit([&](WorkerInfo& info) {
      info.memory_bytes = 3 * need_.memory_bytes / 2;
      info.surroundings.memory_limits = {{"", ranks_on_host * need_.memory_bytes},
                                         {has_its_own ? info.name : "one", info.memory_bytes}};
    });
  };
  EXPECT_EQ(under(4, false).status, 409);
  EXPECT_EQ(under(2, true).status, 409);
  EXPECT_EQ(under(4, true).status, 200);
}

TEST_F(OneHost, SavesInMemoryCountAsMemory) {
  const auto beside = [&](Index saves) {
    return submit([&](WorkerInfo& info) {
      // Each of four workers has a whole copy of every shard.
      info.memory_bytes = 4 * (need_.memory_bytes + saves * 4 * need_.state_bytes);
      info.disk_bytes = info.memory_bytes;
      info.surroundings.is_folder_in_memory = true;
    });
  };
  const Reply refusal = beside(1);
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.body.value("error", ""), testing::HasSubstr("tmpfs"));
  EXPECT_EQ(beside(4).status, 200);
}

}  // namespace
}  // namespace millrace::model
