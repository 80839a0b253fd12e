#include "grid/layout.hpp"

#include <set>

#include "base/json.hpp"

namespace millrace::inline grid {
namespace {

constexpr Index kLayoutVersion = 2;

std::vector<Index> even_cuts(Index cells, Index parts) {
  std::vector<Index> cuts{0};
  for (Index part = 0; part < parts; ++part) cuts.push_back(Range{0, cells}.part(part, parts).end);
  return cuts;
}

}  // namespace

Layout Layout::even(const Grid& grid, Index in_x, Index in_z, PressureMethod pressure,
                    Scheme scheme) {
  return {even_cuts(grid.nx, in_x), even_cuts(grid.nz, in_z), pressure, scheme};
}

std::vector<Rank> Layout::along_x(Rank member) const {
  std::vector<Rank> group;
  for (Index place = 0; place < in_x(); ++place) group.push_back(rank(place, z_place(member)));
  return group;
}

std::vector<Rank> Layout::along_z(Rank member) const {
  std::vector<Rank> group;
  for (Index place = 0; place < in_z(); ++place) group.push_back(rank(x_place(member), place));
  return group;
}

std::vector<Rank> Layout::reachable(Rank member) const {
  std::set<Rank> found;
  for (const Rank other : along_x(member)) found.insert(other);
  for (const Rank other : along_z(member)) found.insert(other);
  for (const Index x : {x_place(member) - 1, x_place(member) + 1})
    for (const Index z : {z_place(member) - 1, z_place(member) + 1}) found.insert(rank(x, z));
  found.erase(member);
  return {found.begin(), found.end()};
}

std::string Layout::id() const {
  const std::uint64_t cuts =
      checksum(bytes_of(std::span(z_cuts)), checksum(bytes_of(std::span(x_cuts))));
  return fmt::format("{}x{}-{}-{}-{:08x}", in_x(), in_z(), name_of(pressure), name_of(scheme),
                     static_cast<std::uint32_t>(cuts));
}

std::vector<std::array<Index, 2>> shapes_of(const Grid& grid, Index count) {
  std::vector<std::array<Index, 2>> shapes;
  const Index most_x = most_pencils_along(grid.nx), most_z = most_pencils_along(grid.nz);
  // The leader asks for many counts, so only the shorter side of a shape is searched for.
  for (Index less = std::max<Index>(ceil_div(count, std::max(most_x, most_z)), 1);
       less <= std::min(most_x, most_z) && less * less <= count; ++less) {
    if (count % less != 0) continue;
    const Index more = count / less;
    if (more <= most_z) shapes.push_back({less, more});
    if (more <= most_x && more != less) shapes.push_back({more, less});
  }
  std::ranges::sort(shapes);
  std::ranges::stable_sort(shapes, {}, [&](const std::array<Index, 2>& shape) {
    return (shape[0] > 1 ? shape[0] * grid.nz : 0) + (shape[1] > 1 ? shape[1] * grid.nx : 0);
  });
  return shapes;
}

std::string name_of(PressureMethod method) { return Json(method); }
std::string name_of(Scheme scheme) { return Json(scheme); }

MILLRACE_JSON_ENUM(PressureMethod, {PressureMethod::transpose4, "transpose4"},
                   {PressureMethod::transpose2, "transpose2"}, {PressureMethod::surface, "surface"})
MILLRACE_JSON_ENUM(Scheme, {Scheme::rk3, "rk3"}, {Scheme::rk3_one_solve, "rk3-one-solve"})
MILLRACE_JSON_ENUM(Routing, {Routing::automatic, "auto"}, {Routing::direct, "direct"},
                   {Routing::two_level, "two-level"})

void to_json(Json& json, const Layout& value) {
  json = {{"version", value.upright ? kLayoutVersion : 1},
          {value.upright ? "x_cuts" : "y_cuts", value.x_cuts},
          {"z_cuts", value.z_cuts},
          {"pressure", value.pressure},
          {"scheme", value.scheme}};
}

void from_json(const Json& json, Layout& value) {
  const Index version = json.value("version", Index{1});
  if (version > kLayoutVersion)
    fail("a layout has version {}, and this millrace reads only {}: use a newer one", version,
         kLayoutVersion);
  value.upright = version > 1;
  json.at(value.upright ? "x_cuts" : "y_cuts").get_to(value.x_cuts);
  json.at("z_cuts").get_to(value.z_cuts);
  json.at("pressure").get_to(value.pressure);
  json.at("scheme").get_to(value.scheme);
}

}  // namespace millrace::inline grid
