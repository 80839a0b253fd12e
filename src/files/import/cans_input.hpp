// What the input of a CaNS run says about its restart files.
#pragma once

#include <optional>

#include "base/file.hpp"
#include "grid/grid.hpp"

namespace millrace::inline files {

// The input is the input.nml in `folder` or else in the one above, where CaNS has it.

// That of the files which its `io_backend` writes, such as ".h5". Nothing unless it names one.
std::optional<std::string> stated_extension(const Path& folder);

// The no-slip walls' mean velocity along CaNS's x and y, where the input gives it.
struct StatedWalls {
  std::optional<double> u, v;
};

// Empty unless the input is of a run on that grid's cells. Throws the cause if that run's
// boundaries are not those of the grid's channel.
StatedWalls stated_walls(const Path& folder, const Grid& grid);

// Whether the z_axis.txt in `folder` takes z as CaNS's -y. Nothing if there is no such file.
std::optional<bool> stated_mirror(const Path& folder);

}  // namespace millrace::inline files
