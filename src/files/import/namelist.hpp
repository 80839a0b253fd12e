// Reading arrays from a Fortran namelist.
#pragma once

#include <string>
#include <vector>

#include "grid/grid.hpp"

namespace millrace::inline files {

// The values that `text` gives to the array, in Fortran's order and without their quotes. `bounds`
// has the subscripts of each axis. One that is not given is empty, and so are all if a setting of
// the array cannot be followed.
std::vector<std::string> namelist_array(const std::string& text, const std::string& name,
                                        const std::vector<Range>& bounds);

}  // namespace millrace::inline files
