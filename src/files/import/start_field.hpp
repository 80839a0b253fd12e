// Reading a user's field to start a run from.
#pragma once

#include <functional>
#include <memory>

#include "base/file.hpp"
#include "case/start_report.hpp"
#include "grid/view.hpp"

namespace millrace::inline files {

struct StartField {
  Grid grid;  // the case's, unless the file has coordinates that differ from it
  // "u", "v" (without the upper wall) and "w" over grid.cells(), in the walls' frame and before
  // initial.scale. A read throws BadInput if it meets a value that is missing or not finite.
  std::shared_ptr<ArraySource> arrays;
  // Reads the values, and throws BadInput if they cannot be a flow of the case. Gives the further
  // changes for `report` that only they show.
  std::function<std::vector<std::string>()> check_values;
  // The names by which `arrays` also gives those of the case's scalars that the file holds.
  std::vector<std::string> scalars;
  StartReport report;
  Index heights_at_once = 1;  // that a read of a few lines along z may span, and still be cheap
};

// `path` is an HDF5 field file, or a checkpoint of CaNS or its folder. A file that millrace
// exported is converted from its own case to this one. Throws BadInput.
StartField open_start_field(const Path& path, const Case& settings);

}  // namespace millrace::inline files
