// The implicit part of a stage: the band's viscosity, and advection in y by the part of v that is
// too fast for an explicit step. It is one tridiagonal system for each vertical line of cells.
#pragma once

#include <cstdint>

#include "base/bit_sum.hpp"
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

// The excess of a velocity v is what is left of it after clamping it to +-limit. Its inflow through
// a side of a volume, times on_next, adds to that side's weight in A, and `r` gains inflow times
// on_older (n - c of `older`) - (on_older + on_next) (n - c of `now`).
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

// For each row of a sheet from -kMargin, one bit for each of the widest vectors, from the one
// before cell 0.
using CellFlags = std::array<std::uint64_t, kDeepestTile + 2 * kMargin + 2>;

// Flags wherever a face of the patch, or one just behind it, has |v| above `limit`. Returns false
// if there is none.
template <class Real>
bool flag_fast_cells(Sheet<Real> velocity, double limit, Patch patch, CellFlags& flags);

// Planes that are joined in y. Every array is indexed by the plane's j, and the sheets go one plane
// further each way. Where the band reaches a wall, `next` has the part of the ghosts there that
// does not follow from the cells inside.
template <class Real>
struct ImplicitSystem {
  Range planes;
  const Sheet<Real>* now = nullptr;
  const Sheet<Real>* older = nullptr;  // `now` again in a first stage
  const Sheet<Real>* next = nullptr;
  const ImplicitRows* rows = nullptr;
  const CellFlags* fast = nullptr;  // of `now`, from the face below the first to the last's upper
  Real* scratch = nullptr;          // kImplicitScratch for each plane, from the first
  std::uint64_t* own_pivots = nullptr;  // more scratch
  // If the sheets are a scalar's, these are the velocity's `now`. Only the rows of kU then count.
  const Sheet<Real>* carrier = nullptr;
};

template <class Real>
inline constexpr Index kImplicitScratch = kVectorValues<Real>*(kLongestRow + 1) * kComponents;

// Replaces r, in `next`, by the solution. Returns the bits of all that it wrote, less those of all
// that it wrote over.
template <class Real>
BitSum<Real> solve_implicit(const ImplicitSystem<Real>& system, Patch patch);

}  // namespace millrace::inline kernels
