#include "leader/machine_model.hpp"

#include "analysis/records/records.hpp"
namespace millrace::model {
namespace {

constexpr Index kGibibyte = Index{1} << 30;

}  // namespace

Recorded recorded_in(const Manifest& records) {
  const auto index = RecordsIndex::decoded(records.header.scalars.at("records"));
  return {records.id.step - index.instants, index.probes[0].x};
}

std::uint64_t hash_of(const Layout& layout, const std::string& build) {
  return checksum(bytes_of(layout.id() + build.substr(0, build.find(','))));
}

Row Field::advance(std::uint64_t layout, double spread) {
  const double taken = 0.01 * (1 + spread * static_cast<double>(bits % 1000) / 1000);
  bits = checksum(bytes_of(std::span(&taken, 1)), bits ^ layout);
  time += taken;
  return {
      .step = ++step, .time = time, .dt = taken, .max_divergence = static_cast<double>(bits >> 12)};
}

void set_phase(Solver& solver, SolverPhase phase, const std::string& reason,
               std::optional<Rank> suspect) {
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
                  .assignment_version = kAssignmentVersion};
  wipe(machine);
  start(machine);
  return machine;
}

void Machines::stop(Machine& machine) {
  end_solvers(machine);
  machine.repairs.clear();
  machine.floor = {};
  machine.up = false;
}

void Machines::start(Machine& machine) {
  stop(machine);
  machine.up = machine.has_news = machine.inventory_changed = true;
  machine.term = 0;
  machine.leaving = machine.has_refused = false;
  machine.frozen_until = 0;
  machine.stays_for_saves = machine.is_released = false;
  machine.disk_tried_at.reset();
  machine.info.boot_id = std::to_string(machine.info.pid = ++boots_);
}

void Machines::wipe(Machine& machine) {
  stop(machine);
  machine.disk.clear();
  machine.mark = {};
  machine.receipts.clear();
  machine.info.disk_id = std::to_string(++boots_);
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

}  // namespace millrace::model
