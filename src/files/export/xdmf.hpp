// The XDMF files through which ParaView opens fields.
#pragma once

#include <string>

#include "base/file.hpp"
#include "grid/box.hpp"

namespace millrace::inline files {

// For the field at `path`, which lies beside the XDMF file and has those cells.
std::string xdmf_of(const Path& path, const Box& cells, double time, bool aligned);

// Writes series.xdmf, which has each aligned field in the results as a time. Removes it if there
// are none.
void write_series(const Path& folder);

}  // namespace millrace::inline files
