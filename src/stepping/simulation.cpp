#include "stepping/simulation.hpp"

#include "base/error.hpp"
#include "stepping/band_joints.hpp"
#include "stepping/history.hpp"
#include "stepping/projector.hpp"
#include "stepping/stage_sweep.hpp"
#include "stepping/starts.hpp"

namespace millrace {
namespace {

constexpr std::array<const char*, kComponents> kComponentNames{"u", "v", "w"};
constexpr Index kFields = 8;
constexpr int kFirstTrials = 2;

std::vector<Field> make_fields(const Box& box) {
  std::vector<Field> fields;
  fields.reserve(kFields);
  for (Index n = 0; n < kFields; ++n) fields.emplace_back(box, n);
  return fields;
}

template <class Change>
void for_each_line(const View& field, const Change& change) {
  for (Index j = field.box.y.begin; j < field.box.y.end; ++j)
    for (Index k = field.box.z.begin; k < field.box.z.end; ++k) change(field.line(j, k), j);
}

}  // namespace

struct Simulation::State {
  State(Case given, Team& team) : settings(std::move(given)), block(settings.grid, team) {}

  Peaks step_rk3(double dt);
  Peaks step_one_solve(double dt);
  void run_stage(const StageTask& task, const Halo& halo);
  Peaks run_projected_stage(const StageTask& task, PlaneMeans& new_means);
  StageTask stage_task(const Stage& stage, double dt);
  void begin();
  void find_first_pressure();
  void fill_pressure_ghosts() const;
  void measure_now();
  void take_measures();

  const Case settings;
  const Block block;
  const bool one_solve = block.team.layout.scheme == Scheme::rk3_one_solve;
  const double wall_u = -settings.flow.frame_velocity;
  const StepSize step_size{settings};
  const Band band{settings.grid, settings.flow.viscosity, step_size.longest()};
  const Tiles tiles{block, band};

  std::vector<Field> fields = make_fields(block.box);
  Velocity now{fields[0].view(), fields[1].view(), fields[2].view()};
  Velocity other{fields[3].view(), fields[4].view(), fields[5].view()};
  View p = fields[6].view();
  View p_before = fields[7].view();  // rk3 solves in it
  PlaneMeans means{block.box.y};
  History history;

  BandJoints joints{block, band, step_size.longest()};
  const Halo flux_halo{block, kFluxGhosts, joints.crossings()};
  const Halo stencil_halo{block, kStencilGhosts, joints.crossings()};
  StageSweep stages{block, band, settings.flow, tiles.widest()};
  Projector projector{block, band, tiles, settings.flow};
  Diagnostics diagnostics{block, settings.flow, means};

  bool measured = false;  // whether `history` has taken in the present flow
  int signal_out = 0;
  int signal_in = 0;
  std::vector<double> logged_dt;  // the next is last
  std::vector<Row> rows;
  std::size_t rows_taken = 0;
};

// A projection after every stage.
Peaks Simulation::State::step_rk3(double dt) {
  double mean_force = 0;
  Peaks peaks;
  for (const Stage& stage : kStages) {
    peaks = run_projected_stage(stage_task(stage, dt), means);
    mean_force += stage.share * history.force;
  }
  take_measures();
  history.force_before = history.force;
  history.mean_force = settings.flow.bulk_velocity ? mean_force : history.force;
  return {peaks.speed, peaks.strain};
}

// The stages take the pressure and force from the last two steps, and one projection corrects them.
Peaks Simulation::State::step_one_solve(double dt) {
  for (const Stage& stage : kStages) {
    const bool last = &stage == &kStages.back();
    StageTask task = stage_task(stage, dt);
    task.guess = history.extrapolate(stage.node * dt);
    task.guess->relax = -stage.relaxation / dt;
    task.force = history.force_at(*task.guess);
    task.divergent = stage.node > 0;
    run_stage(task, last ? flux_halo : stencil_halo);
    if (!last) mirror_at_walls(block, now, wall_u);
  }
  const PressureGuess mean = history.extrapolate(dt / 2);
  const PressureUpdate update{p, p_before, p_before, mean};
  const Velocity reference{View(), other[kV], other[kW]};  // the solve overwrites u
  const Projected projected = projector.project(
      {now, reference, other[kU], dt, update, kStages.back().band_next * dt, &stages.drift()},
      means);
  std::swap(p, p_before);
  take_measures();
  history.mean_force = history.force_at(mean) + projected.added_u / dt;
  history.force_before = std::exchange(history.force, history.mean_force);
  return projected.peaks;
}

StageTask Simulation::State::stage_task(const Stage& stage, double dt) {
  StageTask task{stage, dt, now, other, p, p_before};
  task.force = history.force;
  if (&stage == kStages.data()) task.diagnostics = &diagnostics;
  return task;
}

// Leaves the stage's result in `now`, with the halo's ghosts.
void Simulation::State::run_stage(const StageTask& task, const Halo& halo) {
  const Profile::Phase phase(block.team.profile, "stages");
  stages.prepare(task, means);
  const Cargo cargo{other, now};
  tiles.sweep_inwards([&](Tile tile, int thread) { stages.advance(tile, thread); },
                      [&] { halo.send_sides(cargo); },
                      [&] {
                        joints.send(cargo);
                        halo.send_ends(cargo);
                      });
  if (task.diagnostics != nullptr) diagnostics.start(signal_out);
  joints.join(cargo, task.stage.band_next * task.dt);
  halo.finish(cargo);
  std::swap(now, other);
}

// The projection corrects the pressure and force that the stage used.
Peaks Simulation::State::run_projected_stage(const StageTask& task, PlaneMeans& new_means) {
  run_stage(task, flux_halo);
  const double step = task.stage.rate * task.dt;
  const Projected projected = projector.project(
      {now, other, p_before, step, {p, p, p}, task.stage.band_next * task.dt}, new_means);
  history.force += projected.added_u / step;
  return projected.peaks;
}

// The measures are of the flow at the step's start, which `settle` may have taken in already.
void Simulation::State::take_measures() {
  const Measures measures = diagnostics.finish();
  signal_in = measures.signal;
  if (measured) return;
  const Row row = history.record_measures(measures, settings, step_size);
  measured = true;
  if (block.team.rank() == Rank(0) && row.step > Step(0)) rows.push_back(row);
}

void Simulation::State::measure_now() {
  const Profile::Phase phase(block.team.profile, "diagnostics");
  tiles.sweep([&](Tile tile, int) {
    for (Index j = tile.y.begin; j < tile.y.end; ++j) diagnostics.measure(now, {j, tile.z});
  });
  diagnostics.start(0);
  take_measures();
}

// From a velocity in the walls' frame.
void Simulation::State::begin() {
  const Index nx = settings.grid.nx;
  for (int c = 0; c < kComponents; ++c) {
    for_each_line(now[c], [&](double* line, Index j) {
      const Term itself{1, line};
      const bool on_wall = c == kV && j == 0;
      combine_lines(line, nx, {&itself, on_wall ? 0U : 1U}, c == kU ? wall_u : 0);
    });
  }
  projector.fill_ghosts(now);
  projector.project({now, {}, other[kU], 1, {p, p, p_before}}, means);
  measure_now();
  find_first_pressure();
}

// From trials of the first stage, which leave the velocity alone. Without a band the first trial is
// exact. With one they stay bounded where the instantaneous values do not, as for slip at a wall.
void Simulation::State::find_first_pressure() {
  history.force = settings.flow.pressure_gradient.value_or(0);
  PlaneMeans unused(block.box.y);
  for (int trial = 0; trial < kFirstTrials; ++trial) {
    StageTask task = stage_task(kStages[0], history.next_dt);
    task.diagnostics = nullptr;
    run_projected_stage(task, unused);
    std::swap(now, other);
  }
  history.force_before = history.force;
  copy_overlap(p, p_before);
  fill_pressure_ghosts();
}

void Simulation::State::fill_pressure_ghosts() const {
  for (const View& field : {p, p_before}) {
    for_each_line(field, [&](double* line, Index) { wrap_line(line, settings.grid.nx); });
    projector.fill_ghosts(field);
  }
}

Simulation::Simulation(const Case& settings, Team& team)
    : state_(std::make_unique<State>(settings, team)) {
  state_->rows.reserve(8);
}

Simulation::~Simulation() = default;

void Simulation::start() {
  fill_start(state_->settings, state_->now);
  state_->begin();
}

void Simulation::start_from(ArraySource& velocity) {
  for (int c = 0; c < kComponents; ++c) velocity.read(kComponentNames[c], state_->now[c]);
  state_->begin();
}

void Simulation::restore(ByteView scalars, ArraySource& arrays) {
  State& s = *state_;
  const SavedHistory saved = decode_history(scalars);
  s.history = saved.history;
  s.measured = true;
  for (int c = 0; c < kComponents; ++c) {
    arrays.read(kComponentNames[c], s.now[c]);
    for_each_line(s.now[c], [&](double* line, Index) { wrap_line(line, s.settings.grid.nx); });
  }
  arrays.read("p", s.p);
  if (s.one_solve) arrays.read(saved.has_p_before ? "p_before" : "p", s.p_before);
  arrays.read("plane_means", s.means.view());
  s.projector.fill_ghosts(s.now);
  s.fill_pressure_ghosts();
}

void Simulation::follow(std::vector<double> logged_dt) {
  for (const double dt : logged_dt)
    if (!(dt > 0 && dt <= state_->step_size.longest()))
      fail("a logged step of {} cannot be this case's, whose longest is {}", dt,
           state_->step_size.longest());
  std::reverse(logged_dt.begin(), logged_dt.end());
  state_->logged_dt = std::move(logged_dt);
}

int Simulation::advance(int signal) {
  State& s = *state_;
  double dt = s.history.next_dt;
  if (!s.logged_dt.empty()) {
    dt = s.logged_dt.back();
    s.logged_dt.pop_back();
  }
  s.signal_out = signal;
  const Peaks peaks = s.one_solve ? s.step_one_solve(dt) : s.step_rk3(dt);
  s.history.record_step(dt, s.step_size.choose(peaks, dt));
  s.measured = false;
  return s.signal_in;
}

void Simulation::settle() {
  if (!state_->measured) state_->measure_now();
}

std::optional<Row> Simulation::take_row() {
  State& s = *state_;
  if (s.rows.empty()) return std::nullopt;
  const Row row = s.rows[s.rows_taken++];
  if (s.rows_taken == s.rows.size()) {
    s.rows.clear();
    s.rows_taken = 0;
  }
  return row;
}

Flow Simulation::flow() const {
  const State& s = *state_;
  const History& past = s.history;
  return {s.now[kU],
          s.now[kV],
          s.now[kW],
          s.p,
          past.step,
          past.time,
          past.dt,
          s.one_solve ? s.p_before : s.p,
          s.one_solve ? -past.extrapolate(0).older : 0};
}

SimulationState Simulation::state() const {
  const State& s = *state_;
  if (!s.measured) throw std::logic_error("a simulation's state is whole only after settle");
  SimulationState state{encode({s.history, s.one_solve})};
  for (int c = 0; c < kComponents; ++c) state.arrays.push_back({kComponentNames[c], s.now[c]});
  state.arrays.push_back({"p", s.p});
  if (s.one_solve) state.arrays.push_back({"p_before", s.p_before});
  if (s.block.team.column() == 0) state.arrays.push_back({"plane_means", s.means.view()});
  return state;
}

}  // namespace millrace
