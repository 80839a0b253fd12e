// Seeded schedules in which weak saves are lost together with their build. The flow may have
// drifted on the way, so that a trial agrees only up to some step. Branches start from the lost
// saves, and faults and orders go on while all this is put right.
#include <gtest/gtest.h>

#include "leader/protection_audit.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

class TrialSchedule {
 public:
  explicit TrialSchedule(std::uint64_t seed) : world_(6 + static_cast<Index>(seed % 3), seed) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 2;
    world_.machines.saves_each_snapshot = true;
    world_.longest_commit_seconds = world_.uniform(0, 1);
    world_.longest_message_seconds = world_.uniform(0, 0.5);
    if (world_.pick(3) > 0) world_.machines.drifts_after = Step(20 + world_.pick(100));
    world_.run_for(15);
  }

  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }
  bool has_kept_a_part() const { return has_kept_a_part_; }

  void run() {
    make_weak_saves();
    lose_them();
    for (Index faults = world_.pick(12); faults > 0; --faults) {
      world_.run_for(world_.uniform(0, 40));
      disturb();
    }
    world_.run_until([&] { return world_.has_leader() && !world_.has_requests(); }, 60);
    await_rest(job_);
    check_parent();
    for (const auto& [branch, start] : branches_)
      if (!progress().has_given_up(start)) await_rest(branch);
  }

 private:
  static constexpr Step kSafeSave{20};

  leader::Progress progress() const { return *progress_of(world_.store, job_); }
  void note(std::string_view what) {
    world_.notes.push_back(fmt::format("{:.0f} s: FAULT: {}", world_.now, what));
  }
  void send(const std::string& action, Json body = Json::object()) {
    note(action + body.dump());
    world_.send({"admin", true, action, job_, std::move(body)});
  }
  void finish(const JobId& job) {
    world_.run_for(2);
    world_.run_until(job, "finished", 200);
  }

  void make_weak_saves() {
    Case settings = small_case(1, kSafeSave.value, 8 + world_.pick(30));
    if (world_.pick(3) > 0) settings.output.probes = {{1, 0, 1}};
    for (Index step = 0; step < 150;)
      settings.output.snapshot_times.push_back(static_cast<double>(step += 10 + world_.pick(80)));
    finish(job_ = world_.submit(settings));
    own_ = world_.store.manifest(*progress().save)->shards[0].placement.owner;
    for (auto& [name, machine] : world_.machines.all)
      if (name != own_) world_.crash(machine);
    world_.run_for(15);
    for (Index parts = 1 + world_.pick(3); parts > 0; --parts) {
      world_.ask("extend", job_, {{"steps", progress().saved() + 5 + world_.pick(30)}});
      finish(job_);
      if (world_.pick(3) == 0) continue;
      Case branch = small_case(1, 10);
      branch.initial = {.kind = StartKind::job, .job = job_};
      finish(branches_.emplace_back(world_.submit(branch), progress().saved()).first);
    }
    if (world_.pick(2) == 0) return;
    world_.ask("extend", job_, {{"steps", progress().saved() + 80}});
    world_.run_for(world_.uniform(5, 25));
    if (world_.pick(3) == 0) world_.ask("cancel", job_);
  }

  void lose_them() {
    Machine& own = world_.machines.all.at(own_);
    world_.crash(own);
    world_.run_for(5);
    note("the loss");
    saved_ = {progress().saved()};
    shown_ = Step(world_.seen[job_].step);
    for (const DatasetId& id : world_.store.kept) saved_.insert(id.step);
    for (const auto& [branch, start] : branches_) saved_.insert(start);
    world_.watchers.emplace_back([this](bool /*is_shown*/) { watch(); });
    if (world_.pick(3) > 0) world_.machines.wipe(own);
    upgrade();
  }

  void upgrade() {
    note("a new build");
    const std::string build = std::to_string(world_.random());
    for (auto& [name, machine] : world_.machines.all) {
      world_.crash(machine);
      if (name == own_) continue;
      machine.info.build = build;
      world_.machines.start(machine);
    }
  }

  void give_steps_up() {
    is_ordered_ = true;
    send("resume", {{"new_realisation", true}});
  }

  void disturb() {
    Machine& any = world_.machine(world_.pick(std::ssize(world_.machines.all)));
    switch (world_.pick(13)) {
      case 0:
        return upgrade();
      case 1:
        return give_steps_up();
      case 2:
        return send("pause", {{"at_once", world_.pick(2) == 0}});
      case 3:
        return send(world_.pick(3) == 0 ? "cancel" : "resume");
      case 4:
      case 5:
        note("a new leader");
        return world_.replace_leader(world_.uniform(0, 4));
      case 6:
      case 7:
        for (auto& [name, machine] : world_.machines.all) {
          if (machine.solvers.empty()) continue;
          note("a restart of " + name);
          world_.machines.start(machine);
        }
        return;
      case 8:
        if (!any.up) return;
        note("a restart of " + any.info.name);
        return world_.machines.start(any);
      case 9:
        note("the old build is back");
        has_returned_ = true;
        return world_.machines.start(world_.machines.all.at(own_));
      default:
        note("a removal");
        world_.send({"admin", true, "remove", own_, Json::object()});
    }
  }

  // Whether a trial differs before it has all the steps that the job has a use for.
  bool is_refuted() const {
    const std::optional<Step>& drift = world_.machines.drifts_after;
    return drift && *drift + 1 < (progress().is_final() ? *saved_.rbegin() : shown_);
  }

  // Without its user's word a job gives up no step, nor the chance to repeat one exactly.
  void watch() {
    if (std::exchange(batches_, world_.store.batches) == world_.store.batches || is_ordered_)
      return;
    const leader::Progress now = progress();
    require(now.breaks.empty(), "there is a break that nobody has asked for");
    require(has_returned_ || !now.lost || now.saved() <= kSafeSave || !is_refuted(),
            "step {} was kept of a trial that cannot pass", now.saved());
  }

  void await_rest(const JobId& job) {
    const auto is_at_rest = [&] {
      const Json status = world_.status(job);
      const leader::Progress now = *progress_of(world_.store, job);
      return !status["ended"].is_null() && !now.active && now.fallbacks.empty() &&
             status["protection"]["workers"] == 3;
    };
    for (const double limit = world_.now + 2000; !is_at_rest(); world_.run_for(20)) {
      require(world_.now < limit, "job {} never comes to rest: {}", job, world_.status(job).dump());
      world_.ask("remove", own_);
      world_.ask("resume", job);
      if (job == job_ && progress().departed) give_steps_up();
    }
  }

  // A break gives up no save that a trial could make again.
  void check_parent() {
    const Step drift = world_.machines.drifts_after.value_or(shown_);
    Step owed = kSafeSave;
    for (const Step step : saved_)
      if (step <= drift) owed = std::max(owed, step);
    const leader::Progress now = progress();
    require(now.saved() >= owed, "the job is left at step {}, not {}", now.saved(), owed);
    for (const Break& gap : now.breaks) {
      require(gap.saved_step >= owed, "the break is at step {}, not {}", gap.saved_step, owed);
      has_kept_a_part_ = owed > kSafeSave;
    }
    const Json held = world_.ask("hold", job_).body;
    Step reached;
    for (const DatasetId id : held.at("records")) {
      const Step after = recorded_in(*world_.store.manifest(id)).first;
      require(after == now.goes_on_after(reached), "{} does not join on", id.text());
      reached = id.step;
    }
    require(reached == Step(0) || reached == now.saved(), "the records end at step {}", reached);
  }

  World world_;
  ProtectionAudit audit_{world_};
  JobId job_;
  NodeName own_;  // the worker that has the weak saves
  std::vector<std::pair<JobId, Step>> branches_;
  std::set<Step> saved_;  // the steps of which something was stored at the loss
  Step shown_;
  Index batches_ = 0;
  bool is_ordered_ = false;
  bool has_returned_ = false;
  bool has_kept_a_part_ = false;
};

class TrialSchedules : public testing::TestWithParam<Index> {};

TEST_P(TrialSchedules, GiveUpNothingUnaskedAndThenOnlyWhatCannotBeRepeated) {
  Index kept_a_part = 0;
  const Index count = play<TrialSchedule>(GetParam(), 20, [&](TrialSchedule& schedule) {
    schedule.run();
    kept_a_part += schedule.has_kept_a_part() ? 1 : 0;
  });
  EXPECT_GE(kept_a_part, count / 20);
}

INSTANTIATE_TEST_SUITE_P(Faults, TrialSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
