// The fixture for saves that are less well protected than the one before them, and for their loss.
#pragma once

#include <gmock/gmock.h>

#include "leader/protection_audit.hpp"
#include "leader/running_job.hpp"
#include "planning/planner.hpp"
#include "saving/copy_file.hpp"

namespace millrace::model {

inline constexpr double kForEver = 1e9;

inline Case with_output(Index steps, Index workers = 1) {
  Case settings = small_case(workers, steps);
  settings.resources.min_workers = 1;
  settings.output.probes = {{1, 0, 1}};
  settings.output.snapshot_times = {70};
  return settings;
}

// Beside the reserve, which copies never take.
inline void leave_room(Machine& machine, Index bytes) {
  machine.foreign_bytes = room_for_copies(machine.info.disk_bytes, machine.info.disk_bytes) - bytes;
}

// A job on the first of six workers, which has a save that survives any three.
class WeakSaves : public testing::Test {
 protected:
  WeakSaves() { world_.machines.spread = 0.1; }

  void start(const Case& settings = small_case(1, kEndless)) {
    job_ = world_.submit(settings);
    world_.run_until([&] { return saved() >= 20; }, 30);
    ASSERT_EQ(protection(), 3);
  }
  Json status() { return world_.status(job_); }
  Index saved() { return world_.seen[job_].saved_step; }
  Index protection() { return status()["protection"]["workers"]; }
  Json exported() { return world_.ask("hold", job_).body; }
  void fill_others(double seconds) {
    for (Index number = 1; number < 6; ++number)
      world_.machine(number).full_until = world_.now + seconds;
  }
  void stop_others(Index first = 1) {
    for (Index number = first; number < 6; ++number) world_.crash(world_.machine(number));
  }
  void start_others(Index first = 1) {
    for (Index number = first; number < 6; ++number) world_.machines.start(world_.machine(number));
  }
  void await_weak_save(double limit) {
    const Index later = world_.seen[job_].step + 60;
    world_.run_until([&] { return saved() > later; }, limit);
    ASSERT_EQ(protection(), 0);
  }
  void save_alone(const Case& settings = small_case(1, kEndless)) {
    start(settings);
    stop_others();
    await_weak_save(40);
  }
  void pause() {
    world_.ask("pause", job_);
    world_.run_until(job_, "paused", 10);
  }
  void lose_own_disk() {
    world_.crash(world_.machine(0));
    world_.machines.wipe(world_.machine(0));
  }
  void swap_own_disk_for_others() {
    lose_own_disk();
    start_others();
  }
  // Records of that step may have been joined with later ones.
  void lose_copies(DatasetKind kind, Step step) {
    const auto has_step = [&](const DatasetId& id) {
      const Manifest* const joined = term_that_joins(id) ? world_.store.manifest(id) : nullptr;
      return id.step == step ||
             (joined != nullptr && recorded_in(*joined).first < step && step < id.step);
    };
    std::size_t lost = 0;
    for (auto& [name, machine] : world_.machines.all)
      lost += std::erase_if(machine.disk, [&](const CopyId& copy) {
        return copy.dataset.kind == kind && has_step(copy.dataset);
      });
    EXPECT_GT(lost, 0);
  }
  void await_a_new_save(double limit) {
    const Index later = world_.seen[job_].step + 20;
    world_.run_until([&] { return saved() > later; }, limit);
  }
  std::string warnings() { return status()["warnings"].dump(); }
  // Of all rebuilds so far.
  Index rebuild_attempts() const {
    return std::ranges::count_if(world_.notes, [](const std::string& note) {
      return note.find("rebuild: attempt") != std::string::npos &&
             note.find("starts from") != std::string::npos;
    });
  }
  bool has_rebuild() const {
    return std::ranges::any_of(world_.store.rebuilds, [&](const auto& entry) {
      return progress_of(world_.store, entry.first).has_value();
    });
  }
  void await_rebuild() {
    const Index before = rebuild_attempts();
    world_.run_until([&] { return rebuild_attempts() > before; }, 150);
  }
  void finish_alone(const Case& settings) {
    start(settings);
    stop_others();
    world_.run_until(job_, "finished", 250);
  }
  Case converging_at_400() {
    Case settings = with_output(kEndless);
    settings.time.until_converged = 0.01;
    world_.machines.converges_at = Step(400);
    return settings;
  }
  void finish_and_lose_records(Index steps, Step lost) {
    finish_alone(with_output(steps));
    lose_copies(DatasetKind::records, lost);
    start_others();
  }
  // The last save, of step 400, is sound, and some probes are being made again.
  void begin_rebuild_for_records() {
    finish_and_lose_records(400, Step(300));
    await_rebuild();
    world_.run_for(10);
  }
  Case branch(Case settings) const {
    settings.initial = {.kind = StartKind::job, .job = job_};
    return settings;
  }
  // A new branch becomes the fixture's job. Returns its parent.
  JobId turn_to_branch(const Case& settings) {
    return std::exchange(job_, world_.submit(branch(settings)));
  }
  // The job's worker is off, and the others have made a quarter of its steps again.
  void begin_rebuild() {
    world_.crash(world_.machine(0));
    start_others();
    await_rebuild();
    world_.run_for(25);
  }
  // Gives the job time to come to rest with all that `with_output` asks for, once each.
  void expect_whole(std::string_view state = "finished") {
    world_.run_for(400);
    ASSERT_EQ(status()["state"], state);
    ASSERT_EQ(protection(), 3);
    EXPECT_EQ(status()["snapshots"], Json({70}));
    EXPECT_EQ(status()["breaks"], Json::array());
    const Json held = exported();
    EXPECT_TRUE(progress_of(world_.store, job_)->fallbacks.empty());
    EXPECT_FALSE(has_rebuild());
    EXPECT_EQ(world_.store.kept.size(), held.at("records").size() + 1);
    Step reached;
    for (const DatasetId id : held.at("records"))
      EXPECT_EQ(recorded_in(*world_.store.manifest(id)).first, std::exchange(reached, id.step));
    EXPECT_EQ(reached.value, saved());
  }
  // The field that an export has, and where the probe was at each step.
  std::pair<Bytes, std::vector<std::pair<Index, double>>> results() {
    const Json held = exported();
    std::vector<std::pair<Index, double>> probes;
    for (const DatasetId id : held.at("records"))
      for (auto [step, probe] = recorded_in(*world_.store.manifest(id)); step < id.step;)
        probes.emplace_back((++step).value, probe);
    return {world_.store.manifest(held.at("save"))->header.scalars.at("field"), probes};
  }
  void give_others_a_new_build() {
    for (Index number = 1; number < 6; ++number) world_.machine(number).info.build = "b";
  }
  // The job's worker is off and may return. No other has its build.
  void swap_own_build_for_a_new_one() {
    world_.crash(world_.machine(0));
    give_others_a_new_build();
    start_others();
    world_.run_for(20);
  }
  // The job's worker is lost for good, and no other has its build.
  void lose_own_build() {
    lose_own_disk();
    give_others_a_new_build();
    start_others();
    world_.run_for(15);
    ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  }
  // It must have said how to branch from that step, and the branch must run.
  void expect_offer_of_branch(Index step) {
    EXPECT_THAT(warnings(), testing::HasSubstr(fmt::format("job = {} and step = {}", job_, step)));
    Case settings = branch(small_case(1, 20));
    settings.initial.step = Step(step);
    world_.run_until(world_.submit(settings), "finished", 60);
  }

  World world_{6, 1};
  JobId job_;
};

class WeakSavesEitherWay : public WeakSaves, public testing::WithParamInterface<bool> {};

}  // namespace millrace::model
