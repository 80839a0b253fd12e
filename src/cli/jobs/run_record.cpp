#include "cli/jobs/run_record.hpp"

#include "cluster/local/versioned_json.hpp"

namespace millrace::inline cli {

constexpr Index kRunFormat = 1;

MILLRACE_JSON(RunRecord, request_id, job, case_text, workers)

std::optional<RunRecord> RunRecord::read(const Path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  return read_versioned_json(path, kRunFormat).get<RunRecord>();
}

void RunRecord::write(const Path& path) const { write_versioned_json(path, kRunFormat, *this); }

}  // namespace millrace::inline cli
