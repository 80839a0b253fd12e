// The cost model's knowledge of the pressure methods.
#pragma once

#include "planning/step_work.hpp"

namespace millrace {

// One solve, with an entry for each rank. Its memory is what it needs beyond the field.
std::vector<Work> pressure_work(const Grid& grid, const Layout& layout, Routing routing);

// `layout` with its cuts in z moved a little, where that gives widths that its method solves
// faster.
Layout with_fast_widths(Layout layout);

}  // namespace millrace
