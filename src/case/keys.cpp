// The table of a case file's keys. To add a key, add its member to Case and a row here.
#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "case/case_file.hpp"
#include "case/expected_dt.hpp"
#include "case/friction.hpp"
#include "case/key.hpp"
#include "case/natural_faces.hpp"

#define SETTING MILLRACE_SETTING
// The settings and the reader of a key that sets one member to `entry.reading`.
#define PLAIN(member, reading) \
  {SETTING(member)}, [](const Entry& entry, Case& c) { c.member = entry.reading; }

namespace millrace::inline cases {
namespace {

constexpr bool kFixed = false;
constexpr bool kMayChange = true;

constexpr Index kFewestCells = 2;
constexpr Index kMostCellsAlong = 1 << 17;
constexpr Index kMostCellsAcross = 1 << 14;
constexpr double kFrameShareOfBulk = 0.72;
// In thinner cells, the pressure's rounding errors leave a divergence that is far from negligible.
constexpr double kThinnestCell = 1e-6;

constexpr Interval kPositive{1e-30, 1e30, "a positive number"};
constexpr Interval kNotNegative{0, 1e30, "a number that is 0 or more"};
constexpr Interval kFinite{-1e30, 1e30, "a finite number"};
constexpr Interval kHeight{-1, 1, "a height from -1 to 1"};

void require_usable_cells(const Entry& entry, const std::vector<double>& faces) {
  for (std::size_t j = 0; j + 1 < faces.size(); ++j)
    if (const double height = faces[j + 1] - faces[j]; height < kThinnestCell)
      entry.reject(fmt::format("makes a cell only {:.2g} high, and the least is {}; stretch less",
                               height, kThinnestCell));
}

std::vector<double> listed_faces(const Entry& list, Index ny) {
  constexpr double kRounding = 1e-12;
  std::vector<double> faces = list.numbers(kMostCellsAcross + 1, kFinite);
  if (std::ssize(faces) != ny + 1)
    list.reject(fmt::format("has {} values, but {} cells in y need {}", faces.size(), ny, ny + 1));
  if (std::abs(faces.front() + 1) > kRounding || std::abs(faces.back() - 1) > kRounding)
    list.reject(
        fmt::format("must run from -1 to 1, but runs from {} to {}", faces.front(), faces.back()));
  faces.front() = -1;
  faces.back() = 1;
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
  size[1].number({2, 2, "2 in y, since lengths are in half-heights"});
  c.grid.lx = size[0].number(kPositive);
  c.grid.lz = size[2].number(kPositive);
}

void read_cells(const Entry& entry, Case& c) {
  const auto cells = entry.tuple(3, kCellsExample);
  c.grid.nx = cells[0].whole(kFewestCells, kMostCellsAlong);
  c.grid.nz = cells[2].whole(kFewestCells, kMostCellsAlong);
  c.grid.y_faces = tanh_faces(cells[1].whole(kFewestCells, kMostCellsAcross), 0);
}

void read_stretch(const Entry& entry, Case& c) {
  const Index ny = c.grid.ny();
  if (entry.is("natural")) {
    c.grid.y_faces = natural_faces(ny);
    return;
  }
  c.grid.y_faces = tanh_faces(ny, entry.number({0, 10, "\"natural\" or a number from 0 to 10"}));
  require_usable_cells(entry, c.grid.y_faces);
}

void read_faces(const Entry& entry, Case& c) { c.grid.y_faces = listed_faces(entry, c.grid.ny()); }

Table grid_table() {
  return {.name = "grid",
          .required = true,
          .needs = {{{"size"}, kSizeExample}, {{"cells"}, kCellsExample}},
          .rivals = {{"stretch", "y_faces"}},
          .keys = {
              {"size", {SETTING(grid.lx), SETTING(grid.lz)}, read_size},
              {"cells", {SETTING(grid.nx), SETTING(grid.nz), SETTING(grid.y_faces)}, read_cells},
              {"stretch", {SETTING(grid.y_faces)}, read_stretch},
              {"y_faces", {SETTING(grid.y_faces)}, read_faces},
          }};
}

void read_re_bulk(const Entry& entry, Case& c) {
  c.flow.viscosity = 1 / entry.number(kPositive);
  c.flow.bulk_velocity = 1;
}

void read_re_tau(const Entry& entry, Case& c) {
  c.flow.viscosity = 1 / entry.number(kPositive);
  c.flow.pressure_gradient = 1;
}

void read_frame(const Entry& entry, Case& c) {
  if (!entry.is("auto"))
    c.flow.frame_velocity = entry.number({kFinite.low, kFinite.high, "\"auto\" or a number"});
}

void complete_flow(const Section& section, Case& c) {
  FlowSettings& flow = c.flow;
  if (flow.bulk_velocity) {
    flow.expected_bulk_velocity = *flow.bulk_velocity;
    flow.expected_friction_velocity =
        friction_velocity_for(std::abs(*flow.bulk_velocity), flow.viscosity);
  } else {
    flow.expected_friction_velocity = std::sqrt(std::abs(*flow.pressure_gradient));
    flow.expected_bulk_velocity =
        std::copysign(bulk_velocity_for(flow.expected_friction_velocity, flow.viscosity),
                      *flow.pressure_gradient);
  }

  if (const auto frame = section.find("frame_velocity"); !frame || frame->is("auto"))
    flow.frame_velocity = kFrameShareOfBulk * flow.expected_bulk_velocity;
}

Table flow_table() {
  return {
      .name = "flow",
      .required = true,
      .needs = {{{"viscosity", "re_bulk", "re_tau"}, "3.5714e-4"},
                {{"bulk_velocity", "pressure_gradient", "re_bulk", "re_tau"}, "1.0"}},
      .rivals = {{"re_bulk", "re_tau", "bulk_velocity", "pressure_gradient"},
                 {"re_bulk", "re_tau", "viscosity"}},
      .keys =
          {
              {"viscosity", PLAIN(flow.viscosity, number(kNotNegative))},
              {"bulk_velocity", PLAIN(flow.bulk_velocity, number(kFinite))},
              {"pressure_gradient", PLAIN(flow.pressure_gradient, number(kFinite))},
              {"re_bulk", {SETTING(flow.viscosity), SETTING(flow.bulk_velocity)}, read_re_bulk},
              {"re_tau", {SETTING(flow.viscosity), SETTING(flow.pressure_gradient)}, read_re_tau},
              {"frame_velocity", {SETTING(flow.frame_velocity)}, read_frame},
          },
      .derived = {SETTING(flow.expected_bulk_velocity), SETTING(flow.expected_friction_velocity)},
      .complete = complete_flow};
}

void read_kind(const Entry& entry, Case& c) {
  c.initial.kind =
      StartKind(entry.choice({"turbulent", "synthetic", "laminar", "rest", "file", "job"}));
  if (c.initial.kind == StartKind::synthetic &&
      (c.flow.viscosity == 0 || c.flow.expected_bulk_velocity == 0))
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

Table initial_table() {
  const Effect random{[](const Case& c) {
                        return c.initial.kind != StartKind::laminar &&
                               c.initial.kind != StartKind::rest &&
                               (c.initial.is_stored() || c.flow.expected_bulk_velocity != 0);
                      },
                      "on a file, a job, or a driven flow's \"turbulent\" or \"synthetic\" start"};
  const Effect stored{[](const Case& c) { return c.initial.is_stored(); },
                      "with kind = \"file\" or \"job\""};
  const Effect file{[](const Case& c) { return c.initial.kind == StartKind::file; },
                    "with kind = \"file\""};
  const Effect job{[](const Case& c) { return c.initial.kind == StartKind::job; },
                   "with kind = \"job\""};
  return {.name = "initial",
          .keys =
              {
                  {"kind", {SETTING(initial.kind)}, read_kind},
                  {"seed",
                   {SETTING(initial.seed), SETTING(initial.perturb)},
                   read_seed,
                   kFixed,
                   random},
                  {"scale", PLAIN(initial.scale, number(kPositive)), kFixed, stored},
                  {"path", PLAIN(initial.path, text(4096)), kFixed, file},
                  {"job", {SETTING(initial.job)}, read_job, kFixed, job},
                  {"step", PLAIN(initial.step, step(0)), kFixed, job},
              },
          .complete = complete_initial};
}

Table time_table() {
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

Table statistics_table() {
  return {.name = "statistics",
          .keys = {
              {"start_time", PLAIN(statistics.start_time, number(kNotNegative))},
              {"every_steps", PLAIN(statistics.every_steps, whole(1, kMostSteps))},
              {"window", PLAIN(statistics.window, number(kPositive))},
              {"spectra_y", PLAIN(statistics.spectra_y, numbers(64, kHeight))},
          }};
}

Table checkpoint_table() {
  return {.name = "checkpoint",
          .rivals = {{"every_seconds", "every_steps"}},
          .keys = {
              {"every_seconds", PLAIN(checkpoint.every_seconds, number(kPositive)), kMayChange},
              {"every_steps", PLAIN(checkpoint.every_steps, whole(1, kMostSteps)), kMayChange},
          }};
}

double coordinate(const Entry& entry, std::size_t axis, const Grid& grid) {
  if (axis == 1) return entry.number(kHeight);
  const double length = axis == 0 ? grid.lx : grid.lz;
  return entry.number({0, length, fmt::format("from 0 to {} in {}", length, "xyz"[axis])});
}

void read_snapshot_times(const Entry& entry, Case& c) {
  auto& times = c.output.snapshot_times = entry.numbers(1000, kNotNegative);
  std::sort(times.begin(), times.end());
  times.erase(std::unique(times.begin(), times.end()), times.end());
}

std::vector<std::string> plane_variables(const Entry& list) {
  const std::vector<std::string> all = PlaneSettings().variables;
  std::vector<bool> wanted(all.size());
  for (const Entry& entry : list.list(all.size()))
    wanted[entry.choice({"u", "v", "w", "p"})] = true;
  std::vector<std::string> chosen;
  for (std::size_t place = 0; place < all.size(); ++place)
    if (wanted[place]) chosen.push_back(all[place]);
  if (chosen.empty()) list.reject("must name at least one variable");
  return chosen;
}

double plane_interval(const Entry& entry, const Case& c) {
  const double interval = entry.number(kPositive), step = expected_dt(c);
  if (interval < step / 4)
    entry.reject(fmt::format("is far shorter than a step, which will be about {:.2g}", step));
  return interval;
}

void read_planes(const Entry& entry, Case& c) {
  for (const Entry& table : entry.list(32)) {
    const Section section(table, case_schema());
    section.exclusive({"every_steps", "every_time"});
    const std::size_t axis = section.require({{"normal"}, "\"y\""}).choice({"x", "y", "z"});
    PlaneSettings plane{std::string(1, "xyz"[axis]),
                        coordinate(section.require({{"position"}, "0.0"}), axis, c.grid)};
    if (const auto every = section.find("every_steps"))
      plane.every_steps = every->whole(1, kMostSteps);
    if (const auto every = section.find("every_time")) plane.every_time = plane_interval(*every, c);
    if (const auto start = section.find("start_time"))
      plane.start_time = start->number(kNotNegative);
    if (const auto list = section.find("variables")) plane.variables = plane_variables(*list);
    if (const auto precision = section.find("precision"))
      plane.single_precision = precision->choice({"double", "single"}) == 1;
    c.output.planes.push_back(plane);
  }
}

void read_probes(const Entry& entry, Case& c) {
  for (const Entry& probe : entry.list(1000)) {
    const auto place = probe.tuple(3, "probes = [[1.0, -0.9, 0.5], [1.0, 0.0, 0.5]]");
    c.output.probes.push_back({coordinate(place[0], 0, c.grid), coordinate(place[1], 1, c.grid),
                               coordinate(place[2], 2, c.grid)});
  }
}

Table output_table() {
  const Effect probed{[](const Case& c) { return !c.output.probes.empty(); }, "with probes"};
  const Effect regular{[](const Case& c) { return c.output.snapshot_interval.has_value(); },
                       "with snapshot_interval"};
  return {.name = "output",
          .keys = {
              {"final_field", PLAIN(output.final_field, boolean()), kMayChange},
              {"snapshot_times", {SETTING(output.snapshot_times)}, read_snapshot_times, kMayChange},
              {"snapshot_interval", PLAIN(output.snapshot_interval, number(kPositive)), kMayChange},
              {"snapshot_start", PLAIN(output.snapshot_start, number(kNotNegative)), kMayChange,
               regular},
              {"planes",
               {SETTING(output.planes)},
               read_planes,
               kMayChange,
               {},
               {"normal", "position", "every_steps", "every_time", "start_time", "variables",
                "precision"}},
              {"probes", {SETTING(output.probes)}, read_probes, kMayChange},
              {"probe_every_steps", PLAIN(output.probe_every_steps, whole(1, kMostSteps)),
               kMayChange, probed},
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

Table resources_table() {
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

Table solver_table() {
  return {.name = "solver",
          .keys = {
              {"pressure", {SETTING(solver.pressure)}, read_pressure},
              {"scheme", {SETTING(solver.scheme)}, read_scheme},
              {"exchange", {SETTING(solver.exchange)}, read_exchange},
          }};
}

}  // namespace

const std::vector<Table>& case_tables() {
  static const std::vector<Table> tables{
      {.keys = {{"name", PLAIN(name, text(200))}}},
      grid_table(),
      flow_table(),
      initial_table(),
      time_table(),
      statistics_table(),
      checkpoint_table(),
      output_table(),
      resources_table(),
      solver_table(),
  };
  return tables;
}

}  // namespace millrace::inline cases
