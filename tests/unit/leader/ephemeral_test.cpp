// Workers that are told to end, and take their disks with them or not.
#include <gmock/gmock.h>

#include <numeric>

#include "leader/running_job.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

// A finished job, and a running one, on workers that all lose their disks when they stop.
struct Fleet {
  Fleet(Index workers, Index racks, Index stepping, std::uint64_t seed = 1)
      : world(workers, seed, racks) {
    for (auto& [name, machine] : world.machines.all) machine.info.is_ephemeral = true;
    world.watchers.emplace_back([this](bool /*is_shown*/) {
      for (auto& [name, machine] : world.machines.all)
        if (machine.up && machine.is_released) take(machine);
    });
    finished = world.submit(small_case(std::min<Index>(workers, 4), 10));
    world.run_until(finished, "finished", 30);
    running = world.submit(small_case(stepping, kEndless, 40));
    world.run_until([&] { return world.seen[running].saved_step > 0; }, 30);
  }

  void give_notice(const std::vector<Index>& numbers) {
    for (const Index number : numbers)
      world.machine(number).leaving = world.machine(number).has_news = true;
  }
  void take(Machine& machine) {
    world.crash(machine);
    world.machines.wipe(machine);
  }
  Index still_leaving() const {
    return std::ranges::count_if(
        world.machines.all, [](auto& entry) { return entry.second.up && entry.second.leaving; });
  }
  void await_exits(double seconds) {
    world.run_until([&] { return still_leaving() == 0; }, seconds);
  }
  void require_all_whole() const {
    for (const auto& [key, manifest] : world.store.manifests)
      require(world.machines.exists(manifest), "{} is lost", manifest.id.text());
  }
  void require_progress() {
    world.run_until(
        [&, shown = world.seen[running].step] { return world.seen[running].saved_step > shown; },
        120);
  }
  Json protection(const JobId& job) { return world.status(job)["protection"]["workers"]; }
  Json node(Index number) { return world.leader().workers()[number]; }

  World world;
  JobId finished;
  JobId running;
};

std::vector<Index> first(Index count) {
  std::vector<Index> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

TEST(Ephemeral, ANoticeBringsASaveOnlyIfTheLastCouldNotSpareThoseThatGo) {
  for (const auto& [workers, going, saves] :
       {std::tuple{32, 1, false}, {32, 5, true}, {12, 1, true}}) {
    Fleet fleet(workers, 0, 6);
    const Index saved = fleet.world.seen[fleet.running].saved_step;
    const Json members = fleet.world.status(fleet.running)["nodes"];
    for (Index rank = 0; rank < going; ++rank) {
      Machine& member = fleet.world.machines.all.at(members[rank]);
      member.leaving = member.has_news = true;
    }
    fleet.world.run_for(6);
    EXPECT_EQ(fleet.world.status(fleet.running)["takeovers"].size(), 1) << workers;
    EXPECT_EQ(fleet.world.seen[fleet.running].saved_step > saved, saves) << workers << ' ' << going;
    fleet.await_exits(20);
    fleet.require_all_whole();
  }
}

TEST(Ephemeral, HoweverManyGoAllIsAsSafeAsThoseThatStayAllow) {
  for (const Index going : {1, 5, 12, 13, 14, 15})
    for (const Index stepping : {2, 16}) {
      SCOPED_TRACE(fmt::format("{} go, {} step", going, stepping));
      Fleet fleet(16, 4, stepping);
      fleet.give_notice(first(going));
      fleet.await_exits(25);
      fleet.require_all_whole();
      fleet.world.tick();
      for (const JobId& job : {fleet.finished, fleet.running})
        EXPECT_EQ(fleet.protection(job), std::min<Index>(3, 15 - going));
    }
}

TEST(Ephemeral, OneOfTwoRacksMayGoThoughNoOtherTakesItsPlace) {
  Fleet fleet(10, 2, 4);
  fleet.give_notice({0, 2, 4, 6, 8});
  fleet.await_exits(25);
  fleet.require_all_whole();
  fleet.require_progress();
  EXPECT_EQ(fleet.protection(fleet.finished), 3);
}

TEST(Ephemeral, ThoseThatLeaveARackTooSmallForTheWideCodeCostNoProtection) {
  Fleet fleet(30, 2, 4);
  const Json before = fleet.world.status(fleet.finished)["protection"];
  ASSERT_EQ(before["racks"], 1);
  fleet.give_notice({11, 13});
  fleet.await_exits(25);
  fleet.world.tick();
  EXPECT_EQ(fleet.world.status(fleet.finished)["protection"], before);
}

TEST(Ephemeral, WhenAllMustGoTheyWaitForAnyWorkerThatStays) {
  Fleet fleet(6, 0, 4);
  fleet.give_notice(first(6));
  fleet.world.run_for(120);
  EXPECT_EQ(fleet.still_leaving(), 6);
  EXPECT_THAT(fleet.node(0).value("note", ""), HasSubstr("add one at once"));
  fleet.world.machines.add();
  fleet.await_exits(10);
  fleet.require_all_whole();
  EXPECT_EQ(fleet.world.seen[fleet.running].saved_step, fleet.world.seen[fleet.running].step);
}

TEST(Ephemeral, TheyWaitWhileTheDisksThatStayAreFull) {
  Fleet fleet(8, 0, 2);
  for (const Index number : {6, 7}) fleet.world.machine(number).full_until = fleet.world.now + 60;
  fleet.world.run_for(3);
  fleet.give_notice(first(6));
  fleet.world.run_for(50);
  fleet.require_all_whole();
  EXPECT_GT(fleet.still_leaving(), 3);
  fleet.await_exits(25);
  fleet.require_all_whole();
}

TEST(Ephemeral, ASaveOnDisksThatAreGoingNeverReplacesOneThatWasRescued) {
  Fleet fleet(5, 0, 2);
  World& world = fleet.world;
  world.run_for(2);
  const Index rescued = world.seen[fleet.running].saved_step;
  for (const Index number : first(4)) world.machine(number).protect_seconds = 10;
  fleet.give_notice(first(4));
  world.run_for(5);
  world.machine(4).full_until = world.now + 1000;
  world.run_for(120);
  ASSERT_GT(world.seen[fleet.running].saved_step, rescued);
  for (const Index number : first(4)) fleet.take(world.machine(number));
  EXPECT_TRUE(std::ranges::any_of(world.store.manifests, [&](const auto& entry) {
    return entry.second.id.job == fleet.running && world.machines.exists(entry.second);
  }));
}

TEST(Ephemeral, RepairsHurryOnlyWhileTheyRescueCopies) {
  Fleet fleet(8, 0, 2);
  const auto any_hurries = [&] {
    return std::ranges::any_of(fleet.world.machines.all,
                               [](auto& entry) { return entry.second.up && entry.second.hurries; });
  };
  fleet.give_notice({0});
  fleet.world.run_until(any_hurries, 3);
  fleet.await_exits(25);
  fleet.world.run_for(2);
  fleet.world.ask("drain", "w0001");
  for (const double end = fleet.world.now + 10; fleet.world.now < end; fleet.world.tick())
    ASSERT_FALSE(any_hurries());
}

TEST(Ephemeral, OneThatReturnsIsNotDrainedUnlessTheAdministratorDrainedIt) {
  Fleet fleet(8, 0, 2);
  fleet.world.ask("drain", "w0001");
  fleet.give_notice({0, 1, 2});
  fleet.await_exits(25);
  fleet.world.replace_leader(1);
  for (const Index number : {0, 1}) fleet.world.machines.start(fleet.world.machine(number));
  fleet.world.run_for(20);
  EXPECT_EQ(fleet.node(0)["state"], "idle");
  EXPECT_EQ(fleet.node(1)["state"], "drained");
  EXPECT_EQ(fleet.node(2)["state"], "down");
  fleet.world.run_for(600);
  EXPECT_EQ(fleet.world.leader().workers().size(), 7);
}

TEST(Ephemeral, UndoDoesNotMakeAHolderOfOneThatHasHadNotice) {
  Fleet fleet(4, 0, 2);
  fleet.give_notice(first(4));
  fleet.world.run_for(2);
  EXPECT_EQ(fleet.world.ask("drain", "w0003", {{"undo", true}}).body["drained"], true);
}

TEST(OrderlyStop, TheSaveThatItForcesCanBeReadWithoutThoseThatStop) {
  for (const Index stopping : {5, 8}) {
    World world(16, 1, 4);
    const JobId job = world.submit(small_case(14, kEndless, 1000));
    world.run_for(10);
    for (Index number = 0; number < stopping; ++number) world.machine(number).leaving = true;
    world.run_until([&] { return world.seen[job].saved_step > 0; }, 30);
    for (Index number = 0; number < stopping; ++number) world.crash(world.machine(number));
    world.tick();
    EXPECT_GE(world.status(job)["protection"]["workers"], 2);
  }
}

// Notices come in waves, leaders change, and for up to two workers the notice runs out at once.
class NoticeSchedule {
 public:
  explicit NoticeSchedule(Index seed) : fleet_(10, seed % 6, 1 + seed % 8, seed) {}

  void run() {
    World& world = fleet_.world;
    world.longest_commit_seconds = world.longest_message_seconds = world.uniform(0, 0.5);
    std::vector<Index> numbers = first(10);
    std::shuffle(numbers.begin(), numbers.end(), world.random);
    numbers.resize(1 + world.pick(7));
    for (Index hasty = 2; const Index number : numbers) {
      fleet_.give_notice({number});
      world.run_for(world.pick(2) == 0 ? 0 : world.uniform(0, 3));
      if (world.pick(5) == 0) world.replace_leader(world.uniform(0, 3));
      if (world.pick(4) == 0 && hasty-- > 0) fleet_.take(world.machine(number));
    }
    fleet_.await_exits(90);
    fleet_.require_all_whole();
    for (const Index number : numbers) world.machines.start(world.machine(number));
    fleet_.require_progress();
    const auto is_drained = [](const Json& node) {
      return node.value("state", "").starts_with("drain");
    };
    world.run_until([&] { return std::ranges::none_of(world.leader().workers(), is_drained); }, 10);
  }

  std::string story() const { return fmt::to_string(fmt::join(fleet_.world.notes, "\n")); }

 private:
  Fleet fleet_;
};

TEST(Ephemeral, NoMixOfNoticesAndChangesOfLeaderLosesASave) {
  for (Index shard = 0; shard < kShards; ++shard)
    play<NoticeSchedule>(shard, 100, &NoticeSchedule::run);
}

}  // namespace
}  // namespace millrace::model
