// Navier's slip: the fluid's velocity past a wall is a length times its slope there. The walls'
// ghosts take it from grip_of.
#pragma once

#include "case/walls/condition.hpp"

namespace millrace::inline cases {

class WallSlip {
 public:
  struct Settings {
    InPlane slip_length{};  // for u, and for w
    bool operator==(const Settings&) const = default;
  };

  static std::vector<Key> keys() {
    const auto read = [](const Entry& entry, Case& c) {
      constexpr AllowedRange kLengths{0, 10, "a length from 0 to 10"};
      const std::vector<Entry> parts =
          entry.is_list() ? entry.tuple(2, "[0.02, 0], along x and z") : std::vector{entry};
      c.own.edit<Settings>().slip_length = {parts.front().number(kLengths),
                                            parts.back().number(kLengths)};
    };
    return {
        {"slip_length", {since(kVersionOfDeclaredInputs, OWN_SETTING(walls, slip_length))}, read}};
  }
  static void check(const Section& walls, const Case& c) {
    if (c.walls.oscillation)
      walls.find("slip_length")
          ->reject(
              "cannot go with walls.oscillation, whose statistics take the fluid to move with the "
              "wall");
  }

  static InPlane lengths(const Case& settings) { return settings.own.of<Settings>().slip_length; }
  static bool acts(const Case& settings) { return lengths(settings) != InPlane{}; }
  static terms::Traits traits(const Case& /*settings*/) { return terms::Traits::of_nothing(); }

  WallSlip(const Case& /*settings*/, Range /*x*/) {}
};

}  // namespace millrace::inline cases
