// The NAME=VALUE arguments of the stepping benchmarks, and the run that they describe.
#pragma once

#include <cmath>
#include <map>

#include "case/natural_faces.hpp"
#include "grid/velocity.hpp"
#include "stepping/simulation.hpp"

namespace millrace {

using Options = std::map<std::string, double>;

inline Case case_of(const Options& options) {
  const auto count = [&](const char* name) { return static_cast<Index>(options.at(name)); };
  const double viscosity = 1 / options.at("re_bulk");
  const double friction = 0.09 * std::pow(2 / viscosity, 0.88) * viscosity;
  const double wall_unit = viscosity / friction;
  Case settings;
  settings.grid = {options.at("dx_plus") * wall_unit * options.at("nx"),
                   options.at("dz_plus") * wall_unit * options.at("nz"), count("nx"), count("nz"),
                   options.at("natural") != 0 ? natural_faces(count("ny"))
                                              : tanh_faces(count("ny"), options.at("stretch"))};
  if (options.at("mixed") != 0) settings.solver.precision = Precision::mixed;
  settings.flow = {viscosity, 1.0, std::nullopt, 1.0, friction, options.at("frame")};
  if (options.at("cfl") > 0) settings.time.cfl = options.at("cfl");
  settings.initial.seed = count("seed");
  for (Index n = 0; n < count("scalars"); ++n)
    settings.scalars.push_back(
        {"s" + std::to_string(n), 0.71, {0.0, 1.0}, {}, 0, options.at("buoyancy")});
  settings.flow.rotation[kW] = options.at("rotation");
  settings.walls.bottom_velocity[1] = settings.walls.top_velocity[1] = options.at("slide_z");
  settings.canopy = {0.1, options.at("drag")};
  return settings;
}

// Calls body(settings, options, team) on every rank. `options` are the program's own.
template <class Body>
void run_with_options(std::span<char*> arguments, Options options, const Body& body) {
  options.insert({{"nx", 256},    {"ny", 128},     {"nz", 128},       {"stretch", 1},
                  {"natural", 0}, {"mixed", 0},    {"re_bulk", 2800}, {"dx_plus", 9},
                  {"dz_plus", 6}, {"cfl", 0},      {"frame", 0.8},    {"seed", 1},
                  {"scalars", 0}, {"buoyancy", 0}, {"rotation", 0},   {"drag", 0},
                  {"in_x", 1},    {"in_z", 1},     {"threads", 1},    {"one_solve", 1},
                  {"surface", 1}, {"slide_z", 0}});
  for (const std::string argument : arguments.subspan(1)) {
    const std::size_t equals = argument.find('=');
    options.at(argument.substr(0, equals)) = std::stod(argument.substr(equals + 1));
  }
  const Case settings = case_of(options);
  const Layout layout = Layout::even(
      settings.grid, static_cast<Index>(options["in_x"]), static_cast<Index>(options["in_z"]),
      options["surface"] != 0 ? PressureMethod::surface : PressureMethod::transpose2,
      options["one_solve"] != 0 ? Scheme::rk3_one_solve : Scheme::rk3);
  run_in_process(layout, static_cast<int>(options["threads"]),
                 [&](Team& team) { body(settings, options, team); });
}

}  // namespace millrace
