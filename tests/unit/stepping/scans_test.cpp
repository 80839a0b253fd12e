// Random grids, flows and stored starts at the default step. docs/step-error.md has longer scans.
#include <cmath>
#include <cstdlib>
#include <random>

#include "case/step_size.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

int setting(const char* name, int by_default) {
  const char* const given = std::getenv(name);
  return given != nullptr ? std::stoi(given) : by_default;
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
  int unstable = 0;
  for (int seed = setting("MILLRACE_FIRST_SEED", 0); seed < setting("MILLRACE_END_SEED", 40);
       ++seed) {
    ParallelFlow flow(seed);
    const Outcome run = simulate(
        flow.settings, {.scheme = Scheme::rk3_one_solve, .steps = 600, .velocity = &*flow.start});
    const double noise = flow.noise_in(run);
    if (noise < 10 * ParallelFlow::kNoise) continue;
    ++unstable;
    flow.settings.time.cfl = kDefaultCfl / 3;
    const double truth = flow.noise_in(
        simulate_until(flow.settings, Scheme::rk3, run.rows.back().time, &*flow.start));
    EXPECT_LT(noise, 30 * truth) << "seed " << seed << "\n" << flow.text;
  }
  fmt::print("The noise grew in {} flows\n", unstable);
}

}  // namespace
}  // namespace millrace
