#include "analysis/statistics/ground_quantities.hpp"

#include <numeric>

#include "analysis/statistics/column.hpp"
#include "analysis/statistics/wall_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "case/ground.hpp"

namespace millrace::inline analysis {
namespace {

// A smooth wall's logarithmic law has this intercept, with kKarmanOfSurfaceLayer.
constexpr double kSmoothIntercept = 5.1;
// At a low Re_tau the flow is faster than the law, by the square of this over Re_tau. That is
// fitted to Moser, Kim and Mansour's channel at 180.
constexpr double kReTauOfExcess = 120;
// That law holds up to these shares of the fluid's half-height, and of a narrow box's width.
constexpr double kLawInDepth = 0.3;
constexpr double kLawInWidth = 0.4;
constexpr double kLeastHeightOfLaw = 30;  // in wall units

// The velocity is 0 in the ground, so a mean over the fluid is that over the plane, over the
// fluid's share of it.
void add_fluid_averages(const Averages& averages, std::vector<Quantity>& quantities) {
  const auto column = [](const std::vector<double>& values) {
    return WallNormalColumn(values.data(), values.size());
  };
  const auto of_plane = [&](const char* name) {
    return column(find_quantity(quantities, name)->values);
  };
  const WallNormalColumn share = column(averages.regime.fluid_shares);
  const WallNormalColumn per = share.apply([](double open) { return open > 0 ? 1 / open : NAN; });
  const auto add = [&](const std::string& name, int power, const WallNormalColumn& values) {
    quantities.push_back({"fluid/" + name, {power, 0}, {std::begin(values), std::end(values)}});
  };
  // Whichever mean the plane's variance is about, that of the fluid is about the same.
  const auto add_along = [&](Powers<> MomentSample::*of, const char* mean, const char* variance) {
    const WallNormalColumn square =
        column_of(records_in<MomentSample>(averages(Statistic::moments)),
                  [&](const MomentSample& at) { return (at.*of).second; });
    add(std::string(variance, 1) + "_mean", 1, of_plane(mean) * per);
    // Seepage can leave a steady flow's variance just below zero.
    add(variance, 2,
        WallNormalColumn(per * (of_plane(variance) + (square - of_plane(variance)) * (1.0 - per)))
            .apply([](double value) { return std::max(value, 0.0); }));
  };
  add("share", 0, share);
  add_along(&MomentSample::u, "u_mean", "uu");
  add_along(&MomentSample::w, "moments/w_mean", "ww");
  for (const char* name : {"vv", "uv"}) add(name, 2, of_plane(name) * per);
  if (find_quantity(quantities, "moments/speed") != nullptr)
    add("speed", 1, of_plane("moments/speed") * per);
}

// From the mean speed at the top of the logarithmic layer, if that is clear of the crests.
void add_roughness(const Averages& averages, const Case& settings,
                   std::vector<Quantity>& quantities) {
  const Grid& grid = settings.grid;
  const Relief& relief = relief_of(settings);
  const double friction =
      std::sqrt(size_of_stress(steady_stresses(averages, settings)[0], settings));
  const double height = std::min(kLawInDepth * fluid_share(settings), kLawInWidth * grid.lz);
  const double in_wall_units = height * friction / settings.flow.viscosity;
  std::vector<Polyline::Point> speeds;
  speeds.reserve(grid.ny());
  for (Index j = 0; j < grid.ny(); ++j)
    speeds.push_back(
        {grid.y(j) - level_of_ground(settings), norm(averages.steady_velocity(j)) / friction});
  const bool has_law =
      in_wall_units >= kLeastHeightOfLaw && height > relief.crest - relief.mean_height;
  const double speed = has_law ? Polyline::through(std::move(speeds)).at(height) : NAN;
  const auto add = [&](const std::string& name, Dimension dimension, double value) {
    quantities.push_back({"walls/" + name, dimension, {value, NAN}, {Abscissa::boundary_y}});
  };
  const double excess =
      kReTauOfExcess * settings.flow.viscosity / (friction * fluid_share(settings));
  add("roughness_function", {},
      std::log(in_wall_units) / kKarmanOfSurfaceLayer + kSmoothIntercept + excess * excess - speed);
  add("roughness_length", {0, 1}, height * std::exp(-kKarmanOfSurfaceLayer * speed));
}

}  // namespace

// The count of the points that are not solid would make a cube one cell too long.
std::vector<double> fluid_shares_of(const Case& settings) {
  constexpr double kPlaces = 1 << 20;
  const auto ground = ground_of(settings);
  if (!ground) return {};
  const Grid& grid = settings.grid;
  const Relief& relief = relief_of(settings);
  const std::vector<double> heights = coordinate_of(Abscissa::y, settings).values;
  std::vector<double> shares(grid.ny() + 1);  // at first, of the area whose fluid begins there
  const auto add = [&](double height, double area) {
    shares[std::ranges::upper_bound(heights, grid.y_faces.front() + height) - heights.begin()] +=
        area;
  };
  if (relief.has_cubes()) {
    const auto cover = [&](double spacing) {
      return spacing > 0 ? std::min(relief.crest / spacing, 1.0) : 1;
    };
    const double covered = cover(relief.spacing[0]) * cover(relief.spacing[1]);
    add(relief.crest, covered);
    add(0, 1 - covered);
  } else {
    const Box period = relief.period(grid);
    const double in_cell = std::ceil(std::sqrt(kPlaces / static_cast<double>(period.size()))) + 1;
    const auto place = [&](Index n) { return (static_cast<double>(n) + 0.5) / in_cell; };
    for (Index k = 0; place(k) < static_cast<double>(period.z.end); ++k)
      for (Index i = 0; place(i) < static_cast<double>(period.x.end); ++i)
        add(relief.height_at(grid, place(i) * grid.dx(), place(k) * grid.dz()), 1);
  }
  std::partial_sum(shares.begin(), shares.end(), shares.begin());
  const double all = shares.back();
  shares.pop_back();
  for (Index j = 0; j < grid.ny(); ++j)
    shares[j] = ground->components[kU].open_share[j] > 0 ? shares[j] / all : 0;
  return shares;
}

void blank_ratios_in_ground(const Case& settings, std::span<Quantity> quantities) {
  const auto ground = ground_of(settings);
  if (!ground) return;
  for (Quantity& quantity : quantities) {
    const Abscissa first = quantity.abscissae.front();
    if (quantity.dimension.velocity != 0 || quantity.dimension.scalar != 0 ||
        (first != Abscissa::y && first != Abscissa::spectra_y))
      continue;
    const std::vector<double> heights = coordinate_of(first, settings).values;
    const std::size_t width = quantity.values.size() / heights.size();
    for (std::size_t n = 0; n < heights.size(); ++n)
      if (ground->components[kU].open_share[cell_at_height(settings.grid, heights[n])] == 0)
        std::ranges::fill(std::span(quantity.values).subspan(n * width, width), NAN);
  }
}

void add_ground_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities) {
  if (!relief_of(settings).exists()) return;
  blank_ratios_in_ground(settings, quantities);
  add_fluid_averages(averages, quantities);
  add_roughness(averages, settings, quantities);
}

}  // namespace millrace::inline analysis
