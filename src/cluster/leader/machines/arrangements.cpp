#include "cluster/leader/machines/arrangements.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace millrace::leader {
namespace {

using Kind = Recipe::Kind;

constexpr double kWorthSwapping = 1.05;  // a member's cost over a spare's
// Shapes are tried with every machine, and without these shares of the slowest.
constexpr std::array kSharesLeftOut{0.0, 0.01, 0.04, 0.1};
constexpr Index kShapesForEachShare = 2;

// No other matching makes the longest time shorter.
void give_most_work_to_fastest(Arrangement& arrangement, std::span<const Index> fastest_first) {
  const std::vector<Index> ranks = rising_order(arrangement.work);
  arrangement.machines.resize(ranks.size());
  for (std::size_t place = 0; place < ranks.size(); ++place)
    arrangement.machines[ranks[ranks.size() - 1 - place]] = fastest_first[place];
}

std::vector<double> by_rank(const Arrangement& arrangement, std::span<const double> costs) {
  std::vector<double> ranked;
  ranked.reserve(arrangement.machines.size());
  for (const Index machine : arrangement.machines) ranked.push_back(costs[machine]);
  return ranked;
}

}  // namespace

std::vector<Index> rising_order(std::span<const double> values) {
  std::vector<Index> order(values.size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(),
                   [&](Index a, Index b) { return values[a] < values[b]; });
  return order;
}

Arranger::Arranger(const Case& settings, const Layout& present, const MachineFigures& machine,
                   bool one_host)
    : settings_(settings),
      machine_(machine),
      one_host_(one_host),
      present_{present, std::vector<Index>(present.ranks()),
               BusyModel(settings, present, machine, one_host).of(present)} {
  std::iota(present_.machines.begin(), present_.machines.end(), 0);
}

Layout Arranger::even(Index rows, Index columns) const {
  return Layout::even(settings_.grid, rows, columns, present_.layout.pressure,
                      present_.layout.scheme);
}

std::vector<Recipe> Arranger::recipes(std::span<const double> costs, Index fewest,
                                      Index most) const {
  const Index rows = present_.layout.rows(), columns = present_.layout.columns();
  std::vector<Recipe> all{{Kind::swap, rows, columns}, {Kind::reorder, rows, columns}};
  if (settings_.resources.layout) return all;
  all.push_back({Kind::recut, rows, columns});
  for (const auto& [new_rows, new_columns] : best_shapes(costs, fewest, most)) {
    if (new_rows > 1) all.push_back({Kind::by_rows, new_rows, new_columns});
    if (new_columns > 1 || new_rows == 1) all.push_back({Kind::by_columns, new_rows, new_columns});
  }
  return all;
}

// The present one, and those that would be fastest if every machine's share could suit it.
std::vector<std::array<Index, 2>> Arranger::best_shapes(std::span<const double> costs, Index fewest,
                                                        Index most) const {
  std::vector<double> total_speeds{0};  // of the fastest so many
  for (const Index machine : rising_order(costs))
    if (std::isfinite(costs[machine]))
      total_speeds.push_back(total_speeds.back() + 1 / costs[machine]);
  most = std::min(most, std::ssize(total_speeds) - 1);

  const Grid& grid = settings_.grid;
  std::vector<std::array<Index, 2>> shapes;
  if (present_.layout.ranks() <= most)
    shapes.push_back({present_.layout.rows(), present_.layout.columns()});
  for (const double share : kSharesLeftOut) {
    const Index limit = most - static_cast<Index>(std::ceil(share * static_cast<double>(most)));
    // Far from the present shape, pencils are flat and the model has not been measured.
    const Index most_rows =
        std::min({limit, grid.ny() / kThinnestBlock, 4 * present_.layout.rows()});
    std::multimap<double, std::array<Index, 2>> by_time;
    for (Index rows = ceil_div(present_.layout.rows(), 4); rows <= most_rows; ++rows) {
      const Index columns = std::min(limit / rows, grid.nz / kThinnestBlock),
                  count = rows * columns;
      if (count < fewest) continue;
      const Layout layout = even(rows, columns);
      const double work = BusyModel(settings_, layout, machine_, one_host_)
                              .of(layout.y_range(rows / 2), layout.z_range(0).size());
      const double rounding =
          static_cast<double>(grid.ny() * grid.nz) /
          static_cast<double>(count * layout.y_range(rows / 2).size() * layout.z_range(0).size());
      by_time.emplace(work * rounding * static_cast<double>(count) / total_speeds[count],
                      std::array{rows, columns});
    }
    for (Index taken = 0; const auto& [time, shape] : by_time)
      if (++taken <= kShapesForEachShare && std::ranges::find(shapes, shape) == shapes.end())
        shapes.push_back(shape);
  }
  return shapes;
}

Arrangement Arranger::swapped(std::span<const double> costs) const {
  Arrangement arrangement = present_;
  const Index ranks = present_.layout.ranks();
  std::vector<double> seconds(ranks);
  for (Index rank = 0; rank < ranks; ++rank) seconds[rank] = costs[rank] * present_.work[rank];
  std::vector<Index> busiest_last = rising_order(seconds);
  for (const Index spare : rising_order(costs.subspan(ranks))) {
    if (busiest_last.empty() || kWorthSwapping * costs[ranks + spare] >= costs[busiest_last.back()])
      break;
    arrangement.machines[busiest_last.back()] = ranks + spare;
    busiest_last.pop_back();
  }
  return arrangement;
}

std::optional<Arrangement> Arranger::follow(const Recipe& recipe,
                                            std::span<const double> costs) const {
  Arrangement arrangement = swapped(costs);
  if (recipe.kind == Kind::swap) return arrangement;
  const std::vector<Index> fastest_first = rising_order(costs);
  if (recipe.kind == Kind::reorder) {
    give_most_work_to_fastest(arrangement, fastest_first);
    return arrangement;
  }

  Layout& layout = arrangement.layout;
  const bool sorts = recipe.kind != Kind::recut;
  if (sorts) {
    layout = even(recipe.rows, recipe.columns);
    arrangement.machines.resize(layout.ranks());
    for (Index place = 0; place < layout.ranks(); ++place) {
      const Index rank = recipe.kind == Kind::by_rows
                             ? place
                             : layout.rank(place % recipe.rows, place / recipe.rows).value;
      arrangement.machines[rank] = fastest_first[place];
    }
  }
  const BusyModel model(settings_, layout, machine_, one_host_);
  for (int round = 0; round < (sorts ? 2 : 1); ++round) {
    const std::vector<double> ranked = by_rank(arrangement, costs);
    if (std::ranges::any_of(ranked, [](double cost) { return std::isinf(cost); }))
      return std::nullopt;
    layout = cut_by_cost(layout, model, ranked, recipe.kind != Kind::by_columns);
    arrangement.work = model.of(layout);
    if (sorts) give_most_work_to_fastest(arrangement, fastest_first);
  }
  return arrangement;
}

}  // namespace millrace::leader
