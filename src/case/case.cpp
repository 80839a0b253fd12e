#include "case/case.hpp"

#include "base/json.hpp"

namespace millrace::inline cases {

MILLRACE_JSON(FlowSettings, viscosity, bulk_velocity, pressure_gradient, expected_bulk_velocity,
              expected_friction_velocity, frame_velocity)
MILLRACE_JSON_ENUM(StartKind, {StartKind::turbulent, "turbulent"},
                   {StartKind::synthetic, "synthetic"}, {StartKind::laminar, "laminar"},
                   {StartKind::rest, "rest"}, {StartKind::file, "file"}, {StartKind::job, "job"})
MILLRACE_JSON(InitialSettings, kind, seed, path, job, step)
MILLRACE_JSON(TimeSettings, end_time, steps, dt, cfl)
MILLRACE_JSON(StatisticsSettings, start_time, every_steps, window, spectra_y)
MILLRACE_JSON(CheckpointSettings, every_seconds, every_steps)
MILLRACE_JSON(PlaneSettings, normal, position, every_steps)
MILLRACE_JSON(OutputSettings, final_field, snapshot_times, planes, probes, probe_every_steps)
MILLRACE_JSON(ResourceSettings, workers, min_workers, layout)
MILLRACE_JSON(SolverSettings, pressure, scheme, exchange)
MILLRACE_JSON(Case, name, grid, flow, initial, time, statistics, checkpoint, output, resources,
              solver)

}  // namespace millrace::inline cases
