#include "stepping/turbulence.hpp"

#include <cmath>

#include "case/scales.hpp"

namespace millrace::inline stepping {
namespace {

// The eddies' share of the dissipation is 0.4 at Re_tau 180, and grows with the Reynolds number.
constexpr double kShareOfSmoothFlow = 0.1;
constexpr double kShareOfTurbulence = 0.25;
constexpr double kWeightOfCellsInZ = 2;

}  // namespace

double turbulence_of(const Grid& grid, const MeanFlow& means, const Peaks& peaks) {
  const double of_eddies = peaks.eddies * peaks.eddies * height_of(grid);
  if (!(of_eddies > 0)) return 0;
  double of_means = 0;
  for (Index j = 1; j < grid.ny(); ++j) {
    const double rise = (means.at(j) - means.at(j - 1)).magnitude();
    of_means += rise * rise / grid.gap(j);
  }
  const double beyond = of_eddies / (of_eddies + of_means) - kShareOfSmoothFlow;
  return (1 - peaks.lasting) *
         std::clamp(beyond / (kShareOfTurbulence - kShareOfSmoothFlow), 0.0, 1.0);
}

double fastest_eddies(const Grid& grid, const MeanFlow& means, std::span<const EddySpeeds> speeds) {
  double fastest = 0;
  for (Index j = 0; j < grid.ny(); ++j)
    fastest = std::max(fastest, std::abs(speeds[j].mean) / grid.dx() +
                                    kWeightOfCellsInZ * std::abs(means[kW][j]) / grid.dz());
  return fastest;
}

}  // namespace millrace::inline stepping
