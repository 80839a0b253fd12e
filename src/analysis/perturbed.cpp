#include "analysis/perturbed.hpp"

#include "analysis/regrid.hpp"
#include "base/bytes.hpp"
#include "case/scales.hpp"
#include "physics/starts.hpp"

namespace millrace::inline analysis {

Perturbed::Perturbed(ArraySource& velocity, const Grid& from, const Case& settings)
    : velocity_(velocity),
      settings_(settings),
      is_noisy_(settings.initial.perturb || exact_repeats(from, settings).x ||
                exact_repeats(from, settings).z) {}

void Perturbed::read(std::string_view name, const View& into) {
  // The projection can double it, and a thousandth is promised.
  constexpr double kShareOfSpeed = 5e-4;
  velocity_.read(name, into);
  if (!is_noisy_ || (name != "u" && name != "v" && name != "w")) return;
  const Grid& grid = settings_.grid;
  const double through = norm(through_flow(settings_)),
               stirring = std::abs(stirring_speed(settings_));
  const double speed = through > 0 ? through : stirring > 0 ? stirring : usual_speed(settings_);
  const std::uint64_t seed = checksum(bytes_of(name), settings_.initial.seed);
  for (Index j = into.box.y.begin; j < into.box.y.end; ++j) {
    const double y = name == "v" ? grid.y_faces[j] : grid.y(j);
    const double amplitude = kShareOfSpeed * (speed > 0 ? speed : 1) * (1 - y * y);
    for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
      for (Index i = into.box.x.begin; i < into.box.x.end; ++i)
        into(j, k, i) += amplitude * cell_noise(seed, (j * grid.nz + k) * grid.nx + i);
  }
}

}  // namespace millrace::inline analysis
