// Several users give orders to jobs that seldom end by themselves, while machines, links and
// leaders come and go. QueueOracle has the rules.
#include "leader/queue_oracle.hpp"
#include "leader/running_job.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

constexpr Index kWorkers = 8;

class TurnsSchedule {
 public:
  explicit TurnsSchedule(std::uint64_t seed) : world_(kWorkers, seed), oracle_(world_) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 2;
    if (seed % 2 == 1) share_hosts(1 + world_.pick(2));
  }

  void run() {
    for (Index round = 0; round < 24; ++round) {
      act();
      world_.run_for(60);
      if (is_between_attempts()) world_.run_for(2);
      oracle_.check_turns();
    }
  }
  // At a planned restart, a job keeps its workers and its state for that moment.
  bool is_between_attempts() {
    return std::ranges::any_of(world_.leader().queue(), [](const Json& job) {
      return job.at("state") == "running" && job.at("workers") == 0;
    });
  }
  Index yields() const { return oracle_.yields; }
  std::string story() {
    for (const Json& job : world_.leader().queue())
      tell("job {} is {} in place {}: {}", job["job"].dump(), job["state"].dump(),
           job["place"].dump(), job["reason"].dump());
    return fmt::format("{}", fmt::join(world_.notes, "\n"));
  }

 private:
  static Case case_of(Index size, Index workers, Index fewest, Index steps) {
    Case settings = small_case(workers, steps);
    settings.grid = small_case(size, steps).grid;
    settings.resources.min_workers = fewest;
    return settings;
  }

  // The cluster then has the memory for two or three jobs.
  void share_hosts(Index hosts) {
    const Case large = case_of(12, 4, 4, 1);
    const Index job = 4 * estimate(large, *choose_layout(large, 4, {}), {}).memory_bytes;
    const auto memory = static_cast<Index>(world_.uniform(1, 3) * static_cast<double>(job));
    for (Index number = 0; number < kWorkers; ++number) {
      Machine& machine = world_.machine(number);
      machine.info.storage = {fmt::format("host{}", number % hosts),
                              static_cast<std::uint16_t>(1 + number)};
      machine.info.memory_bytes = memory / hosts;
      world_.machines.start(machine);
    }
    world_.run_for(30);
  }

  template <class... Args>
  void tell(fmt::format_string<Args...> format, Args&&... args) {
    world_.notes.push_back(fmt::format("{:.0f} s: ** {}", world_.now,
                                       fmt::format(format, std::forward<Args>(args)...)));
  }

  std::pair<Index, Index> pick_counts() {
    const Index workers = 1 + world_.pick(world_.pick(2) == 0 ? kWorkers : 4);
    return {workers, world_.pick(2) == 0 ? workers : 1 + world_.pick(workers)};
  }

  void act() {
    std::vector<JobId> open;
    for (const auto& [id, seen] : world_.seen)
      if (seen.state != "cancelled") open.push_back(id);
    const Index choice = world_.pick(20);
    if (std::ssize(open) < 2 + world_.pick(5)) return submit();
    if (choice < 10) return give_order(open[world_.pick(std::ssize(open))]);
    if (choice < 16) return strike_or_mend();
    if (choice < 18) return cut_a_link();
    tell("the leader changes");
    world_.replace_leader(1);
    if (choice == 19) world_.run_for(600);
  }

  void submit() {
    const auto [workers, fewest] = pick_counts();
    const Case settings =
        case_of(world_.pick(2) == 0 ? 6 : 12, workers, fewest, world_.pick(6) == 0 ? 5 : kEndless);
    const std::string user = fmt::format("user{}", world_.pick(3));
    const bool could_run = oracle_.capacity(settings, fewest, workers) > 0;
    const Reply reply = world_.ask("submit", "", world_.submission(settings, user).body, user);
    tell("{} submits for {} to {} workers: {}", user, fewest, workers, reply.body.dump());
    require((reply.status == 200) == could_run, "that answer is wrong");
  }

  void give_order(const JobId& job) {
    const auto [workers, fewest] = pick_counts();
    const Json status = world_.status(job);
    const std::array<const char*, 5> orders{"cancel", "cancel", "resize", "resize", "pause"};
    std::string order = orders.at(world_.pick(5));
    if (status["state"] == "finished") order = "extend";
    if (status["state"] == "paused" && status["waits"] == false) order = "resume";
    tell("{} job {} ({} to {})", order, job, fewest, workers);
    world_.ask(order, job, {{"workers", workers}, {"min_workers", fewest}, {"steps", kEndless}});
  }

  // Two at most are away, so that every save can be read.
  void strike_or_mend() {
    if (away_.size() == 2 || (!away_.empty() && world_.pick(2) == 0)) {
      Machine& machine = world_.machines.all.at(away_.extract(away_.begin()).value());
      tell("{} returns", machine.info.name);
      if (!machine.up) return world_.machines.start(machine);
      world_.ask("drain", machine.info.name, {{"undo", true}});
      return;
    }
    Machine& machine = world_.machine(world_.pick(kWorkers));
    if (!away_.insert(machine.info.name).second) return;
    const Index way = world_.pick(4);
    tell("{} {}", machine.info.name,
         std::array{"crashes", "falls silent", "is drained", "is stopped"}.at(way));
    if (way == 1) return world_.machines.stop(machine);
    if (way == 2) return void(world_.ask("drain", machine.info.name));
    machine.leaving = way == 3;
    if (machine.leaving) world_.run_for(20);
    world_.crash(machine);
  }

  // Between one member of a job and some others. With a spare, the job must get going meanwhile.
  void cut_a_link() {
    const Json workers = world_.leader().workers();
    const Json& victim = workers[world_.pick(kWorkers)];
    if (victim["job"].is_null()) return;
    const JobId job = victim["job"];
    Machine& machine = world_.machines.all.at(victim["name"]);
    for (const Json& other : workers) {
      if (other["job"] != job || other == victim || world_.pick(2) != 0) continue;
      Machines::cut(machine, world_.machines.all.at(other["name"]), world_.now + 150);
      tell("{} is cut off from {}", machine.info.name, other["name"].get<std::string>());
    }
    const bool has_spare =
        machine.info.storage.host == machine.info.name &&
        std::ranges::any_of(workers, [](const Json& each) { return each["state"] == "idle"; });
    world_.run_for(120);
    const Index step = world_.seen[job].step;
    world_.run_for(30);
    oracle_.doubts_until = world_.now + 660;
    require(!has_spare || world_.seen[job].step > step || world_.seen[job].state == "finished" ||
                world_.seen[job].state == "queued",
            "job {} takes no step beside a spare", job);
  }

  World world_;
  QueueOracle oracle_;
  std::set<NodeName> away_;
};

class QueueSchedules : public testing::TestWithParam<Index> {};

TEST_P(QueueSchedules, KeepTheRulesOfTheQueue) {
  Index yields = 0;
  const Index count = play<TurnsSchedule>(GetParam(), 50, [&](TurnsSchedule& schedule) {
    schedule.run();
    yields += schedule.yields();
  });
  EXPECT_GE(yields, count / 10);
}

// In this one, a job starts on a shared host just as the attempt of one that is ahead of it ends.
TEST(QueueSchedule, AJobKeepsItsPlaceWhileTheEndOfItsAttemptIsStored) {
  EXPECT_NO_THROW(TurnsSchedule(1193).run());
}

INSTANTIATE_TEST_SUITE_P(Users, QueueSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
