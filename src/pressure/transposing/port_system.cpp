#include "pressure/transposing/port_system.hpp"

namespace millrace::inline pressure {

Range PortSystem::interior_of(Index slab) const {
  const Range cells{cuts_[slab], cuts_[slab + 1]};
  return {cells.begin + (slab > 0 ? 1 : 0), cells.end - (slab + 1 < slabs() ? 1 : 0)};
}

// The leaks include those of the ports' own cells.
Condensed PortSystem::condensed(Index slab, double shift) const {
  const Tridiagonal interior = y_.part(interior_of(slab));
  Condensed left = condense(interior, shift);
  if (slab > 0) left.leak_below += shift * interior.mass[-1];
  if (slab + 1 < slabs()) left.leak_above += shift * interior.mass[interior.cells];
  return left;
}

bool PortSystem::is_isolated(Index cut, double shift) const {
  const auto opaque = [&](Index slab) {
    const Condensed left = condensed(slab, shift);
    return left.link <= kNegligible * std::min(left.leak_below, left.leak_above);
  };
  return opaque(cut) && opaque(cut + 1);
}

PortSystem::PairWeights PortSystem::pair_weights(Index port, double shift) const {
  const Index cut = port / 2;
  const double link = y_.link(cuts_[cut + 1]);
  const double below = condensed(cut, shift).leak_above,
               above = condensed(cut + 1, shift).leak_below;
  const double determinant = below * above + link * (below + above);
  // The mean mode, with two slabs. Its upper port is pinned.
  if (determinant == 0) return {0, port % 2 == 0 ? 1 / link : 0};
  return {link / determinant, (port % 2 == 0 ? above : below) / determinant};
}

void PortSystem::factorise(double shift, Bundles factors, Index lane) const {
  double leak = condensed(0, shift).leak_above;
  for (Index port = 0; port < ports(); ++port) {
    const Condensed next = port % 2 == 0 ? Condensed{y_.link(cell_of(port) + 1), 0, 0}
                                         : condensed(port / 2 + 1, shift);
    leak += next.leak_below;
    // Only the last pivot of the mean mode is zero. This pins that port's value.
    const double pivot = leak + next.link, inverse = pivot == 0 ? 0 : 1 / pivot;
    factors[port][lane] = inverse;
    factors[port][kLaneCount + lane] = next.link * inverse;
    leak = next.link * inverse * leak + next.leak_above;
  }
}

void PortSystem::solve(BundlesOf<const double> factors, Bundles values) const {
  const auto add = [&](Index to, Index from) {
    const double* const gain = factors[std::min(to, from)] + kLaneCount;
    for_each_double([&](Index at, Index lane) { values[to][at] += gain[lane] * values[from][at]; });
  };
  const Index count = ports();
  for (Index port = 1; port < count; ++port) add(port, port - 1);
  for (Index port = count - 1; port >= 0; --port) {
    for_each_double([&](Index at, Index lane) { values[port][at] *= factors[port][lane]; });
    if (port + 1 < count) add(port, port + 1);
  }
}

}  // namespace millrace::inline pressure
