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

}  // namespace
}  // namespace millrace
