// Predicts what freezes cost on more machines than are at hand, and which of a step's waits are to
// blame. It records the real code's step on a grid that is short in x, and replays it.

#include <future>

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "step_replay.hpp"

namespace millrace {
namespace {

constexpr std::string_view kUsage =
    "usage: hiccup_model ROWS COLUMNS SCHEME PRESSURE MILLION_POINTS_A_RANK NS_A_POINT RATE...\n"
    "such as: hiccup_model 4 12 rk3-one-solve surface 4 40 2 10";
constexpr Index kPencilWidth = 64;
// Shorter lines would leave some rows without wavenumbers to own. A rank takes 90 MB.
constexpr Index kLineLength = 256;
constexpr Index kUndisturbedSteps = 30;
constexpr Index kReplayedRankSteps = 50'000;

std::vector<std::string> waits_in(const RankTrace& trace) {
  std::vector<std::string> waits;
  for (const Action& action : trace.actions)
    if (action.event.kind == MeshEvent::Kind::taken && std::ranges::count(waits, action.wait) == 0)
      waits.push_back(action.wait);
  return waits;
}

void print_losses(const std::vector<RankTrace>& traces, ReplaySettings settings,
                  const std::vector<double>& rates, std::string_view label) {
  std::vector<std::future<double>> replays;
  const auto replay = [&traces](const ReplaySettings& given) {
    return Replay(traces, given).seconds_per_step();
  };
  for (const double rate : rates) {
    settings.freezes_per_second = rate;
    replays.push_back(std::async(std::launch::async, replay, settings));
  }
  settings.freezes_per_second = 0;
  settings.steps = kUndisturbedSteps;
  const double step = replay(settings);
  fmt::print("{:<40}{:6.0f} ms a step", label, 1e3 * step);
  for (std::size_t n = 0; n < rates.size(); ++n) {
    const double rate = rates[n];
    const double disturbed = replays[n].get();
    fmt::print("; at {:g}/s loses {:4.0f} ms ({:.0f}%)", rate, 1e3 * (disturbed - step),
               100 * step / disturbed);
  }
  fmt::print("\n");
  std::fflush(stdout);
}

void model(const std::vector<std::string>& arguments) {
  const Index rows = std::stol(arguments[0]);
  const Index columns = std::stol(arguments[1]);
  const double points = 1e6 * std::stod(arguments[4]);
  std::vector<double> rates;
  for (const std::string& rate : std::span(arguments).subspan(6)) rates.push_back(std::stod(rate));

  const Index section = kPencilWidth * kPencilWidth;
  Case settings = parse_case(
      fmt::format("[grid]\nsize = [6.283, 2.0, {}]\ncells = [{}, {}, {}]\n[flow]\nre_tau = {}\n"
                  "[time]\nsteps = 1\n",
                  3.0 * static_cast<double>(columns) / static_cast<double>(rows), kLineLength,
                  rows * kPencilWidth, columns * kPencilWidth, 90 * rows),
      "the model's case");
  // The recorded messages are too small to choose their own routing.
  settings.solver.exchange = Routing::direct;
  const Layout layout =
      Layout::even(settings.grid, rows, columns, Json(arguments[3]), Json(arguments[2]));
  const std::vector<RankTrace> traces = trace_step(settings, layout);

  ReplaySettings replay{.arithmetic_seconds = 1e-9 * std::stod(arguments[5]) * points,
                        .byte_scale = points / static_cast<double>(kLineLength * section),
                        .steps = kReplayedRankSteps / layout.ranks()};
  print_losses(traces, replay, rates, "as it is (efficiency in brackets)");
  if (layout.scheme != Scheme::rk3_one_solve) return;
  for (const std::string& wait : waits_in(traces[layout.rank(rows / 2, 1).value])) {
    replay.skipped_waits = {wait};
    print_losses(traces, replay, rates, "without " + wait);
  }
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) {
  try {
    if (count < 8) throw std::runtime_error(std::string(millrace::kUsage));
    millrace::model({arguments + 1, arguments + count});
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
