#include "leader/protection_audit.hpp"

#include <cmath>

namespace millrace::model {
namespace {

// The manual's longest time to notice a silent loss, under a new leader.
constexpr double kNoticeSeconds = 24;
constexpr double kDeadDiskSeconds = 70;  // a worker tries its disk every 10 s, and waits a minute

Index losses_survived(const Placement& placement, std::span<const Machine* const> holders) {
  const Index owners = std::ranges::count_if(
      holders, [&](const Machine* holder) { return holder->info.name == placement.owner; });
  const Index spare = std::ssize(holders) - owners - std::max<Index>(placement.data_fragments, 1);
  return owners > 0 ? std::max<Index>(spare + 1, 0) : spare;
}

// Whether other records among `kept` have all the steps of these, and more.
bool is_part_of_a_join(const Store& store, const DatasetId& id, std::span<const DatasetId> kept) {
  const auto follows = [&](const DatasetId& one) {
    return recorded_in(*store.manifest(one)).first;
  };
  return id.kind == DatasetKind::records && std::ranges::any_of(kept, [&](const DatasetId& other) {
           return other.kind == DatasetKind::records && other.step >= id.step &&
                  follows(other) <= follows(id) &&
                  other.step - follows(other) > id.step - follows(id);
         });
}

}  // namespace

const Manifest* start_of(const Store& store, const JobId& job) {
  const auto spec = store.state.files.find(std::string(leader::kSpecPrefix) + job);
  if (spec == store.state.files.end()) return nullptr;
  const std::optional<DatasetId> start = leader::unpack<leader::JobSpec>(spec->second).start;
  return start ? store.manifest(*start) : nullptr;
}

std::optional<leader::Progress> progress_of(const Store& store, const JobId& job) {
  const auto record = store.state.records.find(std::string(leader::kProgressPrefix) + job);
  if (record == store.state.records.end()) return std::nullopt;
  return leader::unpack<leader::Progress>(record->second);
}

ProtectionAudit::ProtectionAudit(World& world) : world_(world) {
  world.watchers.emplace_back([this](bool is_shown) {
    look_at_disks(is_shown && term_ == world_.term());
    // The leader measures protection at the tick after it has heard.
    if (std::exchange(term_, world_.term()) != world_.term()) had_heard_ = false;
    const bool had_heard = std::exchange(had_heard_, is_shown && has_heard_of_every_restart());
    if (!is_shown) return;
    for (const auto& [job, seen] : world_.seen) {
      const std::optional<Json> status = world_.leader().status(job);
      if (!status || status->at("protection").is_null()) continue;
      if (had_heard && had_heard_) check(job, *status);
    }
  });
}

void ProtectionAudit::look_at_disks(bool is_watched) {
  for (const auto& [name, machine] : world_.machines.all) {
    Disk& disk = disks_[name];
    if (std::exchange(disk.pid, machine.info.pid) == machine.info.pid)
      std::ranges::set_difference(disk.copies, machine.disk,
                                  std::inserter(disk.vanished, disk.vanished.end()));
    else
      had_heard_ = false;
    disk.copies = machine.disk;
    const bool is_dead = std::isinf(machine.full_until) && machine.disk.empty();
    if (!is_watched || machine.up) disk.up_at = world_.now;
    if (!is_watched || !is_dead) disk.alive_at = world_.now;
  }
}

bool ProtectionAudit::has_heard_of_every_restart() {
  const Json workers = world_.leader().workers();
  return std::all_of(workers.begin(), workers.end(), [&](const Json& worker) {
    return worker.at("pid") == disks_.at(worker.at("name")).pid;
  });
}

void ProtectionAudit::check(const JobId& job, const Json& status) {
  const Protection claimed{status.at("protection").at("workers"),
                           status.at("protection").at("rack") == true ? 1 : 0};
  // It shows 0 while all that is left is being checked.
  double& zero_since = zero_since_.try_emplace(job, world_.now).first->second;
  if (claimed.workers != 0) zero_since = world_.now;
  if (claimed.workers < 0 || (claimed.workers == 0 && world_.now - zero_since < kNoticeSeconds))
    return;

  const Step saved = status.at("saved_step");
  const Store& store = world_.store;
  std::vector<DatasetId> kept;
  for (const auto& [key, manifest] : store.manifests)
    if (const DatasetId& id = manifest.id;
        id.job == job && id.step <= saved &&
        (store.kept.contains(id) || (id.step == saved && id.kind == DatasetKind::save)))
      kept.push_back(id);
  if (saved == Step(0))
    if (const Manifest* const start = start_of(world_.store, job)) starts_[job] = start->id;
  if (saved == Step(0) && starts_.contains(job)) kept.push_back(starts_.at(job));

  for (const DatasetId& id : kept) {
    const std::optional<leader::DatasetAccess> access = world_.leader().dataset(id);
    if (!access) continue;
    const Protection survived = survived_by(*access->manifest);
    require(survived >= claimed || is_part_of_a_join(store, id, kept),
            "job {} is said to survive {} losses{}, but {} survives {}{}", job, claimed.workers,
            claimed.racks > 0 ? " or a rack" : "", id.text(), survived.workers,
            survived.racks > 0 ? " or a rack" : "");
    claims_ += claimed.workers > 0 ? 1 : 0;
  }
}

Protection ProtectionAudit::survived_by(const Manifest& manifest) const {
  Protection least{std::numeric_limits<Index>::max(), 1};
  for (const ShardRecord& shard : manifest.shards) {
    std::vector<const Machine*> holders;
    for (const auto& [node, copy] : copies_of(manifest.id, shard))
      if (const Disk& disk = disks_.at(node);
          world_.now <= std::min(disk.up_at + kNoticeSeconds, disk.alive_at + kDeadDiskSeconds) &&
          (disk.copies.contains(copy) || disk.vanished.contains(copy)))
        holders.push_back(&world_.machines.all.at(node));
    least.workers = std::min(least.workers, losses_survived(shard.placement, holders));
    for (const Machine* holder : holders) {
      std::vector<const Machine*> rest = holders;
      std::erase_if(rest, [&](auto* other) { return other->info.rack == holder->info.rack; });
      if (losses_survived(shard.placement, rest) < 0) least.racks = 0;
    }
  }
  if (least.workers < 0) least.racks = 0;
  return least;
}

}  // namespace millrace::model
