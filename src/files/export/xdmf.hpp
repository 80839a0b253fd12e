// The XDMF files through which ParaView opens fields.
#pragma once

#include <string>

#include "base/file.hpp"
#include "grid/box.hpp"

namespace millrace::inline files {

// The dataset of an aligned field that has a scalar in the order (z, y, x). No scalar's own name
// begins so.
inline std::string centred_name(const std::string& scalar) { return "z_y_x_" + scalar; }

// For the field at `path`, which lies beside the XDMF file and has those cells.
std::string xdmf_of(const Path& path, const Box& cells, double time, bool aligned);

// Writes series.xdmf, which has each aligned field in the results as a time. Removes it if there
// are none.
void write_series(const Path& folder);

}  // namespace millrace::inline files
