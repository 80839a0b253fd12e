#include "files/import/cans_arrays.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <cmath>

#include "base/error.hpp"
#include "files/import/start_formats.hpp"
#include "files/import/stored_component.hpp"

namespace millrace::inline files {
namespace {

Moment last_values_of(const Reals& reals) {
  std::array<double, kTrailingValues> values{};
  const Index count = reals.file.size() / reals.width;
  if (count < kTrailingValues) fail("{} is cut short", reals.file.path().filename().string());
  reals.read(count - kTrailingValues, values);
  return {values[0], values[1]};
}

hdf5::Reader open_part(const Path& path) {
  try {
    return hdf5::Reader(path);
  } catch (const std::runtime_error& error) {
    fail("{} cannot be opened as an HDF5 file ({})", path.filename().string(), error.what());
  }
}

Hdf5Variable variable_in(const Path& path, const std::string& name) {
  auto variable = Hdf5Variable::find(open_part(path), name);
  if (!variable)
    fail("{} has no dataset {}; its writer may have stopped early", path.filename().string(), name);
  return *variable;
}

double number_in(const Path& path, const std::string& name) {
  const Hdf5Variable variable = variable_in(path, name);
  if (!variable.axes().empty()) fail("{} in {} must be one number", name, path.filename().string());
  return variable.read_all().front();
}

class RawArray : public CansArray {
 public:
  RawArray(Reals reals, Index first, Index lines)
      : reals_(std::move(reals)), first_(first), lines_(lines) {}

  void read_line(Index j, Index k, std::span<double> into) override {
    reals_.read(first_ + (j * lines_ + k) * std::ssize(into), into);
  }
  Moment moment() const override { return last_values_of(reals_); }

 private:
  Reals reals_;
  Index first_;
  Index lines_;  // in a plane
};

class Hdf5Array : public CansArray {
 public:
  Hdf5Array(Path path, Hdf5Variable variable, Index lines)
      : path_(std::move(path)), variable_(std::move(variable)), lines_(lines) {
    if (variable_.axes().size() == 3)
      component_.emplace(variable_);
    else
      flat_ = variable_.read_all();
  }

  void read_line(Index j, Index k, std::span<double> into) override {
    const Index nx = std::ssize(into);
    if (component_)
      component_->read(View::packed(into.data(), {{j, j + 1}, {k, k + 1}, {0, nx}}));
    else
      std::copy_n(flat_.begin() + (j * lines_ + k) * nx, nx, into.begin());
  }
  Moment moment() const override { return moment_in(path_); }
  void require_written() const override { variable_.require_written(); }

 private:
  Path path_;
  Hdf5Variable variable_;
  Index lines_;                               // in a plane
  std::optional<StoredComponent> component_;  // unless the field is two-dimensional
  std::vector<double> flat_;                  // all the values, if it is
};

}  // namespace

void Reals::read(Index first, std::span<double> into) const {
  if (width == sizeof(double)) return file.read_at(first * width, writable_bytes_of(into));
  std::vector<float> singles(into.size());
  file.read_at(first * width, writable_bytes_of(std::span(singles)));
  std::ranges::copy(singles, into.begin());
}

// CaNS counts its steps in 32 bits. A time and a step in single precision make no such count.
Moment moment_in(const Path& path) {
  if (path.extension() == ".h5")
    return {number_in(path, "meta/time"), number_in(path, "meta/istep")};
  const Moment as_double = last_values_of({File(path, O_RDONLY), sizeof(double)});
  const bool is_count = as_double.step >= 0 && as_double.step < 0x1p31 &&
                        as_double.step == std::floor(as_double.step);
  return is_count ? as_double : last_values_of({File(path, O_RDONLY), sizeof(float)});
}

std::unique_ptr<CansArray> open_raw_array(const Path& path, const Grid& grid, Index width,
                                          Index place, Index count) {
  File file(path, O_RDONLY);
  const Index bytes = (count * grid.points() + kTrailingValues) * width;
  if (file.size() != bytes)
    fail("{} has {} bytes, but {} x {} x {} cells need {}", path.filename().string(), file.size(),
         grid.nx, grid.nz, grid.ny(), bytes);
  return std::make_unique<RawArray>(Reals{std::move(file), width}, place * grid.points(), grid.nz);
}

std::unique_ptr<CansArray> open_hdf5_array(const Path& path, const Grid& grid,
                                           const std::string& name) {
  if (const auto shape = shape_in(path, name); shape != hdf5::Shape{grid.ny(), grid.nz, grid.nx})
    fail("{} has {} x {} x {} cells, but the grid has {} x {} x {}", path.filename().string(),
         shape[2], shape[1], shape[0], grid.nx, grid.nz, grid.ny());
  return std::make_unique<Hdf5Array>(path, variable_in(path, "fields/" + name), grid.nz);
}

hdf5::Shape shape_in(const Path& path, const std::string& name) {
  hdf5::Shape shape = variable_in(path, "fields/" + name).stored_shape();
  const auto unfit = [](Index size) { return size < 1 || size > kMostCellsInStartField; };
  if (shape.size() != 3 || shape[0] < 2 || std::ranges::any_of(shape, unfit))
    fail(
        "fields/{} in {} has shape ({}), but needs three axes of at most {} cells, with at least "
        "2 between the walls",
        name, path.filename().string(), fmt::join(shape, ", "), kMostCellsInStartField);
  return shape;
}

}  // namespace millrace::inline files
