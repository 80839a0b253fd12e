#include "case/case_file.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "case/friction.hpp"
#include "case/natural_faces.hpp"
#include "case/section.hpp"

namespace millrace::inline cases {
namespace {

constexpr Index kMostCellsAlong = 1 << 17;
constexpr Index kMostCellsAcross = 1 << 14;
constexpr Index kMostSteps = 1'000'000'000'000;
// Each dot of a dotted key costs the TOML reader a level of recursion.
constexpr Index kMostDots = 20'000;
constexpr double kFrameShareOfBulk = 0.8;
// In thinner cells, the pressure's rounding errors leave a divergence that is far from negligible.
constexpr double kThinnestCell = 1e-6;

constexpr Interval kPositive{1e-30, 1e30, "a positive number"};
constexpr Interval kNotNegative{0, 1e30, "a number that is 0 or more"};
constexpr Interval kFinite{-1e30, 1e30, "a finite number"};
constexpr Interval kHeight{-1, 1, "a height from -1 to 1"};

const Schema& schema() {
  static const Schema tables{
      {"",
       {"name", "grid", "flow", "initial", "time", "statistics", "checkpoint", "output",
        "resources", "solver"}},
      {"grid", {"size", "cells", "stretch", "y_faces"}},
      {"flow",
       {"viscosity", "bulk_velocity", "pressure_gradient", "re_bulk", "re_tau", "frame_velocity"}},
      {"time", {"end_time", "steps", "dt", "cfl"}},
      {"initial", {"kind", "seed", "path", "job", "step"}},
      {"statistics", {"start_time", "every_steps", "window", "spectra_y"}},
      {"checkpoint", {"every_seconds", "every_steps"}},
      {"output", {"final_field", "snapshot_times", "planes", "probes", "probe_every_steps"}},
      {"output.planes", {"normal", "position", "every_steps"}},
      {"resources", {"workers", "min_workers", "layout"}},
      {"solver", {"pressure", "scheme", "exchange"}},
  };
  return tables;
}

std::vector<double> numbers(const Entry& list, std::size_t longest, const Interval& interval) {
  std::vector<double> values;
  for (const Entry& entry : list.list(longest)) values.push_back(entry.number(interval));
  return values;
}

void require_usable_cells(const Entry& entry, const std::vector<double>& faces) {
  for (std::size_t j = 0; j + 1 < faces.size(); ++j)
    if (const double height = faces[j + 1] - faces[j]; height < kThinnestCell)
      entry.reject(fmt::format("makes a cell only {:.2g} high, and the least is {}; stretch less",
                               height, kThinnestCell));
}

std::vector<double> listed_faces(const Entry& list, Index ny) {
  constexpr double kRounding = 1e-12;
  std::vector<double> faces = numbers(list, kMostCellsAcross + 1, kFinite);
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

std::vector<double> read_faces(const Section& grid, Index ny) {
  grid.exclusive({"stretch", "y_faces"});
  if (const auto list = grid.find("y_faces")) return listed_faces(*list, ny);
  const auto stretch = grid.find("stretch");
  if (!stretch) return tanh_faces(ny, 0);
  if (stretch->is("natural")) return natural_faces(ny);
  auto faces = tanh_faces(ny, stretch->number({0, 10, "\"natural\" or a number from 0 to 10"}));
  require_usable_cells(*stretch, faces);
  return faces;
}

Grid read_grid(const Section& grid) {
  constexpr std::string_view kSize = "[12.566, 2.0, 4.189]";
  constexpr std::string_view kCells = "[256, 128, 128]";
  const auto size = grid.require("size", kSize).tuple(3, kSize);
  const auto cells = grid.require("cells", kCells).tuple(3, kCells);
  size[1].number({2, 2, "2 in y, since lengths are in half-heights"});
  return {.lx = size[0].number(kPositive),
          .lz = size[2].number(kPositive),
          .nx = cells[0].whole(kThinnestBlock, kMostCellsAlong),
          .nz = cells[2].whole(kThinnestBlock, kMostCellsAlong),
          .y_faces = read_faces(grid, cells[1].whole(kThinnestBlock, kMostCellsAcross))};
}

FlowSettings read_forcing(const Section& flow) {
  flow.exclusive({"re_bulk", "re_tau", "bulk_velocity", "pressure_gradient"});
  flow.exclusive({"re_bulk", "re_tau", "viscosity"});
  if (const auto re = flow.find("re_bulk"))
    return {.viscosity = 1 / re->number(kPositive), .bulk_velocity = 1.0};
  if (const auto re = flow.find("re_tau"))
    return {.viscosity = 1 / re->number(kPositive), .pressure_gradient = 1.0};
  const double viscosity =
      flow.require("viscosity", "3.5714e-4, or give re_bulk or re_tau").number(kNotNegative);
  if (const auto gradient = flow.find("pressure_gradient"))
    return {.viscosity = viscosity, .pressure_gradient = gradient->number(kFinite)};
  const Entry bulk = flow.require("bulk_velocity", "1.0, or give pressure_gradient");
  return {.viscosity = viscosity, .bulk_velocity = bulk.number(kFinite)};
}

FlowSettings read_flow(const Section& section) {
  FlowSettings flow = read_forcing(section);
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
  const auto frame = section.find("frame_velocity");
  flow.frame_velocity = !frame || frame->is("auto")
                            ? kFrameShareOfBulk * flow.expected_bulk_velocity
                            : frame->number({kFinite.low, kFinite.high, "\"auto\" or a number"});
  return flow;
}

InitialSettings read_initial(const Section& section, const FlowSettings& flow) {
  InitialSettings initial;
  if (const auto kind = section.find("kind")) {
    initial.kind =
        StartKind(kind->choice({"turbulent", "synthetic", "laminar", "rest", "file", "job"}));
    if (initial.kind == StartKind::synthetic &&
        (flow.viscosity == 0 || flow.expected_bulk_velocity == 0))
      kind->reject("\"synthetic\" needs a viscosity and a driven flow; use \"turbulent\"");
  }
  if (const auto seed = section.find("seed")) initial.seed = seed->whole(0, Index{1} << 32);

  if (initial.kind == StartKind::file)
    initial.path = section.require("path", "\"field.h5\"").text(4096);
  else if (const auto path = section.find("path"))
    path->reject("is read only with kind = \"file\"; set that, or remove it");

  if (initial.kind == StartKind::job) {
    const Entry job = section.require("job", "12, or whichever id submit printed");
    initial.job = job.is_text() ? job.text(100) : std::to_string(job.whole(1, kMostSteps));
    if (const auto step = section.find("step")) initial.step = Step(step->whole(0, kMostSteps));
  } else {
    for (const std::string_view key : {"job", "step"})
      if (const auto entry = section.find(key))
        entry->reject("is read only with kind = \"job\"; set that, or remove it");
  }
  return initial;
}

TimeSettings read_time(const Section& section) {
  section.exclusive({"end_time", "steps"});
  section.exclusive({"dt", "cfl"});
  TimeSettings time;
  if (const auto steps = section.find("steps"))
    time.steps = Step(steps->whole(1, kMostSteps));
  else
    time.end_time = section.require("end_time", "500.0, or give steps").number(kPositive);
  if (const auto dt = section.find("dt")) time.dt = dt->number(kPositive);
  if (const auto cfl = section.find("cfl")) time.cfl = cfl->number(kPositive);
  return time;
}

StatisticsSettings read_statistics(const Section& section) {
  StatisticsSettings statistics;
  if (const auto start = section.find("start_time"))
    statistics.start_time = start->number(kNotNegative);
  if (const auto every = section.find("every_steps"))
    statistics.every_steps = every->whole(1, kMostSteps);
  if (const auto window = section.find("window")) statistics.window = window->number(kPositive);
  if (const auto heights = section.find("spectra_y"))
    statistics.spectra_y = numbers(*heights, 64, kHeight);
  return statistics;
}

CheckpointSettings read_checkpoint(const Section& section) {
  section.exclusive({"every_seconds", "every_steps"});
  CheckpointSettings checkpoint;
  if (const auto every = section.find("every_seconds"))
    checkpoint.every_seconds = every->number(kPositive);
  if (const auto every = section.find("every_steps"))
    checkpoint.every_steps = every->whole(1, kMostSteps);
  return checkpoint;
}

double coordinate(const Entry& entry, std::size_t axis, const Grid& grid) {
  if (axis == 1) return entry.number(kHeight);
  const double length = axis == 0 ? grid.lx : grid.lz;
  return entry.number({0, length, fmt::format("from 0 to {} in {}", length, "xyz"[axis])});
}

PlaneSettings read_plane(const Section& section, const Grid& grid) {
  const std::size_t axis = section.require("normal", "\"y\"").choice({"x", "y", "z"});
  PlaneSettings plane{std::string(1, "xyz"[axis]),
                      coordinate(section.require("position", "0.0"), axis, grid)};
  if (const auto every = section.find("every_steps"))
    plane.every_steps = every->whole(1, kMostSteps);
  return plane;
}

OutputSettings read_output(const Section& section, const Grid& grid) {
  OutputSettings output;
  if (const auto wanted = section.find("final_field")) output.final_field = wanted->boolean();
  if (const auto times = section.find("snapshot_times")) {
    auto& sorted = output.snapshot_times = numbers(*times, 1000, kNotNegative);
    std::sort(sorted.begin(), sorted.end());
    sorted.erase(std::unique(sorted.begin(), sorted.end()), sorted.end());
  }
  if (const auto planes = section.find("planes"))
    for (const Entry& plane : planes->list(32))
      output.planes.push_back(read_plane(Section(plane, schema()), grid));
  if (const auto probes = section.find("probes"))
    for (const Entry& probe : probes->list(1000)) {
      const auto place = probe.tuple(3, "probes = [[1.0, -0.9, 0.5], [1.0, 0.0, 0.5]]");
      output.probes.push_back({coordinate(place[0], 0, grid), coordinate(place[1], 1, grid),
                               coordinate(place[2], 2, grid)});
    }
  if (const auto every = section.find("probe_every_steps"))
    output.probe_every_steps = every->whole(1, kMostSteps);
  return output;
}

ResourceSettings read_resources(const Section& section, const Grid& grid) {
  ResourceSettings resources;
  if (const auto workers = section.find("workers"))
    resources.workers = workers->whole(1, kMostWorkers);
  if (const auto layout = section.find("layout")) {
    const auto pencils = layout->tuple(2, "[2, 4]");
    const Index rows = pencils[0].whole(1, kMostWorkers);
    const Index columns = pencils[1].whole(1, kMostWorkers);
    if (rows * kThinnestBlock > grid.ny() || columns * kThinnestBlock > grid.nz)
      layout->reject(fmt::format("leaves a pencil under {} cells across; use at most [{}, {}]",
                                 kThinnestBlock, grid.ny() / kThinnestBlock,
                                 grid.nz / kThinnestBlock));
    if (resources.workers.value_or(rows * columns) != rows * columns)
      layout->reject(fmt::format("makes {} pencils, but workers is {}; change one, or remove one",
                                 rows * columns, *resources.workers));
    resources.layout = {rows, columns};
    resources.workers = rows * columns;
  }
  if (const auto fewest = section.find("min_workers"))
    resources.min_workers = fewest->whole(1, resources.workers.value_or(kMostWorkers));
  return resources;
}

// The words after "auto" are in the order of their enumerations.
SolverSettings read_solver(const Section& section) {
  SolverSettings solver;
  if (const auto pressure = section.find("pressure"))
    if (const auto word = pressure->choice({"auto", "transpose4", "transpose2", "surface"}))
      solver.pressure = PressureMethod(word - 1);
  if (const auto scheme = section.find("scheme"))
    if (const auto word = scheme->choice({"auto", "rk3", "rk3-one-solve"}))
      solver.scheme = Scheme(word - 1);
  if (const auto exchange = section.find("exchange"))
    solver.exchange = Routing(exchange->choice({"auto", "direct", "two-level"}));
  return solver;
}

}  // namespace

Case parse_case(std::string_view text, std::string_view file_name) {
  if (std::ssize(text) > kLargestCaseBytes || std::count(text.begin(), text.end(), '.') > kMostDots)
    fail<BadInput>("{} is too large for a case file, which has at most {} bytes and {} dots",
                   file_name, kLargestCaseBytes, kMostDots);
  const toml::table document = parse_toml(text, file_name);
  const Section top(Entry(document, "", file_name), schema());
  const toml::table nothing;
  const auto optional = [&](const std::string& name) {
    return Section(top.find(name).value_or(Entry(nothing, name, file_name)), schema());
  };
  const auto required = [&](const std::string& name) {
    if (!top.find(name))
      fail<BadInput>("{}: the [{}] table is missing; a case needs [grid], [flow] and [time]",
                     file_name, name);
    return optional(name);
  };

  Case settings;
  const auto name = top.find("name");
  settings.name = name ? name->text(200) : "channel";
  settings.grid = read_grid(required("grid"));
  settings.flow = read_flow(required("flow"));
  settings.initial = read_initial(optional("initial"), settings.flow);
  settings.time = read_time(required("time"));
  settings.statistics = read_statistics(optional("statistics"));
  settings.checkpoint = read_checkpoint(optional("checkpoint"));
  settings.output = read_output(optional("output"), settings.grid);
  settings.resources = read_resources(optional("resources"), settings.grid);
  settings.solver = read_solver(optional("solver"));
  return settings;
}

}  // namespace millrace::inline cases
