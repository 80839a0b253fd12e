// Reading a field file.
#include <fmt/ranges.h>
#include <hdf5.h>

#include <cmath>
#include <numeric>
#include <regex>

#include "analysis/regrid.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/relief.hpp"
#include "case/scales.hpp"
#include "case/start_frame.hpp"
#include "case/terms/traits.hpp"
#include "case/unused_start.hpp"
#include "files/drive_timing.hpp"
#include "files/export/writers.hpp"
#include "files/import/coordinates.hpp"
#include "files/import/start_formats.hpp"
#include "files/import/stored_component.hpp"

namespace millrace::inline files {
namespace {

// The length of a periodic direction, if the file gives its centres or faces.
std::optional<double> period_of(char axis, const Positions& centres, const Positions& faces) {
  if (!centres && !faces) return std::nullopt;
  const std::vector<double>& given = centres ? *centres : *faces;
  const double spacing = spacing_of(given);
  const double tolerance = rounding_of(spacing, std::abs(given.front()) + std::abs(given.back()));
  for (std::size_t n = 0; n < given.size(); ++n) {
    if (!(std::abs(given[n] - given[0] - static_cast<double>(n) * spacing) <= tolerance))
      fail("its coordinates in {} must be evenly spaced, but number {} is {}", axis, n, given[n]);
    if (centres && faces && !(std::abs(given[n] - spacing / 2 - (*faces)[n]) <= tolerance))
      fail("{0}_face must be each cell's lower face, but {0}[{1}] is {2} and {0}_face[{1}] is {3}",
           axis, n, given[n], (*faces)[n]);
  }
  return spacing * static_cast<double>(given.size());
}

// Where the first cell of a periodic direction begins. Rounding alone does not take that from 0.
double origin_of(const Positions& centres, const Positions& faces) {
  constexpr double kUnmoved = 1e-3;  // of a cell
  if (faces) return faces->front();
  if (!centres) return 0;
  const double cell = spacing_of(*centres), origin = centres->front() - cell / 2;
  return std::abs(origin) < kUnmoved * cell ? 0 : origin;
}

void require_within_faces(const std::vector<double>& y, const std::vector<double>& faces) {
  for (std::size_t j = 0; j < y.size(); ++j)
    if (faces[j] < faces[j + 1] && !(faces[j] < y[j] && y[j] < faces[j + 1]))
      fail("y[{}] is {}, which is not between its faces at {} and {}", j, y[j], faces[j],
           faces[j + 1]);
}

bool needs_time(const Case& parent, const Case& child) {
  return phase_depends_on_time(parent, child) || factor_depends_on_time(parent, child);
}

struct OwnTime {
  double time = 0;
  std::string doubt;  // why it is not known, if it is not
};

class FieldFile : public StoredVelocity {
 public:
  explicit FieldFile(const Path& path) : file_(open_hdf5(path)) {
    if (const double format = file_.number("millrace_format").value_or(0); format > kFileFormat)
      fail("it has format {}, but this millrace reads up to {}; use a newer one", format,
           kFileFormat);
    if (file_.number("whole_field") == 0)
      fail("it holds only part of a field; export it again without a box or a stride");
    for (const char* name : {"u", "v", "w"}) {
      const auto variable = Hdf5Variable::find(file_, name);
      if (!variable) fail("it has no dataset \"{}\"; a start field needs u, v and w", name);
      velocity_.emplace(name, *variable);
    }
  }

  // Gives the names of their arrays.
  std::vector<std::string> find_scalars(const Case& settings) {
    std::vector<std::string> found;
    for (const ScalarSettings& scalar : settings.scalars) {
      const auto name = stored_name_of(scalar, settings, names_for(scalar));
      const auto variable = name ? Hdf5Variable::find(file_, *name) : std::nullopt;
      if (!variable) continue;
      const StoredComponent& stored =
          scalars_.emplace(scalar.array_name(), *variable).first->second;
      require_shape(*name, stored, velocity_.at("u").shape(), "(ny, nz, nx)");
      require_axes_of_velocity(stored);
      found.push_back(scalar.array_name());
    }
    return found;
  }

  // Of the arrays that might be scalars, but are none of those.
  std::vector<std::string> names_of_unused() const {
    std::vector<std::string> names = names_for({});
    for (const auto& [array, stored] : scalars_) std::erase(names, stored.variable().name());
    return names;
  }

  void read(std::string_view name, const View& into) override {
    const std::string key(name);
    (velocity_.contains(key) ? velocity_ : scalars_).at(key).read(into);
  }

  Index heights_at_once() const override { return velocity_.at("u").heights_at_once(); }

  bool fills_with_zeros(std::string_view name) const override {
    const std::string key(name);
    return (velocity_.contains(key) ? velocity_ : scalars_).at(key).variable().fills_with_zeros();
  }

  void require_whole() const override {
    for (const auto& [name, component] : velocity_) component.variable().require_written();
    for (const auto& [name, scalar] : scalars_) scalar.variable().require_written();
  }

  Grid grid(const Grid& wanted) const {
    const hdf5::Shape shape = velocity_.at("u").shape();
    // A v that lacks a wall must not pass for a fault of y_face.
    if (shape[0] == wanted.ny()) require_shapes(shape);
    const auto lx = period_of('x', coordinates("x", "v", 2), coordinates("x_face", "u", 2));
    const auto lz = period_of('z', coordinates("z", "v", 1), coordinates("z_face", "w", 1));
    const auto y = coordinates("y", "u", 0), y_face = coordinates("y_face", "v", 0);
    if ((!y_face && shape[0] != wanted.ny()) || (!lz && shape[1] != wanted.nz) ||
        (!lx && shape[2] != wanted.nx))
      fail(
          "u has shape ({}), but the case's grid needs (ny, nz, nx) = ({}, {}, {}). A field on "
          "another grid needs the coordinates x, y_face and z",
          fmt::join(shape, ", "), wanted.ny(), wanted.nz, wanted.nx);
    require_shapes(shape);
    if (y && !y_face && !same_positions(*y, centre_heights(wanted, wanted.cells().y)))
      fail("its y is not that of the case's grid, so it needs y_face too");
    if (y && y_face) require_within_faces(*y, *y_face);
    for (const auto& [name, component] : velocity_) require_axes_of_velocity(component);
    return {.lx = lx.value_or(wanted.lx),
            .lz = lz.value_or(wanted.lz),
            .nx = shape[2],
            .nz = shape[1],
            .y_faces = y_face.value_or(wanted.y_faces)};
  }

  // Its values show the order of a field's axes, but not which way they point. That matters only to
  // a case that differs from its mirror image.
  void require_known_axes(const Case& settings) const {
    const auto& rotation = settings.flow.rotation;
    if (!terms::traits_of(settings).tied_in_z && rotation[0] == 0 && rotation[1] == 0) return;
    for (const auto& [name, component] : velocity_)
      for (const Hdf5Variable::Axis& axis : component.variable().axes())
        stated_direction(name, axis);
  }

  // Whether the coordinates of u along x, or of w along z, are those of v.
  bool states_centres() const {
    const auto attached = [&](const std::string& name, Index which) {
      const Hdf5Variable::Axis& axis = velocity_.at(name).axis(which);
      return read_positions(file_, axis.coordinate, name, axis.size);
    };
    const auto lies_with_v = [&](const std::string& name, Index which) {
      const Positions own = attached(name, which), of_v = attached("v", which);
      return own && of_v &&
             std::abs(own->front() - of_v->front()) <= rounding_of(spacing_of(*own), own->front());
    };
    return lies_with_v("u", 2) || lies_with_v("w", 1);
  }

  // The case that millrace wrote it from.
  std::optional<Case> parent(const Case& child) const {
    if (H5Aexists(file_.id(), "case") <= 0 || !file_.number("millrace_format")) return std::nullopt;
    const auto text = file_.text("case");
    if (!text) fail("its attribute \"case\" is not text, so it cannot be converted from that case");
    Case parent = parse_begun_case(*text, "its attribute \"case\"");
    inherit({{file_.number("pulsation_phase"), file_.number("oscillation_phase")},
             file_.number("first_x").value_or(0)},
            parent);
    for (const TimedDrive& drive : kTimedDrives)
      if (const std::string doubt = take_own_timing(drive, parent);
          !doubt.empty() && drive.timing_in(child) && !(origins_of(child).given.*drive.phase))
        fail("{}, so its phase is in doubt. Start from the field's own file, or give {} a phase",
             doubt, drive.key);
    return parent;
  }

  Conversion conversion(const Grid& grid, const std::optional<Case>& parent, const Case& settings) {
    const double first_x = origin_of(coordinates("x", "v", 2), coordinates("x_face", "u", 2));
    const double first_z = origin_of(coordinates("z", "v", 1), coordinates("z_face", "w", 1));
    if (parent) {
      const auto [time, doubt] = needs_time(*parent, settings) ? own_time(settings) : OwnTime{};
      if (!doubt.empty())
        fail(
            "the walls or the drive of its case change in time, and {}. Set initial.field_time "
            "to the field's time",
            doubt);
      if (has_wall_wave(*parent) && has_wall_wave(settings)) require_own_x(*parent, time, first_x);
      std::optional<double> bulk;
      return conversion_between(*parent, time, first_x, settings, first_z, [&] {
        if (!bulk) bulk = bulk_velocity(grid);
        return *bulk;
      });
    }
    if (settings.initial.field_time)
      fail("it carries no case of millrace's, so initial.field_time has no effect; remove it");
    Conversion conversion = conversion_of_foreign(grid, first_x, first_z, settings);
    if (!settings.initial.scale)
      conversion.factor =
          velocity_factor(file_.number("expected_bulk_velocity").value_or(0), settings);
    for (const int axis : {0, 1})
      if (const auto given = given_wall_velocity(settings).at(axis))
        conversion.uniform.at(axis) =
            mean_wall_velocity(settings)[axis] / settings.initial.scale.value_or(1) -
            conversion.factor * *given;
    return conversion;
  }

 private:
  double bulk_velocity(const Grid& grid) {
    std::vector<double> plane(grid.nz * grid.nx);
    double sum = 0;
    for (Index j = 0; j < grid.ny(); ++j) {
      read("u", View::packed(plane.data(), {{j, j + 1}, {0, grid.nz}, {0, grid.nx}}));
      sum += std::reduce(plane.begin(), plane.end()) * grid.dy(j);
    }
    return sum / (static_cast<double>(plane.size()) * height_of(grid));
  }

  // A library for netCDF leaves these marks, and millrace does not.
  bool is_saved_again() const {
    const auto y = file_.find("y");
    return H5Aexists(file_.id(), "_NCProperties") > 0 ||
           (y && H5Aexists(y->id(), "_Netcdf4Dimid") > 0);
  }

  // millrace writes it as an attribute. One field of a series has it as a variable. xarray gives a
  // series, and so each field that is cut from it, the attributes of the first.
  OwnTime own_time(const Case& settings) const {
    if (settings.initial.field_time) return {*settings.initial.field_time};
    const std::optional<double> attribute = file_.number("time");
    const auto variable = Hdf5Variable::find(file_, "time");
    std::string cause = "it does not give its time";
    if (variable && variable->axes().empty()) {
      const double time = variable->read_all().front();
      if (!attribute || std::abs(time - *attribute) <= kSingleRounding * std::abs(time))
        return {attribute.value_or(time)};
      cause = fmt::format("its time is {} as an attribute but {} as a variable", *attribute, time);
    } else if (attribute) {
      if (!is_saved_again()) return {*attribute};
      cause = fmt::format(
          "it has been saved again, so its attribute time = {} may be that of another field in a "
          "series",
          *attribute);
    }
    return {0, cause};
  }

  // In place of what the attributes gave `parent`. Returns why it is not known, if it is not.
  std::string take_own_timing(const TimedDrive& drive, Case& parent) const {
    const auto variable = Hdf5Variable::find(file_, drive.variable);
    if (!variable)
      return is_saved_again() && file_.number(drive.attribute)
                 ? fmt::format("it has been saved again without its variable {}", drive.variable)
                 : "";
    const std::vector<double> own = variable->read_all();
    const std::optional<Timing> stated = drive.timing_in(parent);
    const auto agrees = [](double a, double b) {
      return std::abs(a - b) <= kSingleRounding * std::abs(a);
    };
    if (!stated || own.size() != stated->size() || !agrees(own[0], stated->front()))
      return fmt::format("its variable {} does not have the period of its attribute \"case\"",
                         drive.variable);
    if (std::ranges::equal(own, *stated, agrees)) return "";
    Origins& origins = parent.own.edit<Origins>();
    (origins.given.*drive.phase).reset();
    Inheritance inheritance = origins.inherited;
    inheritance.phases.*drive.phase = own[1];
    inheritance.first_x = own[2];
    inherit(inheritance, parent);
    return "";
  }

  // Unless it is aligned, a field's cells have moved with the frame. A series may keep the
  // coordinates of its first field for all.
  void require_own_x(const Case& parent, double time, double first_x) const {
    if (!is_saved_again() || file_.number("aligned") != 0) return;
    const double moved = first_x_at(parent, time);
    if (std::abs(std::remainder(first_x - moved, parent.grid.lx)) >
        rounding_of(parent.grid.dx(), moved))
      fail(
          "its x begins at {:.6g}, but at time {} its cells began at {:.6g}, so x may be that of "
          "another field in a series. Cut it from fields that were exported with --aligned; if x "
          "is right, set its attribute aligned to 1",
          first_x, time, moved);
  }

  // What the file holds that might be this scalar. "P" is not the pressure, nor "T" the time t.
  std::vector<std::string> names_for(const ScalarSettings& scalar) const {
    std::vector<std::string> names;
    H5Literate(
        file_.id(), H5_INDEX_NAME, H5_ITER_INC, nullptr,
        [](hid_t, const char* name, const H5L_info_t*, void* into) {
          static_cast<decltype(names)*>(into)->emplace_back(name);
          return herr_t{0};
        },
        &names);
    const std::regex taken("[uvwp]|velocity|pressure");
    std::erase_if(names, [&](const std::string& name) {
      if (name == scalar.name) return false;
      const auto dataset = std::regex_match(name, taken) ? std::nullopt : file_.find(name);
      return !dataset || dataset->shape().size() < 3;
    });
    return names;
  }

  // A variable may have coordinates of its own, which the grid does not come from. They may differ
  // from the velocity's by the staggering.
  void require_axes_of_velocity(const StoredComponent& stored) const {
    for (const Index which : {0, 1, 2}) {
      const std::string& own = stored.axis(which).coordinate;
      const auto variable = own.empty() ? std::nullopt : Hdf5Variable::find(file_, own);
      if (!variable) continue;
      const std::vector<double> positions = variable->read_all();
      const std::string letter(1, "yzx"[which]);
      if (!std::ranges::is_sorted(positions))
        fail("{} lies along {}, which does not rise; sort it by that axis",
             stored.variable().name(), own);
      const Positions centres = coordinates(letter, which == 0 ? "u" : "v", which);
      if (!centres || centres->size() != positions.size()) continue;
      for (std::size_t n = 0; n < positions.size(); ++n) {
        const std::size_t before = n > 0 ? n - 1 : 0, after = std::min(n + 1, positions.size() - 1);
        const double cell =
            ((*centres)[after] - (*centres)[before]) / static_cast<double>(after - before);
        if (!(std::abs(positions[n] - (*centres)[n]) <= (0.5 + 2 * kCoarseRounding) * cell))
          fail("{} has {}[{}] = {}, but the velocity's cell is at {} = {}; put both on one grid",
               stored.variable().name(), own, n, positions[n], letter, (*centres)[n]);
      }
    }
  }

  void require_shapes(const hdf5::Shape& shape) const {
    require_shape("v", velocity_.at("v"), {shape[0] + 1, shape[1], shape[2]},
                  "(ny + 1, nz, nx), with both walls");
    require_shape("w", velocity_.at("w"), shape, "(ny, nz, nx)");
  }

  static void require_shape(const std::string& name, const StoredComponent& stored,
                            const hdf5::Shape& needed, std::string_view form) {
    if (const hdf5::Shape shape = stored.shape(); shape != needed)
      fail(
          "{} has shape ({}), but needs ({}), which is {}, where u is (ny, nz, nx) and y is across "
          "the channel",
          name, fmt::join(shape, ", "), fmt::join(needed, ", "), form);
  }

  // Those of that name or else, under any name, those on that axis of a component that sits at
  // them.
  Positions coordinates(const std::string& name, const std::string& component, Index which) const {
    const Hdf5Variable::Axis& axis = velocity_.at(component).axis(which);
    const bool is_shared = std::ranges::all_of(velocity_, [&](const auto& other) {
      return other.second.axis(which).coordinate == axis.coordinate;
    });
    // What all three components share can only be centres.
    const bool fits = name.ends_with("_face") ? !is_shared : !axis.coordinate.ends_with("_face");
    const Positions named = read_positions(file_, name, component, axis.size);
    return named || !fits ? named : read_positions(file_, axis.coordinate, component, axis.size);
  }

  hdf5::Reader file_;
  std::map<std::string, StoredComponent> velocity_, scalars_;
};

}  // namespace

FoundField open_field_file(const Path& path, const Case& settings) {
  const auto file = std::make_shared<FieldFile>(path);
  file->require_known_axes(settings);
  const std::optional<Case> parent = file->parent(settings);
  if (parent && settings.initial.wall_velocity)
    fail("it carries its own case, so initial.wall_velocity has no effect; remove it");
  const Grid grid = file->grid(settings.grid);
  std::vector<std::string> remarks;
  const Conversion conversion = file->conversion(grid, parent, settings);
  const std::vector<std::string> scalars = file->find_scalars(settings);
  std::ranges::move(unused_arrays(file->names_of_unused()), std::back_inserter(remarks));
  return {.grid = grid,
          .arrays = file,
          .scalars = scalars,
          .conversion = conversion,
          .knows_its_case = parent.has_value(),
          .changes = remarks,
          .states_centres = file->states_centres(),
          .relief = parent ? relief_of(*parent) : Relief{}};
}

}  // namespace millrace::inline files
