#include "planning/planner.hpp"

#include <algorithm>

#include "base/json.hpp"
#include "planning/pressure_work.hpp"

namespace millrace {
namespace {

// Below this many points a machine, halos cost more than another machine's arithmetic saves.
constexpr Index kPointsPerWorker = 4'000'000;
constexpr std::size_t kShapesTried = 5;

std::vector<std::array<Index, 2>> shapes_of(const Case& settings, Index workers) {
  std::vector<std::array<Index, 2>> shapes;
  for (Index rows = 1; rows <= std::min(workers, settings.grid.ny() / kThinnestBlock); ++rows) {
    const std::array shape{rows, workers / rows};
    if (workers % rows == 0 && shape[1] * kThinnestBlock <= settings.grid.nz &&
        shape == settings.resources.layout.value_or(shape))
      shapes.push_back(shape);
  }
  // Flat pencils lose on their halos, so the shapes that cut the fewest lines are enough to try.
  const auto lines_cut = [&](const std::array<Index, 2>& shape) {
    return (shape[0] - 1) * settings.grid.nz + (shape[1] > 1 ? shape[1] : 0) * settings.grid.ny();
  };
  std::ranges::stable_sort(shapes, {}, lines_cut);
  if (shapes.size() > kShapesTried) shapes.resize(kShapesTried);
  // One pencil needs no cut, however few cells there are.
  if (shapes.empty() && workers == 1 && !settings.resources.layout) shapes.push_back({1, 1});
  return shapes;
}

template <class T>
std::vector<T> candidates(const std::optional<T>& pinned, std::vector<T> all) {
  return pinned ? std::vector<T>{*pinned} : std::move(all);
}

std::optional<double> step_seconds(const Case& settings, Index workers) {
  const std::optional<Layout> layout = choose_layout(settings, workers, {});
  if (!layout) return std::nullopt;
  return estimate(settings, *layout, {}).seconds_per_step;
}

// A count with few factors allows only flat pencils, so a slightly lower one can be faster.
Index fastest_count(const Case& settings, Index most) {
  constexpr Index kCountsTried = 4;
  Index best = 0;
  double least = 0;
  const Index lowest = std::max(most - kCountsTried + 1, ceil_div(3 * most, 4));
  for (Index count = most; count >= 1 && (count >= lowest || best == 0); --count) {
    const std::optional<double> seconds = step_seconds(settings, count);
    if (!seconds || (best != 0 && *seconds >= least)) continue;
    best = count;
    least = *seconds;
  }
  return best;
}

}  // namespace

Index wanted_workers(const Case& settings, Index available) {
  const ResourceSettings& resources = settings.resources;
  if (resources.layout) return (*resources.layout)[0] * (*resources.layout)[1];
  if (resources.workers) return *resources.workers;
  const Index most = std::clamp<Index>(settings.grid.points() / kPointsPerWorker, 1,
                                       std::max<Index>(available, 1));
  return std::max(fastest_count(settings, most), resources.min_workers.value_or(1));
}

std::optional<std::string> worker_count_warning(const Case& settings) {
  constexpr double kWorthSaying = 1.2;
  if (!settings.resources.workers || settings.resources.layout) return std::nullopt;
  const Index asked = *settings.resources.workers, better = fastest_count(settings, asked);
  const std::optional<double> slow = step_seconds(settings, asked);
  const std::optional<double> fast = step_seconds(settings, better);
  if (!slow || !fast || *slow < kWorthSaying * *fast) return std::nullopt;
  return fmt::format(
      "on separate machines, {} workers would be about {:.1f} times as fast as {}, because their "
      "pencils have less surface",
      better, *slow / *fast, asked);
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
