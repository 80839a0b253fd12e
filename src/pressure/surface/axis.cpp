#include "pressure/surface/axis.hpp"

#include "base/portable_math.hpp"
#include "pressure/operator.hpp"

namespace millrace::inline pressure {

template <class Real>
Wavenumbers<Real>::Wavenumbers(const Closure& closure, double spacing) {
  BufferOf<Real> shifts(closure.groups<Real>() * kVectorValues<Real>);
  BufferOf<Real> ends(closure.groups<Real>() * kQuadOf<Real>);
  const Index count = closure.wavenumbers(), half_turns = closure.is_periodic() ? 0 : 1;
  // Spare lanes hold no values, and any positive shift will do.
  std::ranges::fill(shifts.span(), static_cast<Real>(4 / (spacing * spacing)));
  for (Index l = 0; l < count; ++l) {
    shifts[l] =
        static_cast<Real>(shift_of_wavenumber(2 * l + half_turns, 2 * closure.period, spacing));
    if (closure.is_periodic()) continue;
    // As products of the phase at the block's centre, so that small weights keep all their digits.
    const Index phase = (2 * l + 1) * (closure.cells - 1);
    const double cos = portable::cos_pi(phase, 2 * closure.period);
    const double sin = portable::sin_pi(phase, 2 * closure.period);
    const double weights[] = {2 * cos * cos, -2 * cos * sin, 2 * sin * sin, 2 * sin * cos};
    for (Index part = 0; part < 4; ++part)
      ends[l / kVectorValues<Real> * kQuadOf<Real> + part * kVectorValues<Real> +
           l % kVectorValues<Real>] = static_cast<Real>(weights[part]);
  }
  shifts_ = std::move(shifts);
  ends_ = std::move(ends);
}

template class Wavenumbers<double>;
template class Wavenumbers<float>;

Axis::Axis(std::vector<Index> cuts, Index place, double spacing)
    : cuts_(std::move(cuts)),
      place_(place),
      spacing_(spacing),
      closure_(closure_of(cuts_[place + 1] - cuts_[place], blocks())),
      wavenumbers_(closure_, spacing) {}

}  // namespace millrace::inline pressure
