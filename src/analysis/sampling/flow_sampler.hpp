// The part of a sample that only some flows have: scalars, body forces and walls that oscillate.
#pragma once

#include <vector>

#include "analysis/sampling/height_sums.hpp"
#include "analysis/statistics/flow_sums.hpp"
#include "analysis/statistics/force_sums.hpp"
#include "analysis/statistics/walls.hpp"
#include "base/constant.hpp"

namespace millrace::inline analysis {

// Its sums are divided by the cells of a whole plane, so that the blocks' parts add up to means.
class FlowSampler {
 public:
  FlowSampler(const Case& settings, ThreadPool& threads, HeightSums& sums);

  void add(const Flow& flow);
  void add_costly(const Flow& flow);

 private:
  // `sum(j, place)` gives each of a row's `count` records.
  template <class Record, class Sum>
  void add_rows(Statistic statistic, Index count, std::vector<Record>& rows, const Sum& sum);
  void add_blowing(const Flow& flow);
  void add_wall_waves(Statistic statistic, const Flow& flow);

  const Case& settings_;
  ThreadPool& threads_;
  HeightSums& sums_;
  Index scalars_;
  Constant<double> per_cell_;
  terms::Terms terms_;
  WallConditions conditions_;
  const Walls walls_;
  const TableEntry checked_ = entry_for(walls_);
  Table<FrictionWall> friction_walls_;

  std::vector<ScalarMomentSums<>> scalar_moments_;
  std::vector<ScalarBudgetSums<>> scalar_budgets_;
  std::vector<ForceSums<>> forces_;
  std::vector<SourceSums<>> sources_;
  std::vector<DragSums<>> drag_;
  std::vector<SpanwiseFluxSums<>> spanwise_flux_;
  std::vector<double> wall_offsets_;
};

}  // namespace millrace::inline analysis
