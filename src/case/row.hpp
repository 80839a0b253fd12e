// One row of diagnostics. Row n describes the field after step n.
#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.hpp"
#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline cases {

struct Row {
  Step step;
  double time = 0;
  double dt = 0;
  double cfl = 0;
  double bulk_velocity = 0;
  double pressure_gradient = 0;
  double wall_stress = 0;
  double re_tau = 0;
  double turbulent_energy = 0;
  double max_divergence = 0;
  double dissipation = 0;
  double energy_residual = 0;  // of the kinetic energy's budget over the step
  // The columns that only some cases have, such as a scalar's. They follow the others, by name.
  std::map<std::string, double, std::less<>> extra;
  // The checksum that it got where it was made, or else read, and that goes wherever it is copied.
  // It is 0 in a row that only stands in for one.
  std::uint64_t seal = 0;

  // Any column but `step`. One that the row lacks is added to `extra`.
  double& operator[](std::string_view name);
  // These two leave out `step`.
  Index columns() const;
  template <class Visit>
  void for_each_column(const Visit& visit) const;

  // Equal for rows with the same bits.
  std::uint64_t hash() const;
  // Once all its columns are filled.
  void put_seal();
  // False if it has changed since it got its seal.
  bool is_sound() const;
  // Leaves out the seal.
  bool operator==(const Row& other) const;
};

// The columns that every row has after `step`, in the order in which they are shown.
inline constexpr std::array<std::pair<std::string_view, double Row::*>, 11> kRowColumns{{
    {"time", &Row::time},
    {"dt", &Row::dt},
    {"cfl", &Row::cfl},
    {"bulk_velocity", &Row::bulk_velocity},
    {"pressure_gradient", &Row::pressure_gradient},
    {"wall_stress", &Row::wall_stress},
    {"re_tau", &Row::re_tau},
    {"turbulent_energy", &Row::turbulent_energy},
    {"max_divergence", &Row::max_divergence},
    {"dissipation", &Row::dissipation},
    {"energy_residual", &Row::energy_residual},
}};

inline Index Row::columns() const { return std::ssize(kRowColumns) + std::ssize(extra); }

template <class Visit>
void Row::for_each_column(const Visit& visit) const {
  for (const auto& [name, column] : kRowColumns) visit(name, this->*column);
  for (const auto& [name, value] : extra) visit(std::string_view(name), value);
}

MILLRACE_HAS_JSON(Row);

}  // namespace millrace::inline cases
