#include "solver/run.hpp"

#include <algorithm>

#include "analysis/perturbed.hpp"
#include "analysis/regrid.hpp"
#include "case/snapshot_times.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/keeper.hpp"
#include "solver/new_realisation.hpp"
#include "solver/whole_lines.hpp"

namespace millrace::inline solver {
namespace {

// The worker keeps each row until the leader has it: about 10 MB at this limit.
constexpr Index kMostUnloggedRows = 100'000;
constexpr Seconds kRetryWriteAfter{1};

}  // namespace

Run::Run(const SolverLaunch& launch, Team& team, WorkerLine& worker)
    : launch_(launch),
      settings_(launch.assignment.settings),
      team_(team),
      worker_(worker),
      simulation_(settings_, team),
      observers_(settings_, team),
      verdict_(team, Reduction::Over::job, Reduction::To::all, 0, 1) {}

void Run::to_the_end() {
  begin();
  try {
    step_until_last_save();
  } catch (const BlowUp&) {
    collect_rows();
    throw;
  }
}

void Run::step_until_last_save() {
  // The row before a break is of the lost flow, so a job never ends with it.
  if (at_end() && !launch_.assignment.gap) return save({.last = true, .finished = true});
  for (bool last = false; !last;) {
    const Signal signal = step();
    report_progress();

    last = at_end() || signal == Signal::stop;
    const bool snapshot = pass_snapshot_times();
    const bool required = last || snapshot || observers_.needs_save();
    const bool wanted = required || signal == Signal::save || at_periodic_save();
    if (wanted && agree_to_save(required))
      save({.snapshot = snapshot, .last = last, .finished = at_end()});
  }
}

Run::Signal Run::step() {
  const Signal sent = leads() ? choose_signal() : Signal::none;
  meter_->begin_step();
  const auto received = static_cast<Signal>(simulation_.advance(static_cast<int>(sent)));
  observers_.observe(simulation_.flow());
  meter_->end_step();
  return received;
}

Run::Signal Run::choose_signal() {
  const Directive directive = worker_.directive();
  if (directive.save_and_stop) return Signal::stop;
  return schedule_->take_request(directive, monotonic_seconds()) ? Signal::save : Signal::none;
}

void Run::report_progress() {
  collect_rows();
  if (!worker_.due()) return;
  meter_->report(status());
  worker_.send();
  if (!leads()) return;
  worker_.await_directive([&](const Directive& directive) {
    return status().step - std::max(directive.logged, first_step_) < kMostUnloggedRows;
  });
}

void Run::collect_rows() {
  status().step = simulation_.flow().step;
  if (!leads()) return;
  while (const std::optional<Row> row = simulation_.take_row())
    worker_.pending().rows.push_back(*row);
}

void Run::begin() {
  const Assignment& assignment = launch_.assignment;
  if (const std::optional<Manifest>& save = assignment.save) {
    read_beginning(*save, [&](ArraySource& arrays) {
      WholeLines fields(arrays, *save, settings_.grid, team_);
      simulation_.restore(save->header.scalars.at("simulation"), fields);
      observers_.restore(save->header.scalars.at("observers"), arrays);
    });
  } else if (const std::optional<Manifest>& start = assignment.start) {
    read_beginning(*start, [&](ArraySource& arrays) {
      const auto on_this_grid = regridded(start->header.field, arrays, settings_);
      WholeLines field(*on_this_grid, *start, settings_.grid, team_);
      Perturbed velocity(field, settings_);
      simulation_.start_from(velocity);
    });
  } else {
    simulation_.start();
  }
  if (assignment.save && simulation_.flow().step > Step(0)) passed_time_ = simulation_.flow().time;
  if (assignment.gap)
    bridge(simulation_, *assignment.gap, [&] {
      status().step = simulation_.flow().step;
      if (worker_.due()) worker_.send();
    });
  // No rank claims to be stepping while another is still reading.
  barrier(team_);

  first_step_ = simulation_.flow().step;
  schedule_.emplace(settings_.checkpoint, simulation_.flow().u.box.size(),
                    assignment.shown > first_step_ || assignment.gap, monotonic_seconds());
  meter_.emplace(team_.mesh);
  status().phase = SolverPhase::stepping;
  status().step = first_step_;
  worker_.send();
}

void Run::read_beginning(const Manifest& manifest, const std::function<void(ArraySource&)>& use) {
  DatasetReader reader(manifest, launch_.assignment.directory, {launch_.key}, launch_.node,
                       launch_.storage_folder);
  try {
    use(reader);
  } catch (...) {
    status().damage = reader.damage();
    throw;
  }
  status().damage = reader.damage();
}

bool Run::at_end() const {
  const Flow flow = simulation_.flow();
  return settings_.time.reached(flow.step, flow.time);
}

bool Run::pass_snapshot_times() {
  const double now = simulation_.flow().time;
  const double before = std::exchange(passed_time_, now);
  return count_snapshot_times(settings_.output, before, now) > 0;
}

bool Run::at_periodic_save() const {
  const std::optional<Index>& period = settings_.checkpoint.every_steps;
  return period && simulation_.flow().step.value % *period == 0;
}

// One save at a time is in flight, so that saves commit in order and disks hold two at most. Only
// rank 0 knows whether one is: a required save waits for it, and any other is put off.
bool Run::agree_to_save(bool required) {
  std::array go_ahead{0.0};
  if (leads()) {
    const auto settled = [&](const Directive& directive) { return schedule_->settled(directive); };
    if (required) worker_.await_directive(settled);
    go_ahead[0] = required || settled(worker_.directive()) ? 1 : 0;
    if (go_ahead[0] == 0) schedule_->on_put_off();
  }
  verdict_.start(go_ahead);
  verdict_.finish(go_ahead);
  return go_ahead[0] != 0;
}

void Run::save(SaveNotice notice) {
  const Flow flow = simulation_.flow();
  schedule_->on_save(flow.step, monotonic_seconds());
  simulation_.settle();
  SimulationState state = simulation_.state();
  const ObservedState observed = observers_.state(flow);
  state.arrays.insert(state.arrays.end(), observed.arrays.begin(), observed.arrays.end());

  const FieldInfo field{settings_.grid, flow.step, flow.time, settings_.flow.frame_velocity,
                        settings_.flow.expected_bulk_velocity};
  notice.step = flow.step;
  notice.header = {field, {{"simulation", state.scalars}, {"observers", observed.scalars}}};
  if (!observed.records_scalars.empty())
    notice.records = {field, {{"records", observed.records_scalars}}};
  // Sent now, the settled row would run ahead of its turn and leave a gap of two steps after it.
  if (notice.last) collect_rows();
  meter_->report(status());
  if (leads()) {
    worker_.pending().notice = notice;
    worker_.send();
  }

  write(DatasetKind::save, state.arrays, notice.required());
  if (notice.records) write(DatasetKind::records, observed.records, true);
}

// The leader abandons a save whose shard is missing. A required one is tried until it is written.
void Run::write(DatasetKind kind, std::span<const NamedArray> arrays, bool required) {
  const AttemptId& attempt = launch_.assignment.id;
  const DatasetId dataset{attempt.job, attempt.attempt, status().step, kind};
  for (;;) {
    try {
      worker_.pending().shards.push_back(
          {dataset, write_shard(launch_.storage_folder, {dataset, team_.rank()}, arrays)});
      status().save_error.clear();
      status().save_error_step = {};
    } catch (const std::runtime_error& error) {
      status().save_error = error.what();
      status().save_error_step = dataset.step;
    }
    worker_.send();
    if (status().save_error.empty() || !required) return;
    worker_.sleep_for(kRetryWriteAfter);
  }
}

}  // namespace millrace::inline solver
