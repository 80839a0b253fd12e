// Reading a field file.
#include <fmt/ranges.h>

#include "analysis/regrid.hpp"
#include "base/error.hpp"
#include "files/export/writers.hpp"
#include "files/import/start_formats.hpp"

namespace millrace::inline files {
namespace {

hdf5::Reader open_hdf5(const Path& path) {
  try {
    return hdf5::Reader(path);
  } catch (const std::runtime_error& error) {
    fail("it cannot be opened as an HDF5 file ({})", error.what());
  }
}

class FieldFile : public ArraySource {
 public:
  explicit FieldFile(const Path& path) : file_(open_hdf5(path)) {
    if (const double format = file_.number("millrace_format").value_or(0); format > kFileFormat)
      fail("it has format {}, but this millrace reads up to {}; use a newer one", format,
           kFileFormat);
    if (file_.number("whole_field") == 0)
      fail("it holds only part of a field; export it again without a box or a stride");
    for (const char* name : {"u", "v", "w"}) {
      const auto dataset = file_.find(name);
      if (!dataset) fail("it has no dataset \"{}\"; a start field needs u, v and w", name);
      if (!dataset->holds_numbers()) fail("\"{}\" must hold real numbers", name);
      velocity_.emplace(name, *dataset);
    }
  }

  void read(std::string_view name, const View& into) override {
    const Box& box = into.box;
    values_.resize(box.size());
    velocity_.at(std::string(name)).read({box.y, box.z, box.x}, values_.data());
    copy_overlap(ConstView::packed(values_.data(), box), into);
  }

  Grid grid(const Grid& wanted) const {
    const hdf5::Shape shape = velocity_.at("u").shape();
    const auto unfit = [](Index size) { return size < 2 || size > kMostCellsInStartField; };
    if (shape.size() != 3 || std::any_of(shape.begin(), shape.end(), unfit))
      fail("u has shape ({}), but needs (ny, nz, nx), each from 2 to {}", fmt::join(shape, ", "),
           kMostCellsInStartField);
    const auto x = either("x", "x_face", shape[2]), z = either("z", "z_face", shape[1]);
    const auto y = coordinates("y", shape[0]), y_face = coordinates("y_face", shape[0] + 1);
    if ((!y_face && shape[0] != wanted.ny()) || (!z && shape[1] != wanted.nz) ||
        (!x && shape[2] != wanted.nx))
      fail(
          "u has shape ({}), but the case's grid needs (ny, nz, nx) = ({}, {}, {}). A field on "
          "another grid needs the coordinates x, y_face and z",
          fmt::join(shape, ", "), wanted.ny(), wanted.nz, wanted.nx);
    if (y && !y_face && !same_positions(*y, centre_heights(wanted, wanted.cells().y)))
      fail("its y is not that of the case's grid, so it needs y_face too");
    require_shape("v", {shape[0] + 1, shape[1], shape[2]}, "(ny + 1, nz, nx), with both walls");
    require_shape("w", shape, "(ny, nz, nx)");
    return {.lx = x ? period(*x) : wanted.lx,
            .lz = z ? period(*z) : wanted.lz,
            .nx = shape[2],
            .nz = shape[1],
            .y_faces = y_face.value_or(wanted.y_faces)};
  }

  double bulk_velocity() const { return file_.number("expected_bulk_velocity").value_or(0); }

 private:
  using Positions = std::optional<std::vector<double>>;

  static double period(const std::vector<double>& positions) {
    const auto count = static_cast<double>(positions.size());
    return (positions.back() - positions.front()) * count / (count - 1);
  }

  void require_shape(const std::string& name, const hdf5::Shape& needed,
                     std::string_view form) const {
    if (const hdf5::Shape shape = velocity_.at(name).shape(); shape != needed)
      fail("{} has shape ({}), but needs ({}), which is {}", name, fmt::join(shape, ", "),
           fmt::join(needed, ", "), form);
  }

  Positions coordinates(const std::string& name, Index count) const {
    const auto dataset = file_.find(name);
    if (!dataset) return std::nullopt;
    if (dataset->shape() != hdf5::Shape{count} || !dataset->holds_numbers())
      fail("{} has shape ({}), but u's shape as (ny, nz, nx) needs {} numbers", name,
           fmt::join(dataset->shape(), ", "), count);
    return dataset->read_all();
  }

  Positions either(const std::string& name, const std::string& other, Index count) const {
    Positions found = coordinates(name, count);
    return found ? found : coordinates(other, count);
  }

  hdf5::Reader file_;
  std::map<std::string, hdf5::Dataset> velocity_;
  std::vector<double> values_;
};

}  // namespace

FoundField open_field_file(const Path& path, const Case& settings) {
  const auto file = std::make_shared<FieldFile>(path);
  return {file->grid(settings.grid), file, velocity_factor(file->bulk_velocity(), settings.flow)};
}

}  // namespace millrace::inline files
