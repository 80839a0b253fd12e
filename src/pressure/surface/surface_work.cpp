// Sizes and routes come from the solver's own code. The times were fitted with pressure_benchmark.
// Eigenvalues take too long to find, so mode k is given the wavenumber k pi / 2.
#include "pressure/surface/surface_work.hpp"

#include <cmath>
#include <numbers>

#include "base/dispatch.hpp"
#include "pressure/surface/axis.hpp"
#include "pressure/surface/ring_route.hpp"
#include "pressure/surface/sign_quadrature.hpp"
#include "pressure/surface/tolerance.hpp"

namespace millrace::inline pressure {
namespace {

using std::numbers::pi;

// For each value of the spectrum.
constexpr double kSolveSeconds = 2.8e-9;
constexpr double kTraceSeconds = 0.9e-9;
// For each multiplication by an eigenvector's entry, each pair of a corner term and a wavenumber,
// each channel of a ring, and each amplitude that is sent.
constexpr double kModeSeconds = 0.021e-9;
constexpr double kCornerSeconds = 0.9e-9;
constexpr double kChannelSeconds = 8e-9;
constexpr double kAmplitudeSeconds = 8e-9;

constexpr double kHeldChannelBytes = 100;  // its factors, amplitudes and messages

struct Direction {
  Index blocks;
  double spacing;
  Closure closure;
  Tolerance tolerance;

  Direction(Index cells, Index count, double cell_size, const Tolerance& allowed)
      : blocks(count),
        spacing(cell_size),
        closure(closure_of(ceil_div(cells, count), count)),
        tolerance(allowed) {}
};

double corner_terms_of(Index ny, double finest, int bits) {
  const double highest = 4 / (finest * finest);
  double terms = 0;
  for (Index first = 0; first < ny;) {
    const Index end = std::min(ny, first + 1 + first / 2);
    const double lowest = std::pow(pi / 4 * std::max<Index>(first + end - 1, 1), 2) / 2;
    terms += (end - first) * sign_quadrature_size(lowest, highest + lowest, bits);
    first = end;
  }
  return terms;
}

// The channels that arrive above round-off across this many whole blocks.
double channels_across(Index blocks, const Direction& own, const Direction& other, double ny,
                       double terms) {
  const double wavenumbers = other.closure.wavenumbers();
  if (blocks == 0) return ny * wavenumbers + 2 * terms;
  const double per_cell =
      -std::log(own.tolerance.reach) / static_cast<double>(blocks * own.closure.cells);
  const double fastest = 2 * std::sinh(per_cell / 2) / own.spacing;
  const double modes = 2 * fastest / pi + 0.5;
  const double along_face = fastest * other.spacing * other.closure.period / (2 * pi);
  const double far_terms_of_a_mode = 0.22 * own.tolerance.quadrature_bits;
  return std::min(pi / 4 * modes, ny) * std::min(along_face, wavenumbers) +
         2 * std::min(far_terms_of_a_mode * (std::numbers::sqrt2 * modes + 1), terms) + own.blocks;
}

// By symmetry, twice those that go forwards.
double amplitudes_sent(const Direction& own, const Direction& other, double ny, double terms) {
  const auto at = [&](Index distance) {
    return channels_across(distance - 1, own, other, ny, terms);
  };
  const RingRoute route(own.blocks);
  double sent = 0;
  for (Index distance = 1; distance <= route.near(); ++distance)
    sent += at(distance) + (2 * distance < own.blocks
                                ? at(route.runs() > 0 ? route.near() + 1 : own.blocks - distance)
                                : 0);
  for (Index run = 0; run < route.runs(); ++run) sent += at(route.run(run).begin);
  return 2 * sent;
}

}  // namespace

template <class Real>
PressureWork surface_work(const Grid& grid, const Layout& layout) {
  const Direction x(grid.nx, layout.in_x(), grid.dx(), kTolerance<Real>),
      z(grid.nz, layout.in_z(), grid.dz(), kTolerance<Real>);
  const PlaneShape<Real> shape{x.closure, z.closure};
  const double ny = grid.ny(), values = ny * shape.quad_at(0, shape.z_groups());
  constexpr double kWidth = sizeof(Real) / 8.0;  // times are for double
  const double amplitude_bytes = -std::log2(kTolerance<Real>.step) / 4;
  PressureWork work;
  work.arithmetic_seconds = kWidth * values *
                            (kSolveSeconds + extra_transform_seconds(shape.x.period) +
                             extra_transform_seconds(shape.z.period));
  work.memory_bytes =
      sizeof(Real) * (ny * shape.plane_stride() + stack_scratch_size<Real>(grid.ny()));
  if (shape.x.is_periodic() && shape.z.is_periodic()) return work;

  // The walls may differ even where the grid is symmetric, but that seldom decides a layout.
  const double matrix = ny * ny / (grid.dy(0) == grid.dy(grid.ny() - 1) ? 2 : 1);
  const bool corners = !shape.x.is_periodic() && !shape.z.is_periodic();
  const double terms = corners ? corner_terms_of(grid.ny(), std::min(x.spacing, z.spacing),
                                                 kTolerance<Real>.quadrature_bits)
                               : 0;
  work.arithmetic_seconds += kWidth * values * kTraceSeconds;
  work.memory_bytes += sizeof(Real) * matrix;
  for (const auto& [own, other] : {std::pair{x, z}, {z, x}}) {
    if (own.closure.is_periodic()) continue;
    const double face_values = other.closure.groups() * kQuad;  // in each plane
    const double channels = channels_across(0, own, other, ny, terms);
    const double sent = amplitudes_sent(own, other, ny, terms);
    const RingRoute route(own.blocks);
    work.arithmetic_seconds += 2 * kWidth * face_values * matrix * kModeSeconds +
                               terms * face_values / 4 * kCornerSeconds +
                               channels * kChannelSeconds + sent * kAmplitudeSeconds;
    work.bytes += sent * amplitude_bytes;
    work.messages += route.messages();
    work.exchanges += (own.blocks > 1 ? 1 : 0) + (route.runs() > 0 ? 1 : 0);
    // In float the faces have a copy in double. The jumps take up to as much as the faces.
    const double face_bytes = 2 * sizeof(Real) + (std::is_same_v<Real, float> ? 8 : 0);
    work.memory_bytes +=
        face_bytes * ny * face_values + kHeldChannelBytes * std::max(channels, sent / 2);
  }
  return work;
}
MILLRACE_IN_BOTH_PRECISIONS(surface_work);

}  // namespace millrace::inline pressure
