// Sums of the formulas of case/terms over one plane of a block.
#pragma once

#include "analysis/statistics/flow_sums.hpp"
#include "case/terms/terms.hpp"

namespace millrace::inline analysis {

// Of the force that has this place in terms::budget_names.
ForceSums<> sum_force(const Flow& flow, const Case& settings, const terms::Terms& all, Index place,
                      Index j);
DragSums<> sum_drag(const Flow& flow, const Case& settings, const terms::Terms& all, Index j);
DragSums<> sum_local_forces(const Flow& flow, const Case& settings, const terms::Terms& all,
                            Index j);
SourceSums<> sum_sources(const Flow& flow, const Case& settings, const terms::Terms& all,
                         Index scalar, Index j);

}  // namespace millrace::inline analysis
