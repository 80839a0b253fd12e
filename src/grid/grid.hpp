// The channel and its cells. x is streamwise, y wall-normal, z spanwise; walls at y = -1 and 1.
//
// p sits at cell centres. Each velocity component sits on its cell's *lower* face: u(j, k, i) at
// x = i dx, v at y_faces[j], w at z = k dz. So v is zero at j = 0, and the upper wall is not
// stored.
#pragma once

#include <vector>

#include "grid/box.hpp"

namespace millrace::inline grid {

struct Grid {
  double lx = 0;
  double lz = 0;
  Index nx = 0;
  Index nz = 0;
  std::vector<double> y_faces;  // ny + 1, rising from -1 to 1

  Index ny() const { return static_cast<Index>(y_faces.size()) - 1; }
  Box cells() const { return {{0, ny()}, {0, nz}, {0, nx}}; }
  Index points() const { return cells().size(); }

  double dx() const { return lx / static_cast<double>(nx); }
  double dz() const { return lz / static_cast<double>(nz); }
  double dy(Index j) const { return y_faces[j + 1] - y_faces[j]; }
  double y(Index j) const { return (y_faces[j] + y_faces[j + 1]) / 2; }
  // Between the centres on either side of face j, for j in [0, ny]. A wall mirrors its cell.
  double gap(Index j) const {
    return (dy(std::max<Index>(j - 1, 0)) + dy(std::min(j, ny() - 1))) / 2;
  }

  bool operator==(const Grid&) const = default;
};

// y_j = tanh(stretch (2j/ny - 1)) / tanh(stretch), exactly symmetric; 0 is uniform.
std::vector<double> tanh_faces(Index ny, double stretch);

// What a stored field is a field of. Its u is relative to a frame that moves along x at
// `frame_velocity`, and its cells have moved with that frame since time 0.
struct FieldInfo {
  Grid grid;
  Step step;
  double time = 0;
  double frame_velocity = 0;
  double bulk_velocity = 0;  // as its case expects; 0 if unknown
};

MILLRACE_HAS_JSON(Grid);
MILLRACE_HAS_JSON(FieldInfo);

}  // namespace millrace::inline grid
