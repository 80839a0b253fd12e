#include "analysis/bent_start.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/portable_math.hpp"
#include "case/scales.hpp"
#include "grid/resampling.hpp"
#include "grid/start_grid.hpp"
#include "physics/band.hpp"

namespace millrace::inline analysis {
namespace {

using Complex = std::complex<double>;

Complex turn(double angle) { return {portable::cos(angle), portable::sin(angle)}; }

// Solves W'' = (k^2 + i (frequency - k U) / nu) W, with W = 1 on the walls and no slope at a lid.
// A pulsation has a uniform force instead, and W = 0 on the walls.
std::vector<Complex> shape_of(const StokesLayer& layer, const Grid& grid,
                              const std::vector<InPlane>& means) {
  const Index last = grid.ny() - 1;
  const bool has_lid = grid.y_faces.back() < 1;
  std::vector<Complex> values(grid.ny()), back(grid.ny());
  for (Index j = 0; j <= last; ++j) {
    const Links link = links_in_y(grid, kU, j);
    const double below = j > 0 ? link.below : 0, above = j < last ? link.above : 0;
    const double to_walls = 2 * (link.below - below + (has_lid ? 0 : link.above - above));
    Complex own(below + above + to_walls + layer.wavenumber * layer.wavenumber,
                layer.frequency_over_viscosity - layer.drift * means[j][0]);
    values[j] = layer.is_pulsation ? 1 : to_walls;
    if (j > 0) {
      own -= below * back[j - 1];
      values[j] += below * values[j - 1];
    }
    values[j] /= own;
    back[j] = above / own;
  }
  for (Index j = last - 1; j >= 0; --j) values[j] += back[j] * values[j + 1];
  return values;
}

// Whose imaginary part is the layer's velocity at x = 0.
std::vector<Complex> profile_of(const StokesLayer& layer, const Grid& grid,
                                const std::vector<InPlane>& means) {
  std::vector<Complex> profile = shape_of(layer, grid, means);
  Complex size = layer.amplitude * turn(layer.phase);
  if (layer.is_pulsation) {
    Complex bulk;
    for (Index j = 0; j < grid.ny(); ++j) bulk += profile[j] * grid.dy(j) / height_of(grid);
    size /= bulk;
  }
  for (Complex& value : profile) value *= size;
  return profile;
}

Grid repeated_for_waves(Grid grid, const Grid& to, const Conversion& conversion) {
  const auto copies = static_cast<Index>(copies_along_x(grid, to));
  Index periods = copies;  // of the whole start in `to`
  for (std::size_t n = 1; n < conversion.stokes_layers.size(); n += 2)
    periods = std::gcd(periods, std::lround(conversion.stokes_layers[n].wavenumber * to.lx /
                                            (2 * std::numbers::pi)));
  const Index in_period = copies / periods;
  grid.nx *= in_period;
  grid.lx *= static_cast<double>(in_period);
  return grid;
}

}  // namespace

BentStart::BentStart(const Conversion& conversion, const Grid& from, const Grid& to)
    : conversion_(conversion),
      grid_(repeated_for_waves(from, to, conversion)),
      stretch_(to.lx / (copies_along_x(from, to) * from.lx)) {}

bool BentStart::needs_means() const {
  return std::ranges::any_of(conversion_.stokes_layers,
                             [](const StokesLayer& one) { return one.drift != 0; });
}

InPlane BentStart::added_to_stored(Index j) const {
  return conversion_.to_phase_0.empty() ? InPlane{} : conversion_.to_phase_0.at(j);
}

void BentStart::add_layers(const std::vector<InPlane>& means, std::vector<InPlane>& additions) {
  const Conversion& c = conversion_;
  for (std::size_t place = 0; const StokesLayer& layer : c.stokes_layers) {
    const bool is_stored = place++ % 2 == 0;
    Wave wave{profile_of(layer, grid_, means)};
    if (layer.wavenumber == 0) {
      // The parent's has been turned with the rest of its mean profile.
      const int axis = layer.is_pulsation ? 0 : 1;
      for (const int n : {0, 1}) {
        const double share =
            (n == axis ? 1 : 0) + (is_stored ? c.mean_matrix[n][axis] / c.factor : 0);
        for (Index j = 0; j < grid_.ny(); ++j) additions[j][n] += share * wave.across[j].imag();
      }
      continue;
    }
    const double cell = grid_.dx() * (is_stored ? 1 : stretch_);
    for (Index i = 0; i < grid_.nx; ++i)
      wave.along.push_back(turn(-layer.wavenumber * (static_cast<double>(i) + 0.5) * cell));
    waves_.push_back(std::move(wave));
  }
}

void BentStart::add_waves(const View& w) const {
  for (const auto& [across, along] : waves_)
    for (Index j = w.box.y.begin; j < w.box.y.end; ++j)
      for (Index k = w.box.z.begin; k < w.box.z.end; ++k)
        for (Index i = w.box.x.begin; i < w.box.x.end; ++i)
          w(j, k, i) += across[j].real() * along[i].imag() + across[j].imag() * along[i].real();
}

Conversion within_flow_rate_if_bent(Conversion conversion, double bulk, const Grid& from,
                                    const Case& child) {
  for (const StokesLayer& layer : conversion.stokes_layers)
    if (layer.is_pulsation) bulk += layer.amplitude * portable::sin(layer.phase);
  const double share = share_within_flow_rate(conversion, bulk, child);
  for (std::size_t n = 0; n < conversion.stokes_layers.size(); n += 2)
    conversion.stokes_layers[n].amplitude *= share;
  return within_flow_rate(std::move(conversion), bulk, from, child);
}

}  // namespace millrace::inline analysis
