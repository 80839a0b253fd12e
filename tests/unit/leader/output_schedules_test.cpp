// Seeded schedules in which most workers are away for long, so that saves and output are weak, and
// are then lost. Meanwhile the job is amended, resized, cancelled and branched from.
#include <gtest/gtest.h>

#include "leader/output_oracle.hpp"
#include "leader/protection_audit.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

class OutputSchedule {
 public:
  explicit OutputSchedule(std::uint64_t seed)
      : world_(4 + static_cast<Index>(seed % 5), seed), is_harsh_(seed % 3 == 0) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 4;
    world_.machines.spread = 0.1;
    world_.machines.saves_each_snapshot = true;
    world_.longest_commit_seconds = world_.uniform(0, 1);
    world_.longest_message_seconds = world_.uniform(0, 0.5);
    world_.run_for(15);
  }

  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }
  bool has_rebuilt() const { return story().find("computed again from") != std::string::npos; }

  void run() {
    settings_ = small_case(1 + world_.pick(2), 40 + world_.pick(160), 8 + world_.pick(12));
    settings_.resources.min_workers = 1;
    settings_.output.probes = {{1, 0, 1}};
    for (Index step = 0; step < 200;)
      settings_.output.snapshot_times.push_back(static_cast<double>(step += 10 + world_.pick(60)));
    job_ = world_.submit(settings_);
    disks_.emplace(world_, job_);
    output_.emplace_back(world_, *disks_, job_);
    world_.run_until([&] { return disks_->owed().has_value(); }, 60);
    leave_few_workers();
    world_.run_for(world_.uniform(10, 60));
    for (Index faults = 3 + world_.pick(10); faults > 0; --faults) {
      while (world_.pick(5) < 2) {
        order();
        world_.run_for(world_.uniform(0, 30));
      }
      fault();
      world_.run_for(world_.pick(4) == 0 ? world_.uniform(0, 5) : world_.uniform(5, 120));
      if (const Reply held = world_.ask("hold", job_); held.status == 200)
        output_.front().check_listing(held.body);
    }
    heal();
    if (disks_->owed()->workers >= 0) check_results();
    delete_all();
  }

 private:
  Index size() const { return std::ssize(world_.machines.all); }
  void note(std::string_view what, std::string_view where = "") {
    world_.notes.push_back(fmt::format("{:.0f} s: FAULT: {} {}", world_.now, what, where));
  }
  void send(const std::string& action, const JobId& job, Json body = Json::object()) {
    note(action, job);
    world_.send({"admin", true, action, job, std::move(body)}, [this, action](const Reply& reply) {
      if (reply.status != 200) note("refused:", action);
    });
  }

  void set_up(Machine& machine, bool up) {
    if (machine.up == up) return;
    note(up ? "a start of" : "a stop of", machine.info.name);
    if (up) return world_.machines.start(machine);
    world_.crash(machine);
  }

  void leave_few_workers() {
    const Index first = world_.pick(size()), count = 1 + world_.pick(2);
    for (Index number = 0; number < size(); ++number)
      set_up(world_.machine((first + number) % size()), number < count);
  }

  void lose_disk(Machine& machine) {
    if (!is_harsh_ && disks_->owed()->workers < 1) return;
    note("a new disk on", machine.info.name);
    disks_->note_lost_disk();
    world_.crash(machine);
    world_.machines.wipe(machine);
  }

  void fault() {
    Machine& any = world_.machine(world_.pick(size()));
    switch (const Index kind = world_.pick(9)) {
      case 0:
        return leave_few_workers();
      case 1:
      case 2:
      case 3:
      case 4:  // the others take their place
        for (auto& [name, machine] : world_.machines.all) {
          const bool was_up = machine.up;
          if (was_up && kind > 2) lose_disk(machine);
          set_up(machine, !was_up);
        }
        return;
      case 5:
        lose_disk(any);
        return set_up(any, true);
      case 6:
        note("a new leader");
        return world_.replace_leader(world_.uniform(0, 4));
      default:
        set_up(any, !any.up);
    }
  }

  void order() {
    switch (world_.pick(9)) {
      case 0:
        return send("cancel", job_);
      case 1:
      case 2:
        ++settings_.output.probes[0][0];
        settings_.output.snapshot_times.push_back(static_cast<double>(1 + world_.pick(200)));
        std::ranges::sort(settings_.output.snapshot_times);
        return send("amend", job_, {{"settings", settings_}});
      case 3:
        settings_.time.steps = *settings_.time.steps + world_.pick(80);
        return send("extend", job_, {{"steps", settings_.time.steps}});
      case 4:
        return send("resize", job_, {{"workers", 1 + world_.pick(2)}, {"min_workers", 1}});
      case 5:
        return send(world_.pick(2) == 0 ? "pause" : "resume", job_);
      case 6:
        if (children_.empty()) return;
        send("cancel", children_.back());
        return send("delete", children_.back());
      default:
        branch();
    }
  }

  void branch() {
    Case child = small_case(1, 10 + world_.pick(30));
    child.initial = {.kind = StartKind::job, .job = job_};
    note("a branch");
    world_.send(world_.submission(child, "ada"), [this](const Reply& reply) {
      if (reply.status == 200)
        output_.emplace_back(world_, *disks_, children_.emplace_back(reply.body["job"]));
    });
  }

  void heal() {
    for (auto& [name, machine] : world_.machines.all) set_up(machine, true);
    world_.run_until([&] { return world_.has_leader() && !world_.has_requests(); }, 60);
    std::erase_if(children_, [&](const JobId& job) { return !world_.leader().position(job); });
  }

  void await_rest(const JobId& job) {
    const auto is_at_rest = [&] {
      const Json status = world_.status(job);
      return !status["ended"].is_null() && progress_of(world_.store, job)->fallbacks.empty() &&
             (status["protection"].is_null() || status["protection"]["workers"] == 3);
    };
    for (const double limit = world_.now + 2000; !is_at_rest(); world_.run_for(20)) {
      require(world_.now < limit, "job {} never comes to rest: {}", job, world_.status(job).dump());
      world_.ask("resume", job);
    }
  }

  void check_results() {
    await_rest(job_);
    // One that has let go of its start had a fully protected save, and is owed only what that gave.
    for (const JobId& child : children_)
      if (progress_of(world_.store, child)->earliest() == Step(0)) await_rest(child);
    await_rest(job_);
    output_.front().check_export(world_.ask("hold", job_).body);
  }

  // By the records and the disks: a branch may have to begin at a weak save of the job, which the
  // job could compute again.
  bool is_relied_on() const {
    const leader::Progress parent = progress_of(world_.store, job_).value();
    return std::ranges::any_of(children_, [&](const JobId& child) {
      const Manifest* const start = start_of(world_.store, child);
      return start != nullptr && progress_of(world_.store, child).value().earliest() == Step(0) &&
             parent.earliest() < start->id.step && disks_->of_any_copies(*start).workers < 3;
    });
  }

  // A refusal is due while deleting would cost a branch its start. All workers are up, so that must
  // pass by itself. The leader hears of it later than the disks show it, so three more may come.
  void delete_one(const JobId& job) {
    const double limit = world_.now + 600;
    for (Index undue = 0; world_.ask("delete", job).status != 200; world_.ask("cancel", job)) {
      if (job != job_ || !is_relied_on()) require(++undue < 4, "job {} cannot be deleted", job);
      require(world_.now < limit, "job {} can never be deleted", job);
    }
  }

  void delete_all() {
    children_.insert(children_.begin() + world_.pick(std::ssize(children_) + 1), job_);
    disks_->owe_nothing();
    for (const JobId& job : children_) delete_one(job);
    world_.run_until(
        [&] {
          return std::ranges::all_of(world_.machines.all,
                                     [](const auto& entry) { return entry.second.disk.empty(); });
        },
        200);
  }

  World world_;
  ProtectionAudit audit_{world_};
  bool is_harsh_;  // it also destroys disks beyond the protection that is owed
  Case settings_;
  JobId job_;
  std::vector<JobId> children_;
  std::optional<DiskOracle> disks_;
  std::list<OutputOracle> output_;  // the job's, and then its children's
};

class OutputSchedules : public testing::TestWithParam<Index> {};

TEST_P(OutputSchedules, KeepTheSafestWayToAllThatWasShownAndBringItBack) {
  Index rebuilt = 0;
  const Index count = play<OutputSchedule>(GetParam(), 10, [&](OutputSchedule& schedule) {
    schedule.run();
    rebuilt += schedule.has_rebuilt() ? 1 : 0;
  });
  EXPECT_GE(rebuilt, count / 20);
}

// A save's workers stop as those of some records return, and a fallback goes as its repair ends.
TEST(OutputSchedule, RareOnesKeepThePromises) {
  for (const Index seed : {102035, 1000426, 6000280})
    play_one<OutputSchedule>(seed, [](OutputSchedule& schedule) { schedule.run(); });
}

INSTANTIATE_TEST_SUITE_P(Faults, OutputSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
