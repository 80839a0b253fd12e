#include "files/report/spectrum_figures.hpp"

#include <cmath>
#include <numbers>

#include "analysis/statistics/spectra.hpp"
#include "analysis/statistics/walls.hpp"

namespace millrace::inline files {
namespace {

using Values = std::vector<double>;

constexpr Index kMostHeights = 6;
constexpr Index kFewestCellsForMaps = 4;
constexpr Index kMapColumns = 72;
constexpr Index kMapRows = 48;

Abscissa wavenumbers_along(Along axis) { return axis == Along::x ? Abscissa::kx : Abscissa::kz; }

// Mixed precision adds a white noise. Over all of a spectrum's modes it comes to this share of
// the largest variance of a velocity at any height.
constexpr double kVelocityNoise = 2e-14;

void mark_noise_floors(const Statistics& statistics, const Grid& grid, const Values& k,
                       Json& figure) {
  const auto peak = [&](const char* name) {
    return std::ranges::max(statistics.in_wall_units(*statistics.find(name)).values);
  };
  const double velocity =
      kVelocityNoise * std::max({peak("uu"), peak("vv"), peak("ww")}) / k.back();
  // The pressure takes the noise's divergence away within a step.
  const double dt = statistics.total().weight / static_cast<double>(statistics.total().samples);
  const double speed =
      std::max(grid.dx(), grid.dz()) / (std::numbers::pi * dt * statistics.friction_velocity());
  const double pressure = velocity * speed * speed;
  for (const auto& [name, level] : {std::pair("velocity", velocity), std::pair("pp", pressure)}) {
    Json floor = guide(fmt::format("noise floor of {}, {:.0e}", name, level), {k[1], k.back()},
                       {level, level});
    floor["floor"] = true;
    figure["series"].push_back(floor);
  }
  figure["y"]["least"] = std::min(velocity, pressure) / 10;
}

// As densities, without the mean mode.
Json spectra_at(const Statistics& statistics, const Case& settings, Along axis, Index place) {
  const Values k = coordinate_of(wavenumbers_along(axis), settings).values;
  const auto density = [&](const Values& energies) {
    Values values;
    for (Index mode = 1; mode < std::ssize(k); ++mode)
      values.push_back(energies[place * std::ssize(k) + mode] / k[1]);
    return values;
  };
  std::vector<Json> series;
  const Index j = spectra_planes(settings)[place];
  for (const std::string_view name : {"uu", "vv", "ww", "pp"}) {
    const Quantity energy = statistics.in_wall_units(
        *statistics.find(fmt::format("spectra/{}/{}", name_of(axis), name)));
    series.push_back(
        curve(name, {k.begin() + 1, k.end()}, density(energy.values), density(energy.errors)));
  }
  const double y = settings.grid.y(j), height = std::min(y - level_of_ground(settings), 1 - y);
  Json spectra = figure(
      fmt::format("Spectra in {} at y⁺ = {:.0f}", name_of(axis), height * statistics.re_tau()),
      logarithmic(fmt::format("k{} h", name_of(axis))), logarithmic("E⁺ / h"), series);
  if (settings.solver.precision == Precision::mixed)
    mark_noise_floors(statistics, settings.grid, k, spectra);
  return spectra;
}

// The middle of one of `count` pixels that span `from` to `to` on a logarithmic axis.
double at_pixel(double from, double to, Index pixel, Index count) {
  return from *
         std::pow(to / from, (static_cast<double>(pixel) + 0.5) / static_cast<double>(count));
}

// Linear between the rising `places`, of which there are two at least.
double interpolated(std::span<const double> places, double wanted, const auto& value) {
  const Index upper =
      std::upper_bound(places.begin() + 1, places.end() - 1, wanted) - places.begin();
  return std::lerp(value(upper - 1), value(upper),
                   (wanted - places[upper - 1]) / (places[upper] - places[upper - 1]));
}

// k times the density, by wavelength and height. Equal areas then hold equal energies.
Json spectrogram(const Statistics& statistics, const Case& settings, Along axis,
                 const Quantity& energies, double sign) {
  constexpr double kTurn = 2 * std::numbers::pi;
  const Values k =
      statistics.in_wall_units(coordinate_of(wavenumbers_along(axis), settings)).values;
  const Values y = statistics.in_wall_units(coordinate_of(Abscissa::lower_y, settings)).values;
  const double lowest = std::max(y.front(), std::min(1.0, y.back() / 10));
  Values shades;
  for (Index row = 0; row < kMapRows; ++row)
    for (Index column = 0; column < kMapColumns; ++column)
      shades.push_back(interpolated(y, at_pixel(y.back(), lowest, row, kMapRows), [&](Index j) {
        return interpolated(k, at_pixel(k.back(), k[1], column, kMapColumns), [&](Index mode) {
          return sign * static_cast<double>(mode) * energies.values[j * std::ssize(k) + mode];
        });
      }));
  Json across = logarithmic(fmt::format("λ{}⁺", name_of(axis))), up = logarithmic("y⁺");
  across["range"] = {kTurn / k.back(), kTurn / k[1]};
  up["range"] = {lowest, y.back()};
  return {{"title", fmt::format("Premultiplied spectrogram of {}{} in {}", sign < 0 ? "−" : "",
                                energies.name.substr(energies.name.size() - 2), name_of(axis))},
          {"x", across},
          {"y", up},
          {"map", shaded(shades, kMapColumns, fmt::format("k{} E / uτ²", name_of(axis)))}};
}

}  // namespace

void add_spectrum_figures(const Statistics& statistics, const Case& settings, Json& figures) {
  const Range heights{0, std::ssize(spectra_planes(settings))};
  const Index shown = std::min(heights.size(), kMostHeights);
  for (const Along axis : kAlongWalls)
    for (Index n = 0; n < shown; ++n)
      figures.push_back(spectra_at(statistics, settings, axis, heights.part(n, shown).begin));

  const Grid& grid = settings.grid;
  if (std::min({grid.nx, grid.nz, 2 * cell_at_height(grid, 0)}) < kFewestCellsForMaps ||
      level_of_ground(settings) >= grid.y(cell_at_height(grid, 0) - 1))
    return;
  for (const Along axis : kAlongWalls)
    for (const std::string_view pair : {"uu", "vv", "ww", "uv"}) {
      const std::string name = fmt::format("spectrograms/{}/{}", name_of(axis), pair);
      const Quantity* folded = statistics.find("folded/" + name);
      if (const Quantity* energies = folded != nullptr ? folded : statistics.find(name);
          energies != nullptr && energies->why_no_values.empty())
        figures.push_back(spectrogram(statistics, settings, axis,
                                      statistics.in_wall_units(*energies), pair == "uv" ? -1 : 1));
    }
}

}  // namespace millrace::inline files
