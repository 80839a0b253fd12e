// What the budgets of the stresses and of the scalars share.
#pragma once

#include <functional>

#include "analysis/statistics/column.hpp"
#include "analysis/statistics/profiles.hpp"
#include "physics/walls.hpp"

namespace millrace::inline analysis {

enum BudgetTerm {
  kProduction,
  kDissipation,  // with its sign
  kPressureStrain,
  kPressureDiffusion,
  kTurbulentDiffusion,
  kViscousDiffusion,
  kTerms
};
inline constexpr std::array<const char*, kTerms> kTermNames{
    "production",         "dissipation",         "pressure_strain",
    "pressure_diffusion", "turbulent_diffusion", "viscous_diffusion"};
using Budget = std::array<WallNormalColumn, kTerms>;

// A budget as it is reported: its terms, and then those of the body forces.
using NamedTerms = std::vector<std::pair<std::string, WallNormalColumn>>;

inline NamedTerms named(const Budget& budget) {
  NamedTerms terms;
  for (int term = 0; term < kTerms; ++term) terms.emplace_back(kTermNames[term], budget[term]);
  return terms;
}

inline void add_budget(NamedTerms terms, const Quantity& kind, std::vector<Quantity>& quantities) {
  WallNormalColumn residual(0.0, terms.front().second.size());
  for (const auto& [name, values] : terms) residual += values;
  terms.emplace_back("residual", residual);
  for (const auto& [name, values] : terms) {
    Quantity& term = quantities.emplace_back(kind);
    term.name += name;
    term.values.assign(std::begin(values), std::end(values));
  }
}

inline std::array<double, 2> mirrors_of(const Walls& walls, Index field) {
  return {walls[0].ghost(field).mirror, walls[1].ghost(field).mirror};
}

// Of u, w or a scalar, about the plane's mean.
struct Tangential {
  WallNormalColumn square, flux_of_square;     // at the centres; on the faces
  WallNormalColumn along_x, along_y, along_z;  // mean squared derivatives; that in y on the faces
  WallNormalColumn slope_of_square;            // on the faces
};

// A quantity on the faces, given for each plane's lower face. It vanishes at the upper wall.
inline WallNormalColumn on_faces(const WallNormalColumn& lower) { return appended(lower, 0); }

// The mean of what the planes on either side give for each face.
inline WallNormalColumn from_both_sides(const WallNormalColumn& lower,
                                        const WallNormalColumn& upper) {
  return zero_at_walls((appended(lower, 0) + prepended(0, upper)) / 2.0);
}

// `sums` has the squared differences. Beyond each wall, the fluctuation is its mirror times its
// image. `waves` has the fluctuations of any walls that have some.
inline Tangential with_slopes(Tangential sums, const Spacings& d, std::array<double, 2> mirrors,
                              std::span<const WallWaveSums<>> waves = {}) {
  const std::size_t ny = d.dy.size();
  const auto [below, above] = mirrors;
  WallNormalColumn across = appended(sums.along_y, (1 - above) * (1 - above) * sums.square[ny - 1]);
  WallNormalColumn slope = d.slope_on_faces(sums.square, below * below, above * above);
  for (std::size_t side = 0; side < waves.size(); ++side) {
    const auto [square, product] = waves[side];
    slope[side * ny] = (side == 0 ? -4 : 4) * (square - product) / d.gap[side * ny];
    if (side == 1) across[ny] += 4 * (square - 2 * product);
  }
  const WallNormalColumn along_y = across / (d.gap * d.gap);
  // So far the slope is that midway between two centres, and not on the face between them.
  slope -= differences(mirrored(d.dy)) / 2.0 * along_y;
  return {sums.square, on_faces(sums.flux_of_square), sums.along_x / (d.dx * d.dx),
          along_y,     sums.along_z / (d.dz * d.dz),  slope};
}

inline Budget variance_budget(const Tangential& a, const Spacings& d, double diffusivity,
                              const WallNormalColumn& production, const WallNormalColumn& strain) {
  Budget budget;
  budget[kProduction] = production;
  budget[kDissipation] = -2 * diffusivity * (a.along_x + a.along_z + means(a.along_y));
  budget[kPressureStrain] = 2.0 * strain;
  budget[kPressureDiffusion] = WallNormalColumn(0.0, d.dy.size());
  budget[kTurbulentDiffusion] = -d.slope_at_centres(a.flux_of_square);
  budget[kViscousDiffusion] = diffusivity * d.slope_at_centres(a.slope_of_square);
  return budget;
}

inline WallNormalColumn at_centres(const WallNormalColumn& faces) {
  return means(zero_at_walls(faces));
}

// Calls add(name, of) for each force that acts, where of(member) is one of its sums at each height.
void for_each_force(const Averages& averages, const Case& settings, const auto& add) {
  const std::vector<std::string_view> names = terms::budget_names(settings);
  for (Index place = 0; place < std::ssize(names); ++place)
    if (!names[place].empty())
      add(names[place], [&](const auto& value) {
        return column_of(records_in<ForceSums<>>(averages(Statistic::forces)),
                         {place, forces_in_row(settings)}, std::cref(value));
      });
}

}  // namespace millrace::inline analysis
