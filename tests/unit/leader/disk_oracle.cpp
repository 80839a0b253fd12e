#include "leader/disk_oracle.hpp"

namespace millrace::model {
namespace {

constexpr Index kMostPromised = 3;
// A save that was under way may commit with a copy on a disk that has only just been lost.
constexpr double kNoticeSeconds = 5;
constexpr Protection kLost{-1, 0};
// A repair that began while a worker was away may end this long after its return.
constexpr double kAwaySeconds = 30;

bool is_any(const Machine& /*unused*/) { return true; }

using Copies = std::vector<std::pair<const Machine*, CopyId>>;  // of one shard

bool can_be_read(const Copies& copies, const std::function<bool(const Machine*)>& is_lost) {
  std::map<Index, std::set<Index>> fragments;
  for (const auto& [machine, copy] : copies)
    if (!is_lost(machine) && (copy.data_fragments == 0 ||
                              (fragments[copy.data_fragments].insert(copy.fragment).second &&
                               std::ssize(fragments[copy.data_fragments]) == copy.data_fragments)))
      return true;
  return false;
}

// Tries every way of losing `more` machines from `first` on, beside those already lost.
bool survives(const Copies& copies, std::vector<const Machine*>& lost, std::size_t first,
              Index more) {
  if (more == 0 || first == copies.size())
    return can_be_read(copies,
                       [&](const Machine* one) { return std::ranges::count(lost, one) > 0; });
  for (std::size_t next = first; next < copies.size(); ++next) {
    lost.push_back(copies[next].first);
    const bool does = survives(copies, lost, next + 1, more - 1);
    lost.pop_back();
    if (!does) return false;
  }
  return true;
}

// By trying losses, and not by the leader's own arithmetic.
Protection tried_protection(const Copies& copies) {
  Protection found = kLost;
  for (std::vector<const Machine*> lost;
       found.workers < kMostPromised && survives(copies, lost, 0, found.workers + 1);)
    ++found.workers;
  const bool survives_a_rack =
      found.workers >= 0 && std::ranges::all_of(copies, [&](const auto& held) {
        return can_be_read(copies, [&](const Machine* machine) {
          return machine->info.rack == held.first->info.rack;
        });
      });
  return {found.workers, survives_a_rack ? 1 : 0};
}

std::vector<Copies> copies_by_shard(const World& world, const Manifest& manifest,
                                    const DiskOracle::Counts& counts) {
  std::vector<Copies> shards;
  for (const ShardRecord& shard : manifest.shards) {
    Copies& copies = shards.emplace_back();
    for (const auto& [name, machine] : world.machines.all)
      for (const CopyId& copy : machine.disk)
        if (copy.dataset == manifest.id && copy.rank == shard.rank && (!counts || counts(machine)))
          copies.emplace_back(&machine, copy);
  }
  return shards;
}

}  // namespace

DiskOracle::DiskOracle(World& world, JobId job) : world_(world), job_(std::move(job)) {
  world.watchers.emplace_back([this](bool is_shown) { check(is_shown); });
}

void DiskOracle::note_lost_disk() {
  losses_.push_back(world_.now);
  lost_at_ = world_.now;
  if (owed_) owed_ = {std::max<Index>(owed_->workers - 1, -1), false};
}

Index DiskOracle::disks_lost_within(double seconds) const {
  return std::ranges::count_if(losses_, [&](double time) { return world_.now - time < seconds; });
}

void DiskOracle::note_lost_rack() {
  losses_.insert(losses_.end(), 4, world_.now);
  lost_at_ = world_.now;
  if (owed_) owed_ = {owed_->racks > 0 ? 0 : -1, 0};
}

void DiskOracle::note_smaller_cluster(const Counts& stays) {
  Copies whole;
  for (const auto& [name, machine] : world_.machines.all)
    if (stays(machine)) whole.emplace_back(&machine, CopyId{});
  if (owed_) owed_ = weakest(*owed_, tried_protection(whole));
}

// Losses add up, so each worker that is away counts as one. The others must give all the rest.
void DiskOracle::empty_drained(Machine& machine) {
  machine.disk.clear();
  machine.inventory_changed = true;
  const auto is_here = [&](const Machine& each) {
    return each.absent_at <= world_.now - kAwaySeconds;
  };
  const Index away = std::ranges::count_if(world_.machines.all,
                                           [&](auto& entry) { return !is_here(entry.second); });
  if (away == 0 || !owed_ || has_save_that_survives(*owed_, is_any)) return;
  const Protection rest{owed_->workers - away, 0};
  require(rest.workers < 0 || has_save_that_survives(rest, is_here),
          "{} was shown as drained too soon", machine.info.name);
  if (!has_save_that_survives({0, 1}, is_any)) owed_->racks = 0;
  while (owed_->workers > 0 && !has_save_that_survives(*owed_, is_any)) --owed_->workers;
}

bool DiskOracle::has_save_that_survives(const Protection& losses, const Counts& counts) const {
  return std::ranges::any_of(world_.store.manifests, [&](const auto& entry) {
    const DatasetId& id = entry.second.id;
    return id.job == job_ && id.kind == DatasetKind::save &&
           of_any_copies(entry.second, counts) >= losses;
  });
}

Protection DiskOracle::of_latest_save(const Counts& counts) const {
  Protection best = kLost;
  for (const auto& [key, manifest] : world_.store.manifests) {
    const DatasetId& id = manifest.id;
    if (id.job != job_ || id.kind != DatasetKind::save ||
        id.step.value != world_.seen.at(job_).saved_step)
      continue;
    Protection least{kMostPromised, 1};
    for (const ShardRecord& shard : manifest.shards) {
      Copies copies;
      for (const auto& [node, copy] : copies_of(id, shard))
        if (const Machine& machine = world_.machines.all.at(node);
            machine.disk.contains(copy) && counts(machine))
          copies.emplace_back(&machine, copy);
      least = weakest(least, tried_protection(copies));
    }
    if (least > best) best = least;
  }
  return best;
}

Protection DiskOracle::of_any_copies(const Manifest& manifest, const Counts& counts) const {
  Protection least{kMostPromised, 1};
  for (const Copies& copies : copies_by_shard(world_, manifest, counts))
    least = weakest(least, tried_protection(copies));
  return least;
}

std::optional<std::set<NodeName>> DiskOracle::fatal_loss(std::span<const Manifest* const> ways,
                                                         const Protection& losses) const {
  std::vector<std::vector<Copies>> stored;
  for (const Manifest* way : ways) {
    if (of_any_copies(*way) >= losses) return std::nullopt;
    stored.push_back(copies_by_shard(world_, *way, {}));
  }
  std::vector<std::set<NodeName>> candidates{{}};
  std::map<std::string, std::set<NodeName>> racks;
  for (const auto& [name, machine] : world_.machines.all) {
    if (losses.racks > 0) racks[machine.info.rack].insert(name);
    for (std::size_t place = candidates.size(); place-- > 0;)
      if (std::ssize(candidates[place]) < losses.workers)
        candidates.emplace_back(std::set(candidates[place])).insert(name);
  }
  for (const auto& [rack, names] : racks) candidates.push_back(names);
  for (const std::set<NodeName>& lost : candidates) {
    const auto is_left = [&](const Copies& shard) {
      return can_be_read(shard, [&](const Machine* one) { return lost.contains(one->info.name); });
    };
    if (std::ranges::none_of(stored, [&](auto& way) { return std::ranges::all_of(way, is_left); }))
      return lost;
  }
  return std::nullopt;
}

void DiskOracle::check(bool is_shown) {
  // Trying losses is slow, so it is done only when copies or manifests have come or gone.
  std::vector<std::size_t> counts{world_.store.manifests.size()};
  for (const auto& [name, machine] : world_.machines.all) counts.push_back(machine.disk.size());
  if (is_over_ || std::exchange(counts_, counts) == counts) return;

  if (const auto status = is_shown ? world_.leader().status(job_) : std::nullopt;
      status && status->at("saved_step") > 0 && !status->at("protection").is_null()) {
    const Protection shown{status->at("protection").at("workers"),
                           status->at("protection").at("rack") == true ? 1 : 0};
    const Protection given = weakest(shown, of_latest_save(is_any));
    if (given >= owed_.value_or(kLost) && world_.now - lost_at_ > kNoticeSeconds) owed_ = given;
  }
  if (!owed_ || owed_->workers < 0) return;
  require(has_save_that_survives(*owed_, is_any),
          "at {} s, no save of job {} survives {} workers{} any more", world_.now, job_,
          owed_->workers, owed_->racks > 0 ? " or a rack" : "");
}

}  // namespace millrace::model
