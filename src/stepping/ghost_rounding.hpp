// How finely a job rounds the ghosts that cross a cut. journal/ghost-coding.md has the
// measurements.
#pragma once

#include "kernels/coding/ghost_plan.hpp"
#include "messages/team.hpp"
#include "physics/fields.hpp"

namespace millrace::inline stepping {

// What a job's past asks of the rounding, as History has it.
struct GhostNeeds {
  bool inherited = false;
  bool faint_start = false;
};

// For ghosts on this side of their block, in each of these fields: u, v, w, p and the scalars.
template <class Real>
std::vector<Rounding> ghost_roundings(const Case& settings, const Layout& layout,
                                      std::span<const FieldKind> fields, Side side,
                                      GhostNeeds needs = {});

// That the pressure's joins can do without, since the ghosts' rounding is then far larger.
template <class Real>
int spare_bits_of_joins(const Case& settings, const Layout& layout);

}  // namespace millrace::inline stepping
