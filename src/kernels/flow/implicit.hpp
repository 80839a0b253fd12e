// The implicit part of a stage: the band's viscosity, and advection in y by the part of v that is
// too fast for an explicit step. It is one tridiagonal system for each vertical line of cells.
//
// Thomas's algorithm takes them a plane at a time. A plane is eliminated just after its explicit
// part, while all that the excess reads is still in the cache.
#pragma once

#include "kernels/flow/momentum.hpp"

namespace millrace::inline kernels {

// One row of (1 - A) next = r, where A next = lower (below - next) + upper (above - next).
struct BandRow {
  double lower = 0;
  double upper = 0;
  double own = 1;  // the diagonal, less `lower` and `upper`; a wall's ghost adds to it
  // Of Thomas's elimination, for a line that has no excess.
  double pivot = 1;
  double back = 0;
};

// Fills in `pivot` and `back`, with the arithmetic that the kernel uses on any other line. So no
// bit depends on which lines share a vector with an excess.
template <class Real = double>
void eliminate(BandRow& row, double back_below);

// A cell's *room* for explicit advection in y is `most` less its Courant number in x and z, clamped
// between `least` and 1.
struct RoomWeights {
  double most = 0;
  double least = 0;
  Horizontal per_length;            // the step over the cell's sides
  std::array<Horizontal, 3> means;  // of the planes below, here and above
};

// The excess of a velocity v is what is left of it after clamping it to +-limit times the mean room
// of the cells that the volume's side touches: from within, or for a scalar from both sides. Its
// inflow through a side of a volume, times on_next, adds to that side's weight in A, and `r` gains
// inflow times on_older (n - c of `older`) - (on_older + on_next) (n - c of `now`).
//
// For a scalar the excess is in flux form, so that it conserves: with d = next - now and
// e = older - now, a side adds inflow (on_next (d of n + d of c) + on_older (e of n + e of c)).
//
// The sheets are fluctuations. What the planes' means give in the same formulas is `of_means`.
struct ImplicitRow {
  template <class Real>
  const BandRow& band_in() const {
    return std::is_same_v<Real, float> ? band_in_float : band;
  }

  BandRow band, band_in_float;
  double limit_below = 0;
  double limit_above = 0;
  double on_next = 0;
  double on_older = 0;
  Sides of_means;
};

using ImplicitRows = std::array<ImplicitRow, kComponents>;

// The chunks of a plane whose `back` is not the band's. An excess makes it differ, and a few planes
// higher it has the band's bits again.
template <class Real>
struct OwnBacks {
  RowFlags* chunks = nullptr;    // from the patch's first row
  const Real* values = nullptr;  // for each of those in turn, a chunk in each slot
  Index count = 0;               // of the values in a slot
};

// What some cells of a plane add to `own`, each by itself.
template <class Real>
struct CellDiagonals {
  ByRow<RowFlags> chunks;  // those in which any adds something
  Sheet<Real> values = nullptr;
};

// A plane of a *system*, which is some planes that are joined in y.
template <class Real>
struct ImplicitPlane {
  const ImplicitRows& rows;
  // Where the band reaches a wall, the sheet beyond has the part of the ghosts that does not follow
  // from the cells inside.
  Stencil<Real> next;
  Patch patch;
  bool is_scalar = false;  // if so, there is one slot, which has the rows of kU
  const CellDiagonals<Real>* diagonals = nullptr;  // null if it has none
};

// What the excess of a plane is made of.
template <class Real>
struct Excess {
  // The chunks with a fast face: the plane's own two, or the one below them.
  const ByRow<RowFlags>& chunks;
  Stencil<Real> now;
  Stencil<Real> older;    // `now` again in a first stage
  Stencil<Real> carrier;  // the velocity's `now`
  const RoomWeights& room;
};

// The plane below, once it is eliminated. A system's first plane has none, and so no `rows`.
template <class Real>
struct EliminatedPlane {
  const ImplicitRows* rows = nullptr;
  OwnBacks<Real> backs;
};

// The two halves of the solve replace r, in `next`, by the solution.
//
// The first half goes up the system. It fills `backs`, whose `values` need room for the chunks of
// the excess, of the diagonals and of the backs below.
template <class Real>
void eliminate_plane(const ImplicitPlane<Real>& plane, const Excess<Real>& excess,
                     const EliminatedPlane<Real>& below, OwnBacks<Real>& backs,
                     Ledger<Real>& ledger);
// The second half goes down, and retires the backs. It does only that where `above` is null, as in
// a system's last plane unless the band goes on to a wall.
template <class Real>
void substitute_plane(const ImplicitPlane<Real>& plane, const OwnBacks<Real>& backs,
                      Ledger<Real>& ledger);

}  // namespace millrace::inline kernels
