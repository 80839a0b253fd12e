// Reading the restart files of CaNS, whose y is spanwise and whose z is wall-normal.
//
// Each of fld_u.bin, fld_v.bin and fld_w.bin holds real values in millrace's order, then the
// time and the step; older versions join u, v, w and p in fld.bin. A velocity sits on its cell's
// upper face. grid.bin holds four arrays along the wall-normal axis, of which the last is the upper
// faces. fld_s_001.bin and so on hold the scalars, which have no names. geometry.out gives the
// cells and lengths. Nothing says whether the reals are float64 or float32, but the sizes of the
// files fit only one.
#include <fcntl.h>

#include <array>
#include <map>
#include <numeric>
#include <sstream>

#include "base/error.hpp"
#include "case/scales.hpp"
#include "files/import/cans_evidence.hpp"
#include "files/import/cans_input.hpp"
#include "files/import/start_formats.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kTrailingValues = 2;
constexpr Index kJoinedFields = 4;
constexpr Index kGridArrays = 4;
constexpr Index kLargestGeometryBytes = 4096;
constexpr Index kMostValuesCompared = Index{1} << 20;

File open_part(const Path& path) {
  if (!std::filesystem::is_regular_file(path))
    fail(
        "it has no {}; a folder is read as CaNS's restart files, and needs grid.bin, and either "
        "fld.bin or fld_u.bin, fld_v.bin and fld_w.bin",
        path.filename().string());
  return {path, O_RDONLY};
}

// A file of reals that each have `width` bytes.
struct Reals {
  File file;
  Index width;

  void read(Index first, std::span<double> into) const {
    if (width == sizeof(double)) return file.read_at(first * width, writable_bytes_of(into));
    std::vector<float> singles(into.size());
    file.read_at(first * width, writable_bytes_of(std::span(singles)));
    std::ranges::copy(singles, into.begin());
  }
};

// In half-heights.
Grid grid_of(const Path& folder, const Grid& wanted, Index width) {
  const Reals reals{open_part(folder / "grid.bin"), width};
  const Index bytes = reals.file.size();
  const Index ny = bytes / (kGridArrays * width);
  if (ny < 2 || ny > kMostCellsInStartField || bytes != ny * kGridArrays * width)
    fail("grid.bin has {} bytes, which is not four arrays along z", bytes);
  Grid grid = wanted;
  grid.y_faces.assign(ny + 1, 0);
  reals.read((kGridArrays - 1) * ny, std::span(grid.y_faces).subspan(1));
  const double half_height = grid.y_faces.back() / height_of(wanted);
  for (double& face : grid.y_faces) face = face / half_height - 1;

  const Path geometry = folder / "geometry.out";
  if (!std::filesystem::exists(geometry)) return grid;
  std::istringstream text(
      std::filesystem::file_size(geometry) <= kLargestGeometryBytes ? read_file(geometry) : "");
  Index heights = 0;
  if (!(text >> grid.nx >> grid.nz >> heights >> grid.lx >> grid.lz) || heights != ny ||
      std::min(grid.nx, grid.nz) < 2 || std::max(grid.nx, grid.nz) > kMostCellsInStartField)
    fail("geometry.out must give three cell counts, the last {} as in grid.bin, and three lengths",
         ny);
  grid.lx /= half_height;
  grid.lz /= half_height;
  return grid;
}

// Where one component's values are.
struct Component {
  Reals reals;
  Index first_value;
};

// `place` counts the fields before it, if they are `joined`.
Component open_component(const Path& path, const Grid& grid, Index width, bool joined,
                         Index place) {
  File file = open_part(path);
  const Index bytes = ((joined ? kJoinedFields : 1) * grid.points() + kTrailingValues) * width;
  if (file.size() != bytes)
    fail("{} has {} bytes, but {} x {} x {} cells need {}{}", file.path().filename().string(),
         file.size(), grid.nx, grid.nz, grid.ny(), bytes,
         std::filesystem::exists(path.parent_path() / "geometry.out")
             ? ""
             : " (without geometry.out, the cells along the walls are the case's)");
  return {{std::move(file), width}, joined ? place * grid.points() : 0};
}

// `place` counts CaNS's own u, v and w.
Component open_velocity(const Path& folder, const Grid& grid, Index width, Index place) {
  const bool joined =
      std::filesystem::exists(folder / "fld.bin") && !std::filesystem::exists(folder / "fld_w.bin");
  return open_component(folder / (joined ? "fld.bin" : fmt::format("fld_{}.bin", "uvw"[place])),
                        grid, width, joined, place);
}

class CansRestart : public StoredVelocity {
 public:
  CansRestart(const Path& folder, Grid grid, Index width, const Case& settings)
      : grid_(std::move(grid)),
        line_(grid_.nx),
        has_geometry_(std::filesystem::exists(folder / "geometry.out")) {
    for (Index place = 0; const char* name : {"u", "w", "v"})
      components_.emplace(name, open_velocity(folder, grid_, width, place++));
    for (Index number = 1; const ScalarSettings& scalar : settings.scalars) {
      const Path path = folder / fmt::format("fld_s_{:03}.bin", number++);
      if (!std::filesystem::exists(path)) continue;
      components_.emplace(scalar.array_name(), open_component(path, grid_, width, false, 0));
      scalars_.push_back(scalar.array_name());
    }
  }

  // Brings the field into the case's frame, and to its hand. Says what that took.
  std::vector<std::string> adapt_to(const Case& settings, const Path& folder) {
    std::vector<std::optional<InPlane>> means(grid_.ny());
    const MeanOfPlane mean = [&](Index j) {
      if (!means[j]) means[j] = {mean_of("u", j), mean_of("w", j)};
      return *means[j];
    };
    const Frame frame = frame_of(grid_, mean, stated_wall_velocity(folder, grid_), settings);
    const std::optional<bool> mirror = stated_mirror(folder);
    if (!mirror && has_a_hand(grid_, mean, settings))
      fail(
          "it has a mean flow along CaNS's y, and under the case's rotation it matters which way "
          "that axis points. Add a file z_axis.txt that holds y to take z as CaNS's y, or -y to "
          "take it as CaNS's -y, which keeps the sense of a rotation about the walls' normal");
    is_mirrored_ = mirror.value_or(false);
    wall_velocity_ = frame.velocity;
    std::vector<std::string> changes;
    if (frame.velocity != 0)
      changes.push_back(fmt::format("The start is in a moving frame, so {:.4g} is added to its u",
                                    -frame.velocity));
    if (frame.is_assumed)
      changes.emplace_back(
          "The start's cells are too coarse to show the speed of its walls, which is taken to be "
          "the case's; if it was not, add its run's input.nml");
    return changes;
  }

  const Grid& grid() const { return grid_; }
  const std::vector<std::string>& scalars() const { return scalars_; }

  // A cell's lower face is the upper face of the cell before it. The wall before the first cell has
  // the same zeros as the wall after the last.
  void read(std::string_view name, const View& into) override {
    const Component& from = components_.at(std::string(name));
    const auto before = [&](std::string_view own, Index cell, Index cells) {
      return name != own ? cell : cell == 0 ? cells - 1 : cell - 1;
    };
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
      for (Index k = into.box.z.begin; k < into.box.z.end; ++k) {
        // In a mirror, a cell's lower face is the upper face of its image.
        const Index across = is_mirrored_ ? grid_.nz - 1 - k : before("w", k, grid_.nz);
        const Index line = before("v", j, grid_.ny()) * grid_.nz + across;
        from.reals.read(from.first_value + line * grid_.nx, line_);
        if (name == "u") {
          std::rotate(line_.rbegin(), line_.rbegin() + 1, line_.rend());
          for (double& u : line_) u -= wall_velocity_;
        }
        if (name == "w" && is_mirrored_)
          for (double& w : line_) w = -w;
        std::copy_n(line_.begin() + into.box.x.begin, into.box.x.size(), into.line(j, k));
      }
  }

  void require_whole() const override {
    const auto moment = [](const Component& component) {
      const Reals& reals = component.reals;
      std::array<double, kTrailingValues> time_and_step{};
      reals.read(reals.file.size() / reals.width - kTrailingValues, time_and_step);
      return time_and_step;
    };
    const auto of_u = moment(components_.at("u"));
    for (const auto& [name, other] : components_)
      if (moment(other) != of_u)
        fail("fld_u.bin is of step {}, but {} is of step {}", of_u[1],
             other.reals.file.path().filename().string(), moment(other)[1]);
    if (has_geometry_) return;
    if (const auto nx = other_cells_along_x(grid_, flat_plane(std::max<Index>(grid_.ny() / 4, 1))))
      fail(
          "it is free of divergence only on {} x {} cells along the walls, and the case has {} x "
          "{}; "
          "add its geometry.out",
          *nx, grid_.nx * grid_.nz / *nx, grid_.nx, grid_.nz);
  }

 private:
  double mean_of(const char* name, Index j) {
    std::vector<double> line(grid_.nx);
    double sum = 0;
    for (Index k = 0; k < grid_.nz; ++k) {
      read(name, View::packed(line.data(), {{j, j + 1}, {k, k + 1}, {0, grid_.nx}}));
      sum = std::accumulate(line.begin(), line.end(), sum);
    }
    return sum / static_cast<double>(grid_.nx * grid_.nz);
  }

  FlatPlane flat_plane(Index j) const {
    const auto values = [&](const char* name, Index plane) {
      const Component& from = components_.at(name);
      std::vector<double> first(std::min(grid_.nx * grid_.nz, kMostValuesCompared));
      from.reals.read(from.first_value + plane * grid_.nx * grid_.nz, first);
      return first;
    };
    return {values("u", j), values("v", j), values("v", j - 1), values("w", j)};
  }

  Grid grid_;
  std::map<std::string, Component> components_;  // by millrace's names
  std::vector<std::string> scalars_;
  std::vector<double> line_;
  bool has_geometry_;
  double wall_velocity_ = 0;
  bool is_mirrored_ = false;
};

std::shared_ptr<CansRestart> in_either_precision(const Path& folder, const Case& settings) {
  const auto open = [&](Index width) {
    return std::make_shared<CansRestart>(folder, grid_of(folder, settings.grid, width), width,
                                         settings);
  };
  try {
    return open(sizeof(double));
  } catch (const std::runtime_error& as_double) {
    try {
      return open(sizeof(float));
    } catch (const std::runtime_error& as_single) {
      if (std::string_view(as_double.what()) == as_single.what()) throw;
      fail("in double precision, {}. In single precision, {}", as_double.what(), as_single.what());
    }
  }
}

}  // namespace

FoundField open_cans_restart(const Path& folder, const Case& settings) {
  const auto restart = in_either_precision(folder, settings);
  return {.grid = restart->grid(),
          .arrays = restart,
          .scalars = restart->scalars(),
          .changes = restart->adapt_to(settings, folder)};
}

}  // namespace millrace::inline files
