// The table of a case file's keys. To add a key, add its member to Case and a row here, or in
// flow_keys.cpp if it says which flow is simulated.
#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "case/case_file.hpp"
#include "case/expected_dt.hpp"
#include "case/extremes.hpp"
#include "case/fringe.hpp"
#include "case/key_rows.hpp"
#include "case/natural_faces.hpp"
#include "case/precision.hpp"
#include "case/scales.hpp"
#include "case/snapshot_times.hpp"
#include "case/start_frame.hpp"
#include "case/terms/terms.hpp"
#include "case/walls/conditions.hpp"

namespace millrace::inline cases {
namespace {

constexpr Index kFewestCells = 2;
constexpr Index kMostCellsAlong = 1 << 17;
constexpr Index kMostCellsAcross = 1 << 14;
// In thinner cells, the pressure's rounding errors leave a divergence that is far from negligible.
constexpr double kThinnestCell = 1e-6;

// An open channel has the lower half of a closed one's cells.
template <class FacesOf>
std::vector<double> faces_for(const Case& c, Index ny, const FacesOf& closed_faces) {
  std::vector<double> faces = closed_faces(c.walls.open ? 2 * ny : ny);
  faces.resize(ny + 1);
  return faces;
}

std::vector<double> stretched_faces(const Case& c, Index ny, double stretch) {
  return faces_for(c, ny, [&](Index cells) { return tanh_faces(cells, stretch); });
}

void require_usable_cells(const Entry& entry, const std::vector<double>& faces) {
  for (std::size_t j = 0; j + 1 < faces.size(); ++j)
    if (const double height = faces[j + 1] - faces[j]; height < kThinnestCell)
      entry.reject(fmt::format("makes a cell only {:.2g} high, and the least is {}; stretch less",
                               height, kThinnestCell));
}

std::vector<double> listed_faces(const Entry& list, Index ny, double top) {
  constexpr double kRounding = 1e-12;
  std::vector<double> faces = list.numbers(kMostCellsAcross + 1, kFinite);
  if (std::ssize(faces) != ny + 1)
    list.reject(fmt::format("has {} values, but {} cells in y need {}", faces.size(), ny, ny + 1));
  if (std::abs(faces.front() + 1) > kRounding || std::abs(faces.back() - top) > kRounding)
    list.reject(fmt::format("must run from -1 to {}, but runs from {} to {}", top, faces.front(),
                            faces.back()));
  faces.front() = -1;
  faces.back() = top;
  for (Index j = 0; j < ny; ++j)
    if (faces[j + 1] <= faces[j])
      list.reject(fmt::format("must rise, but {} is followed by {}", faces[j], faces[j + 1]));
  require_usable_cells(list, faces);
  return faces;
}

constexpr std::string_view kSizeExample = "[12.566, 2.0, 4.189]";
constexpr std::string_view kCellsExample = "[256, 128, 128]";

void read_size(const Entry& entry, Case& c) {
  const auto size = entry.tuple(3, kSizeExample);
  if (c.walls.open)
    size[1].number({1, 1, "1 in y, since walls.top = \"free-slip\" makes it half a channel"});
  else
    size[1].number(
        {2, 2, "2 in y, since lengths are in half-heights (or 1, with walls.top = \"free-slip\")"});
  c.grid.lx = size[0].number(kPositive);
  c.grid.lz = size[2].number(kPositive);
}

void read_cells(const Entry& entry, Case& c) {
  const auto cells = entry.tuple(3, kCellsExample);
  c.grid.nx = cells[0].whole(kFewestCells, kMostCellsAlong);
  c.grid.nz = cells[2].whole(kFewestCells, kMostCellsAlong);
  c.grid.y_faces = stretched_faces(c, cells[1].whole(kFewestCells, kMostCellsAcross), 0);
}

void read_stretch(const Entry& entry, Case& c) {
  const Index ny = c.grid.ny();
  if (entry.is("natural")) {
    c.grid.y_faces = faces_for(c, ny, natural_faces);
    return;
  }
  c.grid.y_faces =
      stretched_faces(c, ny, entry.number({0, 10, "\"natural\" or a number from 0 to 10"}));
  require_usable_cells(entry, c.grid.y_faces);
}

void read_faces(const Entry& entry, Case& c) {
  c.grid.y_faces = listed_faces(entry, c.grid.ny(), c.grid.y_faces.back());
}

KeyTable grid_table() {
  return {
      .name = "grid",
      .required = true,
      .needs = {{{"size"}, kSizeExample}, {{"cells"}, kCellsExample}},
      .rivals = {{"stretch", "y_faces"}},
      .keys =
          {
              {"size", {SETTING(grid.lx), SETTING(grid.lz)}, read_size},
              {"cells", {SETTING(grid.nx), SETTING(grid.nz), SETTING(grid.y_faces)}, read_cells},
              {"stretch", {SETTING(grid.y_faces)}, read_stretch},
              {"y_faces", {SETTING(grid.y_faces)}, read_faces},
          },
      .complete = fit_flow_to_box};
}

void read_kind(const Entry& entry, Case& c) {
  c.initial.kind =
      StartKind(entry.choice({"turbulent", "synthetic", "laminar", "rest", "file", "job"}));
  if (c.initial.kind == StartKind::synthetic &&
      (c.flow.viscosity == 0 || c.flow.expected_friction_velocity == 0))
    entry.reject("\"synthetic\" needs a viscosity and a driven flow; use \"turbulent\"");
}

void read_seed(const Entry& entry, Case& c) {
  c.initial.seed = entry.whole(0, Index{1} << 32);
  c.initial.perturb = c.initial.is_stored();
}

void read_job(const Entry& entry, Case& c) {
  c.initial.job = entry.is_text() ? entry.text(100) : std::to_string(entry.whole(1, kMostSteps));
}

void complete_initial(const Section& section, Case& c) {
  if (c.initial.kind == StartKind::file) section.require({{"path"}, "\"field.h5\""});
  if (c.initial.kind == StartKind::job)
    section.require({{"job"}, "12, or whichever id submit printed"});
}

bool has_random_start(const Case& c) {
  const bool smooth = c.initial.kind == StartKind::laminar || c.initial.kind == StartKind::rest;
  return c.initial.is_stored() ||
         (!smooth && (stirring_speed(c) != 0 || stirring_speed(strongest_flow(c)) != 0)) ||
         std::ranges::any_of(c.scalars, [](const ScalarSettings& s) { return s.noise != 0; });
}

Key wall_velocity_key(const Effect& effect) {
  using Settings = StartFrame;
  const auto read = [](const Entry& entry, Case& c) {
    const std::vector<Entry> parts =
        entry.is_list() ? entry.tuple(2, "[0, 0], in x and z") : std::vector{entry};
    c.initial.wall_velocity = parts[0].number(kFinite);
    if (parts.size() > 1) c.own.edit<Settings>().wall_velocity_z = parts[1].number(kFinite);
  };
  return {"wall_velocity",
          {SETTING(initial.wall_velocity),
           since(kVersionOfDeclaredInputs, OWN_SETTING(initial, wall_velocity_z))},
          read,
          kFixed,
          effect};
}

KeyTable initial_table() {
  const Effect random{has_random_start,
                      "on a file, a job, a scalar's noise, or a driven flow's \"turbulent\" or "
                      "\"synthetic\" start"};
  const Effect stored{[](const Case& c) { return c.initial.is_stored(); },
                      "with kind = \"file\" or \"job\""};
  const Effect file{[](const Case& c) { return c.initial.kind == StartKind::file; },
                    "with kind = \"file\""};
  const Effect job{[](const Case& c) { return c.initial.kind == StartKind::job; },
                   "with kind = \"job\""};
  const Effect converted{[](const Case& c) { return c.initial.is_stored() && !c.initial.scale; },
                         "with kind = \"file\" or \"job\", and no scale"};
  using Settings = ParentSnapshot;
  const auto read_time = [](const Entry& entry, Case& c) {
    c.own.edit<Settings>().time = entry.number(kPositive);
  };
  return {.name = "initial",
          .rivals = {{"step", "time"}},
          .keys =
              {
                  {"kind", {SETTING(initial.kind)}, read_kind},
                  {"seed",
                   {SETTING(initial.seed), SETTING(initial.perturb)},
                   read_seed,
                   kFixed,
                   random},
                  {"scale", PLAIN(initial.scale, number(kPositive)), kFixed, stored},
                  {"turn_round", PLAIN(initial.turn_round, boolean()), kFixed, converted},
                  {"path", PLAIN(initial.path, text(4096)), kFixed, file},
                  wall_velocity_key(file),
                  {"field_time", PLAIN(initial.field_time, number(kNotNegative)), kFixed, file},
                  {"exact_zeros", PLAIN(initial.exact_zeros, boolean()), kFixed, file},
                  {"job", {SETTING(initial.job)}, read_job, kFixed, job},
                  {"step", PLAIN(initial.step, step(0)), kFixed, job},
                  {"time",
                   {since(kVersionOfThingsInFlow, OWN_SETTING(initial, time))},
                   read_time,
                   kFixed,
                   job},
              },
          .complete = complete_initial};
}

KeyTable time_table() {
  return {.name = "time",
          .required = true,
          .needs = {{{"end_time", "steps"}, "500.0"}},
          .rivals = {{"end_time", "steps"}, {"dt", "cfl"}},
          .keys = {
              {"end_time", PLAIN(time.end_time, number(kPositive)), kMayChange},
              {"steps", PLAIN(time.steps, step(1)), kMayChange},
              {"until_converged",
               PLAIN(time.until_converged,
                     number({1e-6, 0.5, "a relative error from 1e-6 to 0.5, such as 0.005"})),
               kMayChange},
              {"dt", PLAIN(time.dt, number(kPositive))},
              {"cfl", PLAIN(time.cfl, number(kPositive))},
          }};
}

KeyTable statistics_table() {
  return {.name = "statistics",
          .keys = {
              {"start_time", PLAIN(statistics.start_time, number(kNotNegative))},
              {"every_steps", PLAIN(statistics.every_steps, whole(1, kMostSteps))},
              {"window", PLAIN(statistics.window, number(kPositive))},
              {"spectra_y", PLAIN(statistics.spectra_y, numbers(64, heights_of(c.grid)))},
              averages_key(),
          }};
}

KeyTable checkpoint_table() {
  return {.name = "checkpoint",
          .rivals = {{"every_seconds", "every_steps"}},
          .keys = {
              {"every_seconds", PLAIN(checkpoint.every_seconds, number(kPositive)), kMayChange},
              {"every_steps", PLAIN(checkpoint.every_steps, whole(1, kMostSteps)), kMayChange},
          }};
}

void read_layout(const Entry& entry, Case& c) {
  const auto pencils = entry.tuple(2, "[2, 4]");
  const Index in_x = pencils[0].whole(1, kMostWorkers);
  const Index in_z = pencils[1].whole(1, kMostWorkers);
  const Index most_in_x = most_pencils_along(c.grid.nx);
  const Index most_in_z = most_pencils_along(c.grid.nz);
  if (in_x > most_in_x || in_z > most_in_z)
    entry.reject(
        fmt::format("leaves a pencil under {} cells across; use at most [{}, {}], in x and in z",
                    kThinnestBlock, most_in_x, most_in_z));
  if (c.resources.workers.value_or(in_x * in_z) != in_x * in_z)
    entry.reject(fmt::format("makes {} pencils, but workers is {}; change one, or remove one",
                             in_x * in_z, *c.resources.workers));
  c.resources.layout = {in_x, in_z};
  c.resources.workers = in_x * in_z;
}

void read_min_workers(const Entry& entry, Case& c) {
  ResourceSettings& resources = c.resources;
  resources.min_workers = entry.whole(1, resources.workers.value_or(kMostWorkers));
  if (resources.layout && resources.min_workers != resources.workers)
    entry.reject(
        "has no effect with a layout, since a pinned job never shrinks; remove one of them");
}

KeyTable resources_table() {
  return {.name = "resources",
          .keys = {
              {"workers", PLAIN(resources.workers, whole(1, kMostWorkers)), kMayChange},
              {"layout", {SETTING(resources.layout)}, read_layout, kMayChange},
              {"min_workers", {SETTING(resources.min_workers)}, read_min_workers, kMayChange},
          }};
}

// The words after "auto" are in the order of their enumerations.
void read_pressure(const Entry& entry, Case& c) {
  if (const auto word = entry.choice({"auto", "transpose4", "transpose2", "surface"}))
    c.solver.pressure = PressureMethod(word - 1);
}

void read_scheme(const Entry& entry, Case& c) {
  if (const auto word = entry.choice({"auto", "rk3", "rk3-one-solve"}))
    c.solver.scheme = Scheme(word - 1);
}

void read_exchange(const Entry& entry, Case& c) {
  c.solver.exchange = Routing(entry.choice({"auto", "direct", "two-level"}));
}

void read_precision(const Entry& entry, Case& c) {
  c.solver.precision = Precision(entry.choice({"double", "mixed"}));
  if (const auto obstacle = obstacle_to_precision(c)) entry.reject(*obstacle);
}

// The far field is always exact, so this key sets nothing.
void read_far_field(const Entry& entry, Case&) {
  if (entry.is("late"))
    entry.reject("\"late\" is not offered, since it made steps no faster; remove the key");
  entry.choice({"auto", "exact"});
}

KeyTable solver_table() {
  return {.name = "solver",
          .keys = {
              {"pressure", {SETTING(solver.pressure)}, read_pressure},
              {"scheme", {SETTING(solver.scheme)}, read_scheme},
              {"exchange", {SETTING(solver.exchange)}, read_exchange},
              {"precision", {SETTING(solver.precision)}, read_precision},
              {"far_field", {}, read_far_field},
          }};
}

}  // namespace

AllowedRange heights_of(const Grid& grid) {
  const double top = grid.y_faces.back();
  return {-1, top, top == 0 ? "a height from -1 to 0" : "a height from -1 to 1"};
}

const std::vector<KeyTable>& case_tables() {
  static const std::vector<KeyTable> tables = [] {
    std::vector<KeyTable> all{
        {.keys = {{"name", PLAIN(name, text(200))}, Fringe::key_of_scalars()}},
        walls_table(),
        grid_table()};
    std::ranges::move(terms::key_tables(), std::back_inserter(all));
    all.insert(all.end(), {Fringe::keys(), flow_table(), initial_table(), time_table(),
                           statistics_table(), checkpoint_table(), output_table(),
                           resources_table(), solver_table(), Fringe::checks()});
    return all;
  }();
  return tables;
}

}  // namespace millrace::inline cases
