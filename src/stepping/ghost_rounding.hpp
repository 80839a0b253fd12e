// How finely a job rounds the ghosts that cross a cut. journal/ghost-coding.md has the
// measurements.
#pragma once

#include "kernels/coding/ghost_plan.hpp"
#include "messages/team.hpp"
#include "physics/fields.hpp"

namespace millrace::inline stepping {

// For each of these fields, which begin with the velocity. History says what is `inherited`.
template <class Real>
std::vector<Rounding> ghost_roundings(const Case& settings, const Layout& layout,
                                      std::span<const FieldKind> fields, bool inherited = false);

}  // namespace millrace::inline stepping
