// The shape of the solid ground that a case's [surface] lays on the lower wall.
#pragma once

#include "case/case.hpp"
#include "case/cell_map.hpp"

namespace millrace::inline cases {

// Case::own holds it. Its heights count from the lower wall, and it stands in the walls' frame.
struct Relief {
  enum class Shape { sinusoid, cubes, riblets };

  bool exists() const { return crest > 0; }
  double height_at(const Grid& grid, double x, double z) const;
  // Only their upright sides may cut a cell, for which a height at one place then cannot stand.
  bool has_cubes() const { return !map && shape == Shape::cubes; }
  // The part of a cell's area around that place which they cover.
  double cover_of_cubes(const Grid& grid, double x, double z) const;
  // The cells in z and in x after which it repeats.
  Box period(const Grid& grid) const;
  // Sets the members that follow from the shape.
  void survey(const Grid& grid);
  bool operator==(const Relief&) const = default;

  std::optional<CellMap> map;     // if there is none, the shape is built in
  bool has_blocks = false;        // each of its heights holds over a whole cell, sides included
  bool closes_dead_ends = false;  // see dead_ends.hpp; a job of 0.5.0 or earlier leaves them open
  Shape shape = Shape::sinusoid;
  InPlane spacing{};  // of a built-in shape, in x and z; 0 along an axis in which it is uniform
  double crest = 0;   // the greatest height

  double mean_height = 0;
  double mean_deviation = 0;  // of the height from that
  double mean_slope = 0;      // the size of that along x
};

MILLRACE_HAS_JSON(Relief::Shape);
MILLRACE_HAS_JSON(Relief);

inline const Relief& relief_of(const Case& settings) { return settings.own.of<Relief>(); }

}  // namespace millrace::inline cases
