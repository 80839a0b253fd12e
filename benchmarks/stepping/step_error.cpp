// step_error CASE THREADS [KEY=VALUE]... runs a case in this process, on one block or on its
// `resources.layout`, and prints the means from which step_error.py finds the error of the time
// step. Each line is a JSON object for one window of the case's `[statistics]`. It also serves for
// scans of many cases: it reports the shortest step, and the turbulent energy at the window's end.
//
// A key without a dot is the program's own:
//
//   twin=N       A *twin* starts from the run's state every N windows, and takes each of its steps
//                in four parts. Each window then also has the twin's means, and its `age`.
//   magnify=K    Every few steps, both go on from the twin's flow plus K times the run's difference
//                from it. That makes K times the step's error, for as long as the run lasts.
//   save=FILE    Keeps the last state of a run on one block,
//   load=FILE    and begins with such a state.
#include <deque>
#include <fstream>
#include <map>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/json.hpp"
#include "case/case_file.hpp"
#include "grid/split_array.hpp"
#include "grid/velocity.hpp"
#include "messages/reduction.hpp"
#include "physics/fields.hpp"
#include "stepping/simulation.hpp"

namespace millrace {
namespace {

// For each plane: the mean u, then for each component its mean square and fourth power, and the
// mean squares of its three derivatives. All but the first are of departures from the plane's mean.
constexpr Index kMoments = 1 + 5 * kComponents;

constexpr int kPartsOfTwin = 4;
constexpr int kStepsUntilMagnified = 5;

using Options = std::map<std::string, std::string>;
using Sums = std::array<double, 7>;

template <class Real>
Sums sums_of(const BasicView<Real>& field, Index j, Index other, double mean, double of_other) {
  const Box& box = field.box;
  Sums sums{};
  for (Index k = box.z.begin; k < box.z.end; ++k) {
    const Real *line = field.line(j, k), *next = field.line(j, k + 1), *by = field.line(other, k);
    for (Index i = 0; i < box.x.size(); ++i) {
      const auto square = [](double value) { return value * value; };
      const double own = mean + line[i], rise = of_other + by[i] - own;
      const Sums terms{own,
                       square(own),
                       square(square(own)),
                       square(mean + line[i + 1] - own),
                       square(rise),
                       square(mean + next[i] - own),
                       rise};
#pragma GCC unroll 7
      for (std::size_t n = 0; n < sums.size(); ++n) sums[n] += terms[n];
    }
  }
  return sums;
}

Sums sums_of(const SplitView& field, Index j, Index other) {
  return std::visit(
      [&](const auto& view) {
        return sums_of(view, j, other, field.profile_at(j), field.profile_at(other));
      },
      field.fluctuation);
}

void add_plane(std::span<const double> totals, const Grid& grid, Index j, double weight,
               double* moments) {
  for (int c = 0; c < kComponents; ++c) {
    Sums sums;
    for (std::size_t n = 0; n < sums.size(); ++n)
      sums[n] =
          totals[(kComponents * j + c) * sums.size() + n] / static_cast<double>(grid.nx * grid.nz);
    const double dy = c == kV ? grid.dy(j) : grid.gap(j);
    if (c == kU) moments[0] += weight * sums[0];
    double* own = moments + 1 + 5 * c;
    own[0] += weight * (sums[1] - sums[0] * sums[0]);
    own[1] += weight * sums[2];
    own[2] += weight * sums[3] / (grid.dx() * grid.dx());
    own[3] += weight * (sums[4] - sums[6] * sums[6]) / (dy * dy);
    own[4] += weight * sums[5] / (grid.dz() * grid.dz());
  }
}

Json run_window(const Case& settings, Simulation& simulation, Team& team, double end,
                const std::function<void()>& step_on) {
  const Grid& grid = settings.grid;
  std::vector<double> moments(kMoments * grid.ny());
  std::vector<double> totals(kComponents * grid.ny() * std::tuple_size_v<Sums>);
  Reduction over_job(team, Reduction::Over::job, Reduction::To::first, std::ssize(totals), 0);
  std::map<std::string, double> sums;
  const Flow first = simulation.flow();
  double shortest = INFINITY;
  double energy = 0;
  double divergence = 0;
  while (simulation.flow().time < end) {
    const double before = simulation.flow().time;
    for (Index step = 0; step < settings.statistics.every_steps && simulation.flow().time < end;
         ++step)
      step_on();
    const Flow flow = simulation.flow();
    team.threads.for_each(grid.ny(), [&](Index j, int) {
      for (Index place = kComponents * j;
           const Sums& own :
           {sums_of(flow.u, j, j - 1), sums_of(flow.v, j, j + 1), sums_of(flow.w, j, j - 1)})
        std::ranges::copy(own, &totals[place++ * own.size()]);
    });
    over_job.start(totals);
    over_job.finish(totals);
    for (Index j = 0; j < grid.ny(); ++j)
      add_plane(totals, grid, j, flow.time - before, &moments[kMoments * j]);
    if (flow.time >= end) simulation.settle();
    while (const std::optional<Row> row = simulation.take_row()) {
      sums["wall_stress"] += row->dt * row->wall_stress;
      sums["dissipation"] += row->dt * row->dissipation;
      sums["energy_residual"] += row->dt * row->energy_residual;
      sums["cfl"] += row->dt * row->cfl;
      shortest = std::min(shortest, row->dt);
      divergence = std::max(divergence, row->max_divergence);
      energy = row->turbulent_energy;
    }
  }
  const double span = simulation.flow().time - first.time;
  for (double& moment : moments) moment /= span;
  for (Index j = 0; j < grid.ny(); ++j) moments[kMoments * j] += settings.flow.frame_velocity;
  Json window{
      {"begin", first.time},  {"span", span},     {"steps", simulation.flow().step - first.step},
      {"shortest", shortest}, {"energy", energy}, {"max_divergence", divergence},
      {"moments", moments}};
  for (const auto& [name, sum] : sums) window[name] = sum / span;
  return window;
}

// The arrays of a simulation on the same layout.
class StateSource : public ArraySource {
 public:
  explicit StateSource(const SimulationState& state) : arrays_(state.arrays) {}

  void read(std::string_view name, const View& into) override { copy_overlap(of(name), into); }
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override {
    copy_parts(of(name), fluctuation, profile);
    return word_sum(fluctuation, profile);
  }

 private:
  const SplitView& of(std::string_view name) const {
    return std::ranges::find(arrays_, name, &NamedArray::name)->view;
  }

  const std::vector<NamedArray>& arrays_;
};

void restore(Simulation& simulation, const SimulationState& state) {
  StateSource arrays(state);
  simulation.restore(state.scalars, arrays);
}

SimulationState state_of(Simulation& simulation) {
  simulation.settle();
  return simulation.state();
}

// A state that owns its arrays.
struct CopiedState : SimulationState {
  explicit CopiedState(const SimulationState& original) : SimulationState(original) {
    copies.reserve(arrays.size());
    for (NamedArray& array : arrays) array.view = copies.emplace_back(array.view).view();
  }

  // Calls visit(memory, bytes) for all that it holds.
  void for_each_part(const auto& visit) {
    visit(reinterpret_cast<char*>(scalars.data()), std::ssize(scalars));
    for (SplitArray& copy : copies)
      visit(reinterpret_cast<char*>(copy.parts().profile.data()),
            PackedParts::bytes(copy.view().box(), copy.view().form().is_float));
  }

  std::vector<SplitArray> copies;
};

void save(Simulation& simulation, const std::string& path) {
  std::ofstream file(path);
  CopiedState(state_of(simulation)).for_each_part([&](char* at, Index n) { file.write(at, n); });
  if (!file.flush()) fail("cannot write {}", path);
}

void load(Simulation& simulation, const std::string& path) {
  std::ifstream file(path);
  CopiedState state(state_of(simulation));
  state.for_each_part([&](char* at, Index n) { file.read(at, n); });
  if (!file || file.peek() != EOF) fail("{} holds no state of this case", path);
  restore(simulation, state);
}

// Makes `values` differ from `base` by `factor` times as much.
void stretch_from(const SplitView& base, double factor, const PackedParts& values) {
  for (Index j = 0; j < std::ssize(values.profile); ++j)
    values.profile[j] = std::lerp(base.profile_at(j), values.profile[j], factor);
  std::visit(
      [&]<class Real>(const BasicView<Real>& own) {
        const auto& from = std::get<BasicView<const Real>>(base.fluctuation);
        const auto times = static_cast<Real>(factor);
        for (Index j = own.box.y.begin; j < own.box.y.end; ++j)
          for (Index k = own.box.z.begin; k < own.box.z.end; ++k)
            std::transform(from.line(j, k), from.line(j, k) + own.box.x.size(), own.line(j, k),
                           own.line(j, k), [&](Real a, Real b) { return a + times * (b - a); });
      },
      values.fluctuation);
}

// Each keeps its own pressures, which belong to the times of its own steps.
void magnify(Simulation& simulation, Simulation& twin, double factor) {
  SimulationState of_run = state_of(simulation), of_twin = state_of(twin);
  std::vector<SplitArray> fields;
  fields.reserve(of_run.arrays.size());
  for (std::size_t n = 0; of_run.arrays[n].name != kPressure; ++n) {
    SplitArray& field = fields.emplace_back(of_run.arrays[n].view);
    stretch_from(of_twin.arrays[n].view, factor, field.parts());
    of_run.arrays[n].view = of_twin.arrays[n].view = field.view();
  }
  restore(simulation, of_run);
  restore(twin, of_twin);
}

void follow(Simulation& twin, double step) {
  for (int part = 0; part < kPartsOfTwin; ++part) twin.advance(0, step / kPartsOfTwin);
}

void run(const Case& settings, const Options& options, Team& team) {
  const Index windows_of_twin = options.contains("twin") ? std::stoi(options.at("twin")) : 0;
  const double factor = options.contains("magnify") ? std::stod(options.at("magnify")) : 1;
  Simulation simulation(settings, team);
  simulation.start();
  if (options.contains("load")) load(simulation, options.at("load"));
  const auto print = [&](const Json& line) {
    if (team.rank() != Rank(0)) return;
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);
  };
  print({{"viscosity", settings.flow.viscosity},
         {"y_faces", settings.grid.y_faces},
         {"seed", settings.initial.seed},
         {"magnify", factor}});
  const double end = settings.time.end_time.value();
  const double start = std::min(settings.statistics.start_time.value_or(0), end);
  while (simulation.flow().time < start) {
    simulation.advance();
    if (simulation.flow().time >= start) simulation.settle();
    while (simulation.take_row()) {
    }
  }

  std::optional<Simulation> twin;
  if (windows_of_twin > 0 || factor != 1) twin.emplace(settings, team);
  for (Index count = 0; simulation.flow().time < end; ++count) {
    if (twin && (windows_of_twin > 0 ? count % windows_of_twin : count) == 0)
      restore(*twin, state_of(simulation));
    const double next =
        std::min(simulation.flow().time + settings.statistics.window.value_or(end), end);
    std::deque<double> sizes;
    Json window = run_window(settings, simulation, team, next, [&] {
      for (int step = 0; step < (factor != 1 ? kStepsUntilMagnified : 1); ++step) {
        simulation.advance();
        sizes.push_back(simulation.flow().dt);
      }
      if (factor == 1) return;
      for (const double size : std::exchange(sizes, {})) follow(*twin, size);
      magnify(simulation, *twin, factor);
    });
    if (windows_of_twin > 0) {
      window["age"] = count % windows_of_twin;
      window["twin"] =
          run_window(settings, *twin, team, simulation.flow().time - sizes.back() / 2, [&] {
            follow(*twin, sizes.at(0));
            sizes.pop_front();
          });
    }
    print(window);
  }
  if (options.contains("save")) save(simulation, options.at("save"));
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) {
  using namespace millrace;
  const std::vector<std::string> words(arguments + 1, arguments + count);
  std::string text = read_file(words.at(0));
  Options options;
  for (const std::string& word : std::span(words).subspan(2)) {
    const std::string key = word.substr(0, word.find('=')), value = word.substr(word.find('=') + 1);
    if (key == "twin" || key == "magnify" || key == "save" || key == "load")
      options[key] = value;
    else
      text = with_key(text, words[0], key, value);
  }
  const Case settings = parse_case(text, words[0]);
  const auto [in_x, in_z] = settings.resources.layout.value_or(std::array<Index, 2>{1, 1});
  run_in_process(Layout::even(settings.grid, in_x, in_z, PressureMethod::surface,
                              settings.solver.scheme.value_or(Scheme::rk3_one_solve)),
                 std::stoi(words.at(1)), [&](Team& team) { run(settings, options, team); });
}
