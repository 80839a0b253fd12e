// Measuring a start field, to tell whether it can be a flow of the case.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "grid/grid.hpp"
#include "grid/view.hpp"

namespace millrace::inline files {

struct Survey {
  struct Spike {
    const char* name = "";
    Index j = 0, k = 0, i = 0;
    double value = 0;
  };

  std::vector<double> mean_u, mean_w;  // at each height
  // Of u and w about their means, once each point's values are led to the lower wall. The eddies of
  // a real flow vanish there.
  std::array<double, 2> noise_at_wall{};
  double bulk_velocity = 0;
  double rms_u = 0;      // about zero
  double rms_speed = 0;  // along the walls
  // The mean products of du/dx, dv/dy and dw/dz with each other, in arbitrary units.
  std::array<std::array<double, 3>, 3> divergence_terms{};
  // The largest velocity whose flux the other faces of its cell do not carry on.
  Spike spike;
  // The root mean square of what the projection would take out, or up to a third less.
  double projection_change = 0;
  // Lines along x, away from the walls, in which u is exactly 0, as a share of all lines.
  double empty_share = 0;
  // The field has far less divergence once its axes x and z are exchanged.
  bool is_transposed = false;
  // The components, if any, that would give it far less on their cells' upper faces.
  const char* on_upper_faces = nullptr;
  // Likewise, u and w at the centres.
  bool is_at_centres = false;
};

// Reads "u", "v" and "w" once, in rising y. v on the walls counts as 0, unless they blow.
Survey survey_of(const Grid& grid, ArraySource& velocity, bool walls_blow);

}  // namespace millrace::inline files
