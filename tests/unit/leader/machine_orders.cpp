// How a modelled worker obeys its leader, and what it reports.
#include <cstring>

#include "leader/machine_model.hpp"

namespace millrace::model {
namespace {

constexpr double kHungSeconds = 30;

bool is_starting(const Machine& machine) {
  return std::ranges::any_of(machine.solvers, [](const Solver& solver) {
    return solver.report.status.phase == SolverPhase::starting;
  });
}

}  // namespace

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
                                       assignment, layout, field, 0, 0, field.step, now_});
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
  solver.lost_shards = assignment.lost_shards;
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
  const Index used = used_on(machine);
  for (const DatasetId& id : orders.dead) {
    if (!store_.has_given_up(id, machine.info.name)) store_.declare_dead(id);
    if (std::erase_if(machine.disk, [&](const CopyId& copy) { return copy.dataset == id; }) > 0)
      machine.inventory_changed = true;
  }
  for (const auto& [id, copies] : orders.leftovers)
    for (const auto& [rank, kind] : copies) {
      const auto [k, fragment] = kind;
      machine.inventory_changed |= machine.disk.erase({id, rank, k == 1 ? 0 : k, fragment}) > 0;
      machine.losses.push_back({--machine.last_deletion, {id, rank}, kind, "deleted"});
    }
  if (std::exchange(machine.floor.asked, orders.floor_bytes) != orders.floor_bytes &&
      is_starting(machine))
    machine.has_news = true;
  fill_floor(machine, used - used_on(machine));
  for (const Receipt& receipt : orders.receipts) add_receipt(machine.receipts, receipt);
  std::erase_if(machine.repairs, [&](const auto& known) {
    return std::none_of(orders.repairs.begin(), orders.repairs.end(),
                        [&](const Repair& repair) { return repair.id == known.first; });
  });
  for (const Repair& repair : orders.repairs)
    machine.repairs.try_emplace(repair.id, repair.task, std::nullopt);

  end_solvers(machine, orders.duties);
  machine.to_list = orders.to_list;
  for (const Index id : orders.settled_losses)
    std::erase_if(machine.losses, [&](const LostCopy& loss) { return loss.id == id; });
  if (orders.tries_disk) machine.disk_tried_at = machine.disk_tried_at.value_or(now_);
  if (std::exchange(machine.rights_era, orders.era) != orders.era) machine.has_news = true;
  machine.rights_until = orders.rights_until;
  machine.measures_speed = orders.measures_speed;
  machine.stays_for_saves = orders.stays_for_saves;
  machine.is_released = orders.is_released;
  machine.hurries = orders.hurries;
  machine.keeps_solver = orders.keeps_solver;
  machine.fetch_ahead = orders.fetch_ahead;
  if (orders.fetch_ahead) protect(machine, *orders.fetch_ahead);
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
  fill_floor(machine);
  beat.floor = machine.floor;
  if (is_starting(machine) && machine.floor.asked > 0 && machine.floor.held == 0)
    machine.has_refused = true;
  if (machine.full_until <= now_ || machine.hides_fullness)
    beat.free_disk_bytes = unheld_on(machine) + machine.floor.held;
  beat.stored_disk_bytes = machine.stored_bytes + used_on(machine);
  beat.is_unwritable = machine.has_refused = machine.has_refused && machine.full_until > now_;
  // As Store::try_writing does, it tries ever smaller files.
  if (machine.refused_bytes <= room_for_saves(machine)) machine.refused_bytes = 0;
  machine.refused_bytes -= machine.refused_bytes / 64;
  beat.is_unwritable |= machine.refused_bytes > 0;
  if (machine.hung_until <= now_) machine.disk_tried_at.reset();
  beat.is_hung = now_ - machine.disk_tried_at.value_or(now_) > kHungSeconds;
  beat.testimony = {machine.mark};
  if (machine.searches) beat.receipts = machine.receipts;
  beat.era = machine.rights_era;
  beat.losses = machine.losses;
  beat.sound_pace = 1;
  if (machine.measures_speed) beat.pace = machine.has_slow_memory ? 1 : machine.speed;
  for (const Solver& solver : machine.solvers)
    beat.ranks.emplace_back(solver.report).seconds = now_ - solver.began;
  for (const auto& [id, repair] : machine.repairs)
    if (repair.second && (repair.first.parts.empty() || !machine.withholds_joins))
      beat.repairs.push_back({id, *repair.second});
  for (const DatasetId& id : machine.to_list) {
    Listing& listing = beat.listings.emplace_back(Listing{id});
    for (const CopyId& copy : machine.disk)
      if (copy.dataset == id && copy.rank >= Rank(0))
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

}  // namespace millrace::model
