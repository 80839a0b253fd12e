// A map's crest stands at a cell's centre, between two points of the velocity that crosses it. So a
// fence or a post of one cell would stop the flow only up to half its height.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// Throws BadInput. Only for a new job: a stored one goes on over the ground that it began with.
void require_no_thin_fence(const Case& settings);

}  // namespace millrace::inline cases
