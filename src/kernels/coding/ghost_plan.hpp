// How finely each cell of a plane of a halo message is rounded, what predicts it, and in what order
// the cells are coded.
#pragma once

#include <algorithm>
#include <span>

#include "base/table.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline kernels {

// The side of its block on which ghosts lie: -1, 0 or 1 along each axis.
struct Side {
  Index x = 0;
  Index z = 0;
};

inline constexpr Index kMostLayers = 4;

// Of one field in a message. A layer's quantum is 2^-bits of the field's scale: the power of two
// that bounds both its values in one plane of the message and its usual size.
struct Rounding {
  std::array<int, kMostLayers> bits{};  // from the cut outwards. A corner has only the first
  double usual_size = 0;
};

// A plane's *shape* is the count of these that dy / dx exceeds in it. Values are smoothest in y
// where cells are flat, and along the line where they are tall.
inline constexpr std::array kShapeBounds{0.12, 0.2, 0.33, 0.5, 0.75};
inline constexpr std::size_t kShapes = kShapeBounds.size() + 1;

// With B a step down in y and D the difference along the line, what travels of a line is
// D^along (1 - fade B)^in_y. High orders suit fine rounding, but amplify coarse rounding's noise.
struct Differences {
  int in_y = 0;
  std::array<double, kShapes> fade{};
  std::array<int, kShapes> along{};
  int least_bits = 0;  // of a layer that they suit
};
// The first three are for a patch, whose cells are not in a row. Float takes lower orders than its
// bits alone would suit, since ghost_recall.hpp removes much of the signal but none of the noise.
inline constexpr std::array kDifferences{
    Differences{7, {0.85, 0.8, 0.75, 0.7, 0.65, 0.6}, {}, 23},
    Differences{5, {0.9, 0.8, 0.7, 0.65, 0.6, 0.55}, {}, 18},
    Differences{4, {0.9, 0.85, 0.75, 0.65, 0.6, 0.55}, {}, 0},
    Differences{7, {0.85, 0.8, 0.7, 0.6, 0.55, 0.5}, {0, 1, 1, 2, 2, 3}, 23},
    Differences{5, {0.9, 0.8, 0.7, 0.6, 0.55, 0.5}, {0, 1, 1, 1, 1, 2}, 18},
    Differences{3, {0.95, 0.9, 0.8, 0.7, 0.65, 0.6}, {0, 1, 1, 1, 1, 1}, 15},
    Differences{2, {0.95, 0.9, 0.85, 0.75, 0.7, 0.65}, {0, 0, 0, 1, 1, 1}, 13},
    Differences{2, {0.9, 0.85, 0.8, 0.7, 0.7, 0.65}, {}, 0}};
inline constexpr int kFirstForRow = 3;
inline constexpr int kHighestOrder = std::ranges::max(kDifferences, {}, &Differences::in_y).in_y;
// In place of an index into those, for a line of v that follows from the plane below.
inline constexpr int kByContinuity = kDifferences.size();

// Cells of one field: a row along the cut, or a small patch. A place is an index among the plane's
// values.
struct GhostLine {
  Index count() const { return z.size() * x.size(); }

  int field = 0;
  Range z, x;
  Index place = 0;
  double coarseness = 1;  // its quantum over its field's
  int predictor = 0;
  bool is_in_slab = false;

  // Differences are taken of what the two layers nearer the cut, with these weights, leave.
  std::array<Index, 2> nearer{};
  std::array<double, 2> nearer_weights{};

  // For continuity, the places of the other faces of its first cell.
  Index u = 0, u_ahead = 0, w = 0, w_ahead = 0;
};

// The layers of one field on a face across x, which are moved together since they share their cache
// lines. Rows that a layer's line lacks are in a patch, and are moved again with that.
struct GhostSlab {
  int field = 0;
  Range z, x;
  std::array<Index, kMostLayers> places{};  // by x
};

// Each line's place is on a vector boundary, and place 0 begins a line of zeros.
struct GhostPlan {
  // A box and a rounding for each field. The first three are those of u, v and w.
  GhostPlan(std::span<const Box> boxes, Side side, std::span<const Rounding> given,
            Index vector_values);

  Table<Rounding> roundings;
  Table<GhostLine> lines;  // by layer, and last those that continuity predicts
  Table<GhostSlab> slabs;
  Index places = 0;
  Index cells = 0;
};

}  // namespace millrace::inline kernels
