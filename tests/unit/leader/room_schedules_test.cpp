// Seeded schedules in which workers come and go while disks have room for few saves, so that the
// leader must make room. A job, and a branch of it, must at all times survive each loss of disks
// that they have been shown to survive. One save may serve for one loss, and another for the next.
#include <gtest/gtest.h>

#include "leader/disk_oracle.hpp"
#include "leader/seeds.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

class RoomSchedule {
 public:
  explicit RoomSchedule(std::uint64_t seed)
      : world_(5 + static_cast<Index>(seed % 9), seed, static_cast<Index>(seed / 9 % 4)) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 8;
    world_.longest_commit_seconds = world_.uniform(0, 1);
    world_.run_for(15);
  }

  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }
  bool has_made_room() const { return story().find("lack room") != std::string::npos; }

  void run() {
    Case settings = small_case(1 + world_.pick(2), kEndless, 6);
    settings.resources.min_workers = 1;
    const JobId job = world_.submit(settings);
    disks_.emplace(world_, job);
    world_.run_until([&] { return disks_->owed().has_value(); }, 60);
    disks_->owe_nothing();  // of any one save
    owed_[job] = *disks_->owed();
    if (world_.pick(3) == 0) add_branch(job);
    world_.watchers.emplace_back([this](bool /*is_shown*/) { watch(); });
    for (Index faults = 3 + world_.pick(6); faults > 0; --faults) {
      fault();
      world_.run_for(world_.pick(8) == 0 ? 650 : world_.uniform(10, 60));
    }
    room_.clear();
    for (auto& [name, machine] : world_.machines.all)
      if (!machine.up) world_.machines.start(machine);
    const Index shown = world_.seen[job].step;
    world_.run_until([&] { return world_.seen[job].saved_step > shown; }, 3000);
  }

 private:
  void note(std::string_view what, std::string_view where = "") {
    world_.notes.push_back(fmt::format("{:.0f} s: FAULT: {} {}", world_.now, what, where));
  }

  // It begins at the save that will be its parent's fallback, once most workers have gone.
  void add_branch(const JobId& parent) {
    world_.ask("pause", parent);
    world_.run_until(parent, "paused", 60);
    Case child = small_case(1, 10);
    child.initial = {.kind = StartKind::job, .job = parent};
    set_up_some(false);
    world_.run_for(15);
    if (const Reply reply = world_.ask("submit", "", world_.submission(child, "ada").body);
        reply.status == 200)
      owed_[reply.body["job"]] = owed_[parent];
    world_.run_for(60);
    world_.ask("resume", parent);
  }

  // Those of one rack, or any.
  std::vector<Machine*> some() {
    const std::string rack = world_.machine(world_.pick(4)).info.rack;
    const bool by_rack = rack.starts_with("rack") && world_.pick(2) == 0;
    const double share = world_.uniform(0.3, 1);
    std::vector<Machine*> chosen;
    for (auto& [name, machine] : world_.machines.all)
      if (by_rack ? machine.info.rack == rack : world_.uniform(0, 1) < share)
        chosen.push_back(&machine);
    return chosen;
  }

  void set_up_some(bool up) {
    for (Machine* const machine : some()) {
      if (machine->up == up) continue;
      note(up ? "a start of" : "a stop of", machine->info.name);
      if (up)
        world_.machines.start(*machine);
      else
        world_.crash(*machine);
    }
  }

  void fault() {
    const Index kind = world_.pick(10);
    if (kind < 5) return set_up_some(kind < 2);
    if (kind == 5) return world_.replace_leader(world_.uniform(0, 4));
    const Index saves = world_.pick(3) == 0 ? 0 : 2;
    for (const Machine* const machine : some()) {
      note(fmt::format("room for {} saves on", saves), machine->info.name);
      room_[machine->info.name] = saves;
    }
  }

  void fill_disks() {
    for (auto& [name, machine] : world_.machines.all) {
      std::set<DatasetId> held;
      for (const CopyId& copy : machine.disk)
        if (world_.store.manifest(copy.dataset) != nullptr) held.insert(copy.dataset);
      const bool is_full = room_.contains(name) && std::ssize(held) >= room_[name];
      leave_room(machine, is_full ? 0 : machine.info.disk_bytes / 2);
      machine.hides_fullness = true;
      machine.full_until = is_full ? kForEver : 0;
    }
  }

  void watch() {
    fill_disks();
    std::vector<std::size_t> counts{world_.store.manifests.size()};
    for (const auto& [name, machine] : world_.machines.all) counts.push_back(machine.disk.size());
    if (std::exchange(counts_, counts) == counts) return;
    for (const auto& [job, owed] : owed_) {
      std::vector<const Manifest*> ways;
      const std::vector<leader::SavePoint> points = progress_of(world_.store, job)->save_points();
      ways.reserve(points.size());
      for (const leader::SavePoint& point : points)
        ways.push_back(point.save ? world_.store.manifest(*point.save)
                                  : start_of(world_.store, job));
      if (std::ranges::count(ways, nullptr) > 0) continue;  // it keeps its built-in start
      const auto lost = disks_->fatal_loss(ways, owed);
      require(!lost, "at {} s, job {} would not survive the loss of {}", world_.now, job,
              fmt::join(lost.value_or(std::set<NodeName>()), ", "));
    }
  }

  World world_;
  std::optional<DiskOracle> disks_;
  std::map<JobId, Protection> owed_;
  std::map<NodeName, Index> room_;  // for so many committed saves
  std::vector<std::size_t> counts_;
};

class RoomSchedules : public testing::TestWithParam<Index> {};

TEST_P(RoomSchedules, MakeRoomOnlyWhereThatCostsNoSafety) {
  Index made_room = 0;
  const Index count = play<RoomSchedule>(GetParam(), 20, [&](RoomSchedule& schedule) {
    schedule.run();
    made_room += schedule.has_made_room() ? 1 : 0;
  });
  EXPECT_GE(made_room, count / 20);
}

INSTANTIATE_TEST_SUITE_P(Faults, RoomSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
