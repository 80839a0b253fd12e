// Takes one block through transition and on, and prints time averages with their standard errors,
// by which the schemes can be compared. See options.hpp.
#include "options.hpp"

namespace millrace {
namespace {

using Values = std::map<std::string, double>;

// Over the planes nearest to a height: mean u, the variances of u, v and w, and the mean of v^4.
std::array<double, 5> moments(const Flow& flow, const Grid& grid, double wall_distance) {
  Index nearest = 0;
  while (grid.y_faces[nearest + 1] + 1 < wall_distance) ++nearest;
  const auto cells = static_cast<double>(grid.nx * grid.nz);
  std::array<double, 5> found{};
  const std::array fields{flow.u, flow.v, flow.w};
  for (const Index j : {nearest, grid.ny() - 1 - nearest}) {
    for (int c = 0; c < 3; ++c) {
      double sum = 0;
      double squares = 0;
      for (Index k = 0; k < grid.nz; ++k) {
        for (const double value : std::span(fields[c].line(j, k), grid.nx)) {
          sum += value;
          squares += value * value;
          if (c == 1) found[4] += value * value * value * value / cells / 2;
        }
      }
      if (c == 0) found[0] += sum / cells / 2;
      found[c + 1] += (squares - sum * sum / cells) / cells / 2;
    }
  }
  return found;
}

Values observe(const Case& settings, const Flow& flow, const Row& row) {
  const double wall_unit = settings.flow.viscosity / settings.flow.expected_friction_velocity;
  const auto at = [&](double distance) { return moments(flow, settings.grid, distance); };
  const std::array<double, 5> buffer_layer = at(15 * wall_unit);
  return {{"re_tau", row.re_tau},
          {"dt", row.dt},
          {"cfl", row.cfl},
          {"turbulent energy", row.turbulent_energy},
          {"residual / dissipation", row.energy_residual / row.dissipation},
          {"gradient / wall stress", row.pressure_gradient / row.wall_stress},
          {"centre u", at(0.999)[0] + settings.flow.frame_velocity},
          {"rms u at 15", std::sqrt(buffer_layer[1])},
          {"flatness of v at 15", buffer_layer[4] / (buffer_layer[2] * buffer_layer[2])},
          {"rms v at 60", std::sqrt(at(60 * wall_unit)[2])},
          {"rms w at 40", std::sqrt(at(40 * wall_unit)[3])}};
}

void print_averages(const std::vector<Values>& windows) {
  const auto count = static_cast<double>(windows.size());
  for (const auto& entry : windows.front()) {
    double mean = 0;
    double variance = 0;
    for (const Values& window : windows) mean += window.at(entry.first) / count;
    for (const Values& window : windows)
      variance += std::pow(window.at(entry.first) - mean, 2) / (count - 1);
    fmt::print("{}: {:.5g} +- {:.2g}\n", entry.first, mean, std::sqrt(variance / count));
  }
}

void run(const Case& settings, const Options& options, Team& team) {
  Simulation simulation(settings, team);
  simulation.start();
  std::vector<Values> windows;
  double largest_cfl = 0;
  for (double end = options.at("window"); simulation.flow().time < options.at("end");
       end += options.at("window")) {
    Values window;
    double samples = 0;
    for (Row last; simulation.flow().time < end; ++samples) {
      for (int step = 0; step < 5; ++step) simulation.advance();
      while (const std::optional<Row> row = simulation.take_row()) {
        last = *row;
        largest_cfl = std::max(largest_cfl, last.cfl);
      }
      for (const auto& entry : observe(settings, simulation.flow(), last))
        window[entry.first] += entry.second;
    }
    for (auto& entry : window) entry.second /= samples;
    fmt::print("time {}: re_tau {:.1f}, dt {:.4f}, residual {:.2g}, largest cfl {:.2f}\n", end,
               window["re_tau"], window["dt"], window["residual / dissipation"], largest_cfl);
    std::fflush(stdout);
    if (end > options.at("discard")) windows.push_back(window);
  }
  if (windows.size() > 1) print_averages(windows);
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) {
  millrace::run_with_options(std::span(arguments, count),
                             {{"window", 50}, {"discard", 200}, {"end", 1200}}, millrace::run);
}
