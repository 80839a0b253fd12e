// What initial.wall_velocity says of another program's field: the mean velocity of its walls, in
// the file's units.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// Case::own holds it. InitialSettings has the part along x, which may be given alone.
struct StartFrame {
  std::optional<double> wall_velocity_z;
  bool operator==(const StartFrame&) const = default;
};

// Along x and z.
inline std::array<std::optional<double>, 2> given_wall_velocity(const Case& settings) {
  return {settings.initial.wall_velocity, settings.own.of<StartFrame>().wall_velocity_z};
}

}  // namespace millrace::inline cases
