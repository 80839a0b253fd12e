#include "pressure/pressure_work.hpp"

namespace millrace::inline pressure {

PressureWork pressure_work(const Grid& grid, const Layout& layout, Routing /*routing*/) {
  const double mx = ceil_div(grid.nx, layout.in_x()), mz = ceil_div(grid.nz, layout.in_z());
  const double ny = grid.ny(), points = mx * mz * ny;
  const double peers = layout.in_x() + layout.in_z() - 2;
  if (layout.pressure != PressureMethod::surface)
    return {12e-9 * points, peers > 0 ? 40 * points : 0, 4 * peers, peers > 0 ? 7. : 0,
            50 * points};
  const double faces = ny * ((layout.in_x() > 1 ? mz : 0) + (layout.in_z() > 1 ? mx : 0));
  return {(peers > 0 ? 6e-9 : 4e-9) * points, 8 * 4 * faces, peers, peers > 0 ? 3. : 0,
          9 * points + 64 * faces};
}

}  // namespace millrace::inline pressure
