// The changes that the command line and a second run may make to a case.
#include <algorithm>

#include "base/error.hpp"
#include "case/case_file.hpp"

namespace millrace::inline cases {

void override_workers(Case& settings, Index workers) {
  ResourceSettings& resources = settings.resources;
  if (workers < 1 || workers > kMostWorkers)
    fail<BadInput>("--workers must be from 1 to {}, but is {}", kMostWorkers, workers);
  if (const auto& layout = resources.layout; layout && (*layout)[0] * (*layout)[1] != workers)
    fail<BadInput>(
        "--workers {} contradicts resources.layout = [{}, {}]; leave it out, or remove the layout",
        workers, (*layout)[0], (*layout)[1]);
  resources.workers = workers;
  if (resources.min_workers) resources.min_workers = std::min(*resources.min_workers, workers);
}

void require_continuation(const Case& begun, const Case& next) {
  const auto keep = [](std::string_view key, const auto& before, const auto& after) {
    if (before != after)
      fail<BadInput>(
          "{} differs from the case that this run began with. Only the end, [checkpoint], [output] "
          "and [resources] may change: put it back, or start a new run in another folder",
          key);
  };
  const auto size = [](const Grid& grid) { return std::array{grid.lx, grid.lz}; };
  const auto cells = [](const Grid& grid) { return std::array{grid.nx, grid.ny(), grid.nz}; };
  keep("name", begun.name, next.name);
  keep("grid.size", size(begun.grid), size(next.grid));
  keep("grid.cells", cells(begun.grid), cells(next.grid));
  keep("grid.stretch (or y_faces)", begun.grid, next.grid);
  keep("flow.viscosity (or re_bulk, or re_tau)", begun.flow.viscosity, next.flow.viscosity);
  keep("flow.bulk_velocity", begun.flow.bulk_velocity, next.flow.bulk_velocity);
  keep("flow.pressure_gradient", begun.flow.pressure_gradient, next.flow.pressure_gradient);
  keep("flow.frame_velocity", begun.flow.frame_velocity, next.flow.frame_velocity);
  keep("initial.kind", begun.initial.kind, next.initial.kind);
  keep("initial.seed", begun.initial.seed, next.initial.seed);
  keep("initial.path", begun.initial.path, next.initial.path);
  keep("initial.job (or step)", begun.initial, next.initial);
  keep("time.dt", begun.time.dt, next.time.dt);
  keep("time.cfl", begun.time.cfl, next.time.cfl);
  keep("statistics.start_time", begun.statistics.start_time, next.statistics.start_time);
  keep("statistics.every_steps", begun.statistics.every_steps, next.statistics.every_steps);
  keep("statistics.window", begun.statistics.window, next.statistics.window);
  keep("statistics.spectra_y", begun.statistics, next.statistics);
  keep("solver.pressure", begun.solver.pressure, next.solver.pressure);
  keep("solver.scheme", begun.solver.scheme, next.solver.scheme);
  keep("solver.exchange", begun.solver, next.solver);
}

}  // namespace millrace::inline cases
