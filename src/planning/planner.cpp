#include "planning/planner.hpp"

#include <algorithm>
#include <cmath>

#include "base/json.hpp"

namespace millrace::inline planning {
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

std::optional<double> step_seconds(const Case& settings, Index workers,
                                   const MachineFigures& machine) {
  const std::optional<Layout> layout = choose_layout(settings, workers, machine);
  if (!layout) return std::nullopt;
  return estimate(settings, *layout, machine).seconds_per_step;
}

// A count with few factors allows only flat pencils, so a slightly lower one can be faster.
Index fastest_count(const Case& settings, Index most) {
  constexpr Index kCountsTried = 4;
  Index best = 0;
  double least = 0;
  const Index lowest = std::max(most - kCountsTried + 1, ceil_div(3 * most, 4));
  for (Index count = most; count >= 1 && (count >= lowest || best == 0); --count) {
    const std::optional<double> seconds = step_seconds(settings, count, {});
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

Index stepping_workers(const Case& settings, Index wanted, const MachineFigures& machine) {
  // Smaller jobs are trials, whose count is meant as given, and mostly share one host.
  constexpr Index kLeastPointsEach = 500'000;
  constexpr Index kMostLeftOver = 7;
  constexpr double kClearlyFaster = 0.9;
  if (settings.resources.layout || settings.grid.points() < kLeastPointsEach * wanted)
    return wanted;
  const Index lowest =
      std::max(wanted - std::min(wanted / 10, kMostLeftOver), fewest_workers(settings, wanted));
  Index best = wanted;
  double bar = kClearlyFaster * step_seconds(settings, wanted, machine).value_or(INFINITY);
  for (Index count = wanted - 1; count >= lowest; --count) {
    const std::optional<double> seconds = step_seconds(settings, count, machine);
    if (!seconds || *seconds >= bar) continue;
    best = count;
    bar = *seconds;
  }
  return best;
}

std::optional<std::string> worker_count_warning(const Case& settings,
                                                const MachineFigures& machine) {
  const std::optional<Index>& asked = settings.resources.workers;
  if (!asked) return std::nullopt;
  const Index stepping = stepping_workers(settings, *asked, machine);
  if (stepping == *asked) return std::nullopt;
  return fmt::format(
      "it will step on {} workers of the {}, which is faster because their pencils have less "
      "surface, and leave the rest as spares; to use them all, set min_workers = {} or a layout",
      stepping, *asked, *asked);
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
      const Layout layout = Layout::even(settings.grid, rows, columns, method, scheme);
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

}  // namespace millrace::inline planning
