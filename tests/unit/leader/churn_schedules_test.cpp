// Seeded schedules for a job with large shards on pre-emptible machines, which slow down, get
// notice or vanish, and are replaced. Only such shards avoid slow holders and are fetched ahead.
#include "leader/protection_audit.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

// The default. Each level of a deeper tree would add the model's ticks to a recovery.
constexpr Index kBranches = 16;

class ChurnSchedule {
 public:
  explicit ChurnSchedule(std::uint64_t seed)
      : world_(30 + static_cast<Index>(seed % 11), seed, static_cast<Index>(seed % 13), kBranches) {
    world_.longest_commit_seconds = world_.uniform(0, 0.5);
    world_.longest_message_seconds = world_.uniform(0, 0.2);
    world_.machines.counts_bytes = true;
    if (world_.pick(2) == 0) disk_bytes_ = (150 + world_.pick(200)) << 20;
    world_.notes.push_back(fmt::format("disks of {} MiB", disk_bytes_.value_or(0) >> 20));
    for (auto& [name, machine] : world_.machines.all) equip(machine);
  }

  std::string story() const { return fmt::to_string(fmt::join(world_.notes, "\n")); }

  void run() {
    const Index ranks = 4 + world_.pick(std::ssize(world_.machines.all) - 6);
    Case settings = small_case(ranks, 1'000'000, 20 + world_.pick(80));
    settings.grid = {6, 3, 128, 32 * ranks, tanh_faces(128, 0)};
    settings.resources.layout = {1, ranks};
    world_.machines.seconds_per_cell = 0.25 * ranks / settings.grid.points();
    job_ = world_.submit(settings);
    await_a_save();
    await_a_save();
    owed_ = on_disks(world_.store.manifests.rbegin()->second);
    if (disk_bytes_) owed_ = weakest(owed_, kFullProtection);
    world_.watchers.emplace_back([this](bool is_shown) { watch(is_shown); });
    for (Index spells = 2 + world_.pick(3); spells > 0; --spells) {
      for (Machine* const machine : some(world_.pick(12))) machine->speed = world_.uniform(0.5, 1);
      world_.run_for(world_.uniform(0, 40));
      world_.pick(3) == 0 ? lose_one() : give_notices();
      await_a_save();
      await_a_save();
      was_short_ = false;
    }
  }

 private:
  void equip(Machine& machine) {
    machine.info.is_ephemeral = true;
    machine.protect_seconds = world_.uniform(0.3, 3);
    if (disk_bytes_) machine.info.disk_bytes = *disk_bytes_;
  }

  std::vector<Machine*> some(Index count) {
    std::vector<Machine*> staying;
    for (auto& [name, machine] : world_.machines.all)
      if (machine.up && !machine.leaving) staying.push_back(&machine);
    std::ranges::shuffle(staying, world_.random);
    staying.resize(std::min(count, std::ssize(staying)));
    return staying;
  }

  void note(std::string_view what, const Machine& machine) {
    world_.notes.push_back(fmt::format("{} s: FAULT {} {}", world_.now, what, machine.info.name));
  }

  void replace(const Machine& machine) {
    equip(world_.machines.add(machine.info.rack == machine.info.name ? "" : machine.info.rack));
  }

  Json status() {
    world_.run_until([&] { return world_.has_leader() && world_.leader().status(job_); }, 20);
    return world_.status(job_);
  }

  void await_a_save() {
    world_.run_until(
        [&, step = world_.seen[job_].step] { return world_.seen[job_].saved_step > step; }, 300);
  }

  void give_notices() {
    const Index count = std::array{1, 1, 2, 3, 4, 7, 15, 99}[world_.pick(8)];
    const double gap = world_.pick(2) * world_.uniform(0, 4);
    const bool are_late = world_.pick(2) == 0;
    const std::vector<Machine*> going = some(count);
    for (Machine* const machine : going) {
      note("notice", *machine);
      machine->leaving = machine->has_news = true;
      if (!are_late) replace(*machine);
      if (gap > 0) world_.run_for(world_.uniform(0, gap));
      if (world_.pick(2 * count) == 0) world_.replace_leader(world_.uniform(0, 3));
    }
    if (are_late) {
      world_.run_for(world_.uniform(0, 30));
      for (const Machine* const machine : going) replace(*machine);
    }
    world_.run_until([&] { return std::ranges::none_of(going, &Machine::up); }, 200);
  }

  void lose_one() {
    const Json before = status();
    Machine& member = world_.machines.all.at(before["nodes"][world_.pick(before["nodes"].size())]);
    note("silence", member);
    member.frozen_until = 1e9;
    is_after_a_loss_ = true;
    const double seconds = world_.run_until(
        [&] {
          const Json now = world_.status(job_);
          return now["state"] == "running" &&
                 !now["nodes"].get<std::set<NodeName>>().contains(member.info.name);
        },
        100);
    require(seconds <= 12, "a silent loss stopped the job for {} s", seconds);
    world_.machines.vanish(member);
    world_.machines.wipe(member);
    replace(member);
    await_a_save();
    is_after_a_loss_ = false;
  }

  Protection on_disks(const Manifest& save) const {
    Protection least{kWideCode.parity + 1, 1};
    for (const ShardRecord& shard : save.shards) {
      std::vector<StorageNode> holders;
      for (const auto& [node, copy] : copies_of(save.id, shard))
        if (const Machine& machine = world_.machines.all.at(node); machine.disk.contains(copy))
          holders.push_back({node, machine.info.rack});
      least = weakest(least, protection_of({&shard.placement, 1}, holders));
    }
    return least;
  }

  void watch(bool is_shown) {
    Index staying = 0;
    bool has_exited = false;
    for (auto& [name, machine] : world_.machines.all) {
      staying += machine.up && !machine.leaving ? 1 : 0;
      if (!machine.up || !machine.is_released) continue;
      note("exit", machine);
      has_exited = true;
      world_.crash(machine);
      world_.machines.wipe(machine);
    }
    was_short_ = was_short_ || staying < kNodesForWideCode;
    if (!has_exited && (!is_shown || world_.now < looks_at_)) return;
    looks_at_ = world_.now + 1;
    const Manifest& save = *world_.store.manifest(progress_of(world_.store, job_)->save.value());
    const Protection has = on_disks(save);
    require(world_.machines.exists(save), "{} is lost", save.id.text());
    if (is_after_a_loss_) return;
    require(was_short_ || !has_exited || has >= owed_, "{} survives only {} workers and {} racks",
            save.id.text(), has.workers, has.racks);
    // A required save that no longer fits on a member's disk does lose its steps.
    if (!is_shown || disk_bytes_) return;
    const std::string warnings = world_.status(job_)["warnings"].dump();
    require(warnings.find(" again, and has reached") == std::string::npos, "{}", warnings);
  }

  World world_;
  ProtectionAudit audit_{world_};
  std::optional<Index> disk_bytes_;
  JobId job_;
  Protection owed_;
  double looks_at_ = 0;
  bool was_short_ = false;  // of workers that stay, in this spell
  bool is_after_a_loss_ = false;
};

class ChurnSchedules : public testing::TestWithParam<Index> {};

TEST_P(ChurnSchedules, NoticesCostNoStepOrProtectionAndASilentLossTwelveSeconds) {
  play<ChurnSchedule>(GetParam(), 500, &ChurnSchedule::run);
}

INSTANTIATE_TEST_SUITE_P(Faults, ChurnSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
