// The XDMF files through which ParaView opens fields, boxes and planes.
#pragma once

#include <string>
#include <vector>

#include "base/file.hpp"
#include "grid/box.hpp"

namespace millrace::inline files {

// For the field at `path`, which lies beside the XDMF file and has those cells.
std::string xdmf_of(const Path& path, const Box& cells, double time, bool aligned);

// Writes series.xdmf, which has each aligned field in the results as a time. Removes it if there
// are none.
void write_series(const Path& folder);

// The HDF5 file of a box, or of a plane that stays still.
struct Film {
  Path path;
  std::string axes;          // a letter for each after time
  std::vector<Index> shape;  // along those
  double position = 0;       // of a plane
  std::vector<std::string> variables;
  bool single_precision = false;
  std::vector<double> times;
};

// Writes the XDMF file beside it, unless that is the newer of the two.
void update_film(const Film& film, const Path& results);

}  // namespace millrace::inline files
