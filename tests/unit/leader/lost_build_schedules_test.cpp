// Seeded schedules in which weak saves are lost together with their build. Branches start from the
// lost saves, and faults and orders go on. Nothing that was saved may change, whatever other builds
// and users try, and it must all come back once a build that gives the same bits is there.
#include <gtest/gtest.h>

#include "leader/protection_audit.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

class LostBuildSchedule {
 public:
  explicit LostBuildSchedule(std::uint64_t seed) : world_(6 + static_cast<Index>(seed % 3), seed) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 2;
    world_.machines.saves_each_snapshot = true;
    world_.longest_commit_seconds = world_.uniform(0, 1);
    world_.longest_message_seconds = world_.uniform(0, 0.5);
    world_.run_for(15);
  }

  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }
  bool has_tried_in_vain() const { return story().find("it has failed") != std::string::npos; }

  void run() {
    make_weak_saves();
    lose_them();
    for (Index faults = world_.pick(12); faults > 0; --faults) {
      world_.run_for(world_.uniform(0, 40));
      disturb();
    }
    world_.run_until([&] { return world_.has_leader() && !world_.has_requests(); }, 60);
    if (!has_returned_) check_offer();
    upgrade("a, patched");
    await_rest(job_);
    for (const auto& [branch, start] : branches_) await_rest(branch);
    check_results();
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
    for (const auto& [key, manifest] : world_.store.manifests)
      fields_[manifest.id] = field_of(manifest);
    for (const auto& [branch, start] : branches_)
      saves_[branch] = *progress_of(world_.store, branch)->save;
    kept_ = world_.store.kept;
    saved_ = progress().saved();
    world_.watchers.emplace_back([this](bool /*is_shown*/) { watch(); });
    if (world_.pick(3) > 0) world_.machines.wipe(own);
    upgrade();
  }

  void upgrade() { upgrade(std::to_string(world_.random())); }

  void upgrade(const std::string& build) {
    note("the build " + build);
    for (auto& [name, machine] : world_.machines.all) {
      world_.crash(machine);
      if (name == own_) continue;
      machine.info.build = build;
      world_.machines.start(machine);
    }
  }

  void disturb() {
    Machine& any = world_.machine(world_.pick(std::ssize(world_.machines.all)));
    switch (world_.pick(13)) {
      case 0:
        return upgrade();
      case 1:
        is_ordered_ = true;
        return send("resume", {{"new_realisation", true}});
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

  static const Bytes& field_of(const Manifest& manifest) {
    return manifest.header.scalars.at("field");
  }

  // Joined records must be kept in place of their parts.
  void follow_joins() {
    for (const DatasetId& id : world_.store.kept) {
      if (!term_that_joins(id) || kept_.contains(id)) continue;
      const auto record = leader::unpack<leader::DatasetRecord>(
          world_.store.state.files.at(leader::dataset_key(id)));
      for (const DatasetId& part : record.replaces)
        if (kept_.erase(part) > 0) kept_.insert(id);
    }
  }

  // Only steps that were never saved may be given up, and only on a user's word.
  void watch() {
    if (std::exchange(batches_, world_.store.batches) == world_.store.batches) return;
    for (const Break& gap : progress().breaks)
      require(is_ordered_ && gap.saved_step >= saved_, "there is a break after step {}",
              gap.saved_step);
    for (const auto& [branch, save] : saves_)
      require(progress_of(world_.store, branch)->save == save, "job {} has another save", branch);
    follow_joins();
    for (const DatasetId& id : kept_)
      require(world_.store.kept.contains(id), "{} was let go", id.text());
    for (const auto& [key, manifest] : world_.store.manifests)
      for (const auto& [id, field] : fields_)
        require(
            id.job != manifest.id.job || id.step != manifest.id.step || field == field_of(manifest),
            "{} has other bits", manifest.id.text());
  }

  void check_offer() {
    world_.run_until(
        [&] {
          return world_.status(job_)["warnings"].dump().find("step = 20") != std::string::npos &&
                 world_.seen[job_].state != "finished";
        },
        2000);
    require(progress().saved() == saved_, "it has saved step {}", progress().saved());
  }

  void await_rest(const JobId& job) {
    const auto is_at_rest = [&] {
      const Json status = world_.status(job);
      const leader::Progress now = *progress_of(world_.store, job);
      return !status["ended"].is_null() && !now.life.is_active() && now.fallbacks.empty() &&
             status["protection"]["workers"] == 3;
    };
    for (const double limit = world_.now + 2000; !is_at_rest(); world_.run_for(20)) {
      require(world_.now < limit, "job {} never comes to rest: {}", job, world_.status(job).dump());
      world_.ask("remove", own_);
      world_.ask("resume", job);
    }
  }

  void check_results() {
    const leader::Progress now = progress();
    const Json held = world_.ask("hold", job_).body;
    Step reached;
    for (const DatasetId id : held.at("records")) {
      const Step after = recorded_in(*world_.store.manifest(id)).first;
      require(after == now.goes_on_after(reached), "{} does not join on", id.text());
      require(world_.machines.exists(*world_.store.manifest(id)), "{} is lost", id.text());
      reached = id.step;
    }
    require(reached == Step(0) || reached == now.saved(), "the records end at step {}", reached);
  }

  World world_;
  ProtectionAudit audit_{world_};
  JobId job_;
  NodeName own_;  // the worker that has the weak saves
  std::vector<std::pair<JobId, Step>> branches_;
  // These four are as of the loss.
  std::map<DatasetId, Bytes> fields_;
  std::map<JobId, DatasetId> saves_;  // of the branches
  std::set<DatasetId> kept_;
  Step saved_;
  Index batches_ = 0;
  bool is_ordered_ = false;
  bool has_returned_ = false;
};

class LostBuildSchedules : public testing::TestWithParam<Index> {};

TEST_P(LostBuildSchedules, ChangeNothingThatWasSavedAndBringItAllBackWithTheSameBits) {
  Index tried_in_vain = 0;
  const Index count = play<LostBuildSchedule>(GetParam(), 20, [&](LostBuildSchedule& schedule) {
    schedule.run();
    tried_in_vain += schedule.has_tried_in_vain() ? 1 : 0;
  });
  EXPECT_GE(tried_in_vain, count / 20);
}

INSTANTIATE_TEST_SUITE_P(Faults, LostBuildSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
