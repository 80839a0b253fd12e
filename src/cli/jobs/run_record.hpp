// What a run's folder remembers of its job. It is written before the job is submitted, so a run
// that is killed at any moment can be resumed without starting a second job.
#pragma once

#include <optional>
#include <string>

#include "base/file.hpp"

namespace millrace::inline cli {

struct RunRecord {
  std::string request_id;
  std::string job;        // empty until the submission is acknowledged
  std::string case_text;  // as the job began
  Index workers = 0;      // of the latest run

  static std::optional<RunRecord> read(const Path& path);
  void write(const Path& path) const;
};

}  // namespace millrace::inline cli
