#include "case/natural_faces.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

double largest_divergence(const Grid& grid, Arrays& arrays) {
  const View u = arrays["u"];
  const View v = arrays["v"];
  const View w = arrays["w"];
  double largest = 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    for (Index k = 0; k < grid.nz; ++k) {
      for (Index i = 0; i < grid.nx; ++i) {
        const double above = j + 1 < grid.ny() ? v(j + 1, k, i) : 0;
        const double divergence = (u(j, k, (i + 1) % grid.nx) - u(j, k, i)) / grid.dx() +
                                  (above - v(j, k, i)) / grid.dy(j) +
                                  (w(j, (k + 1) % grid.nz, i) - w(j, k, i)) / grid.dz();
        largest = std::max(largest, std::abs(divergence));
      }
    }
  }
  return largest;
}

// A block sees only its own copy of the velocity on a cut.
TEST_P(EachScheme, TheOwnersValuesHaveNoDivergenceBesideACut) {
  const Case settings = channel({4, 2, 20, 27, tanh_faces(36, 2.5)}, 1e-3);
  for (const auto method :
       {PressureMethod::surface, PressureMethod::transpose2, PressureMethod::transpose4}) {
    Outcome outcome = simulate(settings, {GetParam(), 20, 4, 3, 1, method});
    EXPECT_LT(largest_divergence(settings.grid, outcome.arrays), 1e-12) << name_of(method);
  }
}

TEST(Ghosts, LeaveLittleDivergenceOnTheCellsOfAHighReynoldsNumber) {
  Case settings = channel({0.314, 0.209, 48, 48, tanh_faces(256, 2)}, 5e-5);
  settings.initial.kind = StartKind::synthetic;
  Outcome outcome = simulate(settings, {Scheme::rk3_one_solve, 6, 2, 2});
  EXPECT_LT(largest_divergence(settings.grid, outcome.arrays), 3e-13);
}

// Only a grid of this size has coarse ghosts. With the outer layers of the velocity across a cut as
// coarse as the others, the divergence passes 8e-4.
TEST(Ghosts, CoarseOnesLeaveLittleDivergenceAndOutlastARestore) {
  Case settings = channel({0.625, 0.794, 96, 180, natural_faces(256)}, 5e-5, 0.77);
  settings.flow.expected_friction_velocity = 0.05;
  settings.initial.kind = StartKind::synthetic;
  const Outcome whole = simulate(settings, {kMixed, 12, 2, 2});
  for (const Row& row : whole.rows) EXPECT_LT(row.max_divergence, 5.5e-4) << row.step.value;

  Outcome half = simulate(settings, {kMixed, 9, 2, 2});
  const Outcome resumed = simulate(
      settings, {.scheme = kMixed, .steps = 3, .in_x = 2, .in_z = 2, .threads = 2, .saved = &half});
  EXPECT_EQ(resumed.rows.back(), whole.rows.back());
}

}  // namespace
}  // namespace millrace
