#include "planning/planner.hpp"

#include <algorithm>

#include "base/json.hpp"
#include "planning/pressure_work.hpp"

namespace millrace {
namespace {

// Below this many points a machine, halos cost more than another machine's arithmetic saves.
constexpr Index kPointsPerWorker = 4'000'000;

std::vector<std::array<Index, 2>> shapes_of(const Case& settings, Index workers) {
  std::vector<std::array<Index, 2>> shapes;
  for (Index rows = 1; rows <= std::min(workers, settings.grid.ny() / kThinnestBlock); ++rows) {
    const std::array shape{rows, workers / rows};
    if (workers % rows == 0 && shape[1] * kThinnestBlock <= settings.grid.nz &&
        shape == settings.resources.layout.value_or(shape))
      shapes.push_back(shape);
  }
  // One pencil needs no cut, however few cells there are.
  if (shapes.empty() && workers == 1 && !settings.resources.layout) shapes.push_back({1, 1});
  return shapes;
}

template <class T>
std::vector<T> candidates(const std::optional<T>& pinned, std::vector<T> all) {
  return pinned ? std::vector<T>{*pinned} : std::move(all);
}

}  // namespace

Index wanted_workers(const Case& settings, Index available) {
  const ResourceSettings& resources = settings.resources;
  if (resources.layout) return (*resources.layout)[0] * (*resources.layout)[1];
  if (resources.workers) return *resources.workers;
  Index workers = std::min(settings.grid.points() / kPointsPerWorker, available);
  while (workers > 1 && shapes_of(settings, workers).empty()) --workers;
  return std::max<Index>({workers, resources.min_workers.value_or(1), 1});
}

Index fewest_workers(const Case& settings, Index wanted) {
  if (settings.resources.layout) return wanted;
  if (settings.resources.min_workers) return std::min(*settings.resources.min_workers, wanted);
  return ceil_div(3 * wanted, 4);
}

std::optional<Layout> choose_layout(const Case& settings, Index workers,
                                    const MachineFigures& machine) {
  const auto methods =
      candidates(settings.solver.pressure,
                 {PressureMethod::transpose2, PressureMethod::surface, PressureMethod::transpose4});
  const Scheme scheme = settings.solver.scheme.value_or(Scheme::rk3_one_solve);
  std::optional<Layout> best;
  double least = 0;
  for (const auto& [rows, columns] : shapes_of(settings, workers)) {
    for (const PressureMethod method : methods) {
      const Layout layout =
          with_fast_widths(Layout::even(settings.grid, rows, columns, method, scheme));
      const double seconds = estimate(settings, layout, machine).seconds_per_step;
      if (best && seconds >= least) continue;
      best = layout;
      least = seconds;
    }
  }
  return best;
}

MILLRACE_JSON(MachineFigures, arithmetic_speed, network_bytes_per_second, message_seconds,
              exchange_seconds, disk_bytes_per_second)
MILLRACE_JSON(Estimate, memory_bytes, state_bytes, disk_bytes, bytes_per_step, messages_per_step,
              seconds_per_step, seconds_per_save)

}  // namespace millrace
