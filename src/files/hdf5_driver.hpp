// Lets the HDF5 library read and write through a GrowingFile.
#pragma once

#include "files/growing_file.hpp"
#include "files/hdf5.hpp"

namespace millrace::inline files::hdf5 {

// Sets those properties of access, and gives the library's status. `file` must last until they have
// been used to open it. From then on the library shares it.
int use_growing_file(const Object& access, const std::shared_ptr<GrowingFile>& file);

}  // namespace millrace::inline files::hdf5
