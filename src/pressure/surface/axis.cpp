#include "pressure/surface/axis.hpp"

#include "base/portable_math.hpp"
#include "pressure/operator.hpp"

namespace millrace::inline pressure {

Axis::Axis(std::vector<Index> cuts, Index place, double spacing)
    : cuts_(std::move(cuts)),
      place_(place),
      spacing_(spacing),
      closure_(closure_of(cuts_[place + 1] - cuts_[place], blocks())),
      shifts_(closure_.groups() * kLaneCount),
      ends_(closure_.groups() * kQuad) {
  const Index count = closure_.wavenumbers(), half_turns = closure_.is_periodic() ? 0 : 1;
  // Spare lanes hold no values, and any positive shift will do.
  std::ranges::fill(shifts_.span(), 4 / (spacing * spacing));
  for (Index l = 0; l < count; ++l) {
    shifts_[l] = shift_of_wavenumber(2 * l + half_turns, 2 * closure_.period, spacing);
    if (!has_faces()) continue;
    // As products of the phase at the block's centre, so that small weights keep all their digits.
    const Index phase = (2 * l + 1) * (closure_.cells - 1);
    const double cos = portable::cos_pi(phase, 2 * closure_.period);
    const double sin = portable::sin_pi(phase, 2 * closure_.period);
    const double weights[] = {2 * cos * cos, -2 * cos * sin, 2 * sin * sin, 2 * sin * cos};
    for (Index part = 0; part < 4; ++part)
      ends_[l / kLaneCount * kQuad + part * kLaneCount + l % kLaneCount] = weights[part];
  }
}

}  // namespace millrace::inline pressure
