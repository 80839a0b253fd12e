#include "case/case_file.hpp"
#include "cli/commands.hpp"

#include <numeric>

#include "analysis/regrid.hpp"
#include "base/build.hpp"
#include "base/json.hpp"
#include "base/quantile.hpp"
#include "case/precision.hpp"
#include "cli/bench/rank_processes.hpp"
#include "cli/jobs/case_input.hpp"
#include "files/import/start_field.hpp"
#include "planning/planner.hpp"
#include "solver/step_benchmark.hpp"

namespace millrace::inline cli {
namespace {

struct BenchOptions {
  Path case_file;
  Path start;
  Path trace;
  std::optional<Index> workers;
  std::string layout;
  std::string pressure;
  std::string scheme;
  std::string exchange;
  std::string precision;
  BenchmarkLength length;
  bool json = false;
  RankOptions ranks;
};

Case case_of(const BenchOptions& options) {
  Case settings = read_case(options.case_file, std::nullopt).settings;
  std::optional<Index> workers = options.workers ? options.workers : options.ranks.peer_count();
  if (!options.layout.empty()) {
    const std::array<Index, 2> shape = parse_shape(options.layout);
    settings.resources = {.layout = shape};
    workers = workers.value_or(shape[0] * shape[1]);
  }
  if (workers) require_range("--workers", *workers, 1, 1'000'000);
  if (workers) override_workers(settings, *workers);
  if (!options.pressure.empty())
    settings.solver.pressure = parse_choice<PressureMethod>("--pressure", options.pressure);
  if (!options.scheme.empty())
    settings.solver.scheme = parse_choice<Scheme>("--scheme", options.scheme);
  if (!options.exchange.empty())
    settings.solver.exchange = parse_choice<Routing>("--exchange", options.exchange);
  if (!options.precision.empty())
    settings.solver.precision = parse_choice<Precision>("--precision", options.precision);
  if (const auto obstacle = obstacle_to_precision(settings))
    fail<BadInput>("the precision {}", *obstacle);
  // Measure the steps that most of a job consists of.
  settings.statistics.start_time = 0;
  if (settings.initial.kind == StartKind::file || settings.initial.kind == StartKind::job)
    settings.initial.kind = StartKind::turbulent;
  return settings;
}

Layout layout_of(const Case& settings) {
  const Index workers = wanted_workers(settings, 1);
  const std::optional<Layout> layout = choose_layout(settings, workers, {});
  if (!layout) fail<BadInput>("the grid cannot be cut into {} pencils; use fewer", workers);
  return *layout;
}

// A figure's distribution over the ranks.
template <class Figure>
Json spread_of(const StepCosts& costs, Figure figure) {
  std::vector<double> values;
  for (const RankCost& rank : costs.ranks)
    values.push_back(static_cast<double>(std::invoke(figure, rank)));
  const auto [least, largest] = std::ranges::minmax_element(values);
  return {{"mean", std::reduce(values.begin(), values.end()) / static_cast<double>(values.size())},
          {"min", *least},
          {"median", median(values)},
          {"p90", quantile(values, 0.9)},
          {"max", *largest},
          {"min_rank", least - values.begin()},
          {"max_rank", largest - values.begin()}};
}

double seconds_in(const RankCost& rank, const std::string& phase) {
  const auto found = std::ranges::find(rank.phases, phase, [](auto& one) { return one.first; });
  return found == rank.phases.end() ? 0 : found->second;
}

double waiting_in(const RankCost& rank, const std::string& phase) {
  return rank.waits.contains(phase) ? rank.waits.at(phase) : 0;
}

Json phases_of(const StepCosts& costs) {
  std::vector<std::string> names;
  for (const RankCost& rank : costs.ranks)
    for (const auto& [name, seconds] : rank.phases)
      if (std::ranges::count(names, name) == 0) names.push_back(name);
  Json phases = Json::array();
  for (const std::string& name : names) {
    Json& phase = phases.emplace_back(
        spread_of(costs, [&](const RankCost& rank) { return seconds_in(rank, name); }));
    phase["waiting"] =
        spread_of(costs, [&](const RankCost& rank) { return waiting_in(rank, name); });
    phase["working"] = spread_of(costs, [&](const RankCost& rank) {
      return seconds_in(rank, name) - waiting_in(rank, name);
    });
    phase["name"] = name;
  }
  return phases;
}

Json report_of(const Case& settings, const Team& team, const StepCosts& costs) {
  const Layout& layout = team.layout;
  const Grid& grid = settings.grid;
  const auto per_point = [&](auto RankCost::*figure) {
    return spread_of(costs, [&](const RankCost& rank) {
      return static_cast<double>(rank.*figure) / static_cast<double>(rank.points);
    });
  };
  const auto used = [&](double ResourceUsage::*figure) {
    return spread_of(costs, [&](const RankCost& rank) { return rank.usage.*figure; });
  };
  const auto busiest = std::ranges::min_element(costs.ranks, {}, &RankCost::seconds_waiting);
  return {{"case", settings.name},
          {"build", build_id()},
          {"cells", {grid.nx, grid.ny(), grid.nz}},
          {"points_per_rank", spread_of(costs, &RankCost::points)},
          {"layout", {layout.in_x(), layout.in_z()}},
          {"layout_id", layout.id()},
          {"exchange", team.routing},
          {"precision", settings.solver.precision},
          {"threads", team.threads.size()},
          {"set_up_seconds", costs.set_up_seconds},
          {"rank_set_up_seconds", spread_of(costs, &RankCost::set_up_seconds)},
          {"step_seconds", costs.step_seconds},
          {"steps", costs.step_seconds.size()},
          {"seconds_per_step", median(costs.step_seconds)},
          {"mean_seconds_per_step", costs.seconds / static_cast<double>(costs.step_seconds.size())},
          {"p99_seconds_per_step", quantile(costs.step_seconds, 0.99)},
          {"simulated_time_per_hour", 3600 * costs.simulated_time / costs.seconds},
          {"phases", phases_of(costs)},
          {"seconds_waiting", spread_of(costs, &RankCost::seconds_waiting)},
          {"processor_seconds", spread_of(costs, &RankCost::processor_seconds)},
          {"user_seconds", used(&ResourceUsage::user_seconds)},
          {"kernel_seconds", used(&ResourceUsage::kernel_seconds)},
          {"machine_busy_seconds", used(&ResourceUsage::machine_busy_seconds)},
          {"machine_stolen_seconds", used(&ResourceUsage::machine_stolen_seconds)},
          {"page_faults", used(&ResourceUsage::page_faults)},
          {"context_switches", used(&ResourceUsage::context_switches)},
          {"seconds_sending", spread_of(costs, &RankCost::seconds_sending)},
          {"bytes_sent", spread_of(costs, &RankCost::bytes_sent)},
          {"bytes_sent_per_point", per_point(&RankCost::bytes_sent)},
          {"messages_sent", spread_of(costs, &RankCost::messages_sent)},
          {"packets_sent", spread_of(costs, &RankCost::packets_sent)},
          {"bare_acknowledgements", spread_of(costs, &RankCost::bare_acknowledgements)},
          {"bytes_resent", spread_of(costs, &RankCost::bytes_resent)},
          {"peers", spread_of(costs, &RankCost::peers)},
          {"peak_memory_per_point", per_point(&RankCost::peak_memory_bytes)},
          {"peak_buffers_per_point", per_point(&RankCost::peak_buffer_bytes)},
          {"last_row", costs.last_row},
          {"busiest_rank", *busiest},
          {"ranks", costs.ranks}};
}

void print_table(const Json& report) {
  const auto number = [&](const char* name) { return report.at(name).get<double>(); };
  const double points = report.at("points_per_rank").at("mean");
  fmt::print("{}: {} cells, layout {}, {} precision, {} thread(s) a rank\n",
             report.at("case").get<std::string>(),
             fmt::join(report.at("cells").get<std::vector<Index>>(), " x "),
             report.at("layout_id").get<std::string>(), report.at("precision").get<std::string>(),
             number("threads"));
  fmt::print("{} steps: median {:.2f} ms ({:.1f} ns a point a rank), mean {:.2f} ms, ",
             number("steps"), 1e3 * number("seconds_per_step"),
             1e9 * number("seconds_per_step") / points, 1e3 * number("mean_seconds_per_step"));
  fmt::print("99% within {:.2f} ms\n{:.4g} time units an hour; set-up took {:.2f} s\n",
             1e3 * number("p99_seconds_per_step"), number("simulated_time_per_hour"),
             number("set_up_seconds"));

  const auto print_time = [&](const std::string& name, const Json& spread) {
    fmt::print("{:<32}", name);
    for (const char* figure : {"mean", "min", "median", "p90", "max"})
      fmt::print("{:>10.3f}", 1e3 * spread.at(figure).get<double>());
    fmt::print("{:>9}{:>12.2f}\n", spread.at("max_rank").get<Index>(),
               1e9 * spread.at("mean").get<double>() / points);
  };
  fmt::print("\n{:<32}{:>10}{:>10}{:>10}{:>10}{:>10}{:>9}{:>12}\n", "phase, over the ranks",
             "mean ms", "min", "median", "p90", "max", "at rank", "ns a point");
  for (const Json& phase : report.at("phases")) {
    print_time(phase.at("name"), phase);
    if (phase.at("waiting").at("max") > 0) print_time("  without waiting", phase.at("working"));
  }
  for (const auto& [label, name] : {std::pair{"(of all that, waiting)", "seconds_waiting"},
                                    {"(processor time)", "processor_seconds"},
                                    {"  in millrace", "user_seconds"},
                                    {"  in the kernel", "kernel_seconds"},
                                    {"(the whole machine, busy)", "machine_busy_seconds"},
                                    {"(stolen by its host)", "machine_stolen_seconds"}})
    print_time(label, report.at(name));

  fmt::print("\n{:<32}{:>12}{:>12}\n", "each rank", "mean", "max");
  for (const auto& [label, name] : {std::pair{"bytes sent a step", "bytes_sent"},
                                    {"bytes sent a point a step", "bytes_sent_per_point"},
                                    {"messages sent a step", "messages_sent"},
                                    {"packets sent a step", "packets_sent"},
                                    {"  of which bare acknowledgements", "bare_acknowledgements"},
                                    {"bytes resent a step", "bytes_resent"},
                                    {"peers", "peers"},
                                    {"page faults a step", "page_faults"},
                                    {"context switches a step", "context_switches"},
                                    {"peak memory, bytes a point", "peak_memory_per_point"},
                                    {"  of which message buffers", "peak_buffers_per_point"}})
    fmt::print("{:<32}{:>12.1f}{:>12.1f}\n", label, report.at(name).at("mean").get<double>(),
               report.at(name).at("max").get<double>());
}

StepCosts measure(const BenchOptions& options, const Case& settings, Team& team) {
  if (options.start.empty())
    return benchmark_steps(settings, team, options.length, nullptr, options.trace);
  const StartField field = open_start_field(options.start, settings);
  return benchmark_steps(settings, team, options.length,
                         regridded({field.grid}, *field.arrays, settings).get(), options.trace);
}

void bench(const BenchOptions& options) {
  require_range("--steps", options.length.steps, 1, 100'000'000);
  require_range("--warm-up", options.length.warm_up_steps, 0, 100'000'000);
  if (!(options.length.seconds.value_or(1) > 0)) fail<BadInput>("--seconds must be positive");
  const Case settings = case_of(options);
  if (!options.start.empty()) open_start_field(options.start, settings);
  if (!options.trace.empty()) create_folders(options.trace);
  run_ranks(options.ranks, layout_of(settings), settings.solver.exchange, [&](Team& team) {
    const StepCosts costs = measure(options, settings, team);
    if (team.rank() != Rank(0)) return;
    const Json report = report_of(settings, team, costs);
    options.json ? fmt::print("{}\n", report.dump()) : print_table(report);
  });
}

}  // namespace

Command bench_command() {
  const auto options = std::make_shared<BenchOptions>();
  Command command{
      "bench",
      "Time a case's steps by phase, without a cluster",
      {{"CASE", &options->case_file, "The case file", kRequired},
       {"--workers", &options->workers, "Ranks, each its own process"},
       {"--layout", &options->layout, "Pencils in x and in z, such as 2x4"},
       {"--pressure", &options->pressure, "transpose4, transpose2 or surface"},
       {"--scheme", &options->scheme, "rk3 or rk3-one-solve"},
       {"--exchange", &options->exchange, "auto, direct or two-level"},
       {"--precision", &options->precision, "double or mixed"},
       {"--start", &options->start, "A field file to start from, repeated to fill the box"},
       {"--warm-up", &options->length.warm_up_steps, "Steps before the timed ones"},
       {"--steps", &options->length.steps, "Steps to time"},
       {"--seconds", &options->length.seconds, "Time steps for this long, instead of --steps"},
       {"--trace", &options->trace, "A folder for each rank's record of its messages and waits"},
       {"--json", &options->json, "Print JSON"}},
      [options] { bench(*options); }};
  options->ranks.add_to(command.options);
  return command;
}

}  // namespace millrace::inline cli
