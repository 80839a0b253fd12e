// Drains, uneven growth, outages and changes of leader, on disks that count their bytes.
#include <gtest/gtest-spi.h>

#include "leader/seeds.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

// Its fragments are large beside their headers.
Case bulky_case(World& world, Index workers, Index steps, Index save_every = 10) {
  constexpr Index kTimes = 16;
  world.machines.counts_bytes = true;
  world.machines.seconds_per_cell = 0.25 / 4096 / kTimes;
  Case settings = small_case(workers, steps, save_every);
  settings.grid.nx *= kTimes;
  return settings;
}

// Workers and racks. Most have little to spare of what their protection takes.
constexpr std::array<std::pair<Index, Index>, 7> kClusters{
    {{25, 5}, {12, 6}, {8, 4}, {24, 8}, {11, 11}, {28, 4}, {14, 2}}};

class Rearrangement {
 public:
  explicit Rearrangement(Index seed)
      : world_(kClusters[seed % 7].first, seed, kClusters[seed % 7].second) {
    world_.tick_seconds = 0.5;
    world_.run_for(15);
    for (Index count = 1 + world_.pick(3); count > 0; --count) {
      const JobId job = world_.submit(bulky_case(world_, workers_ / 4 * 4, 10));
      world_.run_until(job, "finished", 60);
      jobs_.push_back(job);
    }
    if (world_.pick(2) == 0) {
      const JobId job =
          world_.submit(bulky_case(world_, 1 + world_.pick(workers_ / 2), kEndless, 40));
      world_.run_until([&] { return world_.seen[job].saved_step >= 40; }, 60);
      jobs_.push_back(job);
    }
    world_.run_for(2);
    for (const JobId& job : jobs_) before_[job] = protection_of(job);
  }

  Index refused_saves() const { return world_.machines.refused_saves; }
  Index fullest() const {
    Index bytes = 0;
    for (const auto& [name, machine] : world_.machines.all)
      bytes = std::max(bytes, world_.machines.used_on(machine) + machine.floor.asked);
    return bytes;
  }
  void resize_disks(Index bytes) {
    for (auto& [name, machine] : world_.machines.all) machine.info.disk_bytes = size_ = bytes;
  }

  // Its draws do not depend on the disks.
  void rearrange(std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const auto pick = [&](Index count) { return static_cast<Index>(random() % count); };
    const auto pause = [&] {
      if (pick(4) == 0) world_.replace_leader(1);
      world_.run_for(static_cast<double>(2 + pick(10)));
    };
    for (Index more = pick(2) * pick(workers_ / 2); more > 0; --more)
      world_.machines.add(world_.machine(0).info.rack).info.disk_bytes = size_;
    pause();
    has_outage_ = pick(3) == 0;
    if (has_outage_) {
      const std::string rack = world_.machine(pick(workers_)).info.rack;
      for (auto& [name, machine] : world_.machines.all)
        if (machine.info.rack == rack) world_.crash(machine);
      world_.run_for(static_cast<double>(20 + pick(100)));
      for (auto& [name, machine] : world_.machines.all)
        if (!machine.up) world_.machines.start(machine);
    }
    for (Index drains = pick(workers_ / 4 + 1) + (has_outage_ ? 0 : 1); drains > 0; --drains) {
      pause();
      world_.ask("drain", world_.machine(pick(workers_)).info.name);
    }
    pause();
    turn_off_the_drained_for(300);
  }

  void turn_off_the_drained_for(double seconds) {
    for (const double end = world_.now + seconds; world_.now < end; world_.run_for(5))
      for (const Json& worker : world_.leader().workers())
        if (worker["state"] == "drained") world_.crash(world_.machines.all.at(worker["name"]));
  }

  std::vector<Json> draining() {
    std::vector<Json> found;
    for (const Json& worker : world_.leader().workers())
      if (worker["state"] == "draining") found.push_back(worker);
    return found;
  }

  // A cluster that is no longer large has no code for more than three workers.
  std::optional<JobId> weakened() {
    const Index up = std::ranges::count_if(world_.machines.all,
                                           [](const auto& entry) { return entry.second.up; });
    for (auto [job, owed] : before_) {
      if (up - std::ssize(draining()) < kNodesForWideCode)
        owed.workers = std::min(owed.workers, kFullProtection.workers);
      if (!(protection_of(job) >= owed)) return job;
    }
    return std::nullopt;
  }
  bool has_outage() const { return has_outage_; }

  std::string story() {
    std::string text = fmt::format("{}", fmt::join(world_.notes, "\n"));
    for (const JobId& job : jobs_)
      text += fmt::format("\njob {}: {}", job, world_.status(job)["protection"].dump());
    for (const Json& worker : world_.leader().workers()) {
      const Machine& machine = world_.machines.all.at(worker["name"]);
      text += fmt::format("\n{} {} {} {}%+{}% {}", machine.info.name, machine.info.rack,
                          worker["state"].dump(), 100 * world_.machines.used_on(machine) / size_,
                          100 * machine.floor.asked / size_, worker.value("note", ""));
    }
    return text;
  }

 private:
  Protection protection_of(const JobId& job) { return world_.status(job)["protection"]; }

  World world_;
  Index workers_ = std::ssize(world_.machines.all);
  Index size_ = world_.machine(0).info.disk_bytes;
  std::vector<JobId> jobs_;
  std::map<JobId, Protection> before_;
  bool has_outage_ = false;
};

// The same is done on roomy disks, and on those that it fills to `share`, before or afterwards.
class TightSchedule {
 public:
  explicit TightSchedule(Index seed) : seed_(seed), roomy_(seed), tight_(seed) {}

  void play() {
    const Index at_first = roomy_.fullest();
    roomy_.rearrange(seed_);
    require(!roomy_.weakened(), "a job is weaker though there is room");
    const double share = 0.4 + 0.05 * static_cast<double>(seed_ % 12);
    const auto size =
        static_cast<Index>(static_cast<double>(std::max(at_first, roomy_.fullest())) / share);
    tight_.resize_disks(size);
    tight_.rearrange(seed_);
    for (const Json& worker : tight_.draining())
      require(!worker.value("note", "").empty(), "{} is draining with no note",
              worker["name"].dump());
    // What an outage has cost takes room to regain, and may take the floors meanwhile.
    if (!tight_.has_outage()) {
      require(tight_.refused_saves() == 0, "{} copies of saves were refused",
              tight_.refused_saves());
      require(!tight_.weakened() || !tight_.draining().empty(), "the drains have weakened a job");
    }
    if (share < 0.72) require_all_done("on disks that have spare room");
    tight_.resize_disks(20 * size);
    tight_.turn_off_the_drained_for(120);
    require_all_done("once there is room");
  }

  std::string story() { return tight_.story(); }

 private:
  void require_all_done(std::string_view when) {
    require(!tight_.weakened(), "job {} is weaker {}", tight_.weakened().value_or(""), when);
    require(tight_.draining().size() <= roomy_.draining().size(), "a drain waits {}", when);
  }

  Index seed_;
  Rearrangement roomy_, tight_;
};

class TightSchedules : public testing::TestWithParam<Index> {};

TEST_P(TightSchedules, DrainsCostNothingAndEndOrSayWhyNot) {
  play<TightSchedule>(GetParam(), 250, &TightSchedule::play);
}

INSTANTIATE_TEST_SUITE_P(, TightSchedules, testing::Range<Index>(0, kShards));

void share_a_disk(World& world, Range numbers, const std::string& host = "host") {
  for (Index n = numbers.begin; n < numbers.end; ++n) {
    world.machine(n).info.storage = {host, static_cast<std::uint16_t>(1 + n)};
    world.machine(n).info.surroundings.file_system = host;
  }
}

// A job that has saved, and whose disks are then given a size.
struct SavedJob {
  SavedJob(Index workers, Index racks, Index ranks, Index steps, bool has_one_disk = false)
      : world(workers, 1, racks) {
    if (has_one_disk) share_a_disk(world, {0, workers});
    world.run_for(15);
    job = world.submit(bulky_case(world, ranks, steps));
    world.run_until([&] { return saved() >= 10; }, 60);
    world.run_for(5);
  }

  Index saved() { return world.seen[job].saved_step; }
  Protection protection() { return world.status(job)["protection"]; }
  Json worker(Index number) { return world.leader().workers()[number]; }
  Index fullest() const {
    Index bytes = 0;
    for (const auto& [name, machine] : world.machines.all)
      bytes = std::max(bytes, world.machines.used_on(machine));
    return bytes;
  }
  void resize_disks(double bytes) {
    for (auto& [name, machine] : world.machines.all)
      machine.info.disk_bytes = static_cast<Index>(bytes);
    world.run_for(2);
  }
  void fill_disks(double share) { resize_disks(static_cast<double>(fullest()) / share); }
  void pause() {
    world.ask("pause", job);
    world.run_until(job, "paused", 30);
    world.run_for(10);
  }
  bool saves_within(double seconds) {
    const Index shown = world.seen[job].step;
    world.run_for(seconds);
    return saved() > shown;
  }

  World world;
  JobId job;
};

TEST(TightDisks, ASaveThatFillsThreeFifthsOfThemGetsANewCodeInParts) {
  SavedJob run(25, 5, 24, 10);
  run.fill_disks(0.6);
  run.world.ask("drain", "w0024");
  run.world.run_until([&] { return run.worker(24)["state"] == "drained"; }, 300);
  run.world.crash(run.world.machine(24));
  run.world.run_for(2);
  EXPECT_EQ(run.protection(), (Protection{6, 2}));
}

// Some of its shards then lack a fragment that no worker can take, and yet meet the goal.
TEST(Drains, ThoseThatMakeALargeClusterSmallEndIfTheOtherRacksAreEnough) {
  SavedJob run(24, 8, 24, 10);
  for (const Index number : {2, 13, 14, 12}) {
    run.world.ask("drain", run.world.machine(number).info.name);
    run.world.run_until([&] { return run.worker(number)["state"] == "drained"; }, 60);
    run.world.crash(run.world.machine(number));
  }
  EXPECT_EQ(run.protection().racks, 2);
}

TEST(TightDisks, OldFragmentsThatAreOfNoUseMakeWayForARackThatHasReturned) {
  SavedJob run(25, 5, 24, 10);
  for (Index n = 0; n < 25; ++n)
    if (n % 5 < 2) run.world.crash(run.world.machine(n));
  run.world.run_for(100);
  ASSERT_EQ(run.protection(), (Protection{6, 1}));
  // The others' old fragments have gone for some job's sake.
  const Manifest& save = run.world.store.manifests.begin()->second;
  for (auto& [name, machine] : run.world.machines.all)
    std::erase_if(machine.disk, [&, node = name, up = machine.up](const CopyId& copy) {
      const auto named = copies_of(save.id, save.shards[copy.rank.value]);
      return up && std::ranges::count(named, std::pair(node, copy)) == 0;
    });
  for (auto& [name, machine] : run.world.machines.all) {
    machine.info.disk_bytes = run.world.machines.used_on(machine) * 21 / 20;
    if (!machine.up) run.world.machines.start(machine);
  }
  run.world.run_until([&] { return run.protection() == Protection{6, 2}; }, 200);
}

TEST(TightDisks, ADrainPassesOverASharedOneThatIsNearlyFullOrElseSaysSo) {
  for (const Range full : {Range{4, 8}, {8, 12}, {4, 12}}) {
    const bool has_other_room = full.size() == 4;
    World world(12, 1);
    for (Index n = 0; n < 4; ++n) world.machine(n).info.rack = n < 2 ? "a" : "b";
    share_a_disk(world, {4, 8});
    share_a_disk(world, {8, 12}, "other");
    for (Index n = 4; n < 12; ++n) world.machines.stop(world.machine(n));
    world.run_for(15);
    const JobId job = world.submit(bulky_case(world, 1, 10));
    world.run_until(job, "finished", 60);
    const Index copy = world.machines.used_on(world.machine(0));
    for (Index n = 0; n < 4; ++n) world.ask("drain", world.machine(n).info.name);
    for (Index n = 4; n < 12; ++n) {
      if (full.contains(n)) leave_room(world.machine(n), copy * 11 / 10);
      world.machines.start(world.machine(n));
    }
    world.run_for(200);
    for (const Json& worker : world.leader().workers())
      EXPECT_TRUE(worker["state"] != "draining" ||
                  (!has_other_room && !worker.value("note", "").empty()))
          << worker;
  }
}

TEST(TightDisks, AJobThatIsResumedAfterARestartGoesOnSavingInTheRoomForTwoSaves) {
  for (const bool has_one_disk : {false, true}) {
    SavedJob run(4, 0, 4, kEndless, has_one_disk);
    run.pause();
    for (auto& [name, machine] : run.world.machines.all) run.world.crash(machine);
    run.fill_disks(1 / (2.2 * (has_one_disk ? 4 : 1)));
    run.world.replace_leader(2);
    for (auto& [name, machine] : run.world.machines.all) run.world.machines.start(machine);
    run.world.run_for(5);
    run.world.ask("resume", run.job);
    for (Index turn = 0; turn < 6; ++turn) EXPECT_TRUE(run.saves_within(15)) << has_one_disk;
    EXPECT_EQ(run.protection().workers, 3);
  }
}

TEST(TightDisks, ANewLeaderKeepsAReplacedSaveOnlyIfAClientMayHoldIt) {
  SavedJob run(4, 0, 4, kEndless);
  const Json held = run.world.ask("hold", run.job).body;
  run.world.replace_leader(2);
  run.world.run_for(40);
  EXPECT_EQ(run.world.ask("hold", run.job, {{"hold", held["hold"]}}).body["save"], held["save"]);
  run.world.run_for(130);
  run.world.replace_leader(2);
  const DatasetId last = *progress_of(run.world.store, run.job)->save;
  run.world.run_for(20);
  EXPECT_EQ(run.world.store.manifest(last), nullptr);
}

TEST(TightDisks, WorkersThatShareOneAreGivenOnlyAJobThatFits) {
  for (const auto& [workers, ranks] : {std::pair(4, 1), {4, 4}, {6, 1}}) {
    bool has_run = false;
    for (const double times : {1.05, 1.25, 1.5, 1.9}) {
      World world(workers, 1);
      share_a_disk(world, {0, workers});
      const Case settings = bulky_case(world, ranks, 60);
      const Estimate need = estimate(settings, choose_layout(settings, ranks, {}).value(), {});
      for (auto& [name, machine] : world.machines.all)
        machine.info.disk_bytes =
            static_cast<Index>(times * static_cast<double>(ranks * need.disk_bytes));
      world.run_for(5);
      const Reply reply = world.ask("submit", "", world.submission(settings, "ada").body);
      if (reply.status == 409) continue;
      world.follow(reply.body["job"]);
      world.run_until(reply.body["job"], "finished", 40);
      EXPECT_EQ(world.status(reply.body["job"])["protection"]["workers"], 3);
      has_run = true;
    }
    EXPECT_TRUE(has_run);
  }
}

// Expected to fail. A spare's floor is for fragments, and has no room for a shard.
TEST(TightDisks, KnownIssueSavesGoOnIfAWorkerIsLostWhileOtherProgramsFillEveryDisk) {
  SavedJob run(5, 0, 1, kEndless);
  for (auto& [name, machine] : run.world.machines.all)
    machine.foreign_bytes = machine.info.disk_bytes;
  run.world.run_for(10);
  ASSERT_TRUE(run.saves_within(10));
  run.world.crash(run.world.machine(0));
  run.world.run_for(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run.saves_within(60)), "saves_within");
}

// Expected to fail. They go only once that save has committed and come to rest.
TEST(TightDisks, KnownIssueTheFragmentsOfAnAbandonedTryGiveTheirRoomToTheNext) {
  SavedJob run(6, 0, 1, kEndless);
  run.world.machine(5).hides_fullness = run.world.machine(5).takes_only_records = true;
  run.world.ask("pause", run.job);
  run.world.run_until(run.job, "paused", 30);
  run.world.run_for(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run.world.machine(1).disk.size(), 1), "disk.size");
}

}  // namespace
}  // namespace millrace::model
