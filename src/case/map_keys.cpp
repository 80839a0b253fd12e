#include "case/map_keys.hpp"

#include <fmt/ranges.h>

#include <sstream>

#include "base/error.hpp"
#include "case/case_file.hpp"

namespace millrace::inline cases {
namespace {

constexpr std::size_t kLongestPath = 4096;

// With which `data` begins, so that it does not outlive a change of `path`. The mark_of_cells may
// follow, and then each map, as ";NAME TEXT".
std::string mark_of(std::string_view path) {
  return fmt::format("{:016x}", checksum(bytes_of(path)));
}

// Of the cells' sizes, along the axes that the maps have. Their coordinates were compared with
// those.
std::string mark_of_cells(const NamedMaps& maps, const Grid& grid) {
  std::vector<float> sizes;
  for (const auto& [name, map] : maps) {
    if (map.shape().x.size() > 1) sizes.push_back(static_cast<float>(grid.dx()));
    if (map.shape().z.size() > 1) sizes.push_back(static_cast<float>(grid.dz()));
    if (map.shape().y.size() > 1)
      sizes.insert(sizes.end(), grid.y_faces.begin(), grid.y_faces.end());
  }
  return fmt::format("@{:016x}", checksum(bytes_of(std::span(sizes))));
}

NamedMaps maps_in(const std::string& data, std::span<const std::string_view> names) {
  NamedMaps maps;
  std::istringstream parts(data);
  parts.ignore(kLargestCaseBytes, ';');
  for (std::string name, text; parts >> name && std::getline(parts, text, ';');) {
    if (std::ranges::count(names, name) == 0) fail("{:.40} is unknown", name);
    maps[name] = CellMap::parse(text);
  }
  if (maps.empty()) fail("it is empty");
  return maps;
}

// Data that cannot be read is left for maps_of to refuse, with its line.
bool is_from_other_cells(const std::string& data, std::span<const std::string_view> names,
                         const Grid& grid) {
  const std::string marks = data.substr(0, data.find(';'));
  try {
    return marks.find('@') != std::string::npos &&
           !marks.ends_with(mark_of_cells(maps_in(data, names), grid));
  } catch (const std::runtime_error&) {
    return false;
  }
}

struct MapTable {
  std::string key, path;
  std::string data;  // empty unless it is that of the path
  std::span<const std::string_view> names;
};

// Forces beyond the limit are refused as the case is read, so none of them is looked at.
std::vector<MapTable> map_tables(std::string_view text, std::string_view file_name) {
  const toml::table document = parse_toml(text, file_name);
  std::vector<MapTable> tables;
  const auto add = [&](const std::string& key, std::span<const std::string_view> names) {
    const auto path = document.at_path(key)["path"].value_exact<std::string>();
    const std::string data = document.at_path(key)["data"].value_or(std::string());
    if (path) tables.push_back({key, *path, data.starts_with(mark_of(*path)) ? data : "", names});
  };
  add("surface", kMapsOfSurface);
  if (const toml::array* const forces = document["forces"].as_array();
      forces && forces->size() <= kMostForces)
    for (std::size_t n = 0; n < forces->size(); ++n)
      add(fmt::format("forces[{}]", n), kMapsOfForces);
  return tables;
}

void require_fit(const Entry& path, const std::string& name, const Box& shape, const Grid& grid) {
  const Index ny = shape.y.size(), nz = shape.z.size(), nx = shape.x.size();
  if (ny != 1 && ny != grid.ny())
    path.reject(
        fmt::format("names a file whose {} has {} values in y, its first axis. Give one "
                    "for each of the grid's {} cells, or one for all",
                    name, ny, grid.ny()));
  if (grid.nz % nz != 0 || grid.nx % nx != 0)
    path.reject(fmt::format(
        "names a file whose {} has the shape {} by {}, in z and then x, but the grid has {} by {} "
        "cells. Give a value for each cell, or a tile that divides them",
        name, nz, nx, grid.nz, grid.nx));
}

}  // namespace

std::string with_maps(std::string text, std::string_view file_name, const MapReader& read) {
  const std::vector<MapTable> tables = map_tables(text, file_name);
  if (tables.empty()) return text;
  const Grid grid = parse_grid(text, text, file_name);
  Index values = 0;
  for (const auto& [table, path, held, names] : tables) {
    if (!held.empty() && !is_from_other_cells(held, names, grid)) continue;
    std::string data = mark_of(path);
    try {
      const NamedMaps maps = read(path, names);
      if (maps.empty()) fail("it has no dataset {}", fmt::join(names, " or "));
      data += mark_of_cells(maps, grid);
      for (const auto& [name, map] : maps) {
        values += map.window().size();
        if (values > kMostMapValues)
          fail(
              "its {} brings the case's maps to {} values, and they may have {}. Give a smaller "
              "tile, which repeats. Zeros around the rest, and axes along which nothing changes, "
              "do not count",
              name, values, kMostMapValues);
        data += fmt::format(";{} {}", name, map.text());
      }
    } catch (const std::runtime_error& error) {
      fail<BadInput>("{}: cannot use \"{}\" as {}.path{}: {}", file_name, path, table,
                     held.empty() ? "" : ", whose data is from other cells", error.what());
    }
    text = with_key(text, file_name, fmt::format("{}.data", table), fmt::format("\"{}\"", data));
  }
  return text;
}

NamedMaps maps_held_in(std::string_view text, const std::string& path,
                       std::span<const std::string_view> names) {
  for (const MapTable& table : map_tables(text, "its case"))
    if (table.path == path && !table.data.empty() && std::ranges::equal(table.names, names))
      return maps_in(table.data, names);
  return {};
}

NamedMaps maps_of(const Section& section, std::span<const std::string_view> names,
                  const Grid& grid) {
  const Entry path = section.require({{"path"}, "\"map.h5\""});
  const std::string mark = mark_of(path.text(kLongestPath));
  const auto entry = section.find("data");
  const std::string data = entry ? entry->text(kLargestCaseBytes) : "";
  if (!entry || !data.starts_with(mark))
    path.reject(
        "names a file whose data is not in the case. Submit it with the millrace command or from "
        "Python, which read the file");
  NamedMaps maps;
  try {
    maps = maps_in(data, names);
  } catch (const std::runtime_error& error) {
    entry->reject(
        fmt::format("cannot be read: {}; remove it, to read the file again", error.what()));
  }
  for (const auto& [name, map] : maps) require_fit(path, name, map.shape(), grid);
  return maps;
}

}  // namespace millrace::inline cases
