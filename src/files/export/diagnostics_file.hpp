// diagnostics.csv.
#pragma once

#include <string>

#include "base/file.hpp"
#include "cluster/protocol/attempt.hpp"
#include "files/export/export.hpp"
#include "files/export/two_passes.hpp"

namespace millrace::inline files {

// Given a job's rows from step 1, makes the file say exactly those. Whatever it already says
// rightly is left untouched, so a torn file is mended without its readers seeing rows vanish.
// A row has `nan` in any column that it lacks.
class DiagnosticsFile {
 public:
  // With `breaks`, each row also says which realisation it is of.
  explicit DiagnosticsFile(const Path& path, std::vector<Break> breaks = {});

  void add(const Row& row);
  void flush();
  // Flushes, and drops whatever the file held beyond the rows added.
  void trim();
  void sync() { file_.sync(); }

 private:
  void add_column(const std::string& name);
  void write_pending();
  void cut_at(Index size);

  std::vector<Break> breaks_;
  std::vector<std::string> extra_;  // in the order in which they first appeared
  bool has_rows_ = false;
  File file_;
  Index size_;
  Index right_ = 0;  // bytes known to be right
  std::string pending_;
};

// Replaces the file in `folder` by one with the job's saved rows.
void write_diagnostics(JobResults& job, const Path& folder);
// One pass of that.
void write_diagnostics(JobResults& job, TwoPasses& passes);

}  // namespace millrace::inline files
