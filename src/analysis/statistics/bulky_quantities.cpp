#include "analysis/statistics/bulky_quantities.hpp"

#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "kernels/fft/real_fft.hpp"

namespace millrace::inline analysis {
namespace {

// Each row's values from `part.begin` to `part.end`.
std::vector<double> columns(std::span<const double> rows, Index width, Range part) {
  std::vector<double> values;
  for (; !rows.empty(); rows = rows.subspan(width))
    values.insert(values.end(), rows.begin() + part.begin, rows.begin() + part.end);
  return values;
}

std::string pair_name(Index spectrum) {
  return spectrum == kCospectrum ? "uv" : fmt::format("{0}{0}", name_of(kVariables[spectrum]));
}
Dimension pair_dimension(Index spectrum) { return {spectrum == index_of(Variable::p) ? 4 : 2, 0}; }

// The upper wall's face has nothing.
void average_to_centres(std::vector<double>& lower_faces, Index width) {
  for (Index n = 0; n < std::ssize(lower_faces); ++n)
    lower_faces[n] =
        (lower_faces[n] + (n + width < std::ssize(lower_faces) ? lower_faces[n + width] : 0)) / 2;
}

// Each spectrum's cosine transform, over its value at no separation.
std::vector<double> correlations_of(std::span<const double> spectra, Index cells) {
  const Index modes = modes_of(cells);
  std::vector<double> lines;
  for (std::span<const double> rest = spectra; !rest.empty(); rest = rest.subspan(modes))
    for (Index k = 0; k < cells; ++k) {
      const Index mode = std::min(k, cells - k);
      lines.push_back(rest[mode] / sides_of(mode, cells));
    }
  std::vector<std::complex<double>> transformed(spectra.size());
  Buffer scratch;
  RealFft(cells).forward(lines, transformed, scratch);
  std::vector<double> correlations(spectra.size());
  for (Index n = 0; n < std::ssize(spectra); ++n)
    correlations[n] = transformed[n].real() / transformed[n - n % modes].real();
  return correlations;
}

void add_spectrograms(std::span<const double> rows, const Grid& grid,
                      std::vector<Quantity>& quantities) {
  for (const Along axis : kAlongWalls)
    for (Index spectrum = 0; spectrum < kSpectrogramSpectra; ++spectrum) {
      const Index cells = cells_along(grid, axis);
      const std::string name = fmt::format("{}/{}", name_of(axis), pair_name(spectrum));
      Quantity energies = spectrum_of(rows, kSpectrogramSpectra, spectrum, axis, Abscissa::y, grid);
      energies.name = "spectrograms/" + name;
      energies.dimension = pair_dimension(spectrum);
      if (spectrum == index_of(Variable::v) || spectrum == kCospectrum)
        average_to_centres(energies.values, modes_of(cells));
      if (spectrum == kCospectrum)
        energies.mirror = kOdd;
      else
        quantities.push_back({"correlations/" + name,
                              {},
                              correlations_of(energies.values, cells),
                              {Abscissa::y, axis == Along::x ? Abscissa::rx : Abscissa::rz}});
      quantities.push_back(std::move(energies));
    }
}

void add_scalar_spectrograms(std::span<const double> rows, const Case& settings,
                             const Symmetry& symmetry, std::vector<Quantity>& quantities) {
  const Index count = std::ssize(settings.scalars);
  for (Index n = 0; n < count; ++n)
    for (const Along axis : kAlongWalls) {
      Quantity& energies =
          quantities.emplace_back(spectrum_of(rows, count, n, axis, Abscissa::y, settings.grid));
      energies.name =
          fmt::format("{}spectrograms/{}", group_of(settings.scalars[n]), name_of(axis));
      energies.dimension = {0, 0, 2, n};
      energies.mirror = std::abs(symmetry.of_scalar.at(n));
    }
}

void add_plane_spectra(std::span<const double> rows, const Grid& grid,
                       std::vector<Quantity>& quantities) {
  const Index bands = std::ssize(bands_of(grid.nz));
  for (Index spectrum = 0; spectrum < kVariableCount; ++spectrum)
    quantities.push_back(
        {"spectra_2d/" + pair_name(spectrum),
         pair_dimension(spectrum),
         columns(rows, kVariableCount * bands, {spectrum * bands, (spectrum + 1) * bands}),
         {Abscissa::spectra_y, Abscissa::kx_band, Abscissa::kz_band}});
  for (const Along axis : kAlongWalls) {
    Quantity counts{fmt::format("spectra_2d/{}_modes", name_of(axis)),
                    {},
                    {},
                    {axis == Along::x ? Abscissa::kx_band : Abscissa::kz_band}};
    for (const Range band : bands_of(cells_along(grid, axis)))
      counts.values.push_back(static_cast<double>(band.size()));
    quantities.push_back(std::move(counts));
  }
}

// `kind` is all but the last letter of each density's name, and all but its values.
void add_densities(std::span<const double> rows, std::string_view letters, double reach,
                   const Quantity& kind, std::vector<Quantity>& quantities) {
  for (Index place = 0; place < std::ssize(letters); ++place) {
    Quantity& density = quantities.emplace_back(kind);
    density.name += letters[place];
    density.values =
        columns(rows, std::ssize(letters) * kPdfBins, {place * kPdfBins, (place + 1) * kPdfBins});
    for (double& share : density.values) share *= kPdfBins / (2 * reach);
  }
}

void add_wall_shear_densities(const Averages& averages, const Case& settings,
                              std::vector<Quantity>& quantities) {
  const auto add = [&](Statistic statistic, std::string_view letters) {
    add_densities(averages(statistic), letters, kWallShearPdfReach * wall_shear_scale(settings),
                  {"pdfs/wall_shear/", {-2, 0}, {}, {Abscissa::wall_y, Abscissa::stress}},
                  quantities);
  };
  if (averages(Statistic::wall_shear_pdfs).empty()) return;
  add(Statistic::wall_shear_pdfs, "xz");
  if (!settings.walls.oscillation) return;
  if (averages(Statistic::wall_wave_pdfs).empty()) {
    std::ranges::fill(quantities.back().values, std::nan(""));
  } else {
    quantities.pop_back();
    add(Statistic::wall_wave_pdfs, "z");
  }
}

}  // namespace

std::vector<Quantity> bulky_quantities_of(const Averages& averages, const Case& settings) {
  std::vector<Quantity> quantities;
  if (const auto& rows = averages(Statistic::spectrograms); !rows.empty())
    add_spectrograms(rows, settings.grid, quantities);
  if (const auto& rows = averages(Statistic::plane_spectra); !rows.empty())
    add_plane_spectra(rows, settings.grid, quantities);
  if (const auto& rows = averages(Statistic::velocity_pdfs); !rows.empty())
    add_densities(rows, "uvw", kVelocityPdfReach,
                  {"pdfs/velocity/", {}, {}, {Abscissa::spectra_y, Abscissa::deviation}},
                  quantities);
  add_wall_shear_densities(averages, settings, quantities);
  if (const auto& rows = averages(Statistic::scalar_spectrograms); !rows.empty())
    add_scalar_spectrograms(rows, settings, averages.symmetry, quantities);
  if (averages.symmetry.folds) add_folded(settings, quantities);
  return quantities;
}

}  // namespace millrace::inline analysis
