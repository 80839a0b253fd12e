// The default statistics' share of a step's time, on one process. Arguments: cells in x, y and z,
// and threads.
#include <benchmark/benchmark.h>

#include "analysis/observers.hpp"
#include "case/case_file.hpp"

namespace millrace {
namespace {

// One round of the sampler's pattern.
constexpr int kSteps = 80;

void steps_with_statistics(benchmark::State& state) {
  const Case settings = parse_case(
      fmt::format("[grid]\nsize = [12.566, 2, 4.189]\ncells = [{}, {}, {}]\nstretch = 1.8\n"
                  "[flow]\nre_bulk = 2800\n[time]\nsteps = 1",
                  state.range(0), state.range(1), state.range(2)),
      "benchmark");
  const Layout layout =
      Layout::even(settings.grid, 1, 1, PressureMethod::transpose2, Scheme::rk3_one_solve);
  run_in_process(layout, static_cast<int>(state.range(3)), [&](Team& team) {
    Simulation simulation(settings, team);
    Observers observers(settings, team);
    simulation.start();
    double stepping = 0, observing = 0;
    const auto round = [&] {
      for (int step = 0; step < kSteps; ++step) {
        const double begun = monotonic_seconds();
        simulation.advance();
        const double stepped = monotonic_seconds();
        observers.observe(simulation.flow());
        stepping += stepped - begun;
        observing += monotonic_seconds() - stepped;
      }
    };
    round();
    stepping = observing = 0;
    while (state.KeepRunning()) round();
    const auto points = static_cast<double>(settings.grid.points() * kSteps * state.iterations());
    state.counters["step_ns_a_point"] = 1e9 * stepping / points;
    state.counters["statistics_ns_a_point"] = 1e9 * observing / points;
    state.counters["percent"] = 100 * observing / (stepping + observing);
  });
}

BENCHMARK(steps_with_statistics)
    ->Args({96, 64, 80, 1})
    ->Args({96, 512, 90, 1})
    ->Args({256, 128, 128, 1})
    ->Args({256, 128, 128, 4})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace millrace

BENCHMARK_MAIN();
