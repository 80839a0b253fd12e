#include "stepping/band.hpp"

#include "stepping/scheme.hpp"

namespace millrace::inline stepping {

Band::Band(const Grid& grid, double viscosity, double longest_step)
    : grid_(grid), viscosity_(viscosity) {
  for (Index j = 0; j <= grid.ny(); ++j) {
    const double length = std::min(grid.gap(j), grid.dy(std::max<Index>(j - 1, 0)));
    joins_.push_back(4 * viscosity * longest_step > kExplicitInY * length * length);
  }
}

Range Band::system_around(Index j, Range y) const {
  Range system{j, j + 1};
  while (system.begin > y.begin && joins(system.begin)) --system.begin;
  while (system.end < y.end && joins(system.end)) ++system.end;
  return system;
}

bool Band::leaves(Range part, Range y) const {
  return (part.begin == y.begin && y.begin > 0 && joins(y.begin)) ||
         (part.end == y.end && y.end < grid_.ny() && joins(y.end));
}

Links Band::links(int component, Index j) const {
  if (component != kV)
    return {viscosity_ / (grid_.gap(j) * grid_.dy(j)),
            viscosity_ / (grid_.gap(j + 1) * grid_.dy(j))};
  if (j == 0) return {};
  return {viscosity_ / (grid_.dy(j - 1) * grid_.gap(j)), viscosity_ / (grid_.dy(j) * grid_.gap(j))};
}

Links Band::implicit_links(int component, Index j) const {
  const Links all = links(component, j);
  return {joins(j) ? all.below : 0, joins(j + 1) ? all.above : 0};
}

void Band::factorise(int component, double factor, Range y, std::span<Elimination> rows) const {
  for (Index j = y.begin; j < y.end; ++j) {
    const Links link = implicit_links(component, j);
    Elimination row{factor * link.below, factor * link.above};
    double diagonal = 1 + row.lower + row.upper;
    // The ghost of u or w beyond a wall is minus the unknown, and a constant.
    if (component != kV && j == 0) diagonal += row.lower;
    if (component != kV && j == grid_.ny() - 1) diagonal += row.upper;
    if (j > y.begin) diagonal -= row.lower * rows[j - 1].back();
    row.pivot = 1 / diagonal;
    rows[j] = row;
  }
}

void solve_rows(std::span<const Elimination> rows, Range y, std::span<double> x) {
  for (Index j = y.begin; j < y.end; ++j)
    x[j] = rows[j].pivot * (j == y.begin ? x[j] : x[j] + rows[j].lower * x[j - 1]);
  for (Index j = y.end - 2; j >= y.begin; --j) x[j] += rows[j].back() * x[j + 1];
}

}  // namespace millrace::inline stepping
