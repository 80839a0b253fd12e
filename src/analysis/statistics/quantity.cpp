#include "analysis/statistics/quantity.hpp"

#include <numbers>

#include "analysis/statistics/kinds.hpp"
#include "analysis/statistics/spectra.hpp"
#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {
namespace {

std::vector<double> tabulated(Index count, const auto& value) {
  std::vector<double> values(count);
  for (Index n = 0; n < count; ++n) values[n] = value(n);
  return values;
}

std::vector<double> steps_of(double spacing, Index count, double first = 0) {
  return tabulated(count, [&](Index n) { return first + static_cast<double>(n) * spacing; });
}

// An open channel has no others.
Index count_lower_cells(const Grid& grid) {
  constexpr double kMiddle = 1e-9;
  const Index cell = cell_at_height(grid, 0);
  return cell + (grid.y(cell) < kMiddle ? 1 : 0);
}

std::vector<double> bin_centres(double reach) {
  const double width = 2 * reach / kPdfBins;
  return steps_of(width, kPdfBins, width / 2 - reach);
}

std::vector<double> band_centres(Index cells, double length) {
  const std::vector<Range> bands = bands_of(cells);
  return tabulated(std::ssize(bands), [&](Index n) {
    return std::numbers::pi / length * static_cast<double>(bands[n].begin + bands[n].end - 1);
  });
}

// A mirror swaps quadrants 1 and 4, and 2 and 3.
std::string mirror_name(std::string name) {
  if (name.starts_with("quadrants/")) name.back() = static_cast<char>('1' + '4' - name.back());
  return name;
}

}  // namespace

Coordinate coordinate_of(Abscissa abscissa, const Case& settings) {
  const Grid& grid = settings.grid;
  constexpr Dimension kLength{0, 1}, kWavenumber{0, -1};
  const auto heights = [&](const char* name, Index count, const auto& y) {
    return Coordinate{name, kLength, tabulated(count, y), true};
  };
  const auto centre = [&](Index j) { return grid.y(j); };
  switch (abscissa) {
    case Abscissa::y:
      return heights("y", grid.ny(), centre);
    case Abscissa::lower_y:
      return heights("y", count_lower_cells(grid), centre);
    case Abscissa::spectra_y: {
      const std::vector<Index> planes = spectra_planes(settings);
      return heights("spectra_y", std::ssize(planes), [&](Index n) { return grid.y(planes[n]); });
    }
    case Abscissa::wall_y: {
      const std::vector<FrictionWall> walls = friction_walls(settings);
      return heights("wall_y", std::ssize(walls),
                     [&](Index n) { return grid.y_faces[walls[n].face]; });
    }
    case Abscissa::boundary_y:
      return heights("wall_y", 2, [&](Index n) { return grid.y_faces[n * grid.ny()]; });
    case Abscissa::kx:
      return {"kx", kWavenumber, steps_of(2 * std::numbers::pi / grid.lx, modes_of(grid.nx))};
    case Abscissa::kz:
      return {"kz", kWavenumber, steps_of(2 * std::numbers::pi / grid.lz, modes_of(grid.nz))};
    case Abscissa::kx_band:
      return {"kx", kWavenumber, band_centres(grid.nx, grid.lx)};
    case Abscissa::kz_band:
      return {"kz", kWavenumber, band_centres(grid.nz, grid.lz)};
    case Abscissa::rx:
      return {"rx", kLength, steps_of(grid.dx(), modes_of(grid.nx))};
    case Abscissa::rz:
      return {"rz", kLength, steps_of(grid.dz(), modes_of(grid.nz))};
    case Abscissa::deviation:
      return {"deviation", {}, bin_centres(kVelocityPdfReach)};
    case Abscissa::stress:
      break;
  }
  return {"stress", {2, 0}, bin_centres(kWallShearPdfReach * wall_shear_scale(settings))};
}

const Quantity* find_quantity(const std::vector<Quantity>& quantities, std::string_view name) {
  const auto found = std::ranges::find(quantities, name, &Quantity::name);
  return found == quantities.end() ? nullptr : &*found;
}

void add_folded(const Case& settings, std::vector<Quantity>& quantities) {
  const Index ny = settings.grid.ny();
  for (std::size_t place = 0, count = quantities.size(); place < count; ++place) {
    const Quantity& lower = quantities[place];
    if (lower.abscissae.front() != Abscissa::y || lower.mirror == 0) continue;
    const std::vector<double>& upper = find_quantity(quantities, mirror_name(lower.name))->values;
    const Index width = std::ssize(upper) / ny;
    Quantity folded{"folded/" + lower.name, lower.dimension, {}, lower.abscissae};
    folded.is_angle = lower.is_angle;
    folded.abscissae.front() = Abscissa::lower_y;
    folded.values = tabulated(ceil_div(ny, 2) * width, [&](Index n) {
      const double own = lower.values[n], image = upper[(ny - 1 - n / width) * width + n % width];
      return lower.is_angle ? within_half_turn(own + within_half_turn(image - own) / 2)
                            : (own + lower.mirror * image) / 2;
    });
    quantities.push_back(std::move(folded));
  }
}

}  // namespace millrace::inline analysis
