#include "files/import/start_field.hpp"

#include <cmath>
#include <numeric>

#include "analysis/converted.hpp"
#include "base/error.hpp"
#include "case/drives.hpp"
#include "case/idle_keys.hpp"
#include "case/precision.hpp"
#include "case/pulsed_bulk.hpp"
#include "case/unused_start.hpp"
#include "case/walls/wall_facts.hpp"
#include "files/import/cans_evidence.hpp"
#include "files/import/filled_ground.hpp"
#include "files/import/hdf5_variable.hpp"
#include "files/import/lost_parts.hpp"
#include "files/import/start_checks.hpp"
#include "files/import/start_formats.hpp"
#include "files/import/stored_values.hpp"
#include "files/slabs.hpp"
#include "grid/start_grid.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kSlabPoints = 1 << 20;

[[noreturn]] void refuse(const Path& path, const std::exception& cause) {
  fail<BadInput>("cannot start from {}: {}", path.string(), cause.what());
}

// Any format's values as they are stored, but for v on a wall that does not blow.
class FiniteField : public ArraySource {
 public:
  FiniteField(std::shared_ptr<StoredVelocity> arrays, Path path, bool is_blown)
      : arrays_(std::move(arrays)), path_(std::move(path)), is_blown_(is_blown) {}

  void read(std::string_view name, const View& into) override {
    try {
      arrays_->read(name, into);
    } catch (const std::runtime_error& error) {
      fail<BadInput>("cannot read {} from {}: {}", name, path_.string(), error.what());
    }
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j) {
      const bool is_on_wall = name == "v" && j == 0;
      for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
        for (Index i = into.box.x.begin; i < into.box.x.end; ++i) {
          double& value = into(j, k, i);
          if (!std::isfinite(value))
            fail<BadInput>("{}: {}[{}, {}, {}] is {}, but a start field must be finite",
                           path_.string(), name, j, k, i, value);
          if (is_on_wall && !is_blown_) value = 0;
        }
    }
  }

 private:
  std::shared_ptr<StoredVelocity> arrays_;
  Path path_;
  bool is_blown_;
};

// The solvers apply initial.scale, as they do to a job's field.
class CheckedField : public ArraySource {
 public:
  CheckedField(const FoundField& found, const Path& path, Case settings)
      : found_(found),
        path_(path),
        settings_(std::move(settings)),
        stored_(found.arrays, path, blows(settings_, kLowerWall)),
        converted_(stored_, found.grid, settings_.grid, 0, found.conversion,
                   [this] { return plane_means(); }) {
    inherit(found.conversion.inherited, settings_);
  }

  const Grid& grid() const { return converted_.grid(); }

  std::vector<std::string> check_values() {
    try {
      found_.arrays->require_whole();
      require_no_repeated_cells(found_.grid, stored_);
      for (const ScalarSettings& scalar : settings_.scalars)
        if (std::ranges::count(found_.scalars, scalar.array_name()) > 0)
          require_whole_scalar(found_.grid, stored_, scalar, may_be_unwritten(scalar.array_name()));
      FilledGround stored(stored_, found_.grid, found_.relief);
      FilledGround converted(*this, found_.grid, found_.relief);
      const FlowThroughWall lower = flow_through_wall(found_.grid, *found_.arrays, 0);
      Survey survey = survey_of(found_.grid, converted, blows(settings_, kLowerWall));
      const FlowThroughWall upper =
          flow_through_wall(found_.grid, *found_.arrays, found_.grid.ny());
      // It is judged against the flow rate without the pulsation, which may take that through 0.
      const double scale = settings_.initial.scale.value_or(1), bulk = survey.bulk_velocity;
      const double excess = scale * bulk - settings_.flow.expected_bulk_velocity;
      survey.bulk_velocity -= pulse_in_start(excess, settings_) / scale;
      if (!may_be_unwritten("u")) survey.empty_share = 0;
      if (!found_.knows_its_case) require_flow_along_drive(survey, found_.grid, settings_);
      require_plausible(survey, settings_, found_.conversion.factor);
      const double factor = std::abs(found_.conversion.factor);
      for (const FlowThroughWall wall : {lower, upper})
        require_no_blowing(wall, survey.rms_speed / factor);
      if (may_be_unwritten("u") || may_be_unwritten("v") || may_be_unwritten("w"))
        require_whole_velocity(found_.grid, stored);
      require_staggering(survey, found_.states_centres);
      if (!found_.knows_its_case) {
        require_fit_to_walls_and_wind(survey, settings_);
        if (found_.grid.y_faces.back() == 0) require_lid(survey, settings_);
        const auto mean = [&](Index j) { return InPlane{survey.mean_u[j], survey.mean_w[j]}; };
        const auto [in_x, in_z] = found_.has_settled_frame;
        require_frame_of_walls(found_.grid, mean, survey.noise_at_wall,
                               {in_x || flow_rate_settles_frame(survey), in_z}, settings_);
      }
      for (const ScalarSettings& scalar : settings_.scalars)
        if (std::ranges::count(found_.scalars, scalar.array_name()) > 0)
          require_range(scalar);
        else
          require_working_buoyancy(settings_, scalar);
      const double through_walls =
          blows(settings_, kLowerWall)
              ? 0
              : std::max(std::hypot(lower.mean, lower.rms), std::hypot(upper.mean, upper.rms));
      survey.bulk_velocity = bulk - first_pulse_of_bulk(settings_) / scale;
      return lost_parts(survey, factor * through_walls, settings_);
    } catch (const BadInput&) {
      throw;
    } catch (const std::runtime_error& error) {
      refuse(path_, error);
    }
  }

  void read(std::string_view name, const View& into) override { converted_.read(name, into); }

 private:
  // It sets the mean of u in any frame. But an interpolation in y ties u to the walls first, so a
  // field that needs one must have that rate already.
  bool flow_rate_settles_frame(const Survey& survey) const {
    constexpr double kSameRate = 5e-3;
    const auto& rate = settings_.flow.bulk_velocity;
    const double bulk = settings_.initial.scale.value_or(1) * survey.bulk_velocity;
    return rate && (found_.grid.y_faces == settings_.grid.y_faces ||
                    std::abs(bulk - *rate) <= kSameRate * std::abs(*rate));
  }

  // Whether zeros in that array could be a part that its writer left out.
  bool may_be_unwritten(std::string_view name) const {
    return !settings_.initial.exact_zeros && found_.arrays->fills_with_zeros(name);
  }

  void for_each_slab(const std::string& name, const std::function<void(const View&)>& visit) {
    std::vector<double> values;
    for (const Box& slab : slabs_of(found_.grid.cells(), kSlabPoints)) {
      values.resize(slab.size());
      const View view = View::packed(values.data(), slab);
      stored_.read(name, view);
      visit(view);
    }
  }

  void require_range(const ScalarSettings& scalar) {
    double least = INFINITY, greatest = -INFINITY;
    for_each_slab(scalar.array_name(), [&](const View& view) {
      const auto [low, high] = std::ranges::minmax(std::span(view.first, view.box.size()));
      least = std::min(least, low);
      greatest = std::max(greatest, high);
    });
    if (const auto obstacle = obstacle_to_stored_scalar(settings_, scalar, least, greatest))
      fail("solver.precision = {}", *obstacle);
  }

  std::vector<double> means_of(const std::string& name) {
    const Grid& grid = found_.grid;
    std::vector<double> means(grid.ny());
    for_each_slab(name, [&](const View& view) {
      const Box& slab = view.box;
      for (Index j = slab.y.begin; j < slab.y.end; ++j) {
        const double* const first = view.line(j, slab.z.begin);
        means[j] += std::reduce(first, first + slab.z.size() * slab.x.size()) /
                    static_cast<double>(grid.nx * grid.nz);
      }
    });
    return means;
  }

  std::vector<InPlane> plane_means() {
    const std::vector<double> u = means_of("u"), w = means_of("w");
    std::vector<InPlane> means(u.size());
    for (std::size_t j = 0; j < u.size(); ++j) means[j] = {u[j], w[j]};
    return means;
  }

  FoundField found_;
  Path path_;
  Case settings_;
  FiniteField stored_;
  Converted converted_;
};

// Takes the case's values wherever they differ only by rounding.
void snap(Grid& grid, const Grid& wanted) {
  if (std::abs(grid.lx / wanted.lx - 1) < kPositionRounding) grid.lx = wanted.lx;
  if (std::abs(grid.lz / wanted.lz - 1) < kPositionRounding) grid.lz = wanted.lz;
  if (same_positions(grid.y_faces, wanted.y_faces)) grid.y_faces = wanted.y_faces;
}

}  // namespace

bool same_positions(const std::vector<double>& a, const std::vector<double>& b) {
  return std::equal(a.begin(), a.end(), b.begin(), b.end(),
                    [](double x, double y) { return std::abs(x - y) < kPositionRounding; });
}

StartField open_start_field(const Path& path, const Case& settings) {
  try {
    if (!std::filesystem::exists(path)) fail("there is no such file");
    require_no_pipe(path);
    const auto checkpoint = cans_checkpoint_at(path);
    FoundField found =
        checkpoint ? open_cans_restart(*checkpoint, settings) : open_field_file(path, settings);
    require_stated_turn(found.conversion, settings);
    settle_walls(found.grid, settings.walls.open);
    require_fillable(found.grid, settings.grid);
    snap(found.grid, settings.grid);
    const auto field = std::make_shared<CheckedField>(found, path, settings);
    StartReport report = report_on(found.conversion, found.grid, settings);
    report.changes.insert(report.changes.begin(), found.changes.begin(), found.changes.end());
    std::ranges::move(buried_flow(found.relief, settings), std::back_inserter(report.changes));
    std::ranges::move(unmatched_precursor(false, settings), std::back_inserter(report.changes));
    report.is_converted = report.is_converted || found.has_left_its_frame;
    return {field->grid(), field,  [field] { return field->check_values(); },
            found.scalars, report, found.arrays->heights_at_once()};
  } catch (const std::runtime_error& error) {
    refuse(path, error);
  }
}

}  // namespace millrace::inline files
