#include "files/import/map_file.hpp"

#include <fmt/ranges.h>
#include <hdf5_hl.h>

#include <cmath>
#include <regex>

#include "base/error.hpp"
#include "case/scales.hpp"
#include "files/import/coordinates.hpp"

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

// An axis without a name goes by its place.
std::array<StoredAxis, 3> axes_of(const Hdf5Variable& variable) {
  const hdf5::Shape& shape = variable.stored_shape();
  std::array<StoredAxis, 3> found;
  auto axis = variable.axes().rbegin();
  Index stride = 1, place = shape.size() == 1 ? 0 : 2;
  for (auto size = shape.rbegin(); size != shape.rend(); ++size, --place) {
    if (*size == 1) continue;
    const Index direction = stated_direction(variable.name(), *axis).value_or(place);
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

// 0, 1, 2, ... or 1, 2, 3, ..., which say nothing of a place, unless they span the box.
bool count_cells(const std::vector<double>& positions, Index cells, double length) {
  const auto count = static_cast<double>(positions.size());
  for (double number = positions.front() == 1 ? 1 : 0; const double position : positions)
    if (position != number++) return false;
  return std::ssize(positions) == cells || count == 1 || std::abs(count - 0.5 - length) > 0.6;
}

// `what` is such as "x of its height".
void require_centres(const std::string& what, const std::vector<double>& positions, Index direction,
                     const Grid& grid) {
  const Index count = std::ssize(positions);
  const Index cells = std::array{grid.ny(), grid.nz, grid.nx}.at(direction);
  const double length = std::array{height_of(grid), grid.lz, grid.lx}.at(direction);
  const char letter = kLetters[direction];
  if (count_cells(positions, cells, length)) return;
  if (count == 1)
    fail(
        "the {} is the one place {:.6g}. Give all {} cells in {}, with zeros in the rest; or, if "
        "it holds at every {}, drop that coordinate",
        what, positions.front(), cells, letter, letter);
  for (Index n = 0; n < std::min(count, cells); ++n) {
    const double cell = direction == 0 ? grid.dy(n) : length / static_cast<double>(cells);
    const double centre = direction == 0 ? grid.y(n) : (static_cast<double>(n) + 0.5) * cell;
    if (!(std::abs(positions[n] - centre) <= rounding_of(cell, centre)))
      fail(
          "the {} has {:.6g} where the grid's cell {} has its centre at {} = {:.6g}. Interpolate "
          "the map to the centres of all {} cells, {}, with zeros where it has no values",
          what, positions[n], n, letter, centre, cells,
          direction == 0
              ? "which lie midway between their faces, from the lower wall at y = -1"
              : fmt::format("which are {:.6g} apart, taking {} modulo {:g}", cell, letter, length));
  }
}

class MapFile {
 public:
  explicit MapFile(const Path& path) : file_(open_hdf5(path)) {
    for (const std::string& name : file_.contents())
      if (const auto dataset =
              name.find('@') == std::string::npos ? file_.find(name) : std::nullopt;
          dataset && dataset->holds_numbers())
        sort_dataset(name, *dataset);
  }

  std::optional<CellMap> read(const std::string& name, const Grid& grid) const {
    const auto variable = Hdf5Variable::find(file_, name);
    if (!variable) return std::nullopt;
    require_size(*variable);
    const std::array<StoredAxis, 3> axes = axes_of(*variable);
    // The ground has no place in y, whichever plane it was drawn on.
    for (Index direction = name == kMapsOfSurface.front() ? 1 : 0; direction < 3; ++direction)
      require_place(name, axes, direction, grid);
    return map_of(*variable, axes);
  }

  // A misnamed map would be left out without a word.
  void require_all_used(std::span<const std::string_view> names) const {
    if (!strangers_.empty())
      fail("it has {}, which would go unused. Name it {}, or remove it", strangers_.front().name,
           fmt::join(names, " or "));
  }

  std::vector<std::string> arrays() const {
    std::vector<std::string> names = maps_;
    for (const Other& stranger : strangers_) names.push_back(stranger.name);
    return names;
  }

 private:
  struct Other {
    std::string name;
    hdf5::Shape shape;  // without axes of length 1
  };

  void sort_dataset(const std::string& name, const hdf5::Dataset& dataset) {
    Other other{name, dataset.shape()};
    const bool is_ground =
        name == kMapsOfSurface.front() &&
        (other.shape.size() > 1 || H5Aexists(dataset.id(), "DIMENSION_LIST") > 0 ||
         H5Aexists(dataset.id(), "DIMENSION_LABELS") > 0);
    if (is_ground || std::ranges::count(kMapsOfForces, name) > 0) return maps_.push_back(name);
    // MATLAB keeps its own records under #refs#.
    if (name.starts_with('#')) return;
    // Even one number may be meant for a uniform map.
    static const std::regex of_map("force|drag|source|decay", std::regex::icase);
    if (std::ranges::count(other.shape, 1) == std::ssize(other.shape) &&
        std::regex_search(name, of_map))
      return maps_.push_back(name);
    // A lone number is no axis. xarray keeps one for each dimension that is left out.
    if (other.shape.empty()) return;
    std::erase(other.shape, 1);
    static const std::regex of_axis(
        "[xyz](?:_?(?:[a-z]|faces?|cent(?:re|er)s?|cells?|nodes?|edges?|coords?|mid))?",
        std::regex::icase);
    const bool is_of_bounds = name.ends_with("_bnds") || name.ends_with("_bounds");
    if (other.shape.size() <= 1 && std::regex_match(name, of_axis))
      coordinates_.at(kLetters.find(static_cast<char>(std::tolower(name.front()))))
          .push_back(other);
    else if (!other.shape.empty() && !is_of_bounds && H5DSis_scale(dataset.id()) <= 0)
      strangers_.push_back(other);
  }

  // The one that is attached to the axis, or else those that are named for its direction. Of
  // several, such as centres and faces, only those of its size count.
  std::vector<std::string> coordinates_of(const Hdf5Variable::Axis& axis, Index direction) const {
    if (!axis.coordinate.empty() && Hdf5Variable::find(file_, axis.coordinate))
      return {axis.coordinate};
    const std::vector<Other>& all = coordinates_.at(direction);
    std::vector<std::string> names;
    for (const auto& [name, shape] : all)
      if (shape.empty() ? axis.size == 1 : shape.front() == axis.size) names.push_back(name);
    if (names.empty() && !all.empty() && axis.size > 1 && axis.coordinate.empty())
      names.push_back(all.front().name);
    return names;
  }

  // An axis that only its place explains must not have the size of some other axis's coordinate.
  void require_no_rival(const std::string& map, const std::array<StoredAxis, 3>& axes,
                        Index direction) const {
    const Hdf5Variable::Axis& axis = axes.at(direction).axis;
    if (axis.size == 1 || direction_of(axis.name)) return;
    std::vector<Other> rivals = strangers_;
    for (const Index other : {0, 1, 2})
      if (axes.at(other).stride == 0)
        std::ranges::copy(coordinates_.at(other), std::back_inserter(rivals));
    for (const auto& [name, shape] : rivals)
      if (shape == hdf5::Shape{axis.size})
        fail("its {} may lie along its {}, but by its shape that axis is {}. {}", map, name,
             kLetters[direction], kHowToNameAxes);
  }

  void require_place(const std::string& map, const std::array<StoredAxis, 3>& axes, Index direction,
                     const Grid& grid) const {
    const Hdf5Variable::Axis& axis = axes.at(direction).axis;
    std::optional<std::string> misfit;
    for (const std::string& name : coordinates_of(axis, direction)) {
      const Positions positions = read_positions(file_, name, map, axis.size);
      if (!positions) continue;
      const std::string own = Path(name).filename();
      if (!std::ranges::is_sorted(*positions))
        fail("its {} lies along {}, which does not rise; sort it by that axis", map, own);
      try {
        return require_centres(fmt::format("{} of its {}", own, map), *positions, direction, grid);
      } catch (const std::runtime_error& error) {
        if (!misfit) misfit = error.what();
      }
    }
    if (misfit) fail("{}", *misfit);
    require_no_rival(map, axes, direction);
  }

  hdf5::Reader file_;
  std::vector<std::string> maps_;                  // with what may be meant for one
  std::array<std::vector<Other>, 3> coordinates_;  // that are named for y, z and x
  std::vector<Other> strangers_;                   // arrays that are neither those nor maps
};

}  // namespace

NamedMaps read_map_file(const Path& path, std::span<const std::string_view> names,
                        const Grid& grid) {
  const MapFile file(path);
  // A table that takes only one map shows by itself whether that is misnamed.
  if (names.size() > 1) file.require_all_used(names);
  NamedMaps maps;
  for (const std::string_view name : names)
    if (auto map = file.read(std::string(name), grid)) maps.emplace(name, std::move(*map));
  return maps;
}

std::vector<std::string> unused_in_map_file(const Path& path,
                                            std::span<const std::string_view> used) {
  std::vector<std::string> names = MapFile(path).arrays();
  for (const std::string_view name : used) std::erase(names, name);
  return names;
}

}  // namespace millrace::inline files
