// How the maps in a user's file come to be in a case. A table names the file by its `path`, and the
// client adds what that holds as the key `data`. From then on the text needs no file.
#pragma once

#include <functional>
#include <map>

#include "case/cell_map.hpp"
#include "case/section.hpp"

namespace millrace::inline cases {

using NamedMaps = std::map<std::string, CellMap>;

inline constexpr std::size_t kMostForces = 16;

// The datasets that the file of each table may have.
inline constexpr std::array<std::string_view, 7> kMapsOfForces{
    "force_x", "force_y", "force_z", "source", "linear_drag", "quadratic_drag", "decay"};
inline constexpr std::array<std::string_view, 1> kMapsOfSurface{"height"};

// Gives those of `names` that the file has, or throws why it cannot.
using MapReader =
    std::function<NamedMaps(const std::string& path, std::span<const std::string_view> names)>;

// `text`, with `data` in each table that lacks that of its `path`, or has it from other cells.
// Throws BadInput.
std::string with_maps(std::string text, std::string_view file_name, const MapReader& read);

// As a MapReader, but from the `data` in such a text. Empty if it has none of that file.
NamedMaps maps_held_in(std::string_view text, const std::string& path,
                       std::span<const std::string_view> names);

// Those of such a table, which are some of `names` and fit the grid. Throws BadInput.
NamedMaps maps_of(const Section& section, std::span<const std::string_view> names,
                  const Grid& grid);

}  // namespace millrace::inline cases
