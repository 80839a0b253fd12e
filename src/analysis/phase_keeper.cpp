#include "analysis/phase_keeper.hpp"

#include <cmath>

#include "analysis/statistics/summary.hpp"
#include "base/checksum_of.hpp"
#include "case/drives.hpp"

namespace millrace::inline analysis {
namespace {

InPlane mean_at(const Flow& flow, Index j) { return {flow.u.profile_at(j), flow.w.profile_at(j)}; }

// A start that millrace makes knows nothing of the pulsation, so it does not count.
bool begins_period(const Flow& flow, const Case& settings) {
  const auto& pulsation = drives_of(settings).pulsation;
  if (!pulsation || settings.flow.bulk_velocity) return false;
  if (flow.step == Step(0)) return settings.initial.is_stored();
  const auto periods = [&](double time) {
    return std::floor(with_rounding(std::max(time, 0.0)) / pulsation->period);
  };
  return periods(flow.time) > periods(flow.time - flow.dt);
}

}  // namespace

PhaseKeeper::PhaseKeeper(const Case& settings) : settings_(settings) {
  means_.reserve(settings.grid.ny());
}

void PhaseKeeper::restore(const ObservedSummary& summary) {
  guard_.change([&] {
    time_ = summary.way_back.time;
    means_.assign(summary.means_at_phase_0.begin(), summary.means_at_phase_0.end());
  });
}

void PhaseKeeper::observe(const Flow& flow) {
  if (!begins_period(flow, settings_)) return;
  guard_.change([&] {
    time_ = flow.time;
    means_.resize(settings_.grid.ny());
    for (Index j = 0; InPlane & mean : means_) mean = mean_at(flow, j++);
  });
}

void PhaseKeeper::add_to(ObservedSummary& summary, const Flow* flow) const {
  summary.means_at_phase_0 = means_;
  summary.way_back = {time_};
  if (flow != nullptr && std::ssize(means_) == settings_.grid.ny())
    for (Index j = 0; const InPlane& mean : means_)
      summary.way_back.changes.push_back(less(mean, mean_at(*flow, j++)));
  verify();
}

std::uint64_t PhaseKeeper::checksum() const { return checksum_of(time_, means_); }

}  // namespace millrace::inline analysis
