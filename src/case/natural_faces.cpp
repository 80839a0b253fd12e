#include "case/natural_faces.hpp"

#include "base/portable_math.hpp"

namespace millrace::inline cases {
namespace {

constexpr double kWallCell = 0.05;           // in wall units
constexpr double kBlendingFace = 16;         // where the wall's spacing gives way to the outer one
constexpr double kKolmogorovLengths = 1.5;   // in an outer cell
constexpr double kKolmogorovConstant = 0.8;  // eta+ = 0.8 (y+)^(1/4)

double wall_distance(double j) {
  const double blend = (j / kBlendingFace) * (j / kBlendingFace);
  const double outer = portable::pow(0.75 * kKolmogorovLengths * kKolmogorovConstant * j, 4.0 / 3);
  return (kWallCell * j + outer * blend) / (1 + blend);
}

}  // namespace

std::vector<double> natural_faces(Index ny) {
  const double centreline = wall_distance(static_cast<double>(ny) / 2);
  std::vector<double> faces(ny + 1, 0.0);
  for (Index j = 0; 2 * j < ny; ++j) {
    faces[ny - j] = 1 - wall_distance(static_cast<double>(j)) / centreline;
    faces[j] = -faces[ny - j];
  }
  return faces;
}

}  // namespace millrace::inline cases
