// What users add to result files. An export writes a file anew from the job's data, so the old one
// is kept in the folder `earlier` if it has anything more.
#pragma once

#include <string_view>

#include "files/hdf5.hpp"

namespace millrace::inline files {

// Gives the file a second name, as in earlier/x_1.1.h5, and returns that. They may share their
// contents, so the first may then only be replaced or removed.
Path keep_in_earlier(const Path& file, const Path& results);

// Whether an HDF5 file has just the datasets, groups and attributes that it was written with.
// False if it is of 0.3.0 or before, which kept no note of them.
bool has_own_contents(const hdf5::Reader& file);

// Ends the text of an XDMF file with a comment that holds its checksum, by which an edit is known.
std::string with_checksum(const std::string& xml);

// Keeps files that have any, in that folder of results, and prints a warning for each.
class Additions {
 public:
  explicit Additions(Path results) : results_(std::move(results)) {}

  // Call it just before `successor` replaces `file`, which is HDF5, XDMF, CSV or JSON, and need not
  // exist.
  void operator()(const Path& file, const Path& successor) const;
  // For a table that is about to be overwritten where it lies, under that heading.
  void keep_columns(const Path& table, std::string_view heading) const;
  // For a table that this export does not write, so that nothing tells what was added to it.
  void set_aside(const Path& table) const;

 private:
  Path results_;
};

}  // namespace millrace::inline files
