// Seeded schedules of faults and commands. World and Store check the promises at every step; this
// file checks what must hold once the faults are over.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <regex>

#include "leader/couriers.hpp"
#include "leader/protection_audit.hpp"
#include "leader/seeds.hpp"
#include "saving/placement.hpp"

namespace millrace::model {
namespace {

class Schedule {
 public:
  explicit Schedule(std::uint64_t seed, Index fewest_workers = 4)
      : world_(fewest_workers + static_cast<Index>(seed % 4), seed, seed % 5 == 0 ? 3 : 0) {
    world_.tick_seconds = 0.5;
    world_.machines.seconds_per_cell *= 4;
    world_.longest_commit_seconds = world_.uniform(0, 1.2);
    if (seed % 2 == 0) world_.machines.spread = 0.1;
    world_.echo_chance = seed % 3 == 0 ? 0.1 : 0;
    world_.longest_message_seconds = world_.uniform(0, 0.8);
  }

  // Drains a member again and again, so that most faults fall on some stage of a takeover.
  void favour_takeovers() {
    favours_takeovers_ = true;
    world_.machines.handover_seconds = world_.uniform(0, 3);
  }
  // Jobs also come from files, from packs and from other jobs, and each claim of protection is held
  // against the disks.
  void favour_uploads() {
    couriers_.emplace(world_);
    audit_.emplace(world_);
  }
  // Otherwise workers list only their datasets, as those of 0.3.0 do.
  void record_as_0_3_did() { world_.machines.joins_records = false; }
  void report_vanished_files() { reports_vanished_files_ = true; }
  Index claims() const { return audit_->claims(); }
  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }
  Index handovers() const { return world_.machines.handovers; }

  // Fills, slows and removes machines for good, and judges the jobs before anything is healed.
  void favour_lasting_faults() {
    favours_lasting_faults_ = true;
    world_.machines.handover_seconds = world_.uniform(0, 3);
  }

  // Returns whether every job finished; else more disks were lost than some save could survive.
  bool run() {
    submit();
    for (Index faults = 3 + world_.pick(8); faults > 0; --faults) {
      world_.run_for(world_.pick(3) == 0 ? world_.uniform(0, 1.5) : world_.uniform(2, 10));
      if (favours_takeovers_) drain_a_member();
      if (couriers_) bring_or_spoil_data();
      if (favours_lasting_faults_ && world_.pick(3) > 0)
        lasting_fault(world_.machine(world_.pick(size())));
      else if (world_.pick(5) == 0)
        command();
      else if (world_.pick(4) == 0)
        leader_fault();
      else
        machine_fault(world_.machine(world_.pick(size())));
    }
    world_.run_for(world_.uniform(0, 15));
    if (favours_lasting_faults_) check_that_jobs_go_on();
    heal();
    world_.run_until([&] { return all_jobs(&Schedule::is_over); }, 600);
    require(world_.leader().queue().size() + deleted_ == jobs_.size(), "a job was submitted twice");
    for (const auto& [job, settings] : jobs_) check_result(job, settings);
    await_tidiness(200);
    hidden_losses_.clear();
    await_tidiness(seconds_to_check_every_shard());
    return all_jobs(&Schedule::is_finished);
  }

 private:
  Index size() const { return std::ssize(world_.machines.all); }

  bool all_jobs(bool (Schedule::*holds)(const JobId&)) {
    return std::all_of(jobs_.begin(), jobs_.end(),
                       [&](auto& job) { return (this->*holds)(job.first); });
  }

  void submit() {
    const Index workers = 1 + world_.pick(3);
    Case settings = small_case(
        workers, (favours_takeovers_ || favours_lasting_faults_ ? 60 : 15) + world_.pick(30),
        4 + world_.pick(12));
    if (world_.pick(4) == 0)
      settings.resources.layout = {1, workers};
    else
      settings.resources.min_workers = 1 + world_.pick(workers);
    if (world_.pick(8) == 0) settings.output.probes = {{0, 0, 0}};
    if (world_.pick(4) == 0) settings.output.snapshot_times = {8, 9, 10};
    if (couriers_)
      couriers_->upload(settings, [this, settings](const JobId& job) { jobs_[job] = settings; });
    world_.send(world_.submission(settings, "ada"), [this, settings](const Reply& reply) {
      if (reply.status == 200)
        jobs_[reply.body["job"]] = settings;
      else
        require(reply.status == 409, "a submission got {}", reply.body.dump());
    });
  }

  void send(const std::string& action, const std::string& target, Json body = Json::object()) {
    world_.send({"admin", true, action, target, std::move(body)});
  }

  void bring_or_spoil_data() {
    if (world_.pick(3) == 0) {
      Machine& machine = world_.machine(world_.pick(size()));
      if (world_.pick(2) == 0)
        world_.machines.wipe(machine);
      else  // as from a backup
        std::erase_if(machine.disk, [&](const CopyId& /*unused*/) { return world_.pick(3) == 0; });
      world_.machines.start(machine);
      world_.run_for(world_.uniform(0, 2));
      if (world_.pick(2) == 0) leader_fault();
    }
    if (jobs_.empty() || world_.pick(4) > 0) return;
    const auto& [source, settings] = *std::next(jobs_.begin(), world_.pick(std::ssize(jobs_)));
    const auto made = [this, settings = settings](const JobId& job) { jobs_[job] = settings; };
    if (world_.pick(2) == 0)
      couriers_->pack_and_unpack(source, made);
    else
      couriers_->branch(source, settings, made);
  }

  void drain_a_member() {
    for (const auto& [name, machine] : world_.machines.all)
      if (machine.solvers.empty())
        send("drain", name, {{"undo", true}});
      else if (world_.pick(2) == 0)
        send("drain", name);
    world_.run_for(world_.uniform(0, 8));
  }

  void command() {
    if (jobs_.empty() || (jobs_.size() < 3 && world_.pick(3) == 0)) return submit();
    const JobId job = std::next(jobs_.begin(), world_.pick(std::ssize(jobs_)))->first;
    switch (world_.pick(8)) {
      case 0:
      case 1:
        return send("pause", job);
      case 2:
        return send("resume", job);
      case 3:
        return send("extend", job, {{"steps", 10 + world_.pick(50)}});
      case 4:
        return send("resize", job, {{"workers", 1 + world_.pick(4)}, {"min_workers", 1}});
      case 5:
        return send("hold", job);
      case 6:
        return send("drain", world_.machine(world_.pick(size())).info.name);
      default:
        send("cancel", job);
        if (world_.pick(2) == 0) send("delete", job);
    }
  }

  void leader_fault() {
    if (world_.pick(4) == 0) return world_.freeze_leader(world_.uniform(1, 20));
    world_.replace_leader(world_.uniform(0, 4), world_.pick(2) == 0 ? world_.uniform(0, 40) : 0);
  }

  void machine_fault(Machine& machine) {
    if (!machine.up) return world_.machines.start(machine);
    const double until = world_.now + world_.uniform(1, 25);
    switch (world_.pick(14)) {
      case 0:
        return world_.crash(machine);
      case 1:
        return world_.machines.stop(machine);  // silently
      case 2:
        return world_.machines.start(machine);
      case 3:
        world_.machines.wipe(machine);
        return world_.machines.start(machine);
      case 4:
        machine.frozen_until = until;
        return;
      case 5:
        machine.mute_until = until;
        return;
      case 6:
        machine.deaf_until = until;
        return;
      case 7:
        machine.isolated_until = until + 15;
        return;
      case 8:
        machine.full_until = until;
        return;
      case 9:
        machine.protect_seconds = world_.uniform(1, 8);
        return;
      case 10:
        if (!machine.solvers.empty())
          machine.solvers.back().report.status.phase = SolverPhase::crashed;
        return;
      case 12:  // it comes back with its disk as it was at an earlier fault
        machine.disk = std::exchange(old_disks_[machine.info.name], machine.disk);
        return world_.machines.start(machine);
      case 11:  // a power cut of everything
        for (auto& [name, each] : world_.machines.all) world_.machines.start(each);
        return world_.replace_leader(world_.uniform(0, 4));
      default:
        if (machine.disk.empty()) return;
        const DatasetId lost = machine.disk.begin()->dataset;
        for (const CopyId& copy : machine.disk)
          if (reports_vanished_files_ && copy.dataset == lost)
            machine.losses.push_back({++losses_,
                                      {lost, copy.rank},
                                      {std::max<Index>(copy.data_fragments, 1), copy.fragment}});
        std::erase_if(machine.disk, [&](const CopyId& copy) { return copy.dataset == lost; });
        if (world_.store.manifest(lost) == nullptr) hidden_losses_.emplace(lost, &machine);
    }
  }

  void lasting_fault(Machine& machine) {
    switch (world_.pick(7)) {
      case 0:
        machine.speed = world_.uniform(0.15, 0.7);
        return;
      case 1:
        machine.disk_seconds = machine.protect_seconds = world_.uniform(3, 8);
        return;
      case 2:
        world_.crash(machine);
        world_.run_for(world_.uniform(0, 25));
        return send("remove", machine.info.name);
      case 3:  // the disk fills at some stage of a takeover
        drain_a_member();
        [[fallthrough]];
      default:
        machine.full_until = std::numeric_limits<double>::infinity();
        machine.hides_fullness = world_.pick(4) == 0;
    }
  }

  bool has_room(const Machine& machine) const {
    return machine.up && machine.full_until <= world_.now;
  }

  // Whether there are machines with room for it, and the machines that are up hold its save.
  bool could_go_on(const JobId& job) {
    const auto sound = std::ranges::count_if(
        world_.machines.all, [&](const auto& entry) { return has_room(entry.second); });
    const Json status = world_.status(job);
    const Manifest* const save = latest_save(job);
    return sound >= status["min_workers"] &&
           (save == nullptr || world_.machines.exists(*save, true));
  }

  bool says_why_not(const JobId& job) {
    static const std::regex kCause("space|room|disk|machines|made whole|free worker");
    const Json status = world_.status(job);
    return std::regex_search(status["reason"].dump() + status["warnings"].dump(), kCause);
  }

  // What a slowed machine adds to a step, if the leader has no other to compare it with, or none to
  // put in its place and the job may not shrink.
  double unavoidable_delay(const JobId& job) {
    double speed = 1, seconds = 0;
    bool is_alone = false, has_spare = false;
    std::set<NodeName> used;
    for (const auto& [name, machine] : world_.machines.all) {
      has_spare = has_spare || (has_room(machine) && machine.solvers.empty() && machine.speed == 1);
      for (const Solver& solver : machine.solvers) {
        if (solver.report.id.job != job) continue;
        used.insert(name);
        speed = std::min(speed, machine.speed);
        seconds = std::max(seconds, solver.report.status.seconds_per_step);
        is_alone = solver.team->ranks.size() == 1;
      }
    }
    const bool may_shrink = std::ssize(used) > world_.status(job)["min_workers"];
    return is_alone || !(has_spare || may_shrink) ? seconds * (1 - speed) : 0;
  }

  // A job that could go on does. Any other says why not, and can be paused.
  void check_that_jobs_go_on() {
    undo_orders();
    for (double limit = world_.now + 1500; !all_jobs(&Schedule::is_finished_or_says_why_not);) {
      require(world_.now < limit, "the jobs do not go on: {}",
              world_.now >= limit ? world_.leader().queue().dump() : "");
      const std::map<JobId, World::Seen> before = world_.seen;
      world_.tick();
      double delay = 0;
      for (const auto& [job, seen] : before)
        if (world_.seen.at(job).step > seen.step) delay = std::max(delay, unavoidable_delay(job));
      limit += delay;
    }
    for (const auto& [job, settings] : jobs_)
      if (!is_finished(job)) check_that_it_pauses(job);
  }

  // It may first compute its unsaved steps again, but never stands still for long.
  void check_that_it_pauses(const JobId& job) {
    const auto steps = [&] {
      std::set<Step> reached;
      for (const auto& [name, machine] : world_.machines.all)
        for (const Solver& solver : machine.solvers)
          if (solver.report.id.job == job) reached.insert(solver.report.status.step);
      return reached;
    };
    world_.ask("pause", job);
    const double limit = world_.now + 1500;
    while (world_.status(job)["pausing"]) {
      require(world_.now < limit, "job {} never pauses", job);
      world_.run_until(
          [&, before = steps()] { return steps() != before || !world_.status(job)["pausing"]; },
          90);
    }
  }

  bool is_finished_or_says_why_not(const JobId& job) {
    return is_finished(job) || (!could_go_on(job) && says_why_not(job));
  }

  void undo_orders() {
    const auto answered = [&] { return world_.has_leader() && !world_.has_requests(); };
    world_.run_until(answered, 60);
    for (const auto& [name, machine] : world_.machines.all) send("drain", name, {{"undo", true}});
    if (couriers_) world_.run_until([&] { return couriers_->are_done(); }, 600);
    for (const auto& [job, settings] : jobs_) send("resume", job);
    world_.run_until(answered, 60);
  }

  void heal() {
    world_.echo_chance = 0;
    for (auto& [name, machine] : world_.machines.all) {
      if (!machine.up) world_.machines.start(machine);
      machine.frozen_until = machine.mute_until = machine.deaf_until = 0;
      machine.isolated_until = machine.full_until = 0;
    }
    undo_orders();
    for (const auto& [job, settings] : jobs_) {
      if (world_.seen.at(job).state == "cancelled") world_.ask("delete", job);
      if (!world_.leader().position(job)) ++deleted_;
    }
  }

  const Manifest* latest_save(const JobId& job) {
    for (const auto& [key, manifest] : world_.store.manifests)
      if (manifest.id.job == job && manifest.id.kind == DatasetKind::save &&
          manifest.id.step.value == world_.seen.at(job).saved_step)
        return &manifest;
    return nullptr;
  }

  bool is_finished(const JobId& job) {
    const std::string& state = world_.seen.at(job).state;
    return state == "finished" || state == "cancelled" || state == "deleted";
  }

  bool is_over(const JobId& job) {
    if (is_finished(job)) return true;
    if (world_.seen.at(job).state != "paused") return false;
    const Manifest* save = latest_save(job);
    if (save == nullptr) save = start_of(world_.store, job);
    return save != nullptr && !world_.machines.exists(*save);
  }

  // A finished job may have lost its last save a moment ago.
  Json hold_once_rebuilt(const JobId& job) {
    Json held;
    world_.run_until([&] { return !(held = world_.ask("hold", job).body).contains("postponed"); },
                     600);
    return held;
  }

  void check_result(const JobId& job, const Case& settings) {
    if (world_.seen.at(job).state != "finished") return;
    const Json status = world_.status(job);
    const std::vector<Row>& log = world_.store.logs.at(job);
    require(status["step"] == status["saved_step"] && status["step"] >= status["end"]["steps"] &&
                latest_save(job) != nullptr,
            "job {} finished without its last save", job);
    if (!settings.output.probes.empty())
      require(hold_once_rebuilt(job)["records"].back()["step"] == status["step"],
              "job {} lacks its last records", job);
    // Each row is of the one flow that its lineage's layout carried on from the row before.
    Field undisturbed;
    const Json& lineages = status["lineages"];
    std::size_t lineage = 0;
    for (const Row& row : log) {
      while (lineage + 1 < lineages.size() && lineages[lineage + 1]["first_step"] <= row.step.value)
        ++lineage;
      const std::string layout = lineages[lineage]["layout_id"];
      require(row == undisturbed.advance(checksum(bytes_of(layout + "a")), world_.machines.spread),
              "row {} of job {} differs", row.step, job);
    }
    const ByteView bits = bytes_of(std::span(&undisturbed, 1));
    require(latest_save(job)->header.scalars.at("field") == Bytes(bits.begin(), bits.end()),
            "job {} ended with another field", job);
  }

  // A worker lists only datasets. So if it loses part of one while that is being saved, and is then
  // sent the rest, nothing but the background check can tell.
  bool hides_a_loss(const DatasetId& id) const {
    return std::ranges::any_of(hidden_losses_, [&](const auto& loss) {
      return loss.first == id && std::ranges::count(loss.second->disk, id, &CopyId::dataset) > 0;
    });
  }

  // Each machine checks a small shard in 50 s. A new dataset is passed over for half a round.
  double seconds_to_check_every_shard() const {
    double shards = 0;
    for (const auto& [key, manifest] : world_.store.manifests)
      shards += static_cast<double>(manifest.shards.size());
    return 1.5 * 50 * shards / static_cast<double>(size());
  }

  void await_tidiness(double seconds) {
    for (const double limit = world_.now + seconds; !untidiness().empty(); world_.tick())
      require(world_.now <= limit, "{}", world_.now > limit ? untidiness() : "");
  }

  // No dead data is left, and whatever is kept has every copy that the cluster allows.
  std::string untidiness() {
    std::vector<StorageNode> nodes;
    for (const auto& [name, machine] : world_.machines.all) {
      nodes.push_back({name, machine.info.rack});
      for (const CopyId& copy : machine.disk)
        if (world_.store.manifest(copy.dataset) == nullptr) return copy.dataset.text() + " is left";
    }
    for (const auto& [key, manifest] : world_.store.manifests) {
      if (!world_.machines.exists(manifest)) continue;
      if (!world_.machines.is_whole(manifest) && !hides_a_loss(manifest.id))
        return key + " lacks a copy";
      for (const ShardRecord& shard : manifest.shards)
        if (protection_of({&shard.placement, 1}, nodes).workers < 3) return key + " is weak";
    }
    return "";
  }

  World world_;
  std::map<JobId, Case> jobs_;
  std::map<NodeName, std::set<CopyId>> old_disks_;
  std::multimap<DatasetId, const Machine*> hidden_losses_;
  std::size_t deleted_ = 0;
  bool reports_vanished_files_ = false;
  Index losses_ = 0;
  bool favours_takeovers_ = false;
  std::optional<Couriers> couriers_;
  std::optional<ProtectionAudit> audit_;
  bool favours_lasting_faults_ = false;
};

// A few faults take it back and forth between the two codes.
struct WideSchedule : Schedule {
  explicit WideSchedule(std::uint64_t seed) : Schedule(seed, kNodesForWideCode) {}
};

class Schedules : public testing::TestWithParam<Index> {
 protected:
  static Index play(Index rarity, const std::function<void(Schedule&)>& use) {
    return model::play(GetParam(), rarity, use);
  }
};

TEST_P(Schedules, KeepThePromisesAndFinish) {
  Index unfinished = 0;
  const Index count = play(1, [&](Schedule& schedule) { unfinished += schedule.run() ? 0 : 1; });
  EXPECT_LE(unfinished, 1 + count / 100) << "too many saves were lost with their disks";
}

TEST_P(Schedules, KeepThePromisesThroughTakeovers) {
  Index handovers = 0;
  const Index count = play(4, [&](Schedule& schedule) {
    schedule.favour_takeovers();
    schedule.run();
    handovers += schedule.handovers();
  });
  EXPECT_GE(handovers, count / 4);
}

TEST_P(Schedules, ClaimNoMoreProtectionThanTheDisksGive) {
  Index claims = 0;
  const Index count = play(40, [&](Schedule& schedule) {
    schedule.favour_uploads();
    schedule.run();
    claims += schedule.claims();
  });
  EXPECT_GE(claims, count);
}

TEST_P(Schedules, GoOnOrSayWhyNotThroughLastingFaults) {
  play(10, [](Schedule& schedule) {
    schedule.favour_lasting_faults();
    schedule.run();
  });
}

TEST_P(Schedules, KeepThePromisesWithTheWideCode) {
  Index turn = 0;
  model::play<WideSchedule>(GetParam(), 100, [&](Schedule& schedule) {
    constexpr std::array kFavours{&Schedule::favour_uploads, &Schedule::favour_takeovers,
                                  &Schedule::favour_lasting_faults};
    (schedule.*kFavours[turn++ % kFavours.size()])();
    schedule.report_vanished_files();
    schedule.run();
  });
}

// In this one, the worker that a weak shard lacks becomes usable again without any event.
TEST(Schedule, AWeakShardIsReconsidered) {
  Schedule schedule(300636);
  schedule.favour_takeovers();
  EXPECT_NO_THROW(schedule.run());
}

// A worker loses all its files of a dataset, and a second later a repair sends it another, so that
// its inventory never lacks the dataset.
TEST(Schedule, ALossThatARepairHidesFromTheInventoryIsMendedOnceReported) {
  play_one<Schedule>(50425, [&](Schedule& schedule) {
    schedule.favour_takeovers();
    schedule.record_as_0_3_did();
    schedule.report_vanished_files();
    schedule.run();
  });
}

// In two, the steps alone take over 1,500 s, on machines that cannot be left. In the last, a job
// that has gone back is paused while every disk is full.
TEST(Schedule, JobsGoOnThoughSlowly) {
  for (const Index seed : {1003516, 1003852, 7000728})
    play_one<Schedule>(seed, [](Schedule& schedule) {
      schedule.favour_lasting_faults();
      schedule.run();
    });
}

// A step that is saved twice, a restart at a change of leader, an upload that begins anew, a
// fragment that vanishes before its save commits, saves that commit while a restart is unheard, and
// a job whose start is in doubt from the first.
TEST(Schedule, RareOnesClaimNoMoreProtectionThanTheDisksGive) {
  for (const Index seed :
       {100028, 100142, 200091, 400167, 200154, 300198, 400200, 1000299, 1001038, 7000191})
    play_one<Schedule>(seed, [](Schedule& schedule) {
      schedule.favour_uploads();
      schedule.run();
    });
}

INSTANTIATE_TEST_SUITE_P(Faults, Schedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
