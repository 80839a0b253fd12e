// What CaNS's restart files, or another program's, do not record, as far as their values show it.
#pragma once

#include <functional>
#include <span>

#include "case/case.hpp"

namespace millrace::inline files {

// Of the stored u and w over the plane j.
using MeanOfPlane = std::function<InPlane(Index j)>;

struct Frame {
  double velocity = 0;    // of the walls along x in the files, less that in the case
  bool is_stated = true;  // or else it is where the mean profile leads
};

// The walls' velocity in the files is initial.wall_velocity, or else the one `in_input`, or else
// the one that the mean profile shows. Throws the cause if that leaves doubt, or if it contradicts
// the input.
Frame frame_of(const Grid& grid, const MeanOfPlane& mean, std::optional<double> in_input,
               const Case& settings);

// For any program's field, once a known frame is taken out. Along x and z, throws unless
// initial.wall_velocity is given or the mean profile meets the walls. Where the files have settled
// the frame, it throws only if the profile surely misses them. `noise` is as in Survey.
void require_frame_of_walls(const Grid& grid, const MeanOfPlane& mean, InPlane noise,
                            std::array<bool, 2> is_settled, const Case& settings);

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
