#include "grid/grid.hpp"

#include "base/json.hpp"
#include "base/portable_math.hpp"

namespace millrace::inline grid {

std::vector<double> tanh_faces(Index ny, double stretch) {
  std::vector<double> faces(ny + 1);
  for (Index j = 0; j <= ny; ++j) {
    const double even = static_cast<double>(2 * j - ny) / static_cast<double>(ny);
    faces[j] = stretch == 0 ? even : portable::tanh(stretch * even) / portable::tanh(stretch);
  }
  return faces;
}

void to_json(Json& json, const Range& value) { json = {value.begin, value.end}; }

void from_json(const Json& json, Range& value) {
  value = {json.at(0).get<Index>(), json.at(1).get<Index>()};
}

MILLRACE_JSON(Box, y, z, x)
MILLRACE_JSON(Grid, lx, lz, nx, nz, y_faces)
MILLRACE_JSON(FieldInfo, grid, step, time, frame_velocity, bulk_velocity)

}  // namespace millrace::inline grid
