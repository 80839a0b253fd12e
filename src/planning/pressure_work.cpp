// The counts follow the solvers' code; the times were fitted with pressure_benchmark.
#include "planning/pressure_work.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "grid/routing.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kNanosecond = 1e-9;
constexpr Index kBundleWavenumbers = 8;  // the unit in which wavenumbers in x are shared out
constexpr double kPackedShare = 0.9;     // of the surface method's bytes
constexpr double kBundleBytes = 16 * kBundleWavenumbers;

// A point's extra nanoseconds in a transform of this length, from its large prime factors.
double awkwardness(Index length) {
  double sum = 0;
  for (Index factor = 2; length > 1; ++factor) {
    if (factor * factor > length) factor = length;
    for (; length % factor == 0; length /= factor) sum += factor > 7 ? 0.065 * factor : 0;
  }
  return std::min(sum, 8.0);
}

bool uses_surface(const Layout& layout) {
  return layout.pressure == PressureMethod::surface && layout.columns() > 1;
}

}  // namespace

SolveModel::SolveModel(const Grid& grid, const Layout& layout, Routing routing)
    : grid_(grid),
      layout_(layout),
      routing_(routing),
      bundles_(ceil_div(grid.nx / 2 + 1, kBundleWavenumbers)),
      line_bytes_(kBundleBytes * bundles_),
      x_nanoseconds_(awkwardness(grid.nx) + (grid.nx % 2 == 1 ? 2.5 : 0)),
      z_nanoseconds_(awkwardness(grid.nz)),
      far_share_(count_far_share()) {}

Work SolveModel::of(Range heights, Index width) const {
  const double n = heights.size(), m = width;
  const double ends = (heights.begin > 0 ? 1 : 0) + (heights.end < grid_.ny() ? 1 : 0);
  Work work;
  const double nanoseconds =
      uses_surface(layout_) ? surface(n, m, ends, work) : transposes(n, m, ends, work);
  work.arithmetic_seconds = (nanoseconds + x_nanoseconds_) * kNanosecond * grid_.nx * n * m;
  return work;
}

double SolveModel::surface(double n, double m, double ends, Work& work) const {
  const Index rows = layout_.rows(), columns = layout_.columns();
  const double chunks = std::clamp(std::floor(2 * line_bytes_ * (n + m) / rows / 262144), 1., 4.);
  const bool at_wall = ends < 2;  // those rows own the modes that reach far
  add_round_trip(work, rows, line_bytes_ * (2 * n + ends * m), chunks);
  work.bytes += line_bytes_ * n * (2 * (1 + (at_wall ? far_share_ : 0)) * imbalance(rows) + 1);
  work.bytes *= kPackedShare;
  const bool relays = routing_ == Routing::automatic ? columns > 16 : routing_ != Routing::direct;
  const double far_messages =
      relays ? RelayTable(columns).messages() : std::max<Index>(columns - 3, 0);
  work.messages += 2 * chunks + 1 + (at_wall ? chunks * far_messages : std::min(far_messages, 6.));
  work.exchanges += relays ? 2 : 1;
  const double ny = grid_.ny();
  work.memory_bytes = line_bytes_ * n * m + 5 * line_bytes_ * (n + m) + 8 * ny * ny;
  return 6.6 + 0.1 * ny / m * imbalance(rows);
}

double SolveModel::transposes(double n, double m, double ends, Work& work) const {
  const Index rows = layout_.rows(), columns = layout_.columns();
  const bool whole_lines = layout_.pressure == PressureMethod::transpose4 && rows > 1;
  const double field_bytes = line_bytes_ * n * m;
  add_round_trip(work, columns, field_bytes, 1);
  add_round_trip(work, rows, whole_lines ? field_bytes : line_bytes_ * m * ends, 1);
  work.memory_bytes = (columns > 1 || whole_lines ? 3.4 * field_bytes : 4 * line_bytes_ * m) +
                      (whole_lines ? field_bytes : 0);
  // After the transpose the members of a row have equal shares, whatever their widths.
  const double share = imbalance(columns) * grid_.nz / columns / m;
  return (5.5 + z_nanoseconds_) * share + (rows > 1 ? 1 : 0) + (columns > 1 ? 2.5 : 0) +
         (whole_lines ? 2.5 : 0);
}

// Each member of a group shares `bytes` out among the group, and later gets as much back.
void SolveModel::add_round_trip(Work& work, Index members, double bytes, double chunks) const {
  if (members == 1) return;
  const bool relayed = goes_in_two_levels(layout_, members, bytes / members / chunks, routing_);
  const RelayTable table(members);
  const double hops = relayed ? 2 - 2.0 / table.width() : 1 - 1.0 / members;
  work.bytes += bytes * hops * (1 + imbalance(members));
  work.messages += 2 * chunks * (relayed ? table.messages() : members - 1);
  work.exchanges += relayed ? 4 : 2;
}

// The largest share of the bundles over the mean share.
double SolveModel::imbalance(Index members) const {
  return static_cast<double>(round_up(bundles_, members)) / bundles_;
}

// The share of the modes that reach past a neighbour above round-off, summed over the distances.
double SolveModel::count_far_share() const {
  const double width = grid_.lz / layout_.columns(), ny = grid_.ny();
  double share = 0;
  for (Index blocks = 1; blocks + 1 < layout_.columns(); ++blocks) {
    const double slowest = 37.4 / (blocks * width) / std::numbers::pi;  // exp(-37.4) is round-off
    share += 0.8 * std::clamp(slowest * grid_.dx(), 1.0 / bundles_, 1.0) *
             std::clamp(2 * slowest / ny, 1 / ny, 1.0);
  }
  return share;
}

}  // namespace millrace::inline planning
