// Takes the planes of a tile through one stage, from the bottom up.
#pragma once

#include "kernels/flow/fast_cells.hpp"
#include "stepping/ground_sweep.hpp"
#include "stepping/implicit_solve.hpp"
#include "stepping/tile_sheets.hpp"
#include "stepping/wall_flow.hpp"

namespace millrace::inline stepping {

// For one thread.
template <class Real>
class TileStage {
 public:
  TileStage(TileSheets<Real>& sheets, int number);

  void begin_tile();
  // The explicit part in plane j, and the first half of its implicit solve. Returns the planes of
  // the system that it ends, which may be itself alone, or none if that goes on.
  Range advance(Index j);
  // Makes plane j final. Call it for each of those planes, from the top down.
  void finish(Range system, Index j);

 private:
  const StageWeights& weights() const { return sheets_.tables.weights[number_]; }

  Sheet<Real> take_next(Carried<Real>& own, Index j);
  void advance_velocity(Index j);
  void advance_scalar(Carried<Real>& scalar, Index j);
  void add_terms(Index j);
  void keep_means(Index j);
  // Whether the face above plane j has a fast cell.
  bool search(Index j, const RoomWeights& room);
  void eliminate(Index j, const RoomWeights& room);
  ImplicitSystem<Real> system_of(Carried<Real>& own, Range planes) const;
  // Before the implicit solve, they lack the part that follows from the cells inside.
  void fill_ghosts(const Wall& wall, bool before_solve);

  TileSheets<Real>& sheets_;
  const int number_;
  std::vector<ImplicitSolve<Real>> solves_;  // for each that is carried
  GroundSweep<Real> ground_;
  WallFlow<Real> wall_flow_;

  Patch patch_;                          // of its result
  Index system_begin_ = 0;               // the lowest plane that is not final
  bool is_implicit_ = false;             // whether the last plane is eliminated
  bool was_fast_ = false;                // the face below the next plane
  std::array<ByRow<RowFlags>, 3> fast_;  // of the last faces, by j modulo 3
  ByRow<RowFlags> excess_;
  FaceSearch<Real> search_;
};

}  // namespace millrace::inline stepping
