// step_error CASE THREADS [KEY=VALUE]... runs a case in this process, on one block or on its
// `resources.layout`, and prints the means from which step_error.py finds the error of the time
// step. Each line is a JSON object for one window of the case's `[statistics]`. It also serves for
// scans of many cases: it reports the shortest step, and the turbulent energy at the window's end.
//
// With twin=N, a *twin* starts from the run's state every N windows, and takes each of its steps in
// three parts. Each window then also has the twin's means, and its `age` in windows.
#include <deque>
#include <map>

#include "base/file.hpp"
#include "base/json.hpp"
#include "case/case_file.hpp"
#include "grid/split_array.hpp"
#include "grid/velocity.hpp"
#include "messages/reduction.hpp"
#include "stepping/simulation.hpp"

namespace millrace {
namespace {

// For each plane: the mean u, then for each component its mean square and fourth power, and the
// mean squares of its three derivatives. All but the first are of departures from the plane's mean.
constexpr Index kMoments = 1 + 5 * kComponents;

using Sums = std::array<double, 7>;

Sums sums_of(const SplitView& field, Index j, Index other) {
  const Box& box = field.box();
  Sums sums{};
  for (Index k = box.z.begin; k < box.z.end; ++k) {
    for (Index i = box.x.begin; i < box.x.end; ++i) {
      const auto square = [](double value) { return value * value; };
      const double own = field(j, k, i), beside = field(other, k, i);
      const Sums terms{own,
                       square(own),
                       square(square(own)),
                       square(field(j, k, i + 1) - own),
                       square(beside - own),
                       square(field(j, k + 1, i) - own),
                       beside - own};
#pragma GCC unroll 7
      for (std::size_t n = 0; n < sums.size(); ++n) sums[n] += terms[n];
    }
  }
  return sums;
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

void run(const Case& settings, Index windows_of_twin, Team& team) {
  constexpr int kParts = 3;
  Simulation simulation(settings, team);
  simulation.start();
  const auto print = [&](const Json& line) {
    if (team.rank() != Rank(0)) return;
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);
  };
  print({{"viscosity", settings.flow.viscosity}, {"y_faces", settings.grid.y_faces}});
  const double start = settings.statistics.start_time.value_or(0);
  const double end = settings.time.end_time.value();
  if (start > 0) run_window(settings, simulation, team, start, [&] { simulation.advance(); });

  std::optional<Simulation> twin;
  if (windows_of_twin > 0) twin.emplace(settings, team);
  for (Index count = 0; simulation.flow().time < end; ++count) {
    if (twin && count % windows_of_twin == 0) {
      simulation.settle();
      const SimulationState state = simulation.state();
      StateSource arrays(state);
      twin->restore(state.scalars, arrays);
    }
    const double next =
        std::min(simulation.flow().time + settings.statistics.window.value_or(end), end);
    std::deque<double> sizes;
    Json window = run_window(settings, simulation, team, next, [&] {
      simulation.advance();
      sizes.push_back(simulation.flow().dt);
    });
    if (twin) {
      window["age"] = count % windows_of_twin;
      window["twin"] =
          run_window(settings, *twin, team, simulation.flow().time - sizes.back() / 2, [&] {
            for (int part = 0; part < kParts; ++part) twin->advance(0, sizes.at(0) / kParts);
            sizes.pop_front();
          });
    }
    print(window);
  }
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) {
  using namespace millrace;
  const std::vector<std::string> words(arguments + 1, arguments + count);
  std::string text = read_file(words.at(0));
  Index windows_of_twin = 0;
  for (const std::string& word : std::span(words).subspan(2)) {
    const std::string key = word.substr(0, word.find('=')), value = word.substr(word.find('=') + 1);
    if (key == "twin")
      windows_of_twin = std::stoi(value);
    else
      text = with_key(text, words[0], key, value);
  }
  const Case settings = parse_case(text, words[0]);
  const auto [in_x, in_z] = settings.resources.layout.value_or(std::array<Index, 2>{1, 1});
  run_in_process(Layout::even(settings.grid, in_x, in_z, PressureMethod::surface,
                              settings.solver.scheme.value_or(Scheme::rk3_one_solve)),
                 std::stoi(words.at(1)), [&](Team& team) { run(settings, windows_of_twin, team); });
}
