#include "files/import/start_field.hpp"

#include <cmath>

#include "analysis/regrid.hpp"
#include "base/error.hpp"
#include "files/import/start_checks.hpp"
#include "files/import/start_formats.hpp"
#include "files/slabs.hpp"

namespace millrace::inline files {
namespace {

// Coordinates are often stored in single precision.
constexpr double kRounding = 2e-6;
constexpr Index kSlabPoints = 1 << 20;

[[noreturn]] void refuse(const Path& path, const std::exception& cause) {
  fail<BadInput>("cannot start from {}: {}", path.string(), cause.what());
}

// Holds any format to what a start needs.
class CheckedField : public ArraySource {
 public:
  // The solvers apply initial.scale, as they do to a job's field.
  CheckedField(const FoundField& found, Path path, const Case& settings)
      : arrays_(found.arrays),
        scalars_(found.scalars),
        grid_(found.grid),
        path_(std::move(path)),
        settings_(settings),
        factor_(settings.initial.scale ? 1 : velocity_factor(found.bulk_velocity, settings)) {}

  void check_values() {
    try {
      arrays_->require_whole();
      const Survey survey = survey_of(grid_, *this);
      require_plausible(survey, settings_);
      if (grid_.y_faces.back() == 0) require_lid(survey, settings_);
      for (const std::string& name : scalars_) require_finite(name);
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
    const bool is_scalar = std::ranges::count(scalars_, name) > 0;
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j) {
      const double factor = is_scalar ? 1 : name == "v" && j == 0 ? 0 : factor_;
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
  void require_finite(const std::string& name) {
    std::vector<double> values;
    for (const Box& slab : slabs_of(grid_.cells(), kSlabPoints)) {
      values.resize(slab.size());
      read(name, View::packed(values.data(), slab));
    }
  }

  std::shared_ptr<StoredVelocity> arrays_;
  std::vector<std::string> scalars_;
  Grid grid_;
  Path path_;
  Case settings_;
  double factor_;
};

// An open channel may start from the lower half of a closed one.
void check_grid(const Grid& grid, bool open) {
  if (!(grid.lx > 0 && grid.lz > 0 && std::isfinite(grid.lx + grid.lz)))
    fail("its coordinates in x and z must rise");
  const double top = open && grid.y_faces.back() < 0.5 ? 0 : 1;
  if (!(std::abs(grid.y_faces.front() + 1) < kRounding &&
        std::abs(grid.y_faces.back() - top) < kRounding))
    fail("its faces run from y = {} to {}, but the walls are at -1 and {}", grid.y_faces.front(),
         grid.y_faces.back(), open ? 0 : 1);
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
  grid.y_faces.back() = grid.y_faces.back() < 0.5 ? 0 : 1;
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
    FoundField found = std::filesystem::is_directory(path) ? open_cans_restart(path, settings)
                                                           : open_field_file(path, settings);
    check_grid(found.grid, settings.walls.open);
    snap(found.grid, settings.grid);
    const auto field = std::make_shared<CheckedField>(found, path, settings);
    return {found.grid, field, [field] { field->check_values(); }, found.scalars};
  } catch (const std::runtime_error& error) {
    refuse(path, error);
  }
}

}  // namespace millrace::inline files
