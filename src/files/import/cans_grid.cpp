// An .h5 checkpoint holds its own coordinates. Otherwise grid.bin has four arrays across the
// channel, of which the last is the upper faces, and geometry.out has the cells and the lengths.
// Nothing says whether the reals are float64 or float32, but the sizes of the files fit only one.
#include "files/import/cans_grid.hpp"

#include <fcntl.h>

#include <sstream>

#include "base/error.hpp"
#include "case/scales.hpp"
#include "files/import/cans_arrays.hpp"
#include "files/import/hdf5_variable.hpp"
#include "files/import/start_formats.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kGridArrays = 4;
constexpr Index kLargestGeometryBytes = 4096;

// In CaNS's units.
struct Geometry {
  hdf5::Shape cells;                            // (ny, nz, nx)
  std::optional<std::array<double, 2>> length;  // along x and z
  std::vector<double> upper_faces;
};

// Each axis has a position beyond either end. Those of CaNS's w are on the faces across the
// channel.
std::optional<Geometry> own_geometry(const CansCheckpoint& checkpoint) {
  Geometry geometry{shape_in(checkpoint.file_of("w"), "w")};
  const hdf5::Reader file(checkpoint.file_of("w"));
  std::array<std::vector<double>, 3> axes;
  for (std::size_t n = 0; n < axes.size(); ++n) {
    const auto axis = Hdf5Variable::find(file, fmt::format("grid/{}", "zyx"[n]));
    if (!axis || axis->shape() != hdf5::Shape{geometry.cells[n] + 2}) return std::nullopt;
    axes.at(n) = axis->read_all();
  }
  const auto length = [&](std::size_t n) { return axes.at(n).rbegin()[1] - axes.at(n).front(); };
  geometry.length = {length(2), length(1)};
  geometry.upper_faces.assign(axes[0].begin() + 1, axes[0].end() - 1);
  return geometry;
}

std::optional<Geometry> listed_geometry(const Path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  std::istringstream text(
      std::filesystem::file_size(path) <= kLargestGeometryBytes ? read_file(path) : "");
  Index nx = 0, nz = 0, ny = 0;
  double lx = 0, lz = 0;
  if (!(text >> nx >> nz >> ny >> lx >> lz))
    fail("geometry.out must give three counts of cells, and then three lengths");
  if (std::min(nx, nz) < 1 || ny < 2 || std::max({nx, nz, ny}) > kMostCellsInStartField)
    fail(
        "geometry.out gives {} x {} x {} cells, but a start needs from 1 to {} along each axis, "
        "and at least 2 between the walls, which must be normal to CaNS's z",
        nx, nz, ny, kMostCellsInStartField);
  return Geometry{{ny, nz, nx}, std::array{lx, lz}};
}

// For the case's cells along the walls. Only the time and the step then tell the precisions apart.
Geometry assumed_geometry(const CansCheckpoint& checkpoint, const Grid& wanted, Index grid_bytes) {
  const Path path = checkpoint.file_of("u");
  const auto bytes = static_cast<Index>(std::filesystem::file_size(path));
  const Index arrays = checkpoint.is_joined ? kJoinedArrays : 1;
  const Index width =
      (bytes - arrays * wanted.nx * wanted.nz * (grid_bytes / kGridArrays)) / kTrailingValues;
  if (width != sizeof(double) && width != sizeof(float))
    fail(
        "{} has {} bytes, which fits neither precision on grid.bin and the case's {} x {} cells "
        "along the walls. If it has other cells, add its geometry.out",
        path.filename().string(), bytes, wanted.nx, wanted.nz);
  return {{grid_bytes / (kGridArrays * width), wanted.nz, wanted.nx}};
}

Grid in_half_heights(const Geometry& geometry, const Grid& wanted) {
  Grid grid = wanted;
  grid.nz = geometry.cells[1];
  grid.nx = geometry.cells[2];
  const double half_height = geometry.upper_faces.back() / height_of(wanted);
  grid.y_faces = {-1};
  for (const double face : geometry.upper_faces) grid.y_faces.push_back(face / half_height - 1);
  // A flow that does not vary along an axis fills any length of it.
  if (geometry.length && grid.nx > 1) grid.lx = (*geometry.length)[0] / half_height;
  if (geometry.length && grid.nz > 1) grid.lz = (*geometry.length)[1] / half_height;
  return grid;
}

}  // namespace

CansGrid grid_of(const CansCheckpoint& checkpoint, const Grid& wanted) {
  const bool is_hdf5 = checkpoint.extension == ".h5";
  if (is_hdf5)
    if (const auto own = own_geometry(checkpoint)) return {in_half_heights(*own, wanted)};

  const Path path = checkpoint.folder / "grid.bin";
  if (!std::filesystem::is_regular_file(path))
    fail("it is read as a checkpoint of CaNS, which needs the grid.bin of its run");
  File file(path, O_RDONLY);
  const Index bytes = file.size();
  if (bytes > kGridArrays * kMostCellsInStartField * Index{sizeof(double)})
    fail("grid.bin has {} bytes, which is too many for four arrays along z", bytes);
  const auto listed = listed_geometry(checkpoint.folder / "geometry.out");
  Geometry geometry = listed    ? *listed
                      : is_hdf5 ? Geometry{shape_in(checkpoint.file_of("w"), "w")}
                                : assumed_geometry(checkpoint, wanted, bytes);
  const Index ny = geometry.cells[0], width = ny < 2 ? 0 : bytes / (kGridArrays * ny);
  if ((width != sizeof(double) && width != sizeof(float)) || bytes != kGridArrays * ny * width)
    fail("grid.bin has {} bytes, which is not four arrays of {} reals along z", bytes, ny);
  geometry.upper_faces.resize(ny);
  Reals{std::move(file), width}.read((kGridArrays - 1) * ny, geometry.upper_faces);
  return {in_half_heights(geometry, wanted), width, !listed && !is_hdf5};
}

}  // namespace millrace::inline files
