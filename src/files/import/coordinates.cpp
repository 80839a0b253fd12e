#include "files/import/coordinates.hpp"

#include <fmt/ranges.h>

#include <regex>

#include "base/error.hpp"

namespace millrace::inline files {

std::optional<Index> stated_direction(const std::string& owner, const Hdf5Variable::Axis& axis) {
  static const std::regex made_up("|(?:phony_)?(?:dim|axis)_?[0-9]+", std::regex::icase);
  const std::optional<Index> direction = direction_of(axis.name);
  if (!direction && !std::regex_match(axis.name, made_up))
    fail("its {} lies along {}, which is no axis of the box. {}", owner, axis.name, kHowToNameAxes);
  return direction;
}

Positions read_positions(const hdf5::Reader& file, const std::string& name,
                         const std::string& owner, Index size) {
  const auto variable = name.empty() ? std::nullopt : Hdf5Variable::find(file, name);
  if (!variable) return std::nullopt;
  if (variable->shape() != (size == 1 ? hdf5::Shape{} : hdf5::Shape{size}))
    fail("{} has shape ({}), but the shape of {}, as (y, z, x), needs {} numbers", name,
         fmt::join(variable->shape(), ", "), owner, size);
  return variable->read_all();
}

double spacing_of(const std::vector<double>& positions) {
  return (positions.back() - positions.front()) / static_cast<double>(positions.size() - 1);
}

}  // namespace millrace::inline files
