// The built-in start fields.
#pragma once

#include "case/case.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline physics {

// Fills a block in the walls' frame. A cell's value depends on the case and its global index alone.
void fill_start(const Case& settings, const Velocity& velocity);

}  // namespace millrace::inline physics
