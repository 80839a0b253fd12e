#include "analysis/statistics/sampler.hpp"

namespace millrace::inline analysis {
namespace {

// Budgets cost several times what moments do, and samples this close tell little that is new.
constexpr Index kStepsBetweenBudgets = 80;
constexpr Index kMostSamplesBetweenBudgets = 8;

enum Kept { kMoments, kBudgets, kFirstSpectra };

template <class Sums>
Reduction row_reduction(Team& team, const std::vector<Sums>& planes) {
  return {team, Reduction::Over::row, Reduction::To::first, std::ssize(planes) * kValuesIn<Sums>,
          0};
}

}  // namespace

Sampler::Sampler(const Case& settings, Team& team)
    : settings_(settings),
      team_(team),
      heights_(team.layout.y_range(team.row())),
      windows_(Windows::for_case(settings)),
      moments_(heights_.size()),
      budgets_(heights_.size()),
      moment_reduction_(row_reduction(team, moments_)),
      budget_reduction_(row_reduction(team, budgets_)),
      spectra_(settings, team) {
  if (team.column() != 0) return;
  kept_.emplace_back(kMomentsArray, heights_, kValuesIn<MomentSample>);
  kept_.emplace_back(kBudgetsArray, heights_, kValuesIn<BudgetSample>);
  for (const Index j : spectra_.heights())
    kept_.emplace_back(spectra_array(j), Range{j, j + 1}, SpectrumShape(settings.grid).size());
}

void Sampler::restore(Windows windows, ArraySource& arrays) {
  windows_ = std::move(windows);
  windows_.all.reserve(kMostWindows);
  if (windows_.count() == 0) return;
  for (WindowSums& sums : kept_) sums.restore(arrays, windows_.count());
}

void Sampler::observe(const Flow& flow) {
  spectra_.transform_spanwise();
  const StatisticsSettings& wanted = settings_.statistics;
  if (flow.time >= wanted.start_time.value_or(0) && flow.step.value % wanted.every_steps == 0)
    sample(flow);
}

void Sampler::sample(const Flow& flow) {
  collect();
  while (!windows_.can_hold(flow.time)) {
    windows_.join_pairs();
    for (WindowSums& sums : kept_) sums.join_pairs();
  }
  const Index period = std::min(kMostSamplesBetweenBudgets,
                                ceil_div(kStepsBetweenBudgets, settings_.statistics.every_steps));
  const bool with_budgets = windows_.total().samples % period == 0;
  windows_.add(flow.time, flow.dt, with_budgets);
  in_flight_ = {flow.dt, with_budgets};

  spectra_.start(flow);
  team_.threads.for_each(heights_.size(), [&](Index plane, int) {
    const Index j = heights_.begin + plane;
    moments_[plane] = sum_moments(flow, j, settings_.flow.frame_velocity);
    if (with_budgets) budgets_[plane] = sum_budgets(flow, settings_.grid, j);
  });
  moment_reduction_.start(values_of(std::span(moments_)));
  if (with_budgets) budget_reduction_.start(values_of(std::span(budgets_)));
}

void Sampler::collect() {
  if (!in_flight_) return;
  const auto [weight, with_budgets] = *std::exchange(in_flight_, std::nullopt);
  spectra_.finish();
  moment_reduction_.finish(values_of(std::span(moments_)));
  if (with_budgets) budget_reduction_.finish(values_of(std::span(budgets_)));
  if (kept_.empty()) return;

  const Index window = windows_.count() - 1;
  for (Index j = heights_.begin; j < heights_.end; ++j) {
    MomentSample moments = moment_sample(moments_[j - heights_.begin], settings_.grid);
    kept_[kMoments].add(j, window, weight, values_of_one(moments));
    if (!with_budgets) continue;
    BudgetSample budgets = budget_sample(budgets_[j - heights_.begin], settings_.grid, j);
    kept_[kBudgets].add(j, window, weight, values_of_one(budgets));
  }
  for (Index place = 0; place < std::ssize(spectra_.heights()); ++place) {
    const Index j = spectra_.heights()[place];
    const std::span<double> energies = spectra_.energies(place);
    const MomentSample moments = moment_sample(moments_[j - heights_.begin], settings_.grid);
    SpectrumShape(settings_.grid).remove_mean(energies, Variable::p, moments.p.first);
    kept_[kFirstSpectra + place].add(j, window, weight, energies);
  }
}

std::vector<NamedArray> Sampler::arrays() {
  collect();
  std::vector<NamedArray> named;
  if (windows_.count() == 0) return named;
  for (WindowSums& sums : kept_) named.push_back(sums.array(windows_.count()));
  return named;
}

}  // namespace millrace::inline analysis
