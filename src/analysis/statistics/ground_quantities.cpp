#include "analysis/statistics/ground_quantities.hpp"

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

constexpr std::array kOfPressure{"moments/p_mean", "moments/pp", "skewness/p", "flatness/p",
                                 "moments/up",     "moments/vp", "moments/wp"};

// The velocity is 0 in the ground, so a mean over the fluid is that over the plane, over the
// fluid's share of it.
void add_fluid_averages(const Ground& ground, std::vector<Quantity>& quantities) {
  const auto column = [](const std::vector<double>& values) {
    return WallNormalColumn(values.data(), values.size());
  };
  const auto of_plane = [&](const char* name) {
    return column(find_quantity(quantities, name)->values);
  };
  const auto per_share = [&](int c) {
    WallNormalColumn share = column(ground.components.at(c).open_share);
    if (c == kV) {
      share[0] = share[1];
      share = means(appended(share, 1));
    }
    return WallNormalColumn(share.apply([](double open) { return open > 0 ? 1 / open : NAN; }));
  };
  const auto add = [&](const std::string& name, int power, const WallNormalColumn& values) {
    quantities.push_back({"fluid/" + name, {power, 0}, {std::begin(values), std::end(values)}});
  };
  const auto add_along = [&](int c, const WallNormalColumn& mean, const char* variance) {
    const WallNormalColumn per = per_share(c);
    add(std::string(variance, 1) + "_mean", 1, mean * per);
    // Seepage can leave a steady flow's variance just below zero.
    add(variance, 2,
        WallNormalColumn(per * (of_plane(variance) + mean * mean * (1.0 - per)))
            .apply([](double value) { return std::max(value, 0.0); }));
  };
  add("share", 0, column(ground.components[kU].open_share));
  add_along(kU, of_plane("u_mean"), "uu");
  add_along(kW, of_plane("moments/w_mean"), "ww");
  for (const char* name : {"vv", "uv"}) add(name, 2, of_plane(name) * per_share(kV));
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
    speeds.push_back({grid.y(j) - grid.y_faces.front() - relief.mean_height,
                      norm(averages.steady_velocity(j)) / friction});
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

void add_ground_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities) {
  const auto ground = ground_of(settings);
  if (!ground) return;
  for (Quantity& quantity : quantities)
    for (Index j = 0; j < ground->planes && std::ranges::count(kOfPressure, quantity.name) > 0; ++j)
      if (ground->components[kU].open_share[j] < 1) quantity.values[j] = NAN;
  add_fluid_averages(*ground, quantities);
  add_roughness(averages, settings, quantities);
}

}  // namespace millrace::inline analysis
