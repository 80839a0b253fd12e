// How the modelled solvers step, save and hand over.
#include <cmath>

#include "analysis/records/records.hpp"
#include "leader/machine_model.hpp"

namespace millrace::model {
namespace {

constexpr double kMeshTimeoutSeconds = 9;
constexpr double kQuietSeconds = 2.5;

// Only the next rank has a rank's pulses.
void tell_of_quiet_peer(const Team& team, std::optional<Rank> silent) {
  for (Index rank = 0; Solver* const solver : team.ranks) {
    QuietPeers quiet;
    if (silent == Rank(wrap(rank++ - 1, std::ssize(team.ranks))) && team.ranks[silent->value] &&
        team.blocked_seconds >= kQuietSeconds)
      quiet[*silent] = std::floor(2 * team.blocked_seconds) / 2;
    if (solver != nullptr && std::exchange(solver->report.quiet_peers, quiet) != quiet)
      solver->machine->has_news = true;
  }
}

bool is_snapshot(const Assignment& assignment, Step step) {
  return std::ranges::any_of(assignment.settings.output.snapshot_times,
                             [&](double time) { return step.value == std::lround(time); });
}

}  // namespace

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
    const Rank rank = solver->report.rank;
    if (rank != Rank(0) && !takeover.successors.contains(rank)) continue;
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
  for (const auto& [rank, address] : takeover.successors) {
    Solver* const solver = ranks[rank.value];
    SolverStatus& status = solver->report.status;
    status.first_step = status.step = team.field.step;
    status.takeover = takeover.number;
    status.pause = {.copying = handover_seconds};
    set_phase(*solver, SolverPhase::stepping);
  }
  if (takeover.then_saves) save(team, false);
  return true;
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
  tell_of_quiet_peer(team, silent);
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

bool Machines::has_converged(const Team& team) const {
  return team.assignment->settings.time.until_converged && team.field.step == converges_at &&
         team.field.step >= team.assignment->shown;
}

bool Machines::is_at_end(const Team& team) const {
  const double time = rounds_times ? with_rounding(team.field.time) : team.field.time;
  return team.assignment->settings.time.reached_exactly(team.field.step, time) ||
         has_converged(team);
}

void Machines::save(Team& team, bool last) {
  const Assignment& assignment = *team.assignment;
  const Step step = team.field.step, after = std::exchange(team.last_save, step);
  team.saved_at = now_;
  const ByteView field = bytes_of(std::span(&team.field, 1));
  SaveNotice notice{.step = step, .last = last, .finished = is_at_end(team)};
  notice.converged = has_converged(team);
  notice.header = {{assignment.settings.grid, step, team.field.time},
                   {{"field", {field.begin(), field.end()}}}};
  if (!rounds_times) notice.header.scalars["observers"] = encode(Json::object());
  if (const auto& probes = assignment.settings.output.probes; !probes.empty()) {
    notice.records = notice.header;
    const Layout& layout = assignment.layout;
    const RecordsIndex index{.instants = step - after,
                             .ranks = joins_records ? 0 : layout.ranks(),
                             .probes = {{.x = probes[0][0]}}};
    notice.records->scalars["records"] = index.encoded();
    if (joins_records) notice.ranks_without_records = {{layout.in_x(), layout.ranks()}};
  }
  notice.snapshot = is_snapshot(assignment, step);
  team.ranks[0]->report.notices.push_back(notice);
  for (Solver* const solver : team.ranks) write_shard(*solver, notice);
}

bool Machines::stops_for_wrong_numbers(Team& team, Row& row) {
  const auto raise = [&](Solver& solver, const Alarm& alarm) {
    solver.report.status.alarm = alarm;
    set_phase(solver, SolverPhase::wrong_bits, "a check failed", solver.report.rank);
    return true;
  };
  const auto blow_up = [&](Rank worst) {
    for (Solver* const solver : team.ranks)
      set_phase(*solver, SolverPhase::blown_up, fmt::format("it blew up at step {}", row.step),
                worst);
    return true;
  };
  for (Solver* const solver : team.ranks) {
    Machine& machine = *solver->machine;
    const std::optional<Symptom> symptom = machine.errs;
    if (!symptom) continue;
    // Nothing could tell two blow-ups at one step from the flow's own, so this one comes later.
    if (symptom >= Symptom::blow_up && !blown_up_by_errors_.insert(row.step).second) continue;
    if (!machine.always_errs) machine.errs.reset();
    machine.erred_in.insert(solver->report.id);
    row.max_divergence += static_cast<double>(solver->report.id.attempt.value);
    if (symptom == Symptom::blow_up) return blow_up(solver->report.rank);
    if (symptom == Symptom::row_is_not_finite) {
      row.cfl = std::nan("");
      return false;
    }
    // A real solver keeps this row back, and the leader must not depend on that.
    if (solver == team.ranks[0]) solver->report.rows.push_back(row);
    const bool is_exact = symptom == Symptom::exact_alarm;
    return raise(*solver, {row.step, is_exact, is_exact ? 0 : row.max_divergence});
  }
  if (row.step == blow_up_at) row.cfl = std::nan("");
  if (row.step == solvers_blow_up_at) return blow_up(Rank(0));
  const std::optional<Alarm> alarm = flows_alarm ? flows_alarm(row.step) : std::nullopt;
  return alarm && (alarm->is_exact || alarm->step > team.assignment->excused_until) &&
         raise(*team.ranks[0], *alarm);
}

bool Machines::is_routine_save_due(Team& team) const {
  Solver& first = *team.ranks[0];
  const std::optional<double>& interval = first.duty.directive.save_interval;
  if (!routine_save_seconds || !interval || !first.report.notices.empty() ||
      now_ - team.saved_at < *interval)
    return false;
  team.owed_seconds -= *routine_save_seconds;
  first.report.status.timed_save = {first.machine->protect_seconds, *routine_save_seconds,
                                    team.field.step};
  return true;
}

void Machines::step(Team& team) {
  const Assignment& assignment = *team.assignment;
  Solver& first = *team.ranks[0];
  for (const Solver* const solver : team.ranks) {
    if (std::exchange(solver->machine->flips_a_bit, false)) team.field.bits ^= 1;
    if (solver->machine->miscomputes) team.field.bits += solver->report.rank.value + 1;
  }
  Row row = team.field.advance(team.layout, spread);
  if (stops_for_wrong_numbers(team, row)) return void(team.done = true);
  first.report.rows.push_back(row);
  first.machine->has_news = true;

  const bool last = is_at_end(team) || first.duty.directive.save_and_stop;
  const Index every = assignment.settings.checkpoint.every_steps.value_or(1'000'000);
  const std::optional<Takeover>& takeover = first.duty.directive.takeover;
  const bool required = last || (saves_each_snapshot && is_snapshot(assignment, row.step));
  if (!required && takeover && takeover->number > team.takeovers && first.report.notices.empty())
    begin_handover(team, *takeover);
  if (!team.handover &&
      (required || (row.step.value % every == 0 && first.report.notices.size() < 2) ||
       is_routine_save_due(team)))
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
