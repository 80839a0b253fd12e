#include "case/taper.hpp"

#include <cmath>
#include <numbers>

#include "base/portable_math.hpp"

namespace millrace::inline cases {
namespace {

// Of one of `cells` heights in a line, which `height` gives.
double blended(Index cell, Index cells, double reach, const auto& height) {
  const bool is_near_start = 2 * cell < cells;
  const double distance = static_cast<double>(is_near_start ? cell : cells - 1 - cell) + 0.5;
  if (distance >= reach) return height(cell);
  const double share = (1 - portable::sin(std::numbers::pi / 2 * distance / reach)) / 2;
  return std::lerp(height(cell), height(is_near_start ? cells - 1 : 0), share);
}

}  // namespace

CellMap tapered(const CellMap& heights, InPlane reach) {
  const Box& period = heights.period();
  const Index nz = period.z.size(), nx = period.x.size();
  std::vector<float> values;
  values.reserve(period.size());
  for (Index k = 0; k < nz; ++k)
    for (Index i = 0; i < nx; ++i) {
      const auto along_x = [&](Index row) {
        return blended(i, nx, reach[0], [&](Index n) { return double{heights.at(0, row, n)}; });
      };
      values.push_back(static_cast<float>(blended(k, nz, reach[1], along_x)));
    }
  return {period, values};
}

}  // namespace millrace::inline cases
