// Random grids, flows and stored starts at the default step. docs/accuracy/step-error.md has longer
// scans.
#include <cmath>
#include <cstdlib>
#include <numbers>
#include <random>

#include "case/precision.hpp"
#include "case/step_size.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

int setting(const char* name, int by_default) {
  const char* const given = std::getenv(name);
  return given != nullptr ? std::stoi(given) : by_default;
}

void for_each_seed(int count, const std::function<void(int)>& body) {
  for (int seed = setting("MILLRACE_FIRST_SEED", 0); seed < setting("MILLRACE_END_SEED", count);
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    body(seed);
  }
}

class Dice {
 public:
  explicit Dice(int seed) : random_(seed) {}

  double share() { return static_cast<double>(random_()) / 0x1p32; }
  double between(double least, double most) { return least * std::pow(most / least, share()); }
  Index count(double least, double most) { return static_cast<Index>(between(least, most)); }
  bool one_in(unsigned n) { return random_() % n == 0; }

 private:
  std::mt19937 random_;
};

std::string grid_lines(Index nx, Index ny, Index nz, double dx, double dz, double stretch,
                       bool open) {
  return fmt::format("size = [{}, {}, {}]\ncells = [{}, {}, {}]\nstretch = {}", nx * dx,
                     open ? 1 : 2, nz * dz, nx, ny, nz, stretch);
}

// A flow along x or z that is the same all along that axis, with faint noise.
struct ParallelFlow {
  explicit ParallelFlow(int seed) {
    Dice dice(seed);
    axis = dice.one_in(3) ? kW : kU;
    const double along = dice.between(0.02, 3), across = dice.between(0.02, 1);
    const Index wide = dice.count(8, 40), ny = dice.count(8, 80);
    const bool open = dice.one_in(4), slides = !open && dice.one_in(3);
    const double stretch = dice.one_in(2) ? 0 : dice.between(1, 3);
    const double viscosity = dice.between(1e-4, 2e-2);
    const double stream = dice.one_in(3) ? 0 : dice.between(0.3, 1.5);
    const double jet = stream > 0 && dice.one_in(2) ? 0 : dice.between(0.3, 1.5);
    const double width = dice.between(0.03, 0.5), sign = dice.one_in(2) ? 1 : -1;

    std::string rest = fmt::format("[flow]\nviscosity = {}\n", viscosity);
    rest += axis == kU && stream > 0 && !slides ? fmt::format("bulk_velocity = {}\n", stream / 1.5)
                                                : "pressure_gradient = 0\n";
    if (dice.one_in(4)) rest += fmt::format("frame_velocity = {}\n", 2 * dice.share() - 1);
    if (dice.one_in(5)) {
      const double rate = dice.between(0.02, 2);
      rest += fmt::format("rotation = [{}, 0, {}]\n", axis == kU ? rate : 0, axis == kW ? rate : 0);
    }
    if (open) rest += "[walls]\ntop = 'free-slip'\n";
    if (slides)
      rest += fmt::format("[walls]\nbottom_velocity = [{}, {}]\ntop_velocity = [{}, {}]\n",
                          axis == kU ? -1 : 0, axis == kW ? -1 : 0, axis == kU ? 1 : 0,
                          axis == kW ? 1 : 0);
    if (dice.one_in(6))
      rest += fmt::format("[sponge]\ndepth = 0.5\nrate = {}\n", dice.between(0.2, 10));
    if (dice.one_in(6))
      rest += fmt::format("[canopy]\nheight = 0.4\ndrag = {}\n", dice.between(0.1, 20));
    if (dice.one_in(3)) {
      const double prandtl = dice.between(0.1, 7);
      rest += fmt::format(
          "[[scalars]]\nname = 's'\nbottom_value = 0\ntop_value = 1\nprandtl = {}\nbuoyancy = {}\n",
          prandtl, dice.one_in(2) ? 0 : dice.between(0.01, 10));
    }
    const std::string grid = axis == kU ? grid_lines(8, ny, wide, along, across, stretch, open)
                                        : grid_lines(wide, ny, 8, across, along, stretch, open);
    text = grid + "\n" + rest;
    settings = case_of(grid, rest);
    settings.initial.kind = StartKind::file;
    start = sample(settings.grid, [&](int component, double x, double y, double z) {
      const double place = (axis == kU ? z : x) / (across * static_cast<double>(wide)) - 0.5;
      const double in_jet = sign * jet * std::exp(-place * place / (width * width));
      const double smooth = (slides ? y : 0) + (1 - y * y) * ((slides ? 0 : stream) + in_jet);
      return (component == axis ? smooth : 0) + kNoise * (dice.share() - 0.5);
    });
    for (const ScalarSettings& scalar : settings.scalars)
      sample_scalar(settings.grid, (*start)[scalar.array_name()], [&](double, double y, double) {
        return (open ? y + 1 : (y + 1) / 2) + kNoise * (dice.share() - 0.5);
      });
  }

  // The largest change of any field from cell to cell along the axis.
  double noise_in(Outcome outcome) const {
    const Grid& grid = settings.grid;
    double largest = 0;
    for (const auto& [name, values] : outcome.arrays.values()) {
      if (name == "plane_means") continue;
      const View field = outcome.arrays[name];
      for (Index j = 0; j < grid.ny(); ++j)
        for (Index k = axis == kW ? 1 : 0; k < grid.nz; ++k)
          for (Index i = axis == kU ? 1 : 0; i < grid.nx; ++i)
            largest = std::max(
                largest,
                std::abs(field(j, k, i) - (axis == kU ? field(j, k, i - 1) : field(j, k - 1, i))));
    }
    return largest;
  }

  static constexpr double kNoise = 1e-10;
  int axis = kU;
  std::string text;
  Case settings;
  std::optional<Arrays> start;
};

// Noise may grow only as far as it does with `rk3` at a third of the step, which is nature's doing.
TEST(Scan, TheStepBreedsNoNoiseInParallelFlows) {
  for_each_seed(24, [](int seed) {
    ParallelFlow flow(seed);
    const Outcome run = simulate(
        flow.settings, {.scheme = Scheme::rk3_one_solve, .steps = 600, .velocity = &*flow.start});
    const double noise = flow.noise_in(run);
    if (noise < 10 * ParallelFlow::kNoise) return;
    flow.settings.time.cfl = kDefaultCfl / 3;
    const double truth = flow.noise_in(
        simulate_until(flow.settings, Scheme::rk3, run.rows.back().time, &*flow.start));
    EXPECT_LT(noise, 30 * truth) << flow.text;
  });
}

// From the default start, with its strong rolls, at a Reynolds number that no turbulence survives.
TEST(Scan, ASlowFlowDecaysToRoundOff) {
  for_each_seed(3, [](int seed) {
    Dice dice(seed);
    const bool open = dice.one_in(4), slides = !open && dice.one_in(2);
    const Index nx = dice.count(6, 17), ny = dice.count(12, 80), nz = dice.count(6, 17);
    const double dx = dice.between(0.05, 0.5), dz = dice.between(0.03, 0.3);
    const double stretch = dice.one_in(2) ? 0 : dice.between(1, 5);
    const double reynolds = dice.between(30, slides ? 200 : 400);
    std::string rest = fmt::format("[flow]\nviscosity = {}\n", 1 / reynolds);
    if (dice.one_in(3)) rest += fmt::format("frame_velocity = {}\n", dice.share());
    rest += slides ? fmt::format("[walls]\nbottom_velocity = [-1, 0]\ntop_velocity = [1, {}]\n",
                                 dice.one_in(2) ? 0 : 0.5)
                   : "bulk_velocity = 1\n";
    if (open) rest += "[walls]\ntop = 'free-slip'\n";
    if (dice.one_in(2))
      rest +=
          fmt::format("[[scalars]]\nname = 's'\nbottom_value = 0\ntop_value = 1\nprandtl = {}\n",
                      dice.between(0.3, 1.5));
    const std::string grid = grid_lines(nx, ny, nz, dx, dz, stretch, open);
    Case settings = case_of(grid, rest);
    if (dice.one_in(3)) settings.solver.precision = Precision::mixed;
    if (obstacle_to_precision(settings)) settings.solver.precision = Precision::full;
    Outcome outcome = simulate_until(settings, Scheme::rk3_one_solve, 10 * reynolds);
    EXPECT_LT(outcome.rows.back().turbulent_energy, 1e-20) << grid << "\n" << rest;
    if (settings.scalars.empty()) return;
    const auto straight = [&](double, double y, double) { return open ? y + 1 : (y + 1) / 2; };
    EXPECT_LT(error_in(outcome, settings, "scalar_s", straight), 1e-6) << grid << "\n" << rest;
  });
}

// From a uniform value, with any pair of walls, and a source or none. The truth has an eighth of
// the step.
TEST(Scan, ConductionHasTheFluxesOfAShortStep) {
  for_each_seed(12, [](int seed) {
    Dice dice(seed);
    const double viscosity = dice.between(1e-4, 1), prandtl = dice.between(0.05, 20);
    const double diffusivity = viscosity / prandtl, initial = dice.one_in(2) ? 0 : 300;
    std::string rest = fmt::format(
        "[flow]\nviscosity = {}\npressure_gradient = 0\n[initial]\nkind = "
        "'rest'\n[[scalars]]\nname = 's'\nprandtl = {}\ninitial = {}\n",
        viscosity, prandtl, initial);
    rest += fmt::format("bottom_value = {}\n", initial + (seed % 4 == 0 ? 0 : 1));
    if (seed % 4 < 2) rest += fmt::format("source = {}\n", diffusivity * dice.between(0.1, 10));
    rest += dice.one_in(2)
                ? fmt::format("top_flux = {}\n", -diffusivity * dice.share())
                : fmt::format("top_value = {}\n", initial + (seed % 4 == 0 ? 0 : dice.share()));
    const Index ny = dice.count(8, 200);
    const double dx = dice.between(0.3, 30), stretch = dice.one_in(3) ? 0 : dice.between(1, 4);
    const std::string grid = grid_lines(2, ny, 2, dx, dx, stretch, false);
    Case settings = case_of(grid, rest);
    Outcome run = simulate_until(settings, Scheme::rk3_one_solve, 2 / diffusivity);
    Plan finely{Scheme::rk3_one_solve, 8 * std::ssize(run.rows)};
    for (const Row& row : run.rows) finely.sizes.insert(finely.sizes.end(), 8, row.dt / 8);
    Outcome truth = simulate(settings, finely);
    for (std::size_t n = 0; n < run.rows.size(); ++n) {
      const double flux = truth.rows[8 * n + 7]["s_bottom_flux"];
      ASSERT_NEAR(run.rows[n]["s_bottom_flux"], flux, 0.02 * (std::abs(flux) + diffusivity))
          << "row " << n << "\n"
          << grid << "\n"
          << rest;
    }
  });
}

// Turbulence of each kind, on grids from resolved to far too coarse.
std::pair<std::string, std::string> turbulent_case(int seed) {
  Dice dice(seed);
  const double reynolds = dice.between(2000, 10000);
  const double wall_unit = 1 / (0.09 * std::pow(2 * reynolds, 0.88));
  const Index nx = dice.count(16, 33), ny = dice.count(20, 65), nz = dice.count(16, 33);
  const double dx = dice.between(8, 50) * wall_unit, dz = dx / dice.between(1, 3);
  const int kind = seed % 8;
  const bool open = kind == 1 || kind == 2;
  std::string rest = fmt::format("[initial]\nseed = {}\nkind = '{}'\n[flow]\nviscosity = {}\n",
                                 seed, dice.one_in(2) ? "synthetic" : "turbulent", 1 / reynolds);
  rest += kind == 3 ? "[walls]\nbottom_velocity = [-1, 0]\ntop_velocity = [1, 0]\n"
                    : "bulk_velocity = 1\n";
  if (open) rest += "[walls]\ntop = 'free-slip'\n";
  if (kind == 2) rest += fmt::format("[canopy]\nheight = 0.25\ndrag = {}\n", dice.between(1, 20));
  if (kind == 4) rest += fmt::format("rotation = [0, 0, {}]\n", dice.between(0.05, 0.5));
  if (kind == 5) rest += "[walls]\noscillation = {amplitude = 0.5, period = 8}\n";
  if (kind >= 6) {
    const double prandtl = dice.between(0.7, 7);
    rest += fmt::format(
        "[[scalars]]\nname = 's'\nbottom_value = 0\ntop_value = 1\nprandtl = {}\nbuoyancy = {}\n",
        prandtl, kind == 6 ? 0 : dice.share() - 0.8);
  }
  return {grid_lines(nx, ny, nz, dx, dz, dice.between(1, 2.5), open), rest};
}

// Two turbines, on as few cells as they may have.
std::pair<std::string, std::string> farm_case(int seed) {
  Dice dice(seed);
  const Index nx = dice.count(24, 49), ny = dice.count(20, 33), nz = dice.count(20, 33);
  const double dx = dice.between(0.04, 0.1), dz = dice.between(0.035, 0.06);
  return {grid_lines(nx, ny, nz, dx, dz, dice.between(0.5, 1.2), true),
          fmt::format("[initial]\nseed = {}\nkind = 'synthetic'\n[flow]\nre_bulk = {}\n"
                      "[walls]\ntop = 'free-slip'\n[[turbines]]\nposition = [0.2, -0.6, 0.3]\n"
                      "diameter = 0.45\nrows = 2\nthrust_coefficient = {}\n",
                      seed, dice.between(2000, 10000), dice.between(0.7, 3))};
}

// The first steps of a start, or later ones, at the default step or a shorter one.
void expect_layouts_to_agree(int seed, const std::pair<std::string, std::string>& lines) {
  const auto& [grid, rest] = lines;
  Case settings = case_of(grid, rest);
  settings.time.cfl = std::array{0.25, 1.3, 2.6, 2.6, 2.6, 2.6, 2.6}[seed % 7];
  for (const Method method : {Method(Scheme::rk3_one_solve), kMixed}) {
    Outcome saved = simulate(settings, {method, Index{100} * (seed % 5)});
    Plan plan{.scheme = method, .steps = 100, .saved = &saved};
    const Outcome whole = simulate(settings, plan);
    plan.in_x = seed % 3 == 0 ? 1 : 2;
    plan.in_z = seed % 3 == 1 ? 1 : 2;
    const Outcome cut = simulate(settings, plan);
    const double gap = std::max(distance(whole.arrays, cut.arrays),
                                std::abs(whole.rows.back().time - cut.rows.back().time));
    EXPECT_LT(gap, method.either(1e-10, 1e-4)) << grid << "\n" << rest;
  }
}

TEST(Scan, LayoutsAgreeForAHundredSteps) {
  for_each_seed(10, [](int seed) { expect_layouts_to_agree(seed, turbulent_case(seed)); });
}

// The first seed is one that a longer step broke.
TEST(Scan, LayoutsAgreeAmongTurbines) {
  for_each_seed(1, [](int seed) { expect_layouts_to_agree(seed + 5, farm_case(seed + 3)); });
}

}  // namespace
}  // namespace millrace
