// The band: the cells at each wall that are too thin for explicit viscosity in y.
#pragma once

#include "base/constant.hpp"
#include "physics/walls.hpp"

namespace millrace::inline physics {

// The weights of a cell's neighbours in a second difference along y.
struct Links {
  double below = 0;
  double above = 0;
};

// Of a velocity component. v has none on the lower wall.
Links links_in_y(const Grid& grid, int component, Index j);

// It depends on the case alone.
class Band {
 public:
  // The velocity's, or else that of the scalar with this number. A scalar counts as component kU,
  // and its diffusivity as the viscosity.
  Band(const Case& settings, double longest_step, std::optional<Index> scalar = std::nullopt);

  double viscosity() const { return *viscosity_; }

  // Whether viscosity is implicit between planes j - 1 and j, for j in [0, ny].
  bool joins(Index j) const { return joins_[j] != 0; }
  // nu times the links that are implicit.
  Links implicit_links(int component, Index j) const;
  // Likewise for the pressure, which has no flux through the walls.
  Links pressure_links(Index j) const;
  // A bound on the rate at which explicit viscosity, in all three directions, damps plane j.
  double explicit_rate(int component, Index j) const;
  // What the walls' ghosts add to the weight of the cell itself in an implicit solve.
  double link_to_walls(int component, Index j) const;

  // W(y), the band's response to a uniform force at a long step: 1 outside the band, and
  // falling to 0 at a wall without slip. Whatever is added to u and w after the implicit solve is
  // weighted by it, or it would be slip.
  const Table<double>& weight() const { return weight_; }

  // Advection through such a wall is explicit, and so is that of v beside it. Nothing looks there
  // for an excess, and viscosity is the faster on any grid that resolves the wall.
  bool is_beside_blowing(Index j, WallSide side) const {
    return walls_[static_cast<Index>(side)].blows() && walls_[static_cast<Index>(side)].inside == j;
  }

 private:
  double mirror(Index side, int component) const {
    return walls_[side].ghost(*field_ == kU ? component : *field_).mirror;
  }

  const Grid& grid_;
  Constant<double> viscosity_;
  Table<Wall> walls_;
  Constant<Index> field_;  // of its scalar, or else kU
  Table<std::uint8_t> joins_;
  Table<double> weight_;
};

// The diagonal of minus the Laplacian in plane j. The relaxation divides the divergence by it.
double relaxation_diagonal(const Case& settings, Index j);

}  // namespace millrace::inline physics
