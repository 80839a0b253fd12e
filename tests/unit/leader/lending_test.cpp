// A large job lends its spares to a busy queue, and has them back when it loses machines.
#include <gtest/gtest.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

constexpr Index kRanks = 100;
constexpr Index kSpares = 4;
constexpr Index kSteps = 100'000'000;

// The parameter says whether the large job's layout is pinned.
class Lending : public testing::TestWithParam<bool> {
 protected:
  Case large_case() const {
    Case large = small_case(kRanks, kSteps, 200);
    large.grid = {6, 3, 160, 160, tanh_faces(16, 0)};
    large.resources.min_workers = GetParam() ? kRanks : 75;
    if (GetParam()) large.resources.layout = {10, 10};
    return large;
  }

  // These workers share one host, which has the memory for a rank of either job, but not for two.
  void put_on_one_host(Range numbers) {
    const auto memory = [](const Case& settings, Index ranks) {
      return estimate(settings, choose_layout(settings, ranks, {}).value(), {}).memory_bytes;
    };
    for (Index number = numbers.begin; number < numbers.end; ++number) {
      WorkerInfo& info = world_.machine(number).info;
      info.storage = {"shared", static_cast<std::uint16_t>(number + 1)};
      info.memory_bytes = std::max(memory(large_case(), kRanks), memory(small_case(1, kSteps), 1));
    }
    world_.run_for(10);
  }

  std::set<NodeName> spares() { return world_.status(job_)["spares"]; }

  void start_large_job() {
    job_ = world_.submit(large_case());
    world_.run_until([&] { return world_.seen[job_].saved_step > 0; }, 600);
  }

  // They have asked long enough ago to borrow, once a leader's clock has jumped.
  void queue_small_jobs(Index small_jobs) {
    for (Index number = 0; number < small_jobs; ++number)
      world_.submit(small_case(1, kSteps, 200), fmt::format("user{}", number % 40));
    world_.clock_offset += 600;
    world_.replace_leader(1);
    world_.run_for(20);
  }

  void lend_to(Index small_jobs) {
    start_large_job();
    queue_small_jobs(small_jobs);
    ASSERT_EQ(borrowers(), kSpares - 1);
  }

  Index borrowers() {
    const Json queue = world_.leader().queue();
    return std::count_if(queue.begin(), queue.end(),
                         [](const Json& job) { return job["workers"] == 1; });
  }

  Machine& member(Index rank) { return world_.machines.all.at(world_.status(job_)["nodes"][rank]); }

  void expect_whole_in_attempt(Index attempt) {
    const Json status = world_.status(job_);
    EXPECT_EQ(status["state"], "running");
    EXPECT_EQ(status["workers"], kRanks);
    EXPECT_EQ(status["lineage"], 1);
    EXPECT_EQ(status["attempt"], attempt);
  }

  World world_{kRanks + kSpares, 1};
  JobId job_;
};

INSTANTIATE_TEST_SUITE_P(Both, Lending, testing::Bool());

TEST_P(Lending, AHeadBorrowsOnceTheLeadersDatesShowTenMinutes) {
  start_large_job();
  world_.submit(small_case(1, kSteps, 200), "other");
  world_.run_for(10);
  EXPECT_EQ(borrowers(), 0);
  world_.leader().set_unix_offset(world_.clock_offset += 600);  // as after a suspension
  world_.run_for(10);
  EXPECT_EQ(borrowers(), 1);
}

TEST_P(Lending, ACrashEveryTenSecondsBesideTwoHundredJobsCostsOneAttemptEach) {
  lend_to(200);
  std::deque<Machine*> down;
  for (Index crash = 1; crash <= 15 && !HasFailure(); ++crash) {
    world_.crash(*down.emplace_back(&member(world_.pick(kRanks))));
    world_.run_for(10);
    expect_whole_in_attempt(1 + crash);
    if (std::ssize(down) < 3) continue;
    world_.machines.start(*down.front());
    down.pop_front();
  }
  for (Machine* const machine : down) world_.machines.start(*machine);
  world_.run_for(20);
  EXPECT_EQ(borrowers(), kSpares - 1);
}

TEST_P(Lending, ALossBeyondTheReserveRecallsSparesUnderANewLeaderToo) {
  lend_to(6);
  world_.replace_leader(1);
  world_.run_for(20);
  for (Machine* const machine : {&member(0), &member(25), &member(50), &member(75)})
    world_.crash(*machine);
  world_.run_for(8);
  expect_whole_in_attempt(2);
  for (const auto& [id, seen] : world_.seen)
    EXPECT_TRUE(id == job_ || seen.saved_step == seen.step);
}

TEST_P(Lending, ABorrowerThatCannotSaveIsNotWaitedFor) {
  lend_to(6);
  for (const Json& worker : world_.leader().workers())
    if (worker["job"] != job_) world_.machines.all.at(worker["name"]).protect_seconds = 1000;
  for (Machine* const machine : {&member(0), &member(50)}) world_.crash(*machine);
  world_.run_for(8);
  ASSERT_EQ(world_.status(job_)["workers"], 0);
  world_.run_for(8);
  expect_whole_in_attempt(2);
}

TEST_P(Lending, TwoLargeJobsThatLoseMachinesAtOnceBothHaveTheirSparesBack) {
  for (Index number = 0; number < kRanks + kSpares; ++number) world_.machines.add();
  world_.run_for(10);
  start_large_job();
  const JobId first = job_;
  start_large_job();
  const std::array jobs{first, job_};
  queue_small_jobs(12);
  ASSERT_EQ(borrowers(), 2 * (kSpares - 1));
  std::vector<Machine*> lost;
  for (const JobId& job : jobs) {
    job_ = job;
    for (const Index rank : {0, 30, 60}) lost.push_back(&member(rank));
  }
  for (Machine* const machine : lost) world_.crash(*machine);
  world_.run_for(10);
  for (const JobId& job : jobs) {
    job_ = job;
    expect_whole_in_attempt(2);
  }
}

TEST_P(Lending, IdleWorkersThatLackTheMemoryDoNotTakeThePlaceOfItsSpares) {
  for (Index number = 0; number < kSpares; ++number) {
    world_.machine(number).info.memory_bytes = 1000;
    world_.machines.add();
  }
  world_.run_for(10);
  start_large_job();
  queue_small_jobs(6);
  for (Machine* const machine : {&member(0), &member(50)}) world_.crash(*machine);
  world_.run_for(10);
  expect_whole_in_attempt(2);
}

TEST_P(Lending, NorDoThoseOnAHostWhoseMemoryAnotherJobHolds) {
  for (Index number = 0; number <= kSpares; ++number) world_.machines.add();
  world_.run_until(world_.submit(small_case(1, kSteps)), "running", 30);
  put_on_one_host({0, kSpares + 1});
  start_large_job();
  EXPECT_EQ(spares(), (std::set<NodeName>{"w0105", "w0106", "w0107", "w0108"}));
}

TEST_P(Lending, NoBorrowerTakesTheMemoryOfTheReserve) {
  start_large_job();
  put_on_one_host({kRanks, kRanks + kSpares});
  queue_small_jobs(3);
  for (const auto& [id, seen] : world_.seen) EXPECT_TRUE(id == job_ || seen.step == 0);
  world_.crash(member(7));
  world_.run_for(3);
  expect_whole_in_attempt(2);
}

TEST_P(Lending, TheQuickestIdleWorkersAreTheSpares) {
  for (Index number = 0; number < kSpares; ++number) {
    world_.machine(number).speed = 0.8;
    world_.machines.add();
  }
  world_.run_for(10);
  start_large_job();
  world_.run_for(100);
  world_.ask("cancel", job_);
  start_large_job();
  ASSERT_EQ(spares().size(), kSpares);
  EXPECT_GE(*spares().begin(), "w0004");
}

TEST_P(Lending, TheReserveIsNotRefilledWithASlowMachine) {
  lend_to(6);
  Machine& slow = member(3);
  slow.speed = 0.3;
  world_.run_for(60);
  ASSERT_EQ(world_.status(job_)["takeovers"].size(), 1);
  world_.crash(member(7));
  world_.run_for(20);
  EXPECT_EQ(spares().size(), 1);
  EXPECT_FALSE(spares().contains(slow.info.name));
}

TEST_P(Lending, NoBorrowerStopsForASlowMemberThatTheReserveCouldReplace) {
  lend_to(kSpares - 1);
  const auto has_noted = [&](std::string_view text) {
    return std::ranges::any_of(world_.notes, [&](const std::string& note) {
      return note.find(text) != std::string::npos;
    });
  };
  member(3).speed = 0.5;
  world_.run_until([&] { return has_noted("holds the job back"); }, 60);
  member(3).speed = 1;
  world_.run_for(60);
  ASSERT_EQ(world_.status(job_)["takeovers"].size(), 0);
  EXPECT_FALSE(has_noted("making way"));
}

// It would be stopped at once, to refill the reserve.
TEST_P(Lending, ABorrowerDoesNotTakeTheReserveForItsOwnSpeed) {
  start_large_job();
  Case small = small_case(kSpares - 1, kSteps, 200);
  small.resources.min_workers = kSpares - 1;
  const JobId borrower = world_.submit(small);
  queue_small_jobs(0);
  world_.machines.all.at(world_.status(borrower)["nodes"].at(1)).speed = 0.3;
  world_.run_for(120);
  EXPECT_EQ(world_.status(borrower)["attempt"], 1);
  EXPECT_EQ(spares().size(), 1);
}

TEST_P(Lending, ADrainRecallsSparesFromABorrowerThatHasMoreWorkersThanThose) {
  Case large = large_case();
  large.resources = {.workers = 98, .min_workers = 97};  // of which the grid has no layout
  job_ = world_.submit(large);
  world_.run_until(job_, "running", 60);
  Case larger = small_case(kSpares + 1, kSteps, 200);
  larger.resources.min_workers = kSpares + 1;
  const JobId borrower = world_.submit(larger);
  queue_small_jobs(0);
  if (GetParam()) world_.replace_leader(1);
  world_.run_for(20);
  for (const Index rank : {10, 40}) {
    ASSERT_EQ(world_.seen[borrower].state, "running");
    world_.ask("drain", member(rank).info.name);
    world_.run_for(60);
  }
  EXPECT_EQ(world_.status(job_)["workers"], 98);
  EXPECT_EQ(world_.status(job_)["attempt"], 1);
  EXPECT_EQ(world_.seen[borrower].state, "queued");
}

TEST_P(Lending, DrainsRecallSparesToo) {
  lend_to(6);
  for (const Index rank : {10, 40, 70}) {
    world_.ask("drain", member(rank).info.name);
    world_.run_for(20);
  }
  expect_whole_in_attempt(1);
}

}  // namespace
}  // namespace millrace::model
