// A job's plots, for the report and the live page.
#pragma once

#include <string_view>

#include "base/json.hpp"
#include "files/export/export.hpp"

namespace millrace::inline files {

// What one field and its statistics show. Only the curves in time come from elsewhere.
struct FlowFigures {
  Json side_view;  // null without a field
  Json others = Json::array();
  Json average;  // a guide for the curve of Re_tau; null without statistics
  std::string note;
  Json statistics;  // as in a job's status; null if they were not judged
};

// Reads the statistics, and two slices.
FlowFigures figures_of_save(const Case& settings, const StoredDataset& save);
// Computes two slices of a built-in start. Any other start has no figures.
FlowFigures figures_of_start(const Case& settings);

// The figures' data: a few hundred kilobytes, whatever the job's size. A sample of the rows will
// do.
using RowSource = std::function<void(const std::function<void(const Row&)>& visit)>;
Json plots_of(const Case& settings, const RowSource& rows, const FlowFigures& flow);

// JavaScript that defines drawPlots(element, plots), which replaces the element's contents by the
// figures. It needs no style sheet and no other asset, and takes the page's text colour.
std::string_view plot_script();

}  // namespace millrace::inline files
