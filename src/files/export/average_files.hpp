// averages_1.h5 and those after it, one for each of a case's [[statistics.averages]].
#pragma once

#include "analysis/statistics/convergence.hpp"
#include "base/json.hpp"
#include "files/export/export.hpp"

namespace millrace::inline files {

// What such files add to summary.json and to the report.
struct OverviewParts {
  Json summary = Json::object();
  Json figures = Json::array();
};

// It holds only a part of each in memory.
void write_averages(const JobResults& job, const StoredDataset& save, const Convergence& whole,
                    const Path& folder, OverviewParts& overview);

}  // namespace millrace::inline files
