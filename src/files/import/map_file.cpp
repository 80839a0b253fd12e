#include "files/import/map_file.hpp"

#include <fmt/ranges.h>

#include <cmath>

#include "base/error.hpp"
#include "files/import/hdf5_variable.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostValuesRead = Index{1} << 26;

Box shape_of(const Hdf5Variable& variable) {
  hdf5::Shape shape = variable.stored_shape();
  double values = 1;
  for (const Index cells : shape) values *= static_cast<double>(cells);
  if (shape.size() > 3 || values == 0 || values > kMostValuesRead)
    fail("its {} has the shape ({}). A map has at most three axes, and from 1 to {} values",
         variable.name(), fmt::join(shape, ", "), kMostValuesRead);
  if (shape.size() == 2) shape.insert(shape.begin(), 1);
  shape.resize(3, 1);
  // A geographer's second axis on the ground is y.
  const bool is_plane = variable.stored_shape().size() == 2;
  for (std::size_t place = 0, axis = 0; place < shape.size(); ++place) {
    if (shape[place] == 1) continue;
    const std::string& name = variable.axes().at(axis++).name;
    const bool is_known = name == "x" || name == "z" || (name == "y" && !is_plane);
    if (is_known && name.front() != "yzx"[place])
      fail("its {} has the axis {} where {} belongs. The order is y, z, x, with y upwards",
           variable.name(), name, "yzx"[place]);
  }
  return {{0, shape[0]}, {0, shape[1]}, {0, shape[2]}};
}

}  // namespace

NamedMaps read_map_file(const Path& path, std::span<const std::string_view> names) {
  const hdf5::Reader file(path);
  NamedMaps maps;
  for (const std::string_view name : names) {
    const auto variable = Hdf5Variable::find(file, std::string(name));
    if (!variable) continue;
    const Box shape = shape_of(*variable);
    std::vector<float> values;
    values.reserve(shape.size());
    for (const double value : variable->read_all()) {
      if (!(std::abs(value) <= kLargestNumber)) fail("its {} holds the value {}", name, value);
      values.push_back(static_cast<float>(value));
    }
    maps[variable->name()] = CellMap(shape, values);
  }
  return maps;
}

}  // namespace millrace::inline files
