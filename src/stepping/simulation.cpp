#include "stepping/simulation.hpp"

#include "base/error.hpp"
#include "stepping/history.hpp"
#include "stepping/projector.hpp"
#include "stepping/stage_sweep.hpp"
#include "stepping/starts.hpp"

namespace millrace::inline stepping {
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
  Peaks project_stage(const Stage& stage, double dt, Diagnostics* measures, PlaneMeans& new_means);
  template <class Body>
  void for_each_plane(const Body& body) const {
    const Range y = block.box.y;
    block.team.threads.for_each(y.size(), [&](Index plane, int) { body(y.begin + plane); });
  }
  void begin();
  void find_first_pressure();
  void fill_pressure_ghosts() const;
  void read_means(ArraySource& arrays);
  void measure_now();
  void take_measures();

  const Case settings;
  const Block block;
  const bool one_solve = block.team.layout.scheme == Scheme::rk3_one_solve;
  const double wall_u = -settings.flow.frame_velocity;
  const StepSize step_size{settings};
  const Band band{settings.grid, settings.flow.viscosity, step_size.longest()};

  std::vector<Field> fields = make_fields(block.box);
  Velocity now{fields[0].view(), fields[1].view(), fields[2].view()};
  Velocity other{fields[3].view(), fields[4].view(), fields[5].view()};
  View p = fields[6].view();
  View p_before = fields[7].view();  // rk3 solves in it
  PlaneMeans means{block.box.y};
  History history;

  Projector projector{block, band, settings.flow};
  StageSweep stages{block, band, settings.flow, step_size.longest(), projector};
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
    peaks = project_stage(stage, dt, &stage == kStages.data() ? &diagnostics : nullptr, means);
    mean_force += stage.share * history.force;
  }
  take_measures();
  history.force_before = history.force;
  history.mean_force = settings.flow.bulk_velocity ? mean_force : history.force;
  return {peaks.speed, peaks.strain};
}

// The stages take the pressure and force from the last two steps, and one projection corrects them.
Peaks Simulation::State::step_one_solve(double dt) {
  std::array<StageTask, kStages.size()> tasks;
  std::transform(kStages.begin(), kStages.end(), tasks.begin(), [&](const Stage& stage) {
    const PressureGuess guess = history.extrapolate(stage.node * dt);
    return StageTask{stage, dt, history.force_at(guess), guess, stage.node > 0};
  });
  const PressureGuess mean = history.extrapolate(dt / 2);
  // The stages end in `other`, and their divergence takes the place of the second stage's u.
  const Projection projection{{other, now[kU], dt, {p, p_before, p_before, mean}},
                              tasks.back().band_factor()};
  stages.run({tasks, {now, other}, p, p_before, projection, &diagnostics}, means);
  diagnostics.start(signal_out);
  const Projected projected = projector.project(projection, means);
  std::swap(now, other);
  std::swap(p, p_before);
  take_measures();
  history.mean_force = history.force_at(mean) + projected.added_u / dt;
  history.force_before = std::exchange(history.force, history.mean_force);
  return projected.peaks;
}

// The projection corrects the pressure and force that the stage used.
Peaks Simulation::State::project_stage(const Stage& stage, double dt, Diagnostics* measures,
                                       PlaneMeans& new_means) {
  const StageTask task{stage, dt, history.force};
  const double step = stage.rate * dt;
  const Projection projection{{other, p_before, step, {p, p, p}}, task.band_factor()};
  stages.run({{&task, 1}, {now, other}, p, p, projection, measures}, means);
  if (measures != nullptr) measures->start(signal_out);
  const Projected projected = projector.project(projection, new_means);
  std::swap(now, other);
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
  // In the segments of a first stage, for the same sums.
  const Segments segments(settings.grid.nx);
  for_each_plane([&](Index j) {
    for (Index turn = 0; turn < segments.turns(); ++turn)
      diagnostics.measure(now, {j, block.box.z, segments.of(turn, 0).front()});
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
  Halo(block, kFluxGhosts).exchange(now);
  const Projection projection{{now, other[kU], 1, {p, p, p_before}}};
  for_each_plane([&](Index j) { projector.survey(projection, {j, block.box.z, {block.box.x}}); });
  projector.project(projection, means);
  measure_now();
  find_first_pressure();
}

// From trials of the first stage, which leave the velocity alone. Without a band the first trial is
// exact. With one they stay bounded where the instantaneous values do not, as for slip at a wall.
void Simulation::State::find_first_pressure() {
  history.force = settings.flow.pressure_gradient.value_or(0);
  PlaneMeans unused(block.box.y);
  for (int trial = 0; trial < kFirstTrials; ++trial) {
    project_stage(kStages[0], history.next_dt, nullptr, unused);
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

// One rank reads them for its row, so that their holder has few callers. Adding -0 changes no bit.
void Simulation::State::read_means(ArraySource& arrays) {
  const std::span<double> values(means.view().first, means.view().box.size());
  std::fill(values.begin(), values.end(), -0.0);
  if (block.team.column() == 0) arrays.read("plane_means", means.view());
  Reduction along_row(block.team, Reduction::Over::row, Reduction::To::all, std::ssize(values), 0);
  along_row.start(values);
  along_row.finish(values);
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
  s.read_means(arrays);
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

}  // namespace millrace::inline stepping
