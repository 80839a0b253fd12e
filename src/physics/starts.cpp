#include "physics/starts.hpp"

#include <cmath>
#include <complex>
#include <numbers>

#include "base/bytes.hpp"
#include "base/dispatch.hpp"
#include "base/portable_math.hpp"
#include "case/drives.hpp"
#include "case/extremes.hpp"
#include "case/scales.hpp"
#include "case/walls/wall_facts.hpp"
#include "physics/eddies.hpp"
#include "physics/laminar_profile.hpp"
#include "physics/scalar_starts.hpp"

namespace millrace::inline physics {
namespace {

using Complex = std::complex<double>;

// Above it a parabola is far from the final state, and its breakdown is too violent for the grid.
constexpr double kHighestParabolicReynolds = 4000;
constexpr double kLeastTurbulentReTau = 50;
constexpr double kNoise = 0.01;

double parabola(double y) { return 1.5 * (1 - y * y); }

// Reichardt's law of the wall.
double law_of_the_wall(double y_plus) {
  return portable::log(1 + 0.41 * y_plus) / 0.41 +
         7.8 * (1 - portable::exp(-y_plus / 11) - y_plus / 11 * portable::exp(-y_plus / 3));
}

bool starts_developed(const Case& settings) {
  const FlowSettings& flow = settings.flow;
  return flow.viscosity > 0 && flow.expected_friction_velocity > 0 &&
         std::abs(stirring_speed(settings)) > kHighestParabolicReynolds * flow.viscosity;
}

// The burst of transition is followed by a lull, from which a stably stratified flow may never
// recover. So such a flow skips it. A grid that is too coarse for any eddy gets the rolls instead.
bool starts_with_eddies(const Case& settings) {
  const bool wanted = settings.initial.kind == StartKind::synthetic ||
                      (settings.flow.viscosity > 0 && starts_turbulent(settings) &&
                       work_against_buoyancy(settings) > 0);
  return wanted && resolves_eddies(settings);
}

// What stable stratification adds to the slope of the log law. A pressure gradient would take so
// long to build it that the eddies could starve. Strong stratification lowers its own flux.
double stratified_slope(const Case& settings) {
  const FlowSettings& flow = settings.flow;
  const double gradient = flow.geostrophic_wind ? 0 : flow.pressure_gradient.value_or(0);
  if (gradient == 0) return 0;
  const double friction = flow.expected_friction_velocity;
  const double slope = 8 * std::max(work_against_buoyancy(settings), 0.0) / (friction * friction);
  const double of_most = slope / (16 * friction);
  return std::copysign(slope / std::sqrt(1 + of_most * of_most), gradient);
}

Complex turn(double angle) { return {portable::cos(angle), portable::sin(angle)}; }

// One term of a stream function: Im(along_x[i] along_z[k] across[j]), on the cells' edges along x.
struct Wave {
  std::vector<Complex> along_x, along_z, across;
};

std::vector<Complex> harmonic(Index waves, Index cells, Range range) {
  std::vector<Complex> values;
  for (Index n = range.begin; n < range.end; ++n)
    values.emplace_back(portable::cos_pi(2 * waves * n, cells),
                        portable::sin_pi(2 * waves * n, cells));
  return values;
}

// The number of waves in `length` nearest to `wavenumber`, but few enough for the cells.
Index waves_near(double wavenumber, double length, Index most) {
  const auto waves = static_cast<Index>(std::round(wavenumber * length / (2 * std::numbers::pi)));
  return std::max<Index>(std::min(waves, most), 1);
}

// Adds psi = envelope(y) sum over m = 0..2, n = 1..3 of [sin(t + q) + y cos(t + 2q)] / (n b), with
// t = m a x + n b z and q = (3m + n + seed)^2: oblique rolls, which lift up streaks and break them.
template <class Envelope>
void add_rolls(const Grid& grid, const Box& box, double a, double b, Index seed,
               const Envelope& envelope, std::vector<Wave>& waves) {
  const Index in_x = waves_near(a, grid.lx, grid.nx / 12);
  const Index in_z = waves_near(b, grid.lz, grid.nz / 16);
  for (Index m = 0; m <= 2; ++m) {
    for (Index n = 1; n <= 3; ++n) {
      const double root = static_cast<double>(3 * m + n) + static_cast<double>(seed);
      const Complex even = turn(root * root);
      const Complex odd = turn(2 * root * root);
      const double wavenumber = 2 * std::numbers::pi * static_cast<double>(n * in_z) / grid.lz;
      Wave wave{harmonic(m * in_x, grid.nx, box.x),
                harmonic(n * in_z, grid.nz, {box.z.begin, box.z.end + 1})};
      for (Index j = box.y.begin; j <= box.y.end; ++j) {
        const double y = grid.y_faces[j];
        wave.across.push_back(envelope(y) / wavenumber * (even + Complex(0, y) * odd));
      }
      waves.push_back(std::move(wave));
    }
  }
}

std::vector<Wave> disturbance(const Case& settings, const Box& box) {
  const FlowSettings& flow = settings.flow;
  const Index seed = settings.initial.seed;
  const bool developed = starts_developed(settings);
  std::vector<Wave> waves;
  const double strength = (developed ? 0.04 : 0.1) * stirring_speed(settings);
  add_rolls(
      settings.grid, box, 1, 2, seed,
      [&](double y) { return strength * (1 - y * y) * (1 - y * y) * fade_at_lid(settings, y); },
      waves);
  if (!developed) return waves;

  // Rolls of the size that sustains turbulence at a wall, strongest 60 wall units from it.
  const double wall_unit = flow.viscosity / flow.expected_friction_velocity;
  const auto near_walls = [&](double y) {
    const double height = (1 - y * y) / (2 * 60 * wall_unit);
    return 0.7 * flow.expected_friction_velocity * height * height * portable::exp(2 - 2 * height) *
           fade_at_lid(settings, y);
  };
  add_rolls(settings.grid, box, 0.006 / wall_unit, 0.015 / wall_unit, seed + 9, near_walls, waves);
  return waves;
}

// v = d(psi)/dz and w = -d(psi)/dy, and noise in u to break the waves' symmetries.
template <class Real>
void disturb(const Case& settings, const VelocityOf<Real>& velocity) {
  const Grid& grid = settings.grid;
  const Box& box = velocity[kU].box;
  const std::vector<Wave> waves = disturbance(settings, box);
  for (Index j = box.y.begin; j < box.y.end; ++j) {
    const double amplitude = kNoise * stirring_speed(settings) * parabola(grid.y(j));
    for (Index k = box.z.begin; k < box.z.end; ++k) {
      Real* u = velocity[kU].line(j, k);
      Real* v = velocity[kV].line(j, k);
      Real* w = velocity[kW].line(j, k);
      for (const Wave& wave : waves) {
        const Complex* across = &wave.across[j - box.y.begin];
        const Complex* along_z = &wave.along_z[k - box.z.begin];
        const Complex for_v = across[0] * (along_z[1] - along_z[0]) / grid.dz();
        const Complex for_w = (across[0] - across[1]) * along_z[0] / grid.dy(j);
        for (Index i = 0; i < box.x.size(); ++i) {
          const Complex x = wave.along_x[i];
          v[i] += static_cast<Real>(for_v.real() * x.imag() + for_v.imag() * x.real());
          w[i] += static_cast<Real>(for_w.real() * x.imag() + for_w.imag() * x.real());
        }
      }
      for (Index i = 0; i < box.x.size(); ++i)
        u[i] += static_cast<Real>(
            amplitude *
            cell_noise(settings.initial.seed, (j * grid.nz + k) * grid.nx + box.x.begin + i));
    }
  }
}

// A drive that is too weak for turbulence at first, but not later, would leave nothing from which
// that could grow. Then the disturbance is the one for its strongest flow.
Case flow_to_disturb(const Case& settings) {
  constexpr double kLeastTurbulentReynolds = 300;
  if (starts_turbulent(settings)) return settings;
  const Case strongest = strongest_flow(settings);
  const double needed = std::max(2 * std::abs(stirring_speed(settings)),
                                 kLeastTurbulentReynolds * settings.flow.viscosity);
  return std::abs(stirring_speed(strongest)) > needed ? strongest : settings;
}

// The walls' own profile, which is straight or has their layers, and that of the flow between them.
std::vector<InPlane> profile_of(const Case& settings, bool developed) {
  const Grid& grid = settings.grid;
  const FlowSettings& flow = settings.flow;
  const bool laminar = settings.initial.kind == StartKind::laminar;
  std::vector<InPlane> profile(grid.ny());
  if (settings.initial.kind == StartKind::rest) return profile;
  const bool parabolic =
      flow.rotation[kV] == 0 && !has_level_drag(settings) && slip_under(settings, 1) == 0;
  if (flow.viscosity > 0 && !parabolic && (laminar || (flow.geostrophic_wind && !developed)))
    return laminar_profile(settings);

  const double top = grid.y_faces.back(), share = fluid_share(settings);
  const auto shape = [&](double y) {
    if (share < 1) y = std::max(top + (y - top) / share, -1.0);  // from the ground's mean height
    return developed ? law_of_the_wall(share * (1 - std::abs(y)) * flow.expected_friction_velocity /
                                       flow.viscosity)
                     : parabola(y);
  };
  double mean = 0;
  for (Index j = 0; j < grid.ny(); ++j) mean += shape(grid.y(j)) * grid.dy(j) / height_of(grid);
  InPlane walls = mean_wall_velocity(settings);
  if (const double slip = expected_slip(settings); slip != 0) walls[0] += slip;
  const InPlane sliding = sliding_velocity(settings);
  InPlane size{(flow.expected_bulk_velocity + first_pulse_of_bulk(settings) - walls[0]) / mean, 0};
  if (laminar && flow.pressure_gradient && flow.viscosity > 0)
    size[0] = share * share * share * *flow.pressure_gradient / (3 * flow.viscosity) / mean;
  if (const auto& wind = flow.geostrophic_wind)
    size = {((*wind)[0] - walls[0]) / shape(0), ((*wind)[1] - walls[1]) / shape(0)};
  const double slope = developed ? stratified_slope(settings) : 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    const double y = grid.y(j);
    const double slide = developed ? std::copysign(1 - shape(y) / shape(0), y) : y;
    for (const int n : {0, 1}) profile[j][n] = shape(y) * size[n] + (walls[n] + slide * sliding[n]);
    profile[j][0] += slope * (1 - std::abs(y));
  }
  return profile;
}

}  // namespace

std::vector<InPlane> start_profile(const Case& settings) {
  const bool laminar = settings.initial.kind == StartKind::laminar;
  return profile_of(settings,
                    starts_with_eddies(settings) || (!laminar && starts_developed(settings)));
}

// A start's parabola is not quite steady on the grid, and may be only the way to turbulence.
std::vector<InPlane> lasting_profile(const Case& settings) {
  if (settings.flow.viscosity == 0) return start_profile(settings);
  if (settings.initial.kind == StartKind::laminar) return laminar_profile(settings);
  return starts_turbulent(settings) ? profile_of(settings, true) : start_profile(settings);
}

double lasting_force(const Case& settings) {
  const FlowSettings& flow = settings.flow;
  if (!flow.bulk_velocity || flow.viscosity == 0) return flow.pressure_gradient.value_or(0);
  if (!starts_turbulent(settings)) return laminar_force(settings);
  const double friction = flow.expected_friction_velocity, through = through_flow(settings)[0];
  return through == 0 ? 0 : std::copysign(friction * friction, through);
}

bool starts_turbulent(const Case& settings) {
  const StartKind kind = settings.initial.kind;
  return kind != StartKind::rest && kind != StartKind::laminar &&
         settings.flow.expected_friction_velocity >= kLeastTurbulentReTau * settings.flow.viscosity;
}

double cell_noise(std::uint64_t seed, Index cell) {
  const std::uint64_t bits = checksum(bytes_of(std::span(&cell, 1)), seed);
  return static_cast<double>(bits >> 11) * 0x1p-52 - 1;
}

double fade_at_lid(const Case& settings, double y) {
  const double depth = std::min(-2 * y, 1.0);
  return settings.walls.open ? depth * (2 - depth) : 1;
}

template <class Real>
void fill_disturbance(const Case& settings, const VelocityOf<Real>& velocity) {
  const Case disturbed = flow_to_disturb(settings);
  if (starts_with_eddies(disturbed)) return fill_with_eddies<Real>(disturbed, velocity);
  const Box& box = velocity[kU].box;
  for (const BasicView<Real>& component : velocity)
    for (Index j = box.y.begin; j < box.y.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k)
        std::fill_n(component.line(j, k), box.x.size(), Real{0});
  const StartKind kind = settings.initial.kind;
  if (kind == StartKind::turbulent || kind == StartKind::synthetic)
    disturb<Real>(disturbed, velocity);
}
MILLRACE_IN_BOTH_PRECISIONS(fill_disturbance);

void fill_start(const Case& settings, const Velocity& velocity) {
  fill_disturbance<double>(settings, velocity);
  const std::vector<InPlane> profile = start_profile(settings);
  const Box& box = velocity[kU].box;
  for (const int c : {kU, kW})
    for (Index j = box.y.begin; j < box.y.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k)
        for (double& value : std::span(velocity[c].line(j, k), box.x.size()))
          value += profile[j][c / 2];
}

}  // namespace millrace::inline physics
