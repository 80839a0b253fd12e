#include "files/import/start_field.hpp"

#include <cmath>

#include "analysis/regrid.hpp"
#include "base/error.hpp"
#include "files/import/start_checks.hpp"
#include "files/import/start_formats.hpp"

namespace millrace::inline files {
namespace {

// Coordinates are often stored in single precision.
constexpr double kRounding = 2e-6;

[[noreturn]] void refuse(const Path& path, const std::exception& cause) {
  fail<BadInput>("cannot start from {}: {}", path.string(), cause.what());
}

// Holds any format to what a start needs.
class CheckedField : public ArraySource {
 public:
  // The solvers apply initial.scale, as they do to a job's field.
  CheckedField(const FoundField& found, Path path, const Case& settings)
      : arrays_(found.arrays),
        grid_(found.grid),
        path_(std::move(path)),
        settings_(settings),
        factor_(settings.initial.scale ? 1 : velocity_factor(found.bulk_velocity, settings)) {}

  void check_values() {
    try {
      arrays_->require_whole();
      require_plausible(survey_of(grid_, *this), settings_);
    } catch (const BadInput&) {
      throw;
    } catch (const std::runtime_error& error) {
      refuse(path_, error);
    }
  }

  void read(std::string_view name, const View& into) override {
    try {
      arrays_->read(name, into);
    } catch (const std::runtime_error& error) {
      fail<BadInput>("cannot read {} from {}: {}", name, path_.string(), error.what());
    }
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j) {
      const double factor = name == "v" && j == 0 ? 0 : factor_;
      for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
        for (Index i = into.box.x.begin; i < into.box.x.end; ++i) {
          double& value = into(j, k, i);
          if (!std::isfinite(value))
            fail<BadInput>("{}: {}[{}, {}, {}] is {}, but a start field must be finite",
                           path_.string(), name, j, k, i, value);
          value *= factor;
        }
    }
  }

 private:
  std::shared_ptr<StoredVelocity> arrays_;
  Grid grid_;
  Path path_;
  Case settings_;
  double factor_;
};

void check_grid(const Grid& grid) {
  if (!(grid.lx > 0 && grid.lz > 0 && std::isfinite(grid.lx + grid.lz)))
    fail("its coordinates in x and z must rise");
  if (!(std::abs(grid.y_faces.front() + 1) < kRounding &&
        std::abs(grid.y_faces.back() - 1) < kRounding))
    fail("its faces run from y = {} to {}, but the walls are at -1 and 1", grid.y_faces.front(),
         grid.y_faces.back());
  for (Index j = 0; j < grid.ny(); ++j)
    if (!(grid.dy(j) > 0))
      fail("its faces in y must rise, but {} is followed by {}", grid.y_faces[j],
           grid.y_faces[j + 1]);
}

// Takes the case's values wherever they differ only by rounding.
void snap(Grid& grid, const Grid& wanted) {
  if (std::abs(grid.lx / wanted.lx - 1) < kRounding) grid.lx = wanted.lx;
  if (std::abs(grid.lz / wanted.lz - 1) < kRounding) grid.lz = wanted.lz;
  grid.y_faces.front() = -1;
  grid.y_faces.back() = 1;
  if (same_positions(grid.y_faces, wanted.y_faces)) grid.y_faces = wanted.y_faces;
}

}  // namespace

bool same_positions(const std::vector<double>& a, const std::vector<double>& b) {
  return std::equal(a.begin(), a.end(), b.begin(), b.end(),
                    [](double x, double y) { return std::abs(x - y) < kRounding; });
}

StartField open_start_field(const Path& path, const Case& settings) {
  try {
    if (!std::filesystem::exists(path)) fail("there is no such file");
    FoundField found = std::filesystem::is_directory(path) ? open_cans_restart(path, settings.grid)
                                                           : open_field_file(path, settings);
    check_grid(found.grid);
    snap(found.grid, settings.grid);
    const auto field = std::make_shared<CheckedField>(found, path, settings);
    return {found.grid, field, [field] { field->check_values(); }};
  } catch (const std::runtime_error& error) {
    refuse(path, error);
  }
}

}  // namespace millrace::inline files
