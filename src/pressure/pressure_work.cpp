#include "pressure/pressure_work.hpp"

#include "pressure/surface/surface_work.hpp"
#include "pressure/transposing/transpose_work.hpp"

namespace millrace::inline pressure {

PressureWork pressure_work(const Grid& grid, const Layout& layout, Routing routing) {
  if (layout.pressure == PressureMethod::surface) return surface_work(grid, layout);
  return transpose_work(grid, layout, routing);
}

}  // namespace millrace::inline pressure
