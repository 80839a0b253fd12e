// Flows that are stable in nature must be stable at the step that the solver chooses. The hard
// grids have cells much longer than high, on which the Jacobi sweep damps next to nothing.
#include <cmath>

#include "harness.hpp"

namespace millrace {
namespace {

double energy_after(const Case& settings, Index steps, Arrays* start = nullptr) {
  return simulate(settings, {.scheme = Scheme::rk3_one_solve, .steps = steps, .velocity = start})
      .rows.back()
      .turbulent_energy;
}

TEST(OneSolve, ALaminarFlowGathersNoNoiseOnLongFlatCells) {
  for (const auto& [dx, frame] : {std::pair{0.1, 0.0}, {0.1, 0.4}, {0.4, 0.8}, {0.8, 0.8}}) {
    const Case settings = channel({16 * dx, 100, 16, 2, tanh_faces(256, 1.6)}, 1.0 / 2800, frame);
    Arrays start = sample(settings.grid, [](int component, double x, double y, double) {
      return (1 - y * y) * ((component == 0 ? 1.5 : 0) + 1e-8 * std::sin(1e3 * (x * x + y)));
    });
    EXPECT_LT(energy_after(settings, 1500, &start), 1e-15) << dx << " " << frame;
  }
}

// Noise makes a flow look rough, which lengthens the step, which could keep the noise alive.
TEST(OneSolve, DyingTurbulenceLeavesNoNoise) {
  EXPECT_LT(energy_after(channel({6, 1, 16, 8, tanh_faces(64, 1.6)}, 1.0 / 1500), 6000), 1e-15);
}

}  // namespace
}  // namespace millrace
