// One row of diagnostics. Row n describes the field after step n.
#pragma once

#include <array>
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

  // Equal for rows with the same bits.
  std::uint64_t hash() const { return checksum(bytes_of(std::span(this, 1))); }
  bool operator==(const Row&) const = default;
};

// The columns after `step`, in the order in which they are stored and shown.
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

MILLRACE_HAS_JSON(Row);

}  // namespace millrace::inline cases
