// What the modelled disks hold, and how shards and their copies get there.
#include "analysis/records/records.hpp"
#include "leader/machine_model.hpp"
#include "saving/copy.hpp"
#include "saving/floor.hpp"
#include "saving/rebuilding.hpp"
#include "stepping/step_work.hpp"

namespace millrace::model {
namespace {

constexpr double kHolderTimeoutSeconds = 20;

ShardRecord shard_of(const Solver& solver, const DatasetId& id) {
  ShardRecord shard = solver.written.at(id);
  shard.placement = solver.duty.placement;
  return shard;
}

// Records have a line along x for each step.
Piece piece_of(const Solver& solver, DatasetKind kind, const DatasetHeader& header) {
  const Assignment& assignment = *solver.team->assignment;
  const Box block = assignment.layout.block(solver.report.rank, assignment.settings.grid);
  if (kind == DatasetKind::save) return {"u", block};
  const Index steps = RecordsIndex::decoded(header.scalars.at("records")).instants;
  return {kProbesArray, {{0, steps}, {0, block.z.contains(0) ? 1 : 0}, block.x}};
}

Index true_bytes(const Solver& solver, const SaveNotice& notice) {
  return saved_bytes_per_point(solver.team->assignment->settings) *
         piece_of(solver, DatasetKind::save, notice.header).box.size();
}

}  // namespace

void Machines::kill_disk(Machine& machine) {
  machine.disk.clear();
  machine.full_until = std::numeric_limits<double>::infinity();
  machine.hides_fullness = machine.has_refused = machine.inventory_changed = true;
}

Index Machines::used_on(const Machine& machine) const {
  Index bytes = 0;
  if (counts_bytes)
    for (const CopyId& copy : machine.disk)
      if (const auto file = file_bytes_.find(copy); file != file_bytes_.end())
        bytes += file->second;
  return bytes;
}

// Other programs get only what copies and floors leave. Workers that name a file system share it.
Index Machines::unheld_on(const Machine& machine) const {
  Index taken = machine.foreign_bytes + used_on(machine) + machine.floor.held;
  if (const std::string& shared = machine.info.surroundings.file_system; !shared.empty())
    for (const auto& [name, other] : all)
      if (&other != &machine && other.info.surroundings.file_system == shared)
        taken += used_on(other) + other.floor.held;
  return std::max<Index>(machine.info.disk_bytes - taken, 0);
}

Index Machines::room_for_saves(const Machine& machine) const {
  return room_for_copies(unheld_on(machine), machine.info.disk_bytes) + machine.floor.held;
}

void Machines::refuse_save(Machine& machine, Index bytes) {
  ++refused_saves;
  machine.refused_bytes = bytes;
}

void Machines::fill_floor(Machine& machine, Index freed) const {
  Floor& floor = machine.floor;
  if (!counts_bytes) floor.held = 0;
  const Index room = room_for_copies(unheld_on(machine), machine.info.disk_bytes);
  floor.held =
      machine.full_until > now_ ? 0 : std::min(floor.asked, floor.held + std::max(room, freed));
}

bool Machines::take_room(Machine& machine, const CopyId& copy, Index shard_bytes,
                         WriteClass purpose) {
  if (!counts_bytes || machine.disk.contains(copy)) return true;
  const Copy whole{.shard_bytes = shard_bytes};
  const Index bytes = file_bytes_[copy] =
      whole.fragment_copy(std::max<Index>(copy.data_fragments, 1), 0).file_bytes();
  const Index room = room_for_copies(unheld_on(machine), machine.info.disk_bytes);
  Floor& floor = machine.floor;
  if (purpose == WriteClass::other) return bytes + floor.asked - floor.held <= room;
  if (bytes > room + floor.held) {
    if (purpose == WriteClass::save) refuse_save(machine, bytes);
    return false;
  }
  if (bytes > room) floor.held = std::max<Index>(floor.held - bytes, 0);
  return true;
}

void Machines::vanish(Machine& machine) {
  stop(machine);
  machine.has_vanished = true;
}

bool Machines::read(const Machine& reader, const DatasetId& id, const ShardRecord& shard,
                    const Directory& directory, std::vector<Damage>& damage) const {
  Index fragments = 0;
  for (const auto& [node, copy] : copies_of(id, shard)) {
    const Machine& holder = all.at(node);
    if (!directory.contains(node) || !reaches(reader, holder) || holder.hung_until > now_) continue;
    if (!holder.disk.contains(copy))
      damage.push_back({{id, shard.rank}, node, "missing"});
    else if (copy.data_fragments == 0 || ++fragments == copy.data_fragments)
      return true;
  }
  return false;
}

bool Machines::exists(const Manifest& manifest, bool within_reach) const {
  return exists_on(manifest, [&](const Machine& machine) { return machine.up || !within_reach; });
}

bool Machines::exists_on(const Manifest& manifest,
                         const std::function<bool(const Machine&)>& counts) const {
  return std::all_of(manifest.shards.begin(), manifest.shards.end(), [&](const auto& shard) {
    Index fragments = 0;
    for (const auto& [node, copy] : copies_of(manifest.id, shard))
      if (all.at(node).disk.contains(copy) && counts(all.at(node)) &&
          (copy.data_fragments == 0 || ++fragments == copy.data_fragments))
        return true;
    return false;
  });
}

bool Machines::is_whole(const Manifest& manifest) const {
  for (const ShardRecord& shard : manifest.shards)
    for (const auto& [node, copy] : copies_of(manifest.id, shard))
      if (!all.at(node).disk.contains(copy)) return false;
  return true;
}

ProtectResult Machines::protect(Machine& owner, const ProtectTask& task) {
  ProtectResult result{.dataset = task.dataset, .record = task.record};
  const auto fail_on = [&](const NodeName& node, std::string_view why) {
    result.failed.push_back(node);
    if (!result.error.empty()) return;
    result.error = fmt::format("cannot store on {}{}", node, why);
    result.culprit = node;
  };
  if (owner.hung_until > now_) return fail_on(owner.info.name, ": its disk hangs"), result;
  if (task.manifest) {
    const CopyId file{task.dataset, Rank(-1)};
    if (task.only_checks) {
      if (owner.disk.contains(file)) result.manifest = manifests_.at(task.dataset);
    } else {
      manifests_[task.dataset] = *task.manifest;
      owner.inventory_changed |= owner.disk.insert(file).second;
    }
    return result;
  }
  if (task.dataset.kind == DatasetKind::save && !task.source &&
      std::exchange(owner.miscodes, false))
    owner.miscoded.insert(task.dataset);
  result.has_slipped = owner.miscoded.contains(task.dataset);
  if (result.has_slipped) return fail_on(owner.info.name, ": wrong bits"), result;
  Index joined = 0;
  for (const JoinSource& part : task.parts)
    for (const ShardRecord& shard : part.shards) {
      if (!read(owner, part.dataset, shard, task.directory, result.damage))
        return result.error = "unreadable", result;
      joined += shard.pieces[0].box.intersect(task.record.pieces[0].box).size();
    }
  require(task.parts.empty() || joined * Index{sizeof(double)} == task.record.bytes,
          "the parts do not fill a shard of {}", task.dataset.text());
  ShardRecord source = task.record;
  source.placement = task.source.value_or(Placement{});
  const auto expected = copies_of(task.dataset, source);
  for (const auto& [node, copy] : copies_of(task.dataset, task.record)) {
    Machine& holder = all.at(node);
    if (!reaches(owner, holder) || holder.hung_until > now_) {
      fail_on(node, "");
      continue;
    }
    if (holder.disk.contains(copy)) {
      result.sound.push_back(node);
      continue;
    }
    if (std::ranges::count(expected, std::pair(node, copy)) > 0)
      result.damage.push_back({{task.dataset, copy.rank}, node, "missing"});
    if (task.only_checks) {
      fail_on(node, ": it is missing");
      continue;
    }
    const bool is_rebuilt = task.source && task.parts.empty() && &holder == &owner;
    if (holder.full_until > now_ ||
        (holder.takes_only_records && task.dataset.kind == DatasetKind::save)) {
      holder.has_refused = true;
      fail_on(node, ": the disk is full");
      if (is_rebuilt) return result;
      continue;
    }
    if (!take_room(holder, copy, task.record.bytes, task.purpose)) {
      fail_on(node, ": the disk is full");
      result.full.push_back(node);
      if (is_rebuilt) return result;
      continue;
    }
    if (is_rebuilt && !read(owner, task.dataset, source, task.directory, result.damage)) {
      result.error = "unreadable";
      return result;
    }
    result.sound.push_back(node);
    if (holder.disk_seconds > result.seconds) result.slowest = node;
    result.seconds = std::max(result.seconds, holder.disk_seconds);
    const auto other = holder.disk.lower_bound({task.dataset});
    if (other == holder.disk.end() || other->dataset != task.dataset)
      holder.inventory_changed = true;
    holder.disk.insert(copy);
    // As CopyWatch::add does.
    std::erase_if(holder.losses, [&, kind = copy_on(task.record.placement, node)](auto& loss) {
      return loss.shard == ShardId{task.dataset, task.record.rank} && loss.kind == kind;
    });
    store_.written[task.dataset].emplace(node, copy);
  }
  const auto is_sound = [&](auto& node) { return std::ranges::count(result.sound, node) > 0; };
  if (task.only_checks && !is_readable(task.record.placement, is_sound))
    result.unverified.swap(result.sound);
  return result;
}

void Machines::tend(Machine& machine) {
  for (auto& [id, repair] : machine.repairs) {
    if (repair.second) continue;
    const auto has_vanished = [&](const NodeName& name) { return all.at(name).has_vanished; };
    if (std::ranges::any_of(nodes_of(repair.first.record.placement), has_vanished) &&
        machine.repairs_give_up_at.try_emplace(id, now_ + kHolderTimeoutSeconds).first->second >
            now_)
      continue;
    repair.second = protect(machine, repair.first);
    machine.has_news = true;
  }
  for (Solver& solver : machine.solvers) tend(solver);
}

void Machines::tend(Solver& solver) {
  Machine& machine = *solver.machine;
  if (solver.unwritten) write_shard(solver, *solver.unwritten);
  for (auto shard = solver.unprotected.begin(); shard != solver.unprotected.end();) {
    if (shard->second > now_ || solver.duty.placement.owner.empty() || machine.hung_until > now_ ||
        waits_for_silence(solver, shard->first)) {
      ++shard;
      continue;
    }
    const ProtectResult result = protect(machine, {.dataset = shard->first,
                                                   .record = shard_of(solver, shard->first),
                                                   .purpose = WriteClass::save});
    std::erase_if(solver.report.shards, [&](auto& old) { return old.dataset == result.dataset; });
    solver.report.shards.push_back(result);
    std::ranges::sort(solver.report.shards, {}, &ProtectResult::dataset);
    machine.has_news = true;
    shard->second = now_ + 2;
    shard = result.error.empty() ? solver.unprotected.erase(shard) : std::next(shard);
  }
}

// A holder that is cut off or hung does not refuse, so its owner waits before it says so.
bool Machines::waits_for_silence(Solver& solver, const DatasetId& id) const {
  const bool is_silent = std::ranges::any_of(solver.duty.placement.holders, [&](const auto& name) {
    return is_cut(*solver.machine, all.at(name)) || all.at(name).hung_until > now_;
  });
  if (is_silent &&
      solver.gives_up_at.try_emplace(id, now_ + kHolderTimeoutSeconds).first->second > now_)
    return true;
  solver.gives_up_at.erase(id);
  return false;
}

bool Machines::can_write(Solver& solver, const SaveNotice& notice) {
  const Step step = notice.step;
  Machine& machine = *solver.machine;
  const bool lacks_room = counts_bytes && true_bytes(solver, notice) > room_for_saves(machine);
  if (lacks_room) refuse_save(machine, true_bytes(solver, notice));
  const bool is_full = machine.full_until > now_ || lacks_room;
  if (is_full) {
    solver.machine->has_refused = true;
    solver.failed_saves.insert(step);
  } else {
    solver.failed_saves.erase(step);
    solver.report.status.save_error.clear();
  }
  show_first_failure(solver);
  solver.machine->has_news = true;
  return !is_full;
}

void Machines::write_shard(Solver& solver, SaveNotice notice) {
  solver.unwritten.reset();
  if (!can_write(solver, notice)) {
    if (notice.required()) solver.unwritten = std::move(notice);
    return;
  }
  const auto write = [&](DatasetKind kind, const DatasetHeader& header, double seconds) {
    DatasetId id{solver.report.id.job, solver.report.id.attempt, notice.step, kind};
    std::uint64_t sum = checksum(header.scalars.at("field"));
    if (kind == DatasetKind::records) sum = checksum(header.scalars.at("records"), sum);
    for (const LostShard& lost : solver.lost_shards) {
      if (lost.dataset.step != id.step || lost.dataset.kind != kind) continue;
      if (lost.checksum != sum) return set_phase(solver, SolverPhase::blown_up, "other bits");
      id = lost.dataset;
    }
    const Piece piece = piece_of(solver, kind, header);
    const Index bytes = kind != DatasetKind::save ? piece.bytes()
                        : counts_bytes            ? true_bytes(solver, notice)
                                                  : 1000;
    solver.written[id] = {solver.report.rank, {piece}, bytes, sum};
    solver.unprotected[id] = now_ + seconds;
  };
  write(DatasetKind::save, notice.header, solver.machine->protect_seconds);
  if (notice.has_records_of(solver.report.rank))
    write(DatasetKind::records, *notice.records, 2 * solver.machine->protect_seconds);
}

}  // namespace millrace::model
