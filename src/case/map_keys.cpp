#include "case/map_keys.hpp"

#include <fmt/ranges.h>

#include <sstream>

#include "base/error.hpp"
#include "case/case_file.hpp"

namespace millrace::inline cases {
namespace {

constexpr std::size_t kLongestPath = 4096;

// With which `data` begins, so that it does not outlive a change of `path`. Each map follows, as
// ";NAME TEXT".
std::string mark_of(std::string_view path) {
  return fmt::format("{:016x}", checksum(bytes_of(path)));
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
  const toml::table document = parse_toml(text, file_name);
  Index values = 0;
  const auto add_data = [&](const std::string& table, std::span<const std::string_view> names) {
    const auto path = document.at_path(table)["path"].value_exact<std::string>();
    if (!path) return;
    std::string data = mark_of(*path);
    if (document.at_path(table)["data"].value_or(std::string_view()).starts_with(data)) return;
    try {
      const NamedMaps maps = read(*path, names);
      if (maps.empty()) fail("it has no dataset {}", fmt::join(names, " or "));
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
      fail<BadInput>("{}: cannot use \"{}\" as {}.path: {}", file_name, *path, table, error.what());
    }
    text = with_key(text, file_name, table + ".data", fmt::format("\"{}\"", data));
  };
  add_data("surface", kMapsOfSurface);
  if (const toml::array* const forces = document["forces"].as_array())
    for (std::size_t n = 0; n < forces->size(); ++n)
      add_data(fmt::format("forces[{}]", n), kMapsOfForces);
  return text;
}

NamedMaps maps_of(const Section& section, std::span<const std::string_view> names,
                  const Grid& grid) {
  const Entry path = section.require({{"path"}, "\"map.h5\""});
  const std::string mark = mark_of(path.text(kLongestPath)) + ';';
  const auto entry = section.find("data");
  const std::string data = entry ? entry->text(kLargestCaseBytes) : "";
  if (!entry || !data.starts_with(mark))
    path.reject(
        "names a file whose data is not in the case. Submit it with the millrace command or from "
        "Python, which read the file");
  NamedMaps maps;
  try {
    std::istringstream parts(data.substr(mark.size()));
    for (std::string name, text; parts >> name && std::getline(parts, text, ';');) {
      if (std::ranges::count(names, name) == 0) fail("{:.40} is unknown", name);
      maps[name] = CellMap::parse(text);
    }
    if (maps.empty()) fail("it is empty");
  } catch (const std::runtime_error& error) {
    entry->reject(
        fmt::format("cannot be read: {}; remove it, to read the file again", error.what()));
  }
  for (const auto& [name, map] : maps) require_fit(path, name, map.shape(), grid);
  return maps;
}

}  // namespace millrace::inline cases
