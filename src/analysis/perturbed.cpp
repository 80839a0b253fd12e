#include "analysis/perturbed.hpp"

#include "base/bytes.hpp"
#include "case/scales.hpp"

namespace millrace::inline analysis {

void Perturbed::read(std::string_view name, const View& into) {
  constexpr double kShareOfSpeed = 1e-3;
  velocity_.read(name, into);
  if (!settings_.initial.perturb || (name != "u" && name != "v" && name != "w")) return;
  const Grid& grid = settings_.grid;
  const double speed = usual_speed(settings_);
  const std::uint64_t seed = checksum(bytes_of(name), settings_.initial.seed);
  for (Index j = into.box.y.begin; j < into.box.y.end; ++j) {
    const double y = name == "v" ? grid.y_faces[j] : grid.y(j);
    const double amplitude = kShareOfSpeed * (speed > 0 ? speed : 1) * (1 - y * y);
    for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
      for (Index i = into.box.x.begin; i < into.box.x.end; ++i) {
        const Index cell = (j * grid.nz + k) * grid.nx + i;
        const std::uint64_t bits = checksum(bytes_of(std::span(&cell, 1)), seed);
        into(j, k, i) += amplitude * (static_cast<double>(bits >> 11) * 0x1p-52 - 1);
      }
  }
}

}  // namespace millrace::inline analysis
