#include "physics/band.hpp"

#include "physics/scheme.hpp"

namespace millrace::inline physics {
namespace {

// The largest viscous eigenvalue in y that stays explicit, times the job's longest step.
constexpr double kExplicitInY = 1.5;
// The largest step of W times a viscous eigenvalue: that of the shortest wave in x and z, with this
// squared wavenumber in y, which is the channel's own.
constexpr double kWeightInPlane = 0.3;
constexpr double kAcrossChannel = 10;

// Any flow can keep an adaptive step far below the longest. If W were then small over a depth like
// the cells' width or the channel's height, a projection would correct the pressure and the force
// too much, and errors would grow.
double step_of_weight(const Case& settings, double longest_step) {
  if (settings.time.dt) return longest_step;
  const Grid& grid = settings.grid;
  const double rate = settings.flow.viscosity *
                      (4 / (grid.dx() * grid.dx()) + 4 / (grid.dz() * grid.dz()) + kAcrossChannel);
  return rate * longest_step > kWeightInPlane ? kWeightInPlane / rate : longest_step;
}

}  // namespace

Links links_in_y(const Grid& grid, int component, Index j) {
  if (component != kV) return {1 / (grid.gap(j) * grid.dy(j)), 1 / (grid.gap(j + 1) * grid.dy(j))};
  if (j == 0) return {};
  return {1 / (grid.dy(j - 1) * grid.gap(j)), 1 / (grid.dy(j) * grid.gap(j))};
}

Band::Band(const Case& settings, double longest_step, std::optional<Index> scalar)
    : grid_(settings.grid),
      viscosity_(scalar ? settings.scalars[*scalar].diffusivity(settings.flow)
                        : settings.flow.viscosity),
      walls_(tabulate(2, [walls = walls_of(settings)](Index side) { return walls[side]; })),
      field_(scalar ? kComponents + *scalar : kU) {
  const Index ny = grid_.ny();
  joins_ = tabulate(ny + 1, [&](Index j) -> std::uint8_t {
    const double length =
        std::min(grid_.dy(std::max<Index>(j - 1, 0)), grid_.dy(std::min(j, ny - 1)));
    return 4 * viscosity() * longest_step > kExplicitInY * length * length ? 1 : 0;
  });

  // Thomas's algorithm for (1 - b h nu d2/dy2) W = 1. u and w share it, so it is for the one that
  // slips less.
  const int held = mirror(0, kW) < mirror(0, kU) ? kW : kU;
  const double step = kStages.back().viscous.next * step_of_weight(settings, longest_step);
  std::vector<double> back(ny);
  std::vector<double> weight(ny, 1.0);
  for (Index j = 0; j < ny; ++j) {
    const Links link = implicit_links(kU, j);
    double diagonal = 1 + step * (link.below + link.above + link_to_walls(held, j));
    if (j > 0) {
      diagonal -= step * link.below * back[j - 1];
      weight[j] += step * link.below * weight[j - 1];
    }
    weight[j] /= diagonal;
    back[j] = step * link.above / diagonal;
  }
  for (Index j = ny - 2; j >= 0; --j) weight[j] += back[j] * weight[j + 1];

  // The pressure solve halves its work if the two halves agree to the bit.
  const std::vector<double>& faces = grid_.y_faces;
  if (mirror(0, held) == mirror(1, held) && std::equal(faces.begin(), faces.end(), faces.rbegin(),
                                                       [](double a, double b) { return a == -b; }))
    std::reverse_copy(weight.begin(), weight.begin() + ny / 2, weight.end() - ny / 2);
  weight_ = std::move(weight);
}

Links Band::implicit_links(int component, Index j) const {
  const Links all = links_in_y(grid_, component, j);
  return {joins(j) ? viscosity() * all.below : 0, joins(j + 1) ? viscosity() * all.above : 0};
}

Links Band::pressure_links(Index j) const {
  const Links link = implicit_links(kU, j);
  return {j > 0 ? link.below : 0, j + 1 < grid_.ny() ? link.above : 0};
}

double Band::explicit_rate(int component, Index j) const {
  const Links all = links_in_y(grid_, component, j);
  const double in_y = (joins(j) ? 0 : all.below) + (joins(j + 1) ? 0 : all.above);
  return viscosity() * (4 / (grid_.dx() * grid_.dx()) + 4 / (grid_.dz() * grid_.dz()) + 2 * in_y);
}

double Band::link_to_walls(int component, Index j) const {
  if (component == kV) return 0;
  const Links link = implicit_links(component, j);
  return -(j == 0 ? mirror(0, component) * link.below : 0) -
         (j + 1 == grid_.ny() ? mirror(1, component) * link.above : 0);
}

double relaxation_diagonal(const Case& settings, Index j) {
  const Grid& grid = settings.grid;
  const Links link = links_in_y(grid, kU, j);
  // An open channel's top is the centre of a closed one.
  const bool has_above = j + 1 < grid.ny() || settings.walls.open;
  return 2 / (grid.dx() * grid.dx()) + 2 / (grid.dz() * grid.dz()) + (j > 0 ? link.below : 0) +
         (has_above ? link.above : 0);
}

}  // namespace millrace::inline physics
