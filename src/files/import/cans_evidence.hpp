// What CaNS's restart files do not record, as far as their values show it.
#pragma once

#include <functional>
#include <span>

#include "case/case.hpp"

namespace millrace::inline files {

// Of the stored u and w over the plane j.
using MeanOfPlane = std::function<InPlane(Index j)>;

// The walls' velocity along x in the files, less that in the case. The former is
// initial.wall_velocity, or else the one `in_input`. With neither, it is the case's if the mean
// profile shows that. Throws the cause if it does not, or if it contradicts the input.
double frame_of(const Grid& grid, const MeanOfPlane& mean, std::optional<double> in_input,
                const Case& settings);

// Whether the field and its mirror image are different starts for the case.
bool has_a_hand(const Grid& grid, const MeanOfPlane& mean, const Case& settings);

// The first values of one plane, in the files' order. Each velocity is on its cell's upper face.
struct FlatPlane {
  std::vector<double> u, v, v_below, w;
};

// The count of cells along x that makes the field free of divergence, in a box of any size, if that
// is not the grid's.
std::optional<Index> other_cells_along_x(const Grid& grid, const FlatPlane& plane);

}  // namespace millrace::inline files
