// The values of a case that may be pairs of time and value. Each is a *timetable*.
#pragma once

#include "case/terms/forces.hpp"

namespace millrace::inline cases {

template <class Settings>
const Settings& own_part(const Case& settings) {
  return settings.own.of<Settings>();
}
template <class Settings>
Settings& own_part(Case& settings) {
  return settings.own.edit<Settings>();
}

// Calls visit(key, Polyline) for each that moves the fluid by itself, in a Case that may be const.
// If it is, nothing is allocated.
void for_each_driving_table(auto& settings, const auto& visit) {
  const auto visit_velocity = [&](std::string_view key, auto& velocity) {
    if (velocity)
      for (auto& line : *velocity) visit(key, line);
  };
  auto& drives = own_part<Drives>(settings);
  visit_velocity("flow.geostrophic_wind", drives.wind);
  if (drives.along_x)
    visit(drives.wind                   ? "flow.geostrophic_wind"
          : settings.flow.bulk_velocity ? "flow.bulk_velocity"
                                        : "flow.pressure_gradient",
          *drives.along_x);
  visit_velocity("walls.bottom_velocity", drives.walls[0]);
  visit_velocity("walls.top_velocity", drives.walls[1]);
  for (auto& force : own_part<terms::Forces::Settings>(settings).all)
    if (force.moves_fluid()) visit("forces.factor", force.factor);
}

// Likewise for them all: those, and the ones that only feed a scalar.
void for_each_table(auto& settings, const auto& visit) {
  for_each_driving_table(settings, visit);
  for (auto& force : own_part<terms::Forces::Settings>(settings).all)
    if (!force.moves_fluid()) visit("forces.factor", force.factor);
  for (auto& scalar : settings.scalars) {
    auto& [bottom, top] = scalar.values;
    bottom ? visit("scalars.bottom_value", *bottom)
           : visit("scalars.bottom_flux", scalar.fluxes[0]);
    top ? visit("scalars.top_value", *top) : visit("scalars.top_flux", scalar.fluxes[1]);
  }
}

using Timetables = std::vector<Polyline>;
Timetables driving_tables(const Case& settings);
Timetables all_tables(const Case& settings);

// Those of all their pairs. They rise from 0.
std::vector<double> corner_times(const Timetables& tables);
// A few dozen of those, which stand for the whole history, and the `further` ones. They include the
// first, the last, and those of each table's least and greatest value.
std::vector<double> telling_times(const Timetables& tables, std::vector<double> further = {});

}  // namespace millrace::inline cases
