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

// For each of these fields, which begin with the velocity.
template <class Real>
std::vector<Rounding> ghost_roundings(const Case& settings, const Layout& layout,
                                      std::span<const FieldKind> fields, GhostNeeds needs = {});

}  // namespace millrace::inline stepping
