#include "planning/planner.hpp"

#include <algorithm>
#include <cmath>

#include "base/json.hpp"

namespace millrace::inline planning {
namespace {

// Below this many points a machine, halos cost more than another machine's arithmetic saves.
constexpr Index kPointsPerWorker = 4'000'000;
constexpr std::size_t kShapesTried = 5;

// Flat pencils lose on their halos, so the shapes with the least surface are enough to try.
std::vector<std::array<Index, 2>> shapes_to_try(const Case& settings, Index workers) {
  auto shapes = shapes_of(settings.grid, workers);
  std::erase_if(shapes, [&](const auto& shape) {
    return shape != settings.resources.layout.value_or(shape);
  });
  if (shapes.size() > kShapesTried) shapes.resize(kShapesTried);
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
  return seconds_per_step(settings, *layout, machine);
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
  constexpr Index kMostLeftOver = 15;
  // So a step on 13 workers or more costs at most a tenth more worker time than on one fewer.
  const auto all = static_cast<double>(std::max<Index>(wanted, 2));
  const double clearly_faster = std::clamp(all / (all - 1) / 1.1, 0.97, 0.985);
  if (settings.resources.layout) return wanted;
  const Index fewest = fewest_workers(settings, wanted);
  if (settings.grid.points() < kLeastPointsEach * wanted) {
    for (Index count = wanted; count >= fewest; --count)
      if (!shapes_of(settings.grid, count).empty()) return count;
    return wanted;
  }
  const Index lowest = std::max(wanted - std::min(ceil_div(wanted, 10), kMostLeftOver), fewest);
  Index best = wanted;
  double bar = clearly_faster * step_seconds(settings, wanted, machine).value_or(INFINITY);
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
      "it will step on {} workers of the {}, and leave the rest as spares, {}", stepping, *asked,
      shapes_of(settings.grid, *asked).empty()
          ? fmt::format("since a pencil is at least {} cells across", kThinnestBlock)
          : fmt::format("which is faster because their pencils have less surface; to use them all, "
                        "set min_workers = {} or a layout",
                        *asked));
}

Index fewest_workers(const Case& settings, Index wanted) {
  if (settings.resources.layout) return wanted;
  if (settings.resources.min_workers) return std::min(*settings.resources.min_workers, wanted);
  return ceil_div(3 * wanted, 4);
}

std::optional<Layout> choose_layout(const Case& settings, Index workers,
                                    const MachineFigures& machine) {
  std::vector all_methods{PressureMethod::surface};
  if (settings.solver.precision == Precision::full)
    all_methods.insert(all_methods.end(), {PressureMethod::transpose2, PressureMethod::transpose4});
  const auto methods = candidates(settings.solver.pressure, all_methods);
  const Scheme scheme = settings.solver.scheme.value_or(Scheme::rk3_one_solve);
  std::optional<Layout> best;
  double least = 0;
  for (const auto& [in_x, in_z] : shapes_to_try(settings, workers)) {
    for (const PressureMethod method : methods) {
      const Layout layout = Layout::even(settings.grid, in_x, in_z, method, scheme);
      const double seconds = seconds_per_step(settings, layout, machine);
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
