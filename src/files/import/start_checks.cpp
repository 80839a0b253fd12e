#include "files/import/start_checks.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "case/drives.hpp"
#include "case/pulsed_bulk.hpp"
#include "case/scales.hpp"
#include "case/terms/traits.hpp"

namespace millrace::inline files {
namespace {

// In bulk velocities. A laminar flow's greatest speed is 1.5.
constexpr double kHighestSpeed = 5;
// As a root mean square; where it is largest, such a change is as much as the bulk velocity.
constexpr double kLargestProjection = 0.5;
constexpr double kAtRest = 0.02;
// From the first cell to the second, over the first's slip. A log law has this at 1,000 wall units.
constexpr double kLeastRise = 0.12;

double swing_of(const Case& settings) {
  return std::abs(settings.walls.oscillation.value_or(Oscillation{}).amplitude);
}

// The greatest mean flow that convection may make by itself, in any direction.
double wind_of_convection(const Case& settings) { return convective_speed(settings) / 2; }

// Likewise for a pulsating gradient. The friction that limits its swing is only roughly known.
double reach_of_pulsation(const Case& settings) {
  return drives_of(settings).pulsation ? 2 * std::abs(swing_of_bulk(settings, 0)[0]) : 0;
}

// The ratios of the field's bulk velocity to the case's that pass for the same units. An imposed
// flow rate makes up the difference in one step, but a pressure gradient may rightly have far to
// go.
bool has_right_units(double ratio, const Case& settings) {
  const FlowSettings& flow = settings.flow;
  if (flow.bulk_velocity) return ratio > 0.3 && ratio < 1.95;
  if (settings.initial.scale || flow.viscosity == 0 || std::abs(ratio) < kAtRest) return true;
  if (std::abs(ratio * flow.expected_bulk_velocity) <
      wind_of_convection(settings) + reach_of_pulsation(settings))
    return true;
  const double laminar = flow.pressure_gradient.value_or(0) / (3 * flow.viscosity);
  return ratio > 0.2 && ratio < std::max(3.0, 2 * laminar / flow.expected_bulk_velocity);
}

bool has_walls_at_rest(const Case& settings) {
  return settings.walls.bottom_velocity == InPlane{} && settings.walls.top_velocity == InPlane{};
}

// Sliding walls or a turning wind may leave any bulk velocity, unless the case imposes one.
bool bulk_tells_units(const Case& settings) {
  return has_walls_at_rest(settings) &&
         (settings.flow.bulk_velocity || settings.flow.rotation[1] == 0);
}

void require_two_walls(const std::vector<double>& mean_u, double rest) {
  const auto [lowest, highest] = std::ranges::minmax(mean_u);
  const double difference = std::abs(mean_u.back() - mean_u.front());
  if (difference > std::max({0.6 * (highest - lowest), 0.3 * std::max(highest, -lowest), rest}))
    fail(
        "the mean of u is {:.3g} in the lowest cells and {:.3g} in the highest, so it is a half "
        "channel, or has a moving wall, or is incomplete. This case has two walls at rest",
        mean_u.front(), mean_u.back());
}

bool has_slow_u_at_the_top(const Survey& survey, const Case& settings) {
  const double expected = settings.flow.expected_bulk_velocity;
  return expected != 0 && bulk_tells_units(settings) &&
         settings.initial.scale.value_or(1) * std::abs(survey.bulk_velocity) >=
             0.2 * std::abs(expected) &&
         survey.mean_u.back() / survey.bulk_velocity < 0.5;
}

// Rotation about y turns the flow along z, and leaves u to the layer at each wall. Only a mean flow
// that is well under way, and far stronger than its eddies and its wall, must be fast at its lid.
bool is_slow_at_the_top(const Survey& survey, const Case& settings) {
  const double driven = norm(through_flow(settings));
  const double swing = swing_of(settings);
  double fastest = 0;
  for (std::size_t j = 0; j < survey.mean_u.size(); ++j)
    fastest = std::max(fastest, std::hypot(survey.mean_u[j], survey.mean_w[j]));
  return driven > 0 && has_walls_at_rest(settings) && fastest > 0.8 * survey.rms_speed &&
         settings.initial.scale.value_or(1) * fastest > std::max(0.5 * driven, 2 * swing) &&
         std::hypot(survey.mean_u.back(), survey.mean_w.back()) < 0.4 * fastest;
}

// Towards a lid the mean flow's rise from cell to cell falls to nothing, by half at the last face.
// Towards a wall, however it moves, it falls only as the cells shrink, as it does at the bottom.
bool levels_off_at_the_top(const Survey& survey) {
  const auto rise = [&](std::size_t j) {
    return std::hypot(survey.mean_u[j] - survey.mean_u[j - 1],
                      survey.mean_w[j] - survey.mean_w[j - 1]);
  };
  const std::size_t top = survey.mean_u.size() - 1;
  return top >= 4 && rise(top) <= std::min(0.6, 0.8 * rise(1) / rise(2)) * rise(top - 1);
}

// A component in other units, or with the other sign, still has the shape that would balance the
// other two. Noise has not. A hand-made wave may come near it by chance, so a field in which the
// other two have one shape must fit exactly, and one without v is never refused.
void require_same_units(const Survey& survey) {
  constexpr double kLeastFit = 0.5, kExactFit = 0.99, kLargestRatio = 1.8, kNegligible = 0.04;
  const auto& terms = survey.divergence_terms;
  double divergence = 0;
  for (const auto& row : terms) divergence += row[0] + row[1] + row[2];
  const double total = terms[0][0] + terms[1][1] + terms[2][2];
  if (terms[1][1] == 0 || divergence < kNegligible * total ||
      survey.projection_change < 1e-6 * survey.rms_speed)
    return;
  // Where several fit, the largest is blamed.
  std::array order{0, 1, 2};
  std::ranges::sort(order, std::greater(), [&](int own) { return terms[own][own]; });
  double best = 0, factor = 1;
  char name = 0;
  for (const int own : order) {
    const int a = (own + 1) % 3, b = (own + 2) % 3;
    const double rest = terms[a][a] + 2 * terms[a][b] + terms[b][b];
    const double balance = -terms[own][a] - terms[own][b];
    const double fit = balance * balance / (terms[own][own] * rest);
    const bool is_rich = terms[a][b] * terms[a][b] < kLeastFit * terms[a][a] * terms[b][b];
    const double needed = std::copysign(std::sqrt(rest / terms[own][own]), balance);
    if (!(fit > std::max(best + 1e-6, is_rich ? kLeastFit : kExactFit))) continue;
    best = fit;
    factor = needed;
    name = "uvw"[own];
  }
  if (factor < 1 / kLargestRatio || factor > kLargestRatio)
    fail(
        "it would be nearly free of divergence if {} were multiplied by {:.3g}. Check that u, v "
        "and w have the same units and the signs of their axes, and that the box has the right "
        "size",
        name, factor);
}

[[noreturn]] void refuse_unless_meant(const std::string& cause, const Case& settings) {
  fail("{}{}", cause, settings.flow.bulk_velocity ? "" : "; if it is meant, set initial.scale = 1");
}

// Over the channel's height, of a function of the plane.
double height_mean(const Grid& grid, const auto& value) {
  double sum = 0;
  for (Index j = 0; j < grid.ny(); ++j) sum += value(j) * grid.dy(j);
  return sum / height_of(grid);
}

// From rest a flow swings round its wind, but never gets further from it than it began.
void require_flow_with_wind(const Survey& survey, const Grid& grid, const Case& settings) {
  const double scale = settings.initial.scale.value_or(1);
  const InPlane wind = through_flow(settings);
  const InPlane bulk{scale * survey.bulk_velocity,
                     scale * height_mean(grid, [&](Index j) { return survey.mean_w[j]; })};
  const InPlane past = less(bulk, mean_wall_velocity(settings));
  if (std::min(norm(past), norm(bulk)) > norm(wind) / 2 + wind_of_convection(settings) &&
      dot(past, wind) < 0.2 * norm(past) * norm(wind))
    refuse_unless_meant(
        fmt::format("its mean flow is (u, w) = ({:.3g}, {:.3g}), which runs across or against this "
                    "case's wind of ({:g}, {:g}). Check its axes",
                    bulk[0], bulk[1], (*settings.flow.geostrophic_wind)[0],
                    (*settings.flow.geostrophic_wind)[1]),
        settings);
}

// A flow through the channel, however strong, moves the cells beside two smooth walls nearly alike.
void require_sliding_of_walls(const Survey& survey, const Case& settings) {
  if (settings.walls.open || terms::traits_of(settings).pulls_wall) return;
  const InPlane walls = sliding_velocity(settings);
  const double half = settings.initial.scale.value_or(1) / 2;
  const InPlane cells{half * (survey.mean_u.back() - survey.mean_u.front()),
                      half * (survey.mean_w.back() - survey.mean_w.front())};
  if (dot(cells, walls) < -0.15 * dot(walls, walls) &&
      norm(cells) >
          0.1 * half * survey.rms_speed + wind_of_convection(settings) + swing_of(settings))
    fail(
        "its walls slid past each other the other way from this case's. Exchange "
        "walls.bottom_velocity and walls.top_velocity; if it is meant, set initial.scale = 1");
}

// A bulk velocity near 0 lets a field pass for one at rest. So would that of a flow in far smaller
// units, or of eddies without their mean flow. `mean_flow` is the profile's root mean square.
void require_true_rest(const Survey& survey, double mean_flow, const Case& settings) {
  const double expected = std::abs(settings.flow.expected_bulk_velocity), rest = kAtRest * expected;
  if (settings.flow.bulk_velocity || settings.initial.scale || !bulk_tells_units(settings) ||
      is_buoyant(settings) || settings.walls.oscillation || std::abs(survey.bulk_velocity) >= rest)
    return;
  const bool has_profile = mean_flow > survey.rms_speed / 2;
  if (has_profile && mean_flow <= rest)
    refuse_unless_meant(
        fmt::format("it is not at rest, but its mean flow is only {:.3g}, and the case's is about "
                    "{:.4g}. If it is in other units, set initial.scale = {:.4g}",
                    mean_flow, expected, expected / mean_flow),
        settings);
  const bool is_noise = survey.projection_change > 0.1 * survey.rms_speed;
  if (!has_profile && !is_noise && survey.rms_speed > rest)
    refuse_unless_meant(fmt::format("it has eddies of {:.3g} in the root mean square, but hardly "
                                    "a mean flow. A start needs that too",
                                    survey.rms_speed),
                        settings);
}

}  // namespace

void require_right_units(double bulk_velocity, const Case& settings, double factor) {
  const double expected = settings.flow.expected_bulk_velocity;
  const double scaled = bulk_velocity * settings.initial.scale.value_or(1);
  if (expected == 0 || !(settings.flow.bulk_velocity || bulk_tells_units(settings))) return;
  // The field may be from before the walls began to slide, and so be off by as much as their speed.
  const double by_walls = std::max(std::abs(settings.walls.bottom_velocity[0]),
                                   std::abs(settings.walls.top_velocity[0]));
  const double nearest = std::clamp(expected, scaled - by_walls, scaled + by_walls);
  if (has_right_units(nearest / expected, settings)) return;
  const std::string remedy =
      std::abs(bulk_velocity) < 1e-3 * std::abs(expected)
          ? "A start needs the mean flow too, in the walls' frame"
      : bulk_velocity * expected < 0
          ? "It runs against the drive, or is in another frame"
          : fmt::format("If it is in other units, such as wall units, set initial.scale = {:.4g}",
                        factor * expected / bulk_velocity);
  refuse_unless_meant(fmt::format("its bulk velocity is {:.4g}{}, but the case's is {}{:.4g}. {}",
                                  scaled, settings.initial.scale ? " after initial.scale" : "",
                                  settings.flow.bulk_velocity ? "" : "about ", expected, remedy),
                      settings);
}

// A flow across the drive has no bulk velocity along it, and nor has one in a frame that moves with
// it. Neither is a fluid at rest.
void require_flow_along_drive(const Survey& survey, const Grid& grid, const Case& settings) {
  const auto& rotation = settings.flow.rotation;
  if (settings.initial.scale == 1.0) return;
  require_sliding_of_walls(survey, settings);
  if (settings.flow.geostrophic_wind) require_flow_with_wind(survey, grid, settings);
  if (rotation[0] != 0 || rotation[1] != 0) return;
  const double scale = settings.initial.scale.value_or(1);
  InPlane found{}, driven{};
  for (const int n : {0, 1}) {
    const std::vector<double>& mean = n == 0 ? survey.mean_u : survey.mean_w;
    const auto past = [&](double velocity) {
      return std::sqrt(
          height_mean(grid, [&](Index j) { return std::pow(scale * mean[j] - velocity, 2); }));
    };
    // The fluid may be carried along by its walls, or have yet to be.
    found[n] = std::min(past(mean_wall_velocity(settings)[n]), past(0));
    driven[n] = std::abs(through_flow(settings)[n]) + std::abs(sliding_velocity(settings)[n]);
  }
  require_true_rest(survey, norm(found), settings);
  const bool is_at_rest = norm(found) <= kAtRest * usual_speed(settings);
  if (is_at_rest || driven == InPlane{} || norm(found) < scale * survey.rms_speed / 2) return;
  const int along = driven[0] >= driven[1] ? 0 : 1, across = 1 - along;
  const double swing = across == 1 ? swing_of(settings) : 0;
  if (found[across] >
      std::max(found[along], 2 * driven[across] + swing + wind_of_convection(settings)))
    refuse_unless_meant(
        fmt::format("its mean flow is along {}, at {:.3g} in the root mean square, and this case "
                    "is driven along {}. Exchange its axes x and z, and u and w",
                    "xz"[across], found[across], "xz"[along]),
        settings);
  if (!settings.flow.bulk_velocity && bulk_tells_units(settings) &&
      std::abs(scale * survey.bulk_velocity) < found[0] / 2 && found[0] > found[1] &&
      !is_buoyant(settings))
    fail(
        "the mean of u is {:.3g} in its lowest cells but its bulk velocity is {:.3g}, so it may be "
        "in a moving frame. Set initial.wall_velocity to the walls' u in the file; if it is "
        "meant, set initial.scale = 1",
        scale * survey.mean_u.front(), scale * survey.bulk_velocity);
}

void require_fit_to_walls_and_wind(const Survey& survey, const Case& settings) {
  const FlowSettings& flow = settings.flow;
  const double scale = settings.initial.scale.value_or(1);
  if (const double sliding = sliding_velocity(settings)[0];
      sliding != 0 && !settings.initial.wall_velocity) {
    const double below = scale * survey.mean_u.front() - settings.walls.bottom_velocity[0];
    const double above = scale * survey.mean_u.back() - settings.walls.top_velocity[0];
    // On coarse cells, a flow through the channel carries both along too.
    const std::vector<double>& u = survey.mean_u;
    const double rise = scale * (u[1] - u.front() + u[u.size() - 2] - u.back()),
                 sum = below + above;
    const bool is_carried = sum * through_flow(settings)[0] > 0 && rise / sum > kLeastRise;
    if (!is_carried && std::abs(below - above) < 0.6 * std::abs(sliding) &&
        std::abs(below + above) > 0.6 * std::abs(sliding))
      fail(
          "the mean of u is {:.3g} beside the lower wall and {:.3g} beside the upper, which move "
          "at {:g} and {:g}, so it is in another frame; subtract {:.3g} from u, or set "
          "initial.wall_velocity",
          scale * survey.mean_u.front(), scale * survey.mean_u.back(),
          settings.walls.bottom_velocity[0], settings.walls.top_velocity[0],
          (below + above) / 2 / scale);
  }
  const double expected = usual_speed(settings);
  if (settings.initial.scale || bulk_tells_units(settings) || expected == 0) return;
  const double ratio = survey.rms_speed / expected;
  // A pressure gradient may rightly have far to go, and only its own flow must be there.
  const double gradient = flow.geostrophic_wind ? 0 : std::abs(flow.pressure_gradient.value_or(0));
  const double laminar = gradient == 0 ? 0 : gradient / (3 * flow.viscosity);
  const double least = 0.15 * (gradient == 0 ? usual_speed(steady_at(settings, 0))
                                             : std::abs(through_flow(settings)[0]));
  if (ratio > std::max(kHighestSpeed, 2 * laminar / expected) ||
      (ratio > kAtRest && survey.rms_speed < least))
    fail(
        "its speed is {:.3g} in the root mean square, but what drives this case has a speed of "
        "{:.3g}. If it is in other units, set initial.scale; if it is meant, set initial.scale = 1",
        survey.rms_speed, expected);
}

void require_staggering(const Survey& survey, bool states_centres) {
  constexpr double kRounding = 1e-5;
  if (survey.is_at_centres ||
      (states_centres && survey.projection_change > kRounding * survey.rms_speed))
    fail(
        "its {} u and w at the cells' centres, and millrace has them on the lower faces. "
        "Interpolate u to x_face = x - dx/2, and w to z_face = z - dz/2",
        states_centres ? "coordinates put" : "divergence is far less with");
}

void require_lid(const Survey& survey, const Case& settings) {
  const bool has_wall = settings.flow.rotation[1] == 0 ? has_slow_u_at_the_top(survey, settings)
                                                       : (has_slow_u_at_the_top(survey, settings) ||
                                                          is_slow_at_the_top(survey, settings)) &&
                                                             !levels_off_at_the_top(survey);
  if (has_wall)
    fail(
        "the mean of u is only {:.3g} in the highest cells, so it has a wall there, and this case "
        "has a free-slip lid. To start from the lower half of a closed channel, give its y_face",
        survey.mean_u.back());
}

void require_plausible(const Survey& survey, const Case& settings, double factor) {
  if (survey.is_transposed)
    fail(
        "it is free of divergence only with x and z exchanged, so its axes are (ny, nx, nz); store "
        "it as (ny, nz, nx), or name its dimensions x, y and z");
  if (survey.on_upper_faces != nullptr)
    fail(
        "it is free of divergence only with {} on the cells' upper faces, and millrace has the "
        "velocity on the lower ones; roll u by one cell along x, or w along z",
        survey.on_upper_faces);
  const double scale = settings.initial.scale.value_or(1);
  const double expected = has_walls_at_rest(settings) && !settings.flow.geostrophic_wind
                              ? std::abs(settings.flow.expected_bulk_velocity)
                              : usual_speed(settings);
  if (settings.flow.bulk_velocity == 0.0 && std::abs(survey.bulk_velocity) > survey.rms_u / 2)
    fail("its bulk velocity is {:.4g}, but the case's is 0", scale * survey.bulk_velocity);
  // Without a mean flow there is nothing else to measure a field against.
  if (expected == 0) return require_same_units(survey);
  const double bulk = std::max(expected, scale * std::abs(survey.bulk_velocity));

  if (const auto& [name, j, k, i, value] = survey.spike;
      scale * std::abs(value) > kHighestSpeed * bulk)
    fail(
        "{}[{}, {}, {}] is {:g}, which is {:.3g} times the bulk velocity and unlike its "
        "neighbours. "
        "It may stand for a missing value",
        name, j, k, i, value, scale * std::abs(value) / bulk);
  const auto planes = static_cast<double>(survey.mean_u.size());
  if (survey.empty_share * planes > 1.5 &&
      scale * std::abs(survey.bulk_velocity) > kAtRest * expected)
    fail(
        "u is exactly 0 in {:.0f}% of the channel; its writer may have stopped early. If that is "
        "meant, set initial.exact_zeros = true",
        100 * survey.empty_share);
  if (settings.flow.viscosity > 0 && has_walls_at_rest(settings) && !settings.walls.open &&
      !terms::traits_of(settings).pulls_wall)
    require_two_walls(survey.mean_u, kAtRest * expected / scale);
  require_right_units(survey.bulk_velocity, settings, factor);
  require_same_units(survey);
  if (scale * survey.projection_change > kLargestProjection * bulk)
    fail(
        "it is far from free of divergence: the projection would change it by {:.2g} times the "
        "bulk "
        "velocity, in the root mean square. Check that v is across the channel, and that u, v and "
        "w "
        "have the same units",
        scale * survey.projection_change / bulk);
}

}  // namespace millrace::inline files
