// diagnostics.csv.
#pragma once

#include <string>

#include "base/file.hpp"
#include "case/row.hpp"

namespace millrace::inline client {

// Given a job's rows from step 1, makes the file say exactly those. Whatever it already says
// rightly is left untouched, so a torn file is mended without its readers seeing rows vanish.
class DiagnosticsFile {
 public:
  explicit DiagnosticsFile(const Path& path);

  void add(const Row& row);
  void flush();
  // Flushes, and drops whatever the file held beyond the rows added.
  void trim();
  void sync() { file_.sync(); }

 private:
  void cut_at(Index size);

  File file_;
  Index size_;
  Index right_ = 0;  // bytes known to be right
  std::string pending_;
};

}  // namespace millrace::inline client
