// The members of Progress and SavePoint. A job saves in the order of attempt and then step.
#include <algorithm>

#include "cluster/leader/records.hpp"

namespace millrace::leader {
namespace {

std::optional<Break> break_after(const Progress& progress, Step save) {
  const auto gap = std::find_if(progress.breaks.rbegin(), progress.breaks.rend(),
                                [&](const Break& each) { return each.saved_step == save; });
  return gap == progress.breaks.rend() ? std::nullopt : std::optional(*gap);
}

}  // namespace

bool is_on_a_detour(const DatasetId& id, std::span<const Detour> detours) {
  return std::ranges::any_of(detours, [&](const Detour& detour) {
    return std::pair(id.attempt, id.step) > std::pair(detour.attempt, detour.step) &&
           id.attempt <= detour.last;
  });
}

bool SavePoint::goes_with(const DatasetId& id) const {
  return save && std::pair(id.attempt, id.step) <= std::pair(save->attempt, save->step) &&
         !is_on_a_detour(id, detours);
}

void SavePoint::leave_out_attempts_to(Attempt last) {
  const Attempt own = save ? save->attempt : Attempt();
  if (detours.empty() || detours.back().last < own) detours.push_back({own, row.step});
  detours.back().last = last;
}

const Row& Progress::earliest_row() const {
  const Row& row = !fallbacks.empty() && fallbacks.front().row.step < saved()
                       ? fallbacks.front().row
                       : saved_row;
  return horizon && horizon->step > row.step ? *horizon : row;
}

std::vector<SavePoint> Progress::save_points() const {
  std::vector<SavePoint> points = fallbacks;
  points.push_back(last_save());
  return points;
}

void Progress::go_on_from(SavePoint point) {
  const auto step_of = [](const SavePoint& each) { return each.row.step; };
  fallbacks.insert(std::ranges::upper_bound(fallbacks, saved(), {}, step_of), last_save());
  save = std::move(point.save);
  saved_row = std::move(point.row);
  met_error = point.met_error;
  saved_protection = point.protection;
  detours = std::move(point.detours);
}

std::optional<Break> Progress::gap() const { return break_after(*this, saved()); }

Step Progress::goes_on_after(Step step) const {
  const std::optional<Break> next = break_after(*this, step);
  return next ? next->step : step;
}

bool Progress::remembers_after(Step step) const {
  return !horizon || goes_on_after(step) >= horizon->step;
}

bool Progress::has_given_up(Step step) const {
  return std::ranges::any_of(
      breaks, [&](const Break& each) { return each.saved_step < step && step <= each.step; });
}

}  // namespace millrace::leader
