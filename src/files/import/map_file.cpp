#include "files/import/map_file.hpp"

#include <fmt/ranges.h>

#include <cmath>

#include "base/error.hpp"
#include "files/import/hdf5_variable.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostValuesRead = Index{1} << 26;
constexpr std::string_view kLetters = "yzx";

// One of y, z and x in a dataset.
struct StoredAxis {
  Hdf5Variable::Axis axis{.size = 1};
  Index stride = 0;  // 0 if the dataset lacks it
};

void require_size(const Hdf5Variable& variable) {
  double values = 1;
  for (const Index cells : variable.shape()) values *= static_cast<double>(cells);
  if (variable.axes().size() > 3 || values == 0 || values > kMostValuesRead)
    fail("its {} has the shape ({}). A map has at most three axes, and from 1 to {} values",
         variable.name(), fmt::join(variable.stored_shape(), ", "), kMostValuesRead);
}

// An axis whose name says nothing goes by its place.
std::array<StoredAxis, 3> axes_of(const Hdf5Variable& variable) {
  const hdf5::Shape& shape = variable.stored_shape();
  std::array<StoredAxis, 3> found;
  auto axis = variable.axes().rbegin();
  Index stride = 1, place = shape.size() == 1 ? 0 : 2;
  for (auto size = shape.rbegin(); size != shape.rend(); ++size, --place) {
    if (*size == 1) continue;
    const Index direction = direction_of(axis->name).value_or(place);
    if (direction < 0 || found.at(direction).stride != 0)
      fail("the order of the axes of its {} is not clear. Name each x, y or z, with y upwards",
           variable.name());
    found.at(direction) = {*axis++, stride};
    stride *= *size;
  }
  // To take a geographer's y for z would mirror the ground.
  if (variable.name() == kMapsOfSurface.front() && found[0].stride != 0)
    fail(
        "its height varies along y, which is upwards. Give it the shape (nz, nx), or dimensions "
        "named z and x. If x points east, z points south");
  return found;
}

CellMap map_of(const Hdf5Variable& variable, const std::array<StoredAxis, 3>& axes) {
  const auto& [y, z, x] = axes;
  const std::vector<double> stored = variable.read_all();
  std::vector<float> values;
  values.reserve(stored.size());
  for (Index j = 0; j < y.axis.size; ++j)
    for (Index k = 0; k < z.axis.size; ++k)
      for (Index i = 0; i < x.axis.size; ++i) {
        const double value = stored[j * y.stride + k * z.stride + i * x.stride];
        if (!(std::abs(value) <= kLargestNumber))
          fail("its {} holds the value {}", variable.name(), value);
        values.push_back(static_cast<float>(value));
      }
  return {{{0, y.axis.size}, {0, z.axis.size}, {0, x.axis.size}}, values};
}

// The mean one, if the axis has coordinates.
std::optional<double> spacing_along(const hdf5::Reader& file, const Hdf5Variable& map,
                                    const Hdf5Variable::Axis& axis) {
  const auto own =
      axis.coordinate.empty() ? std::nullopt : Hdf5Variable::find(file, axis.coordinate);
  if (!own || own->shape() != hdf5::Shape{axis.size}) return std::nullopt;
  const std::vector<double> positions = own->read_all();
  if (!std::ranges::is_sorted(positions))
    fail("its {} lies along {}, which does not rise; sort it by that axis", map.name(), axis.name);
  return (positions.back() - positions.front()) / static_cast<double>(axis.size - 1);
}

std::string letters_of(std::string_view name) {
  std::string letters;
  for (const unsigned char each : name)
    if (std::isalnum(each) != 0) letters += static_cast<char>(std::tolower(each));
  return letters;
}

// A misspelt map would be left out without a word, if the file has another.
void refuse_near_miss(const std::set<std::string>& contents, std::string_view wanted) {
  for (const std::string& given : contents)
    if (given.find('@') == std::string::npos && letters_of(given) == letters_of(wanted))
      fail("it has {}, which must be named {}", given, wanted);
}

}  // namespace

NamedMaps read_map_file(const Path& path, std::span<const std::string_view> names,
                        std::vector<MapSpan>& spans) {
  const hdf5::Reader file = open_hdf5(path);
  const std::set<std::string> contents = file.contents();
  NamedMaps maps;
  for (const std::string_view name : names) {
    const auto variable = Hdf5Variable::find(file, std::string(name));
    if (!variable) {
      refuse_near_miss(contents, name);
      continue;
    }
    require_size(*variable);
    const std::array<StoredAxis, 3> axes = axes_of(*variable);
    for (std::size_t n = 0; n < axes.size(); ++n)
      if (const auto spacing = spacing_along(file, *variable, axes[n].axis); spacing && n > 0)
        spans.push_back({fmt::format("{} in {}", name, path.string()), kLetters[n],
                         axes[n].axis.size, *spacing});
    maps[variable->name()] = map_of(*variable, axes);
  }
  return maps;
}

// A true tile covers half of the box at most. Coordinates in other units say nothing.
void require_true_tile(const MapSpan& span, const Grid& grid) {
  constexpr double kMostMisfit = 0.01;
  const Index cells = span.axis == 'x' ? grid.nx : grid.nz;
  const double length = span.axis == 'x' ? grid.lx : grid.lz;
  const auto covers_box = [&](Index spacings) {
    return std::abs(static_cast<double>(spacings) * span.spacing / length - 1) < kMostMisfit;
  };
  if (span.values < cells && (covers_box(span.values) || covers_box(span.values - 1)))
    fail<BadInput>(
        "{} covers the box along {} with {} values, but the grid has {} cells. Interpolate it to "
        "them; or, if it is a tile that should repeat, drop that coordinate",
        span.map, span.axis, span.values, cells);
}

}  // namespace millrace::inline files
