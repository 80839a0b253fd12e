// Sums of the formulas of case/terms over one plane of a block.
#pragma once

#include "analysis/statistics/flow_sums.hpp"
#include "case/terms/terms.hpp"

namespace millrace::inline analysis {

// Of the force that has this place in terms::budget_names.
ForceSums<> sum_force(const Flow& flow, const Case& settings, const terms::Terms& all, Index place,
                      Index j);
// Of the canopy, the ground, the turbines and the maps.
DragSums<> sum_held(const Flow& flow, const Case& settings, const terms::Terms& all,
                    terms::Holder holder, Index j);
SourceSums<> sum_sources(const Flow& flow, const Case& settings, const terms::Terms& all,
                         Index scalar, Index j);

// Some points of u or w along x, each of which stands for all the heights above it.
struct Columns {
  int component;
  Index k;
  Range cells;
};
// Adds the force with which the fluid pulls what that wall holds there, for each unit of area. The
// maps stand where they do at `time`. The ground's part has p as it is stored, with its constant.
void add_drag_of_columns(const Flow& flow, const Case& settings, const terms::Terms& all,
                         terms::Holder wall, double time, const Columns& columns, double* into);
// Adds what a uniform pressure of 1 adds to that. It is the ground's slope, as the grid sees it.
void add_slope_of_ground(const Ground& ground, const Grid& grid, const Columns& columns,
                         double* into);

}  // namespace millrace::inline analysis
