#include "physics/convection.hpp"

#include <cmath>

namespace millrace::inline physics {
namespace {

// From a wall to the first source, in the lengths over which viscosity acts in the longest step.
#define kDepthOfSource KNOB("Y0", 7)
// From a wall to the eddies that press on it, in wall units.
#define kHeightOfEddies KNOB("YC", 16)

Index inwards(const Wall& wall) { return wall.inside - wall.beyond; }

}  // namespace

Convection::Convection(const Case& settings, double longest_step)
    : grid_(settings.grid), viscosity_(settings.flow.viscosity), walls_(walls_of(settings)) {
  const double depth = kDepthOfSource * std::sqrt(viscosity_ * longest_step);
  const auto planes_beside = [&](const Wall& wall) {
    Index count = 0;
    while (!wall.slips() && count < (grid_.ny() - 1) / 2 &&
           distance(wall, wall.inside + count * inwards(wall)) < depth)
      ++count;
    return count;
  };
  sources_ = {planes_beside(walls_[0]), grid_.ny() - planes_beside(walls_[1])};
}

double Convection::distance(const Wall& wall, Index j) const {
  return std::abs(grid_.y(j) - grid_.y_faces[std::max(wall.inside, wall.beyond)]);
}

void Convection::find_speeds(std::span<const double> mean_u, std::span<double> speeds) const {
  std::ranges::copy(mean_u, speeds.begin());
  for (const Wall& wall : walls_) {
    if (wall.slips() || grid_.ny() < 4) continue;
    const auto plane = [&](Index n) { return wall.inside + n * inwards(wall); };
    const auto y = [&](Index n) { return distance(wall, plane(n)); };
    const auto slope = [&](Index n) {
      return (mean_u[plane(n)] - mean_u[plane(n - 1)]) / (y(n) - y(n - 1));
    };
    const double shear = std::abs(slope(1)), middle = y(grid_.ny() / 2 - 1);
    const double height =
        shear > 0 ? std::min(kHeightOfEddies * std::sqrt(viscosity_ / shear), middle) : middle;
    Index above = 1;
    while (y(above) < height) ++above;
    const double speed = mean_u[plane(above)] - slope(above) * (y(above) - std::max(height, y(0)));
    for (Index n = 0; n < above; ++n) speeds[plane(n)] = speed;
  }
}

}  // namespace millrace::inline physics
