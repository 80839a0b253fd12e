#include "grid/layout.hpp"

#include <set>

#include "base/json.hpp"

namespace millrace::inline grid {
namespace {

std::vector<Index> even_cuts(Index cells, Index parts) {
  std::vector<Index> cuts{0};
  for (Index part = 0; part < parts; ++part) cuts.push_back(Range{0, cells}.part(part, parts).end);
  return cuts;
}

}  // namespace

Layout Layout::even(const Grid& grid, Index rows, Index columns, PressureMethod pressure,
                    Scheme scheme) {
  return {even_cuts(grid.ny(), rows), even_cuts(grid.nz, columns), pressure, scheme};
}

std::vector<Rank> Layout::row_group(Rank member) const {
  std::vector<Rank> group;
  for (Index column = 0; column < columns(); ++column)
    group.push_back(rank(row_of(member), column));
  return group;
}

std::vector<Rank> Layout::column_group(Rank member) const {
  std::vector<Rank> group;
  for (Index row = 0; row < rows(); ++row) group.push_back(rank(row, column_of(member)));
  return group;
}

std::vector<Rank> Layout::reachable(Rank member) const {
  std::set<Rank> found;
  for (const Rank other : row_group(member)) found.insert(other);
  for (const Rank other : column_group(member)) found.insert(other);
  for (const Index row : {row_of(member) - 1, row_of(member) + 1})
    for (const Index column : {column_of(member) - 1, column_of(member) + 1})
      if (Range{0, rows()}.contains(row)) found.insert(rank(row, column));
  found.erase(member);
  return {found.begin(), found.end()};
}

std::string Layout::id() const {
  const std::uint64_t cuts =
      checksum(bytes_of(std::span(z_cuts)), checksum(bytes_of(std::span(y_cuts))));
  return fmt::format("{}x{}-{}-{}-{:08x}", rows(), columns(), name_of(pressure), name_of(scheme),
                     static_cast<std::uint32_t>(cuts));
}

std::string name_of(PressureMethod method) { return Json(method); }
std::string name_of(Scheme scheme) { return Json(scheme); }

MILLRACE_JSON_ENUM(PressureMethod, {PressureMethod::transpose4, "transpose4"},
                   {PressureMethod::transpose2, "transpose2"}, {PressureMethod::surface, "surface"})
MILLRACE_JSON_ENUM(Scheme, {Scheme::rk3, "rk3"}, {Scheme::rk3_one_solve, "rk3-one-solve"})
MILLRACE_JSON_ENUM(Routing, {Routing::automatic, "auto"}, {Routing::direct, "direct"},
                   {Routing::two_level, "two-level"})
MILLRACE_JSON(Layout, y_cuts, z_cuts, pressure, scheme)

}  // namespace millrace::inline grid
