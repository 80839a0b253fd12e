#include "physics/reference/turbines.hpp"

#include <numbers>

#include "case/phases.hpp"
#include "case/terms/turbines.hpp"

namespace millrace::inline physics::reference {
namespace {

using terms::Turbine;
using terms::Turbines;

std::array<double, kComponents> normal_of(const Turbine& turbine) {
  const double yaw = turbine.yaw / 180 * std::numbers::pi;
  return {std::cos(yaw), 0, std::sin(yaw)};
}

double integral(const WholeGrid& whole, const std::function<double(Cell)>& value) {
  const std::vector<double> means = whole.plane_means(whole.field(value));
  double sum = 0;
  for (Index j = 0; j < whole.grid.ny(); ++j) sum += whole.grid.dy(j) * means[j];
  return sum * whole.grid.lx * whole.grid.lz;
}

double spline(double s) {
  return s < 1 ? 4 - 6 * s * s + 3 * s * s * s : s < 2 ? std::pow(2 - s, 3) : 0;
}

// Where u or w lives. Its integral is 1.
WholeField kernel_of(const WholeGrid& whole, const Turbine& turbine, int c, double time) {
  const Grid& grid = whole.grid;
  const auto normal = normal_of(turbine);
  const double radius = turbine.diameter / 2, hub = turbine.position[kV];
  double size = grid.dz() / normal[kU];
  for (Index j = 0; j < grid.ny(); ++j)
    if (grid.y_faces[j] < hub + radius && grid.y_faces[j + 1] > hub - radius)
      size = std::max(size, grid.dy(j));
  const WholeField shape = whole.field([&](Cell cell) {
    const auto from_centre = [&](int axis, double spacing, double shift, double length) {
      const double place = (static_cast<double>(cell[axis]) + (c == axis ? 0 : 0.5)) * spacing;
      return std::remainder(place + shift - turbine.position[axis], length);
    };
    const double z = from_centre(kW, grid.dz(), 0, grid.lz);
    const double shift = first_x_at(whole.settings, time) + z * normal[kW] / normal[kU];
    const double x = from_centre(kU, grid.dx(), shift, grid.lx);
    const double beyond = std::hypot(z / normal[kU], grid.y(cell[kV]) - hub) - radius;
    const double out = std::clamp(beyond / (Turbines::kCellsInRim * size), -1.0, 1.0);
    return (2 - 3 * out + out * out * out) *
           spline(std::abs(x) / (Turbines::kCellsBetweenKnots * grid.dx()));
  });
  const double sum = integral(whole, [&](Cell cell) { return whole.at(shape, cell); });
  return whole.field([&](Cell cell) { return whole.at(shape, cell) / sum; });
}

// The disc's area, times the integral over its plane of the kernel's square, once that is summed
// through the disc.
double focus_of(const WholeGrid& whole, const Turbine& turbine) {
  const WholeField kernel = kernel_of(whole, turbine, kU, 0);
  const double area = std::numbers::pi / 4 * turbine.diameter * turbine.diameter;
  return area * normal_of(turbine)[kU] * integral(whole, [&](Cell cell) {
           double through = 0;
           for (Index i = 0; i < whole.grid.nx; ++i)
             through += whole.grid.dx() * whole.at(kernel, moved(cell, kU, i));
           return through * whole.at(kernel, cell);
         });
}

}  // namespace

std::vector<WholeField> turbine_forces(const WholeGrid& whole,
                                       const std::vector<terms::Reading>& discs, double time) {
  std::vector<WholeField> forces(kComponents, WholeField(whole.grid.points()));
  for (std::size_t n = 0; const Turbine& turbine : Turbines::of(whole.settings)) {
    const double velocity = discs.at(n++).at(time);
    const double thrust = turbine.thrust_coefficient * std::numbers::pi *
                          std::pow(turbine.diameter / 2, 2) * velocity * std::abs(velocity) / 2;
    for (const int c : {kU, kW})
      for (std::size_t cell = 0; const double share : kernel_of(whole, turbine, c, time))
        forces[c][cell++] -= thrust * normal_of(turbine)[c] * share;
  }
  return forces;
}

void read_discs(const WholeGrid& whole, const Level& now, std::vector<terms::Reading>& discs) {
  for (std::size_t n = 0; const Turbine& turbine : Turbines::of(whole.settings)) {
    double velocity = whole.settings.flow.frame_velocity * normal_of(turbine)[kU];
    for (const int c : {kU, kW}) {
      const WholeField kernel = kernel_of(whole, turbine, c, now.time);
      velocity += normal_of(turbine)[c] * integral(whole, [&](Cell cell) {
                    return whole.at(kernel, cell) * whole.at(now, c, cell);
                  });
    }
    velocity *= 4 / (4 + turbine.thrust_coefficient * (1 - focus_of(whole, turbine)));
    terms::Reading& disc = discs.at(n++);
    disc = {now.time, velocity, (velocity - disc.value) / (now.time - disc.time)};
  }
}

}  // namespace millrace::inline physics::reference
