// Seeded schedules of faults of disks and links, on 2 to 16 workers in uneven racks. Disks are
// destroyed only within the protection that is owed, so no lost save is excused.
#include <gtest/gtest.h>

#include <cmath>

#include "leader/disk_oracle.hpp"
#include "leader/protection_audit.hpp"
#include "leader/seeds.hpp"

namespace millrace::model {
namespace {

constexpr double kForEver = 1e9;
constexpr double kBriefSeconds = 10;

class DiskSchedule {
 public:
  explicit DiskSchedule(std::uint64_t seed) : world_(2 + static_cast<Index>(seed % 15), seed) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 8;
    world_.longest_commit_seconds = world_.uniform(0, 1);
    world_.longest_message_seconds = world_.uniform(0, 0.5);
    if (const Index racks = world_.pick(4); racks > 0)
      for (auto& [name, machine] : world_.machines.all)
        machine.info.rack =
            fmt::format("rack{}", std::min(world_.pick(racks + 1), world_.pick(racks + 1)));
    world_.run_for(15);
  }

  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }

  void run() {
    Case settings = small_case(1 + world_.pick(std::min<Index>(size(), 3)),
                               10 + world_.pick(2) * world_.pick(200), 8);
    settings.resources.min_workers = 1;
    if (world_.pick(3) == 0) settings.output.probes = {{0, 0, 0}};
    job_ = world_.submit(settings);
    oracle_.emplace(world_, job_);
    world_.watchers.emplace_back([this](bool is_shown) { tend_machines(is_shown); });
    world_.run_until([&] { return oracle_->owed().has_value(); }, 60);
    for (Index faults = 2 + world_.pick(6); faults > 0; --faults) {
      fault();
      world_.run_for(world_.pick(3) == 0 ? world_.uniform(0, 3) : world_.uniform(3, 70));
    }
    await("repair to end", [&] { return is_as_protected_as_it_can_be(); });
    heal();
    await("the job to finish with its last save", [&] {
      return world_.seen.at(job_).state == "finished" &&
             oracle_->of_latest_save(&Machine::up).workers >= std::min<Index>(size() - 1, 3) &&
             saves() == 1;
    });
  }

 private:
  Index size() const { return std::ssize(world_.machines.all); }
  Machine& any_machine() { return world_.machine(world_.pick(size())); }
  double fault_end() {
    return world_.pick(2) == 0 ? kForEver : world_.now + world_.uniform(5, 200);
  }
  Index saves() const {
    return std::ranges::count_if(world_.store.manifests, [](const auto& entry) {
      return entry.second.id.kind == DatasetKind::save;
    });
  }
  void note(std::string_view what, std::string_view where = "") {
    world_.notes.push_back(fmt::format("{:.0f} s: FAULT: {} {}", world_.now, what, where));
  }

  void await(std::string_view what, const std::function<bool()>& done) {
    for (const double limit = world_.now + 2000; !done(); world_.run_for(10))
      require(world_.now < limit, "it waited in vain for {}: {}", what,
              world_.now >= limit ? world_.status(job_).dump() : "");
  }

  void fault() {
    Machine& machine = any_machine();
    const NodeName& name = machine.info.name;
    const Index kind = world_.pick(13);
    if (kind < 2) return lose_disk(machine, kind == 0);
    switch (kind) {
      case 2:
        return lose_rack(std::string(machine.info.rack));
      case 3:
        note("a hung disk on", name);
        machine.hung_until = fault_end();
        return;
      case 4:
      case 5:
        return fill_some(kind == 5);
      case 6:
        return cut_off(machine);
      case 7:
      case 8:
        return stop_all(kind == 7);
      case 9:
        note("a drain of", name);
        drained_[name] = false;
        return world_.send({"admin", true, "drain", name, Json::object()});
      case 10:
        note("a new leader");
        return world_.replace_leader(world_.uniform(0, 4));
      default:
        note("a stop of", name);
        world_.crash(machine);
        starts_[name] = fault_end();
    }
  }

  void lose_disk(Machine& machine, bool is_replaced) {
    if (oracle_->owed()->workers < 1) return;
    note(is_replaced ? "a new disk on" : "a dead disk on", machine.info.name);
    oracle_->note_lost_disk();
    if (!is_replaced) return Machines::kill_disk(machine);
    world_.machines.wipe(machine);
    starts_[machine.info.name] = world_.now + world_.uniform(0, 40);
  }

  void lose_rack(const std::string& rack) {
    if (oracle_->owed()->racks == 0) return;
    note("the loss of", rack);
    oracle_->note_lost_rack();
    for (auto& [name, machine] : world_.machines.all) {
      if (machine.info.rack != rack) continue;
      world_.machines.wipe(machine);
      starts_[name] = fault_end();
    }
  }

  // A disk that is read-only still shows free space.
  void fill_some(bool read_only) {
    const double share = world_.uniform(0, 1), until = fault_end();
    for (auto& [name, machine] : world_.machines.all) {
      if (world_.uniform(0, 1) > share) continue;
      note(read_only ? "a read-only disk on" : "a full disk on", name);
      machine.full_until = std::max(machine.full_until, until);
      machine.hides_fullness = read_only;
    }
  }

  // From one other worker, or from all of its rack.
  void cut_off(Machine& machine) {
    const WorkerInfo far = any_machine().info;
    const bool is_whole_rack = world_.pick(2) == 0;
    const double until = fault_end();
    for (auto& [name, other] : world_.machines.all) {
      if (&other == &machine || (is_whole_rack ? other.info.rack != far.rack : name != far.name))
        continue;
      note("a cut between", fmt::format("{} and {}", machine.info.name, name));
      Machines::cut(machine, other, until);
      has_cuts_ = true;
    }
  }

  // The machines stop, and later start, one by one.
  void stop_all(bool is_orderly) {
    note(is_orderly ? "an orderly shutdown" : "a power cut");
    const double stagger = world_.pick(2) == 0 ? 0 : world_.uniform(0, 3);
    for (Index turn = 0, first = world_.pick(size()); turn < size(); ++turn) {
      Machine& machine = world_.machine((first + turn) % size());
      if (!is_orderly) world_.machines.stop(machine);
      if (!is_orderly || !machine.up) continue;
      machine.leaving = machine.has_news = true;
      stops_[machine.info.name] = world_.now + 80;
      world_.run_for(stagger);
    }
    world_.run_until([&] { return stops_.empty(); }, 100);
    world_.replace_leader(world_.uniform(0, 4));
    for (const auto& [name, machine] : world_.machines.all)
      starts_[name] = world_.now + world_.uniform(0, 90);
  }

  void tend_machines(bool is_shown) {
    std::erase_if(stops_, [&](const auto& stop) {
      Machine& machine = world_.machines.all.at(stop.first);
      if ((!machine.solvers.empty() || machine.stays_for_saves) && world_.now < stop.second)
        return false;
      world_.crash(machine);
      return true;
    });
    std::erase_if(starts_, [&](const auto& start) {
      if (world_.now < start.second || !stops_.empty()) return false;
      world_.machines.start(world_.machines.all.at(start.first));
      return true;
    });
    for (const auto& [name, machine] : world_.machines.all) watch_for_departure(machine);
    if (is_shown && !drained_.empty()) empty_drained_workers();
  }

  // A worker that stays away, and is being drained, has made the cluster smaller.
  void watch_for_departure(const Machine& machine) {
    const NodeName& name = machine.info.name;
    const auto is_cut = [&](const auto& cut) { return cut.second > world_.now; };
    if (machine.absent_at < world_.now && !std::isinf(machine.full_until) &&
        std::ranges::none_of(machine.cut_until, is_cut))
      away_since_.erase(name);
    else if (world_.now - away_since_.try_emplace(name, world_.now).first->second >=
                 kBriefSeconds &&
             drained_.contains(name))
      oracle_->note_smaller_cluster(
          [&](const Machine& each) { return !drained_.contains(each.info.name); });
  }

  // Each loses its disk as soon as it is shown as drained, so nothing that is owed may rest on it.
  void empty_drained_workers() {
    for (const Json& worker : world_.leader().workers()) {
      const auto known = drained_.find(worker.at("name"));
      if (known == drained_.end()) continue;
      require(!known->second || worker.at("state") != "draining", "{} is draining again",
              known->first);
      if (worker.at("state") != "drained" || std::exchange(known->second, true)) continue;
      note("drained:", known->first);
      oracle_->empty_drained(world_.machines.all.at(known->first));
    }
  }

  // As the workers allow that have no fault, if those and the full ones can read the save at all.
  bool is_as_protected_as_it_can_be() {
    const auto answers = [&](const Machine& machine) {
      return machine.up && machine.hung_until <= world_.now;
    };
    const Index sound = std::ranges::count_if(world_.machines.all, [&](const auto& entry) {
      return answers(entry.second) && entry.second.full_until <= world_.now &&
             !drained_.contains(entry.first);
    });
    const Index given = oracle_->of_latest_save(answers).workers;
    return has_cuts_ || given < 0 || given >= std::min<Index>(sound - 1, 3);
  }

  void heal() {
    note("all is healed");
    starts_.clear();
    for (const auto& [name, is_empty] : std::exchange(drained_, {}))
      world_.ask("drain", name, {{"undo", true}});
    for (auto& [name, machine] : world_.machines.all) {
      if (!machine.up) world_.machines.start(machine);
      machine.hung_until = machine.full_until = 0;
      machine.cut_until.clear();
    }
  }

  World world_;
  ProtectionAudit audit_{world_};
  JobId job_;
  std::optional<DiskOracle> oracle_;
  std::map<NodeName, double> starts_;
  std::map<NodeName, double> stops_;  // by when, of those that have been told to end
  std::map<NodeName, bool> drained_;  // whether that has been shown
  std::map<NodeName, double> away_since_;
  bool has_cuts_ = false;
};

class DiskSchedules : public testing::TestWithParam<Index> {};

TEST_P(DiskSchedules, GiveUpNoProtectionAndRebuildItWhileFaultsLast) {
  play<DiskSchedule>(GetParam(), 10, [](DiskSchedule& schedule) { schedule.run(); });
}

// In these, a worker was shown as drained and its copies were then missed, or it was drained when
// it had long been away.
TEST(DiskSchedule, ADrainedWorkerIsNotNeededAgain) {
  for (const Index seed : {598, 200540, 201092, 202531, 202877, 6010562, 7000327, 7000905})
    play_one<DiskSchedule>(seed, [](DiskSchedule& schedule) { schedule.run(); });
}

INSTANTIATE_TEST_SUITE_P(Faults, DiskSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
