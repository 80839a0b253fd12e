#include "leader/machine_model.hpp"

#include <cmath>
#include <cstring>

namespace millrace::model {
namespace {

constexpr double kMeshTimeoutSeconds = 9;
constexpr double kHolderTimeoutSeconds = 20;
constexpr double kHungSeconds = 30;
constexpr Index kGibibyte = Index{1} << 30;

void set_phase(Solver& solver, SolverPhase phase, const std::string& reason = "",
               std::optional<Rank> suspect = {}) {
  SolverStatus& status = solver.report.status;
  if (status.phase > SolverPhase::done || status.phase == phase) return;
  status.phase = phase;
  status.reason = reason;
  status.suspect = suspect;
  solver.machine->has_news = true;
}

// A real solver has one save in flight, and so one error. Here they take turns.
void show_first_failure(Solver& solver) {
  if (solver.failed_saves.empty()) return;
  solver.report.status.save_error = "no space left on device";
  solver.report.status.save_error_step = *solver.failed_saves.begin();
}

bool is_snapshot(const Assignment& assignment, Step step) {
  return std::ranges::any_of(assignment.settings.output.snapshot_times,
                             [&](double time) { return step.value == std::lround(time); });
}

ShardRecord shard_of(const Solver& solver) {
  const Assignment& assignment = *solver.team->assignment;
  const Rank rank = solver.report.rank;
  return {.rank = rank,
          .pieces = {{"u", assignment.layout.block(rank, assignment.settings.grid)}},
          .bytes = 1000,
          .placement = solver.duty.placement};
}

}  // namespace

Recorded recorded_in(const Manifest& records) {
  return parse_cbor(records.header.scalars.at("records")).get<Recorded>();
}

std::uint64_t hash_of(const Layout& layout, const std::string& build) {
  return checksum(bytes_of(layout.id() + build));
}

Row Field::advance(std::uint64_t layout, double spread) {
  const double taken = 0.01 * (1 + spread * static_cast<double>(bits % 1000) / 1000);
  bits = checksum(bytes_of(std::span(&taken, 1)), bits ^ layout);
  time += taken;
  return {
      .step = ++step, .time = time, .dt = taken, .max_divergence = static_cast<double>(bits >> 12)};
}

Machine& Machines::add(const std::string& rack) {
  const NodeName name = fmt::format("w{:04}", all.size());
  Machine& machine = all[name];
  machine.info = {.name = name,
                  .rack = rack.empty() ? name : rack,
                  .storage = {name, 1},
                  .mesh = {name, 2},
                  .build = "a",
                  .memory_bytes = 4 * kGibibyte,
                  .disk_bytes = 16 * kGibibyte,
                  .moves_ranks = true};
  machine.info.assignment_version = kAssignmentVersion;
  machine.info.gives_verdicts = true;
  wipe(machine);
  start(machine);
  return machine;
}

void Machines::stop(Machine& machine) {
  end_solvers(machine);
  machine.repairs.clear();
  machine.up = false;
}

void Machines::start(Machine& machine) {
  stop(machine);
  machine.up = machine.has_news = machine.inventory_changed = true;
  machine.term = 0;
  machine.leaving = machine.has_refused = false;
  machine.frozen_until = 0;
  machine.stays_for_saves = false;
  machine.disk_tried_at.reset();
  machine.info.boot_id = std::to_string(machine.info.pid = ++boots_);
}

void Machines::wipe(Machine& machine) {
  stop(machine);
  machine.disk.clear();
  machine.mark = {};
  machine.info.disk_id = std::to_string(++boots_);
}

void Machines::kill_disk(Machine& machine) {
  machine.disk.clear();
  machine.full_until = std::numeric_limits<double>::infinity();
  machine.hides_fullness = machine.has_refused = machine.inventory_changed = true;
}

void Machines::cut(Machine& one, Machine& other, double until) {
  one.cut_until[other.info.name] = other.cut_until[one.info.name] = until;
}

bool Machines::is_cut(const Machine& from, const Machine& to) const {
  const auto cut = from.cut_until.find(to.info.name);
  return cut != from.cut_until.end() && cut->second > now_;
}

bool Machines::reaches(const Machine& from, const Machine& to) const {
  if (is_cut(from, to)) return false;
  return &from == &to || (to.up && to.frozen_until <= now_ && from.isolated_until <= now_ &&
                          to.isolated_until <= now_);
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
  if (!owner.info.gives_verdicts &&
      owner.info.name != task.source.value_or(task.record.placement).owner)
    return {task.dataset, task.record, "it cannot read that manifest", owner.info.name};
  if (owner.hung_until > now_) return fail_on(owner.info.name, ": its disk hangs"), result;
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
    const bool is_rebuilt = task.source && &holder == &owner;
    if (holder.full_until > now_ ||
        (holder.takes_only_records && task.dataset.kind == DatasetKind::save)) {
      holder.has_refused = true;
      fail_on(node, ": the disk is full");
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
    store_.written[task.dataset].emplace(node, copy);
  }
  return result;
}

void Machines::launch(Machine& machine, const Duty& duty) {
  const Assignment& assignment = *duty.assignment;
  if (assignment.predecessor) return join(machine, duty);
  std::shared_ptr<Team>& team = teams_[duty.id];
  const std::uint64_t layout = hash_of(assignment.layout, machine.info.build);
  Field field;
  if (assignment.save) {
    std::memcpy(&field, assignment.save->header.scalars.at("field").data(), sizeof field);
  } else {
    require(assignment.start.has_value() == (assignment.settings.initial.kind >= StartKind::file),
            "job {} was given the wrong start", duty.id.job);
  }
  if (assignment.gap) field = {assignment.gap->step, assignment.gap->time, ~field.bits};
  if (!team) {
    const auto ranks = static_cast<std::size_t>(assignment.layout.ranks());
    team = std::make_shared<Team>(Team{std::vector<Solver*>(ranks), std::vector<bool>(ranks),
                                       assignment, layout, field, 0, 0, field.step});
  }
  require(team->layout == layout && team->field.bits == field.bits &&
              team->assignment->gap == assignment.gap &&
              team->assignment->settings.time == assignment.settings.time,
          "the ranks of job {} were given different beginnings", duty.id.job);
  require(!team->started[assignment.rank.value], "a rank of job {} started twice", duty.id.job);
  team->started[assignment.rank.value] = true;
  Solver& solver = machine.solvers.emplace_back(
      Solver{&machine, team, {.id = duty.id, .rank = assignment.rank}, duty, now_});
  team->ranks[assignment.rank.value] = &solver;
  machine.has_news = true;

  if (machine.crashes_solvers) set_phase(solver, SolverPhase::crashed, "signal 11");
  if (const auto& manifest = assignment.save ? assignment.save : assignment.start)
    for (const ShardRecord& shard : manifest->shards)
      if (!read(machine, manifest->id, shard, assignment.directory, solver.report.status.damage))
        set_phase(solver, SolverPhase::unreadable, "too few copies");
}

void Machines::join(Machine& machine, const Duty& duty) {
  const Assignment& assignment = *duty.assignment;
  const std::shared_ptr<Team>& team = teams_.at(duty.id);
  require(team->layout == hash_of(assignment.layout, machine.info.build) &&
              team->assignment->settings.time == assignment.settings.time,
          "a successor in job {} was given another task", duty.id.job);
  Solver& solver = machine.solvers.emplace_back(
      Solver{&machine,
             team,
             {.id = duty.id, .rank = assignment.rank, .joined = assignment.joined},
             duty,
             now_});
  solver.report.status.is_ready = machine.isolated_until <= now_;
  team->successors.push_back(&solver);
  machine.has_news = true;
  if (machine.crashes_solvers) set_phase(solver, SolverPhase::crashed, "signal 11");
  if (!solver.report.status.is_ready) set_phase(solver, SolverPhase::broken, "no peer answers");
  for (const Solver* const peer : team->ranks)
    if (peer != nullptr && is_cut(machine, *peer->machine)) solver.report.status.is_ready = false;
}

Solver* Machines::successor_for(const Team& team, const Takeover& takeover, Rank rank) const {
  const auto found = std::ranges::find_if(team.successors, [&](const Solver* solver) {
    return solver->report.joined == takeover.number && solver->report.rank == rank &&
           solver->machine->info.mesh == takeover.successors.at(rank) &&
           solver->report.status.phase == SolverPhase::starting;
  });
  return found == team.successors.end() ? nullptr : *found;
}

// Only if every successor is still there.
void Machines::begin_handover(Team& team, const Takeover& takeover) const {
  for (const auto& [rank, address] : takeover.successors)
    if (successor_for(team, takeover, rank) == nullptr) return;
  team.handover = takeover;
  team.handover_ends = now_ + handover_seconds;
  for (Solver* const solver : team.ranks) {
    solver->report.status.takeover = takeover.number;
    solver->machine->has_news = true;
  }
}

// Returns whether the ranks can step again.
bool Machines::hand_over(Team& team, double seconds) {
  std::vector<Solver*> ranks = team.ranks;
  for (const auto& [rank, address] : team.handover->successors) {
    Solver* const successor = successor_for(team, *team.handover, rank);
    if (successor == nullptr || !reaches(*team.ranks[rank.value]->machine, *successor->machine)) {
      if (now_ > team.handover_ends + kMeshTimeoutSeconds)
        set_phase(*team.ranks[rank.value], SolverPhase::broken, "lost its successor");
      return false;
    }
    ranks[rank.value] = successor;
  }
  if (now_ + seconds / 2 < team.handover_ends) return false;
  team.ranks = ranks;
  const Takeover takeover = *std::exchange(team.handover, std::nullopt);
  team.takeovers = takeover.number;
  ++handovers;
  for (Solver* const solver : ranks) {
    SolverStatus& status = solver->report.status;
    status.first_step = status.step = team.field.step;
    status.takeover = takeover.number;
    status.pause = {.reading = handover_seconds, .first_step = seconds};
    set_phase(*solver, SolverPhase::stepping);
  }
  if (takeover.then_saves) save(team, false);
  return true;
}

void Machines::end_solvers(Machine& machine, std::span<const Duty> kept) {
  machine.solvers.remove_if([&](Solver& solver) {
    if (std::ranges::any_of(kept, [&](const Duty& duty) { return solver.serves(duty); }))
      return false;
    std::ranges::replace(solver.team->ranks, &solver, nullptr);
    std::erase(solver.team->successors, &solver);
    return machine.has_news = true;
  });
}

void Machines::obey(Machine& machine, const Orders& orders) {
  const std::pair given(orders.mark.era, orders.term), obeyed(machine.mark.era, machine.term);
  if (!machine.up || given < obeyed) return;
  machine.mark = std::max(machine.mark, orders.mark);
  if (given > obeyed) {
    machine.term = orders.term;
    machine.repairs.clear();
    machine.has_news = machine.inventory_changed = true;
  }
  for (const DatasetId& id : orders.dead) {
    if (!store_.has_given_up(id, machine.info.name)) store_.declare_dead(id);
    if (std::erase_if(machine.disk, [&](const CopyId& copy) { return copy.dataset == id; }) > 0)
      machine.inventory_changed = true;
  }
  std::erase_if(machine.repairs, [&](const auto& known) {
    return std::none_of(orders.repairs.begin(), orders.repairs.end(),
                        [&](const Repair& repair) { return repair.id == known.first; });
  });
  for (const Repair& repair : orders.repairs)
    machine.repairs.try_emplace(repair.id, repair.task, std::nullopt);

  end_solvers(machine, orders.duties);
  machine.to_list = orders.to_list;
  if (orders.tries_disk) machine.disk_tried_at = machine.disk_tried_at.value_or(now_);
  machine.measures_speed = orders.measures_speed;
  machine.stays_for_saves = orders.stays_for_saves;
  machine.keeps_solver = orders.keeps_solver;
  machine.rehearses = orders.rehearsal.has_value();
  for (const Duty& duty : orders.duties) {
    const auto serves = [&](const Solver& solver) { return solver.serves(duty); };
    if (duty.assignment && std::ranges::none_of(machine.solvers, serves)) launch(machine, duty);
    for (Solver& solver : machine.solvers)
      if (serves(solver)) direct(solver, duty);
  }
}

void Machines::direct(Solver& solver, const Duty& duty) const {
  AttemptReport& report = solver.report;
  if (solver.duty.placement != duty.placement) {
    // What is being sent starts again.
    for (auto& [id, due] : solver.unprotected)
      due = std::max(due, now_ + solver.machine->protect_seconds);
    for (const ProtectResult& result : report.shards) solver.unprotected[result.dataset] = now_;
    report.shards.clear();
    solver.gives_up_at.clear();
  }
  solver.duty = {duty.id, {}, duty.directive, duty.placement};
  const Directive& directive = solver.duty.directive;
  const Step settled = std::max(directive.saved, directive.abandoned);
  std::erase_if(report.rows, [&](const Row& row) { return row.step <= directive.logged; });
  std::erase_if(report.notices, [&](const SaveNotice& notice) { return notice.step <= settled; });
  std::erase_if(report.shards, [&](const auto& result) { return result.dataset.step <= settled; });
  std::erase_if(solver.unprotected, [&](const auto& shard) { return shard.first.step <= settled; });
  std::erase_if(solver.failed_saves, [&](Step step) { return step <= settled; });
  show_first_failure(solver);
}

std::optional<Heartbeat> Machines::heartbeat(Machine& machine) {
  if (!machine.up || machine.frozen_until > now_ || (!machine.has_news && now_ < machine.beat_at))
    return std::nullopt;
  machine.has_news = false;
  machine.beat_at = now_ + kHeartbeatSeconds;
  Heartbeat beat{.info = machine.info, .term = machine.term, .leaving = machine.leaving};
  if (machine.full_until <= now_ || machine.hides_fullness)
    beat.free_disk_bytes = machine.info.disk_bytes - machine.foreign_bytes;
  beat.stored_disk_bytes = machine.stored_bytes;
  beat.is_unwritable = machine.has_refused = machine.has_refused && machine.full_until > now_;
  if (machine.hung_until <= now_) machine.disk_tried_at.reset();
  beat.is_hung = now_ - machine.disk_tried_at.value_or(now_) > kHungSeconds;
  beat.testimony = {machine.mark};
  beat.sound_pace = 1;
  if (machine.measures_speed) beat.pace = machine.has_slow_memory ? 1 : machine.speed;
  for (const Solver& solver : machine.solvers)
    beat.ranks.emplace_back(solver.report).seconds = now_ - solver.began;
  for (const auto& [id, repair] : machine.repairs)
    if (repair.second) beat.repairs.push_back({id, *repair.second});
  for (const DatasetId& id : machine.to_list) {
    Listing& listing = beat.listings.emplace_back(Listing{id});
    for (const CopyId& copy : machine.disk)
      if (copy.dataset == id)
        listing.copies.emplace_back(
            copy.rank, CopyKind{std::max<Index>(copy.data_fragments, 1), copy.fragment});
  }
  if (std::exchange(machine.inventory_changed, false) || machine.searches ||
      now_ >= machine.inventory_at) {
    machine.inventory_at = now_ + 30;
    std::vector<DatasetId>& inventory = beat.inventory.emplace();
    for (const CopyId& copy : machine.disk)
      if (inventory.empty() || inventory.back() != copy.dataset) inventory.push_back(copy.dataset);
  }
  return beat;
}

void Machines::tend(Machine& machine) {
  for (auto& [id, repair] : machine.repairs) {
    if (repair.second) continue;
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
    const ProtectResult result = protect(machine, {shard->first, shard_of(solver)});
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

bool Machines::is_ready(Team& team, double seconds) {
  std::optional<Rank> closed, silent;
  bool ready = true;
  for (Rank rank; rank.value < std::ssize(team.ranks); ++rank) {
    const Solver* const solver = team.ranks[rank.value];
    const Machine* const machine = solver ? solver->machine : nullptr;
    const SolverPhase phase = solver ? solver->report.status.phase : SolverPhase::crashed;
    if (phase == SolverPhase::crashed && team.started[rank.value])
      closed = rank;
    else if (machine == nullptr || machine->frozen_until > now_ ||
             (machine->isolated_until > now_ && team.ranks.size() > 1) ||
             std::ranges::any_of(team.ranks, [&](const Solver* peer) {
               return peer != nullptr && is_cut(*machine, *peer->machine);
             }))
      silent = rank;
    if (phase > SolverPhase::done || solver->unwritten) ready = false;
  }
  team.blocked_seconds = silent ? team.blocked_seconds + seconds : 0;
  if (!closed && team.blocked_seconds < kMeshTimeoutSeconds) return ready && !silent;

  const Rank lost = closed ? *closed : *silent;
  const Machine* const gone = team.ranks[lost.value] ? team.ranks[lost.value]->machine : nullptr;
  const bool is_gone = gone == nullptr || std::max(gone->frozen_until, gone->isolated_until) > now_;
  for (Rank rank; rank.value < std::ssize(team.ranks); ++rank) {
    Solver* const solver = team.ranks[rank.value];
    if (solver == nullptr || solver->machine->frozen_until > now_) continue;
    // Of a machine that is only cut off from some, only those complain.
    std::optional<Rank> suspect;
    if (closed || is_gone)
      suspect = rank != lost ? lost : Rank(wrap(rank.value + 1, std::ssize(team.ranks)));
    for (const Solver* const peer : team.ranks)
      if (!closed && peer != nullptr && is_cut(*solver->machine, *peer->machine))
        suspect = peer->report.rank;
    if (suspect) set_phase(*solver, SolverPhase::broken, "lost a peer", suspect);
  }
  return false;
}

bool Machines::is_at_end(const Team& team) const {
  const TimeSettings& time = team.assignment->settings.time;
  return time.reached_exactly(team.field.step,
                              rounds_times ? with_rounding(team.field.time) : team.field.time) ||
         (time.until_converged && team.field.step == converges_at &&
          (team.field.step >= team.assignment->shown ||
           team.ranks[0]->machine->info.assignment_version < kAssignmentVersion));
}

void Machines::save(Team& team, bool last) {
  const Assignment& assignment = *team.assignment;
  const Step step = team.field.step, after = std::exchange(team.last_save, step);
  const ByteView field = bytes_of(std::span(&team.field, 1));
  SaveNotice notice{.step = step, .last = last, .finished = is_at_end(team)};
  notice.header = {{assignment.settings.grid, step, team.field.time},
                   {{"field", {field.begin(), field.end()}}}};
  if (!rounds_times) notice.header.scalars["observers"] = encode(Json::object());
  if (const auto& probes = assignment.settings.output.probes; !probes.empty()) {
    notice.records = notice.header;
    notice.records->scalars["records"] = encode(Json(Recorded{after, probes[0][0]}));
  }
  notice.snapshot = is_snapshot(assignment, step + snapshot_lead);
  team.ranks[0]->report.notices.push_back(notice);
  for (Solver* const solver : team.ranks) write_shard(*solver, notice);
}

bool Machines::can_write(Solver& solver, Step step) const {
  const bool is_full = solver.machine->full_until > now_;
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

void Machines::write_shard(Solver& solver, SaveNotice notice) const {
  solver.unwritten.reset();
  if (!can_write(solver, notice.step)) {
    if (notice.required()) solver.unwritten = std::move(notice);
    return;
  }
  DatasetId id{solver.report.id.job, solver.report.id.attempt, notice.step};
  solver.unprotected[id] = now_ + solver.machine->protect_seconds;
  id.kind = DatasetKind::records;
  if (notice.records) solver.unprotected[id] = now_ + 2 * solver.machine->protect_seconds;
}

void Machines::step(Team& team) {
  const Assignment& assignment = *team.assignment;
  Solver& first = *team.ranks[0];
  for (const Solver* const solver : team.ranks)
    if (std::exchange(solver->machine->flips_a_bit, false)) team.field.bits ^= 1;
  Row row = team.field.advance(team.layout,
                               drifts_after && team.field.step >= drifts_after ? 0.1 : spread);
  if (row.step == blow_up_at) row.cfl = std::nan("");
  first.report.rows.push_back(row);
  first.machine->has_news = true;

  const bool last = is_at_end(team) || first.duty.directive.save_and_stop;
  const Index every = assignment.settings.checkpoint.every_steps.value_or(1'000'000);
  const std::optional<Takeover>& takeover = first.duty.directive.takeover;
  const bool required =
      last || (saves_each_snapshot && is_snapshot(assignment, row.step + snapshot_lead));
  if (!required && takeover && takeover->number > team.takeovers && first.report.notices.empty())
    begin_handover(team, *takeover);
  if (!team.handover &&
      (required || (row.step.value % every == 0 && first.report.notices.size() < 2)))
    save(team, last);
  team.done = last;
  for (Solver* const solver : team.ranks) {
    solver->report.status.step = row.step;
    set_phase(*solver, last ? SolverPhase::done : SolverPhase::stepping);
  }
}

void Machines::advance(double now, double seconds) {
  now_ = now;
  for (auto& [name, machine] : all)
    if (machine.up && machine.frozen_until <= now_) tend(machine);
  for (auto& [id, team] : teams_) {
    if (team->done || !is_ready(*team, seconds)) {
      if (team.use_count() == 1 && team->blocked_seconds > 0) team->done = true;
      continue;
    }
    if (team->handover && !hand_over(*team, seconds)) continue;
    double step_seconds = 0;
    for (Solver* const solver : team->ranks) {
      const Machine* const machine = solver->machine;
      SolverStatus& status = solver->report.status;
      const Index cells =
          team->assignment->layout.block(solver->report.rank, team->assignment->settings.grid)
              .size();
      const Index sharing = std::ranges::count_if(machine->solvers, [&](const Solver& other) {
        return solver->team->ranks[other.report.rank.value] == &other;
      });
      status.busy_seconds_per_step =
          seconds_per_cell * static_cast<double>(cells * sharing) / machine->speed;
      status.send_seconds_per_step = machine->sending_seconds;
      step_seconds =
          std::max(step_seconds, status.busy_seconds_per_step + machine->sending_seconds);
    }
    for (Solver* const solver : team->ranks) {
      SolverStatus& status = solver->report.status;
      status.seconds_per_step = step_seconds;
      if (!solver->machine->shares_its_cores) continue;
      const double working = std::exchange(status.busy_seconds_per_step, step_seconds);
      status.phases.all = {{"step", working, step_seconds - working}};
    }
    for (team->owed_seconds += seconds;
         !team->done && !team->handover && team->owed_seconds >= step_seconds &&
         std::ranges::none_of(team->ranks, [](auto* rank) { return rank->unwritten.has_value(); });
         team->owed_seconds -= step_seconds)
      step(*team);
  }
}

}  // namespace millrace::model
