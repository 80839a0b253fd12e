// The cost of a step by phase, with ranks as threads of this process.
//
// step_benchmark [NAME=VALUE]..., with the names and defaults of `options` below.
#include <cmath>
#include <map>

#include "stepping/simulation.hpp"

namespace millrace {
namespace {

using Options = std::map<std::string, double>;

Case case_of(const Options& options) {
  const auto count = [&](const char* name) { return static_cast<Index>(options.at(name)); };
  const double viscosity = 1 / options.at("re_bulk");
  const double friction = 0.09 * std::pow(2 / viscosity, 0.88) * viscosity;
  const double wall_unit = viscosity / friction;
  Case settings;
  settings.grid = {options.at("dx_plus") * wall_unit * options.at("nx"),
                   options.at("dz_plus") * wall_unit * options.at("nz"), count("nx"), count("nz"),
                   tanh_faces(count("ny"), options.at("stretch"))};
  settings.flow = {viscosity, 1.0, std::nullopt, 1.0, friction, 0.8};
  if (options.at("cfl") > 0) settings.time.cfl = options.at("cfl");
  settings.initial.seed = count("seed");
  return settings;
}

void time_steps(const Case& settings, const Options& options, Team& team) {
  Simulation simulation(settings, team);
  simulation.start();
  for (int step = 0; step < options.at("warm_up"); ++step) simulation.advance();
  team.profile.reset();
  const Traffic before = team.mesh.traffic();
  std::vector<double> seconds;
  while (std::ssize(seconds) < options.at("steps")) {
    const double start = monotonic_seconds();
    simulation.advance();
    seconds.push_back(monotonic_seconds() - start);
  }
  if (team.rank().value != static_cast<Index>(options.at("rank"))) return;

  const Traffic after = team.mesh.traffic();
  const auto points = static_cast<double>(simulation.flow().u.box.size());
  const double steps = options.at("steps");
  for (const Profile::Total& total : team.profile.totals())
    fmt::print("{} {:.2f}; ", total.phase, 1e9 * total.seconds / steps / points);
  std::sort(seconds.begin(), seconds.end());
  fmt::print("\n{:.2f} bytes a point, {} messages; best {:.3f}, median {:.3f} ns a point\n",
             (after.bytes_sent - before.bytes_sent) / steps / points,
             (after.messages_sent - before.messages_sent) / steps, 1e9 * seconds.front() / points,
             1e9 * seconds[seconds.size() / 2] / points);
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) {
  using namespace millrace;
  Options options{{"nx", 256},       {"ny", 128},    {"nz", 128},    {"stretch", 1},
                  {"re_bulk", 2800}, {"dx_plus", 9}, {"dz_plus", 6}, {"cfl", 0},
                  {"seed", 1},       {"rows", 1},    {"columns", 1}, {"threads", 1},
                  {"one_solve", 1},  {"surface", 1}, {"warm_up", 3}, {"steps", 10},
                  {"rank", 0}};
  for (const std::string argument : std::span(arguments + 1, count - 1)) {
    const std::size_t equals = argument.find('=');
    options.at(argument.substr(0, equals)) = std::stod(argument.substr(equals + 1));
  }
  const Case settings = case_of(options);
  const Layout layout = Layout::even(
      settings.grid, static_cast<Index>(options["rows"]), static_cast<Index>(options["columns"]),
      options["surface"] != 0 ? PressureMethod::surface : PressureMethod::transpose2,
      options["one_solve"] != 0 ? Scheme::rk3_one_solve : Scheme::rk3);
  run_in_process(layout, static_cast<int>(options["threads"]),
                 [&](Team& team) { time_steps(settings, options, team); });
}
