// averages_1.h5 and those after it, one for each of a case's [[statistics.averages]].
#pragma once

#include "analysis/statistics/statistics.hpp"
#include "base/json.hpp"
#include "files/export/export.hpp"
#include "files/export/two_passes.hpp"
#include "files/hdf5.hpp"

namespace millrace::inline files {

// What such files add to summary.json and to the report.
struct OverviewParts {
  Json summary = Json::object();
  Json figures = Json::array();
};

// Says why its numbers are NaN, unless `why` is empty.
inline void mark_withheld(const hdf5::Dataset& dataset, std::string_view why) {
  if (!why.empty()) dataset.set("withheld", std::string(why));
}

// It holds only a part of each in memory. Their verdicts come to count in that of `statistics`.
void write_averages(const JobResults& job, const StoredDataset& save, Statistics& statistics,
                    TwoPasses& passes, OverviewParts& overview);

}  // namespace millrace::inline files
