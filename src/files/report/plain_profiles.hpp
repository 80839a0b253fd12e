// Jobs' profiles over the whole height, in their cases' own units. Every flow has those.
#pragma once

#include <map>

#include "files/report/figures.hpp"

namespace millrace::inline files {

struct PlainProfiles {
  std::string label;
  // Those of statistics.csv. A source that has none keeps its place, and so its colour.
  std::map<std::string, std::vector<double>> columns;
};

// Each profile has a figure of its own, with a curve from each source that has it.
void add_plain_figures(const std::vector<PlainProfiles>& sources, Json& figures);

}  // namespace millrace::inline files
