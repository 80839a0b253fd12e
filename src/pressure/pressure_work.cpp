#include "pressure/pressure_work.hpp"

#include "base/dispatch.hpp"
#include "messages/seal.hpp"
#include "pressure/surface/surface_work.hpp"
#include "pressure/transposing/transpose_work.hpp"

namespace millrace::inline pressure {

template <class Real>
PressureWork pressure_work(const Grid& grid, const Layout& layout, Routing routing) {
  PressureWork work = layout.pressure == PressureMethod::surface
                          ? surface_work<Real>(grid, layout)
                          : transpose_work(grid, layout, routing);
  work.bytes += work.messages * sizeof(SealedHeader);
  return work;
}
MILLRACE_IN_BOTH_PRECISIONS(pressure_work);

}  // namespace millrace::inline pressure
