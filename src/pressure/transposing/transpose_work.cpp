// The times were fitted with pressure_benchmark.
#include "pressure/transposing/transpose_work.hpp"

#include "grid/routing.hpp"
#include "kernels/fft/real_fft.hpp"
#include "pressure/transposing/wall_normal_solver.hpp"

namespace millrace::inline pressure {
namespace {

constexpr double kSolveSeconds = 6e-9;      // a point
constexpr double kRoundTripSeconds = 1e-9;  // a byte, for copying and packing both ways
constexpr double kPackedShare = 0.9;

// The largest share of some items over the mean share.
double imbalance(Index items, Index members) {
  return static_cast<double>(round_up(items, members)) / static_cast<double>(items);
}

}  // namespace

PressureWork transpose_work(const Grid& grid, const Layout& layout, Routing routing) {
  const Index in_x = layout.in_x(), in_z = layout.in_z(), ny = grid.ny();
  const Index mx = ceil_div(grid.nx, in_x), mz = ceil_div(grid.nz, in_z);
  const Index bundles = spectrum_bundles(grid.nx);
  const double block = 8.0 * mx * mz * ny;
  const double slab = 8.0 * kBundle * bundles * mz * ceil_div(ny, in_x);
  const double spectrum = slab * imbalance(bundles, in_z);

  PressureWork work{.memory_bytes =
                        8.0 * (spectrum_bundles(mx) * kBundle + kLaneCount) * (mz + 1) * ny};
  work.arithmetic_seconds =
      spectrum / 8 *
      (kSolveSeconds + extra_transform_seconds(grid.nx) + extra_transform_seconds(grid.nz));
  // Each member shares `out` bytes among the group, holds `held` of theirs, and returns those.
  double in_flight = 0;
  const auto add_round_trip = [&](Index members, double out, double held) {
    if (members == 1) return;
    const bool relayed =
        goes_in_two_levels(layout, members, static_cast<Index>(out) / members, routing);
    const RelayTable table(members);
    work.bytes +=
        kPackedShare * (out + held) * (relayed ? 2 - 2.0 / table.width() : 1 - 1.0 / members);
    work.messages += 2.0 * (relayed ? table.messages() : members - 1);
    work.exchanges += relayed ? 4 : 2;
    work.arithmetic_seconds += kRoundTripSeconds * (out + held) / 2;
    work.memory_bytes += held;
    in_flight = std::max(in_flight, out + held);
  };
  add_round_trip(in_x, block, slab);
  add_round_trip(in_z, slab, spectrum);
  const double moved_in_y =
      is_partitioned(layout, ny) ? 2 * spectrum / ceil_div(ny, in_x) : spectrum;
  add_round_trip(in_x, moved_in_y, moved_in_y);
  work.memory_bytes += in_flight;

  for (const auto& [blocks, width] : {std::pair{in_x, mz}, {in_z, mx}}) {
    work.bytes += blocks > 1 ? 2 * 8.0 * ny * width : 0;
    work.messages += blocks > 1 ? 2 : 0;
  }
  work.exchanges += layout.ranks() > 1 ? 1 : 0;
  return work;
}

}  // namespace millrace::inline pressure
