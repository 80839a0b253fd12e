#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/expected_dt.hpp"
#include "case/ground_steps.hpp"
#include "case/idle_keys.hpp"
#include "case/precision.hpp"
#include "case/row.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/case_variants.hpp"
#include "cli/jobs/foreseen_start.hpp"
#include "cli/text.hpp"
#include "files/import/start_field.hpp"
#include "planning/kept_data.hpp"
#include "planning/output_cost.hpp"
#include "planning/resolution.hpp"

namespace millrace::inline cli {
namespace {

// The cost model has been checked against runs on up to this many machines.
constexpr Index kMostMeasuredWorkers = 960;
constexpr double kSecondsInADay = 86'400;
constexpr double kPatienceSeconds = 2;  // with a cluster that is asked for a start's job

struct PlanOptions {
  Path case_file;
  Path cluster;
  std::optional<Index> workers;
  Repeated sets;
  bool json = false;
};

std::pair<Layout, Estimate> cost_of(const Case& settings, Index workers,
                                    const MachineFigures& machine) {
  const Layout layout =
      require_layout(settings, stepping_workers(settings, workers, machine), machine);
  Estimate cost = estimate(settings, layout, machine);
  cost.seconds_per_step *= slowest_machine_factor(workers);
  return {layout, cost};
}

double planned_steps(const Case& settings) {
  return std::ceil(expected_steps(settings) /
                   (settings.time.steps ? 1 : share_left_by_bursts(settings)));
}

// Null for a precision that cannot serve the case.
Json seconds_by_precision(Case settings, Index workers, const MachineFigures& machine) {
  Json seconds;
  for (const Precision precision : {Precision::full, Precision::mixed}) {
    settings.solver.precision = precision;
    Json& own = seconds[Json(precision).get<std::string>()];
    if (!obstacle_to_precision(settings) && !jolt_lost_in_rounding(settings))
      own = planned_steps(settings) * cost_of(settings, workers, machine).second.seconds_per_step;
  }
  return seconds;
}

std::string directions_of(const Case& settings) {
  std::string text =
      fmt::format("y is up, from the bottom wall at -1 to the {}; x is streamwise, z spanwise",
                  settings.walls.open ? "lid at 0" : "top wall at 1");
  for (const ScalarSettings& scalar : settings.scalars)
    if (scalar.buoyancy != 0)
      text += fmt::format("; fluid with more {} {}", scalar.name,
                          scalar.buoyancy > 0 ? "rises" : "sinks");
  if (const double turn = settings.flow.rotation[1]; turn != 0)
    text += fmt::format("; it turns as the {} hemisphere does", turn > 0 ? "northern" : "southern");
  return text;
}

Json plan_for(const Case& settings, const MachineFigures& machine) {
  const Index workers = wanted_workers(settings, kMostWorkers);
  const auto [layout, cost] = cost_of(settings, workers, machine);
  const double steps = planned_steps(settings);
  const OutputCost output = output_cost(settings, layout, machine, cost);
  const double seconds = steps * cost.seconds_per_step + output.seconds;
  std::vector<std::string> warnings = case_warnings(settings);
  if (const auto warning = worker_count_warning(settings, machine)) warnings.push_back(*warning);
  Json plan = cost;
  plan.update({{"name", settings.name},
               {"cells", {settings.grid.nx, settings.grid.ny(), settings.grid.nz}},
               {"points", settings.grid.points()},
               {"directions", directions_of(settings)},
               {"workers", workers},
               {"spares", workers - layout.ranks()},
               {"min_workers", fewest_workers(settings, workers)},
               {"layout", {layout.in_x(), layout.in_z()}},
               {"layout_id", layout.id()},
               {"pressure", layout.pressure},
               {"scheme", layout.scheme},
               {"precision", settings.solver.precision},
               {"resolution", resolution_of(settings)},
               {"turnovers", expected_turnovers(settings)},
               {"dt", share_left_by_bursts(settings) * expected_dt(settings)},
               {"steps", steps},
               {"snapshot_bytes", std::llround(output.snapshot_bytes)},
               {"seconds_for_output", output.seconds},
               {"record_bytes", recorded_bytes(settings, settings.grid.cells())},
               {"row_bytes", steps * sizeof(Row)},
               {"seconds_to_finish", seconds},
               {"seconds_by_precision", seconds_by_precision(settings, workers, machine)},
               {"days_to_finish", seconds / kSecondsInADay},
               {"extrapolated", workers > kMostMeasuredWorkers},
               {"warnings", warnings}});
  return plan;
}

TextTable plan_table(const Json& plan) {
  const auto number = [&](const char* name) { return plan.at(name).get<double>(); };
  const auto text = [&](const char* name) { return plain_text(plan.at(name)); };
  const auto wall = plan.at("resolution").get<Resolution>();
  const std::vector<Index> cells = plan.at("cells");
  const std::vector<Index> pencils = plan.at("layout");
  const std::string mark = plan.at("extrapolated") ? " (extrapolated)" : "";
  const std::string other = text("precision") == "mixed" ? "double" : "mixed";
  const Json& others_seconds = plan.at("seconds_by_precision").at(other);
  return {
      {"case", text("name")},
      {"grid", fmt::format("{} x {} x {} = {} points", cells[0], cells[1], cells[2],
                           fmt::group_digits(plan.at("points").get<Index>()))},
      {"directions", text("directions")},
      {"wall units",
       fmt::format(
           "Re_tau {:.0f}: dx+ {:.1f}, dz+ {:.1f}, dy+ {:.2f} to {:.1f}, box {:.0f} x {:.0f}",
           wall.re_tau, wall.dx, wall.dz, wall.dy_wall, wall.dy_largest, wall.lx, wall.lz)},
      {"it averages", plan.at("turnovers").is_null()
                          ? "a span that the run decides"
                          : fmt::format("{:.1f} eddy turnovers", number("turnovers"))},
      {"workers", fmt::format("{} (pauses below {})", text("workers"), text("min_workers"))},
      {"layout", fmt::format("{} x {} pencils in x and z, {}, {} ({})", pencils[0], pencils[1],
                             text("pressure"), text("scheme"), text("layout_id"))},
      {"precision", text("precision")},
      {"memory", bytes_text(number("memory_bytes")) + " a worker"},
      {"disk", bytes_text(number("disk_bytes")) + " a worker"},
      {"it keeps",
       fmt::format("{} of snapshots, {} of planes, boxes and probes, {} of rows",
                   bytes_text(number("snapshot_bytes")), bytes_text(number("record_bytes")),
                   bytes_text(number("row_bytes")))},
      {"sent a step", fmt::format("{} in {} messages, by each worker",
                                  bytes_text(number("bytes_per_step")), text("messages_per_step"))},
      {"a step takes", duration_text(number("seconds_per_step")) + mark},
      {"output adds", duration_text(number("seconds_for_output")) + mark},
      {"a save takes", duration_text(number("seconds_per_save")) + ", in the background" + mark},
      {"expected time", fmt::format("{}, for {:.0f} steps of dt {:.3g}{}",
                                    duration_text(number("seconds_to_finish")), number("steps"),
                                    number("dt"), mark)},
      {"in " + other, others_seconds.is_null()
                          ? "not possible for this case"
                          : duration_text(others_seconds.get<double>()) + mark},
  };
}

StartReport start_report_for(const CaseInput& input, const Path& cluster) {
  const Case& settings = input.settings;
  if (settings.initial.kind == StartKind::file)
    return open_start_field(input.initial_file(), settings).report;
  Client client(cluster_folder(cluster));
  client.set_patience(kPatienceSeconds);
  return foresee_branch(parent_of(client, settings), settings);
}

// A plan may be made before the start exists, or with no cluster.
void add_start(const CaseInput& input, const Path& cluster, Json& plan) {
  plan["conversion"] = nullptr;
  if (!input.settings.initial.is_stored()) return;
  try {
    plan["conversion"] = start_report_for(input, cluster);
  } catch (const std::runtime_error& error) {
    plan["warnings"].push_back(
        fmt::format("what becomes of the start cannot be told yet: {}", error.what()));
  }
}

void plan(const PlanOptions& options) {
  const CaseInput input = case_with(options.case_file, read_case_text(options.case_file),
                                    options.workers, options.sets);
  require_no_idle_keys(input.settings);
  const MachineFigures machine = options.cluster.empty()
                                     ? MachineFigures{}
                                     : ClusterFolder{options.cluster}.settings().machine;
  Json figures = plan_for(input.settings, machine);
  add_start(input, options.cluster, figures);
  if (options.json) return print_json(figures);
  TextTable table = plan_table(figures);
  if (const Json& report = figures["conversion"]; !report.is_null())
    table.push_back({"its start", text_of(report.get<StartReport>())});
  print_table(table);
  std::fflush(stdout);
  remark_warnings(figures.at("warnings"));
}

}  // namespace

Command plan_command() {
  const auto options = std::make_shared<PlanOptions>();
  return {"plan",
          "Show a case's layout, resolution and expected cost, without a cluster",
          {{"CASE", &options->case_file, "The case file", kRequired},
           workers_option(options->workers),
           set_option(options->sets),
           {"--json", &options->json, "Print JSON in place of a table"},
           {"--cluster", &options->cluster,
            "Use this cluster's machine figures, and the job that the case starts from"}},
          [options] { plan(*options); }};
}

}  // namespace millrace::inline cli
