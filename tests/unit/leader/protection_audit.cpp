#include "leader/protection_audit.hpp"

namespace millrace::model {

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
    look_at_disks();
    // The leader measures protection at the tick after it has heard.
    if (std::exchange(term_, world_.term()) != world_.term()) had_heard_ = false;
    const bool had_heard = std::exchange(had_heard_, is_shown && has_heard_of_every_restart());
    if (had_heard && had_heard_)
      for (const auto& [job, seen] : world_.seen) check(job);
  });
}

void ProtectionAudit::look_at_disks() {
  for (const auto& [name, machine] : world_.machines.all) {
    Disk& disk = disks_[name];
    if (std::exchange(disk.pid, machine.info.pid) == machine.info.pid)
      std::ranges::set_difference(disk.copies, machine.disk,
                                  std::inserter(disk.vanished, disk.vanished.end()));
    else
      had_heard_ = false;
    disk.copies = machine.disk;
  }
}

bool ProtectionAudit::has_heard_of_every_restart() {
  const Json workers = world_.leader().workers();
  return std::all_of(workers.begin(), workers.end(), [&](const Json& worker) {
    return worker.at("pid") == disks_.at(worker.at("name")).pid;
  });
}

void ProtectionAudit::check(const JobId& job) {
  const std::optional<Json> status = world_.leader().status(job);
  if (!status || status->at("protection").is_null()) return;
  const Index claimed = status->at("protection").at("workers");
  if (claimed < 1) return;

  const Step saved = status->at("saved_step");
  const Store& store = world_.store;
  // Another save of the same step may still be stored, for a hold or as another job's start.
  // The store can be a batch ahead of what the leader shows.
  const std::optional<leader::Progress> progress = progress_of(store, job);
  if (progress && progress->shown_saved_row().step == saved)
    last_saves_[job] = progress->last_save();
  const leader::SavePoint& last = last_saves_[job];
  std::vector<DatasetId> kept;
  std::map<Step, DatasetId> snapshots;  // the safest of each step
  for (const auto& [key, manifest] : store.manifests) {
    const DatasetId& id = manifest.id;
    if (id.job != job || id.step > saved) continue;
    if (id == last.save) kept.push_back(id);
    if (!store.kept.contains(id)) continue;
    if (id.kind == DatasetKind::records) {
      if (!leader::is_on_a_detour(id, last.detours)) kept.push_back(id);
    } else if (DatasetId& safest = snapshots.try_emplace(id.step, id).first->second;
               losses_survived(manifest) > losses_survived(*store.manifest(safest))) {
      safest = id;
    }
  }
  for (const auto& [step, id] : snapshots) kept.push_back(id);
  if (saved == Step(0) && !starts_.contains(job))
    if (const Manifest* const start = start_of(world_.store, job)) starts_[job] = start->id;
  if (saved == Step(0) && starts_.contains(job)) kept.push_back(starts_.at(job));

  for (const DatasetId& id : kept) {
    const std::optional<leader::DatasetAccess> access = world_.leader().dataset(id);
    if (!access) continue;
    const Index survived = losses_survived(*access->manifest);
    require(survived >= claimed, "job {} is said to survive {} losses, but {} survives {}", job,
            claimed, id.text(), survived);
    ++claims_;
  }
}

Index ProtectionAudit::losses_survived(const Manifest& manifest) const {
  Index least = std::numeric_limits<Index>::max();
  for (const ShardRecord& shard : manifest.shards)
    least = std::min(least, losses_survived(manifest.id, shard));
  return least;
}

Index ProtectionAudit::losses_survived(const DatasetId& id, const ShardRecord& shard) const {
  bool has_own = false;
  Index fragments = 0;
  for (const auto& [node, copy] : copies_of(id, shard)) {
    const Disk& disk = disks_.at(node);
    if (!disk.copies.contains(copy) && !disk.vanished.contains(copy)) continue;
    has_own = has_own || node == shard.placement.owner;
    fragments += node != shard.placement.owner;
  }
  const Index spare = fragments - std::max<Index>(shard.placement.data_fragments, 1);
  return has_own ? std::max<Index>(spare + 1, 0) : spare;
}

}  // namespace millrace::model
