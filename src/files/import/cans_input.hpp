// What the input of a CaNS run says about its restart files.
#pragma once

#include <optional>

#include "base/file.hpp"
#include "grid/grid.hpp"

namespace millrace::inline files {

// The no-slip walls' mean velocity along x, from the input.nml in `folder` or else in the one
// above, where CaNS has it. Nothing unless it is of a run on that grid's cells, and has the form of
// CaNS's examples.
std::optional<double> stated_wall_velocity(const Path& folder, const Grid& grid);

// Whether the z_axis.txt in `folder` takes z as CaNS's -y. Nothing if there is no such file.
std::optional<bool> stated_mirror(const Path& folder);

}  // namespace millrace::inline files
