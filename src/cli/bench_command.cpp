#include "cli/commands.hpp"
#include "job/case_file.hpp"

#include "base/build.hpp"
#include "base/json.hpp"
#include "cli/case_input.hpp"
#include "cli/rank_processes.hpp"
#include "planning/planner.hpp"
#include "solver/step_benchmark.hpp"

namespace millrace {
namespace {

struct BenchOptions {
  Path case_file;
  std::optional<Index> workers;
  std::string layout;
  std::string pressure;
  std::string scheme;
  std::string exchange;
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

// The mean and the largest over the ranks.
template <class Figure>
Json spread_of(const StepCosts& costs, Figure figure) {
  double sum = 0;
  double largest = 0;
  for (const RankCost& rank : costs.ranks) {
    const auto value = static_cast<double>(std::invoke(figure, rank));
    sum += value;
    largest = std::max(largest, value);
  }
  return {{"mean", sum / static_cast<double>(costs.ranks.size())}, {"max", largest}};
}

Json phases_of(const StepCosts& costs) {
  std::vector<std::string> names;
  for (const RankCost& rank : costs.ranks)
    for (const auto& [name, seconds] : rank.phases)
      if (std::ranges::count(names, name) == 0) names.push_back(name);
  Json phases = Json::array();
  for (const std::string& name : names) {
    Json& phase = phases.emplace_back(spread_of(costs, [&](const RankCost& rank) {
      const auto found = std::ranges::find(rank.phases, name, [](auto& one) { return one.first; });
      return found == rank.phases.end() ? 0 : found->second;
    }));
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
  return {{"case", settings.name},
          {"build", build_id()},
          {"cells", {grid.nx, grid.ny(), grid.nz}},
          {"points_per_rank", spread_of(costs, &RankCost::points)},
          {"layout", {layout.rows(), layout.columns()}},
          {"layout_id", layout.id()},
          {"exchange", team.routing},
          {"threads", team.threads.size()},
          {"set_up_seconds", costs.set_up_seconds},
          {"steps", costs.step_seconds.size()},
          {"seconds_per_step", quantile(costs.step_seconds, 0.5)},
          {"mean_seconds_per_step", costs.seconds / static_cast<double>(costs.step_seconds.size())},
          {"p99_seconds_per_step", quantile(costs.step_seconds, 0.99)},
          {"simulated_time_per_hour", 3600 * costs.simulated_time / costs.seconds},
          {"phases", phases_of(costs)},
          {"seconds_waiting", spread_of(costs, &RankCost::seconds_waiting)},
          {"processor_seconds", spread_of(costs, &RankCost::processor_seconds)},
          {"bytes_sent", spread_of(costs, &RankCost::bytes_sent)},
          {"bytes_sent_per_point", per_point(&RankCost::bytes_sent)},
          {"messages_sent", spread_of(costs, &RankCost::messages_sent)},
          {"peers", spread_of(costs, &RankCost::peers)},
          {"peak_memory_per_point", per_point(&RankCost::peak_memory_bytes)},
          {"peak_buffers_per_point", per_point(&RankCost::peak_buffer_bytes)},
          {"last_row", costs.last_row},
          {"ranks", costs.ranks}};
}

void print_table(const Json& report) {
  const auto number = [&](const char* name) { return report.at(name).get<double>(); };
  const double points = report.at("points_per_rank").at("mean");
  fmt::print("{}: {} cells, layout {}, {} thread(s) a rank\n", report.at("case").get<std::string>(),
             fmt::join(report.at("cells").get<std::vector<Index>>(), " x "),
             report.at("layout_id").get<std::string>(), number("threads"));
  fmt::print("{} steps: median {:.2f} ms ({:.1f} ns a point a rank), mean {:.2f} ms, ",
             number("steps"), 1e3 * number("seconds_per_step"),
             1e9 * number("seconds_per_step") / points, 1e3 * number("mean_seconds_per_step"));
  fmt::print("99% within {:.2f} ms\n{:.4g} time units an hour; set-up took {:.2f} s\n",
             1e3 * number("p99_seconds_per_step"), number("simulated_time_per_hour"),
             number("set_up_seconds"));

  const auto print_time = [&](const std::string& name, const Json& spread) {
    const double mean = spread.at("mean");
    fmt::print("{:<32}{:>12.3f}{:>12.3f}{:>12.2f}\n", name, 1e3 * mean,
               1e3 * spread.at("max").get<double>(), 1e9 * mean / points);
  };
  fmt::print("\n{:<32}{:>12}{:>12}{:>12}\n", "phase", "mean ms", "max ms", "ns a point");
  for (const Json& phase : report.at("phases")) print_time(phase.at("name"), phase);
  print_time("(of all that, waiting)", report.at("seconds_waiting"));
  print_time("(processor time)", report.at("processor_seconds"));

  fmt::print("\n{:<32}{:>12}{:>12}\n", "each rank", "mean", "max");
  for (const auto& [label, name] : {std::pair{"bytes sent a step", "bytes_sent"},
                                    {"bytes sent a point a step", "bytes_sent_per_point"},
                                    {"messages sent a step", "messages_sent"},
                                    {"peers", "peers"},
                                    {"peak memory, bytes a point", "peak_memory_per_point"},
                                    {"  of which message buffers", "peak_buffers_per_point"}})
    fmt::print("{:<32}{:>12.1f}{:>12.1f}\n", label, report.at(name).at("mean").get<double>(),
               report.at(name).at("max").get<double>());
}

void bench(const BenchOptions& options) {
  require_range("--steps", options.length.steps, 1, 100'000'000);
  require_range("--warm-up", options.length.warm_up_steps, 0, 100'000'000);
  if (!(options.length.seconds.value_or(1) > 0)) fail<BadInput>("--seconds must be positive");
  const Case settings = case_of(options);
  run_ranks(options.ranks, layout_of(settings), settings.solver.exchange, [&](Team& team) {
    const StepCosts costs = benchmark_steps(settings, team, options.length);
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
       {"--layout", &options->layout, "Pencils in y and in z, such as 2x4"},
       {"--pressure", &options->pressure, "transpose4, transpose2 or surface"},
       {"--scheme", &options->scheme, "rk3 or rk3-one-solve"},
       {"--exchange", &options->exchange, "auto, direct or two-level"},
       {"--warm-up", &options->length.warm_up_steps, "Steps before the timed ones"},
       {"--steps", &options->length.steps, "Steps to time"},
       {"--seconds", &options->length.seconds, "Time steps for this long, instead of --steps"},
       {"--json", &options->json, "Print JSON"}},
      [options] { bench(*options); }};
  options->ranks.add_to(command.options);
  return command;
}

}  // namespace millrace
