// The plainer passes over sheets: filling them from main memory, summing their bits, the walls'
// ghosts, and a mean flow along z.
#pragma once

#include "kernels/flow/cell_mask.hpp"
#include "kernels/flow/momentum.hpp"
#include "kernels/flow/plane_bits.hpp"

namespace millrace::inline kernels {

// How an array in main memory is checked: by the sums of a tile's own cells, and of the rest of a
// box around them.
template <class Real>
struct Frame {
  Box own, whole;  // their heights do not count
  CellMask<Real> own_cells, all_cells;
};

// Copies the patch's whole rows into one slot. `from` is the tile's first cell.
template <class Real>
FramedBits<Real> copy_rows(const Real* from, Index pitch, const Frame<Real>& frame, Sheet<Real> to,
                           Patch patch, Ledger<Real>& ledger);

// Fills a sheet for each stage with its guess of the pressure.
template <class Real>
void guess_pressures(const PressurePlanes<Real>& pressures, std::span<const PressureGuess> guesses,
                     const CurvatureWeights& curvature, const Sheet<Real>* to, Patch patch,
                     Ledger<Real>& ledger);

// Of the patch's whole rows, in the first `slots`.
template <class Real>
BitSum<Real> bits_in(Sheet<Real> sheet, Index slots, Patch patch);

template <class Real>
void clear_slot(Sheet<Real> to, Patch patch, Ledger<Real>& ledger);
// to = weight from, over what it held.
template <class Real>
void mirror_slot(Sheet<Real> to, double weight, Sheet<Real> from, Patch patch,
                 Ledger<Real>& ledger);
// The w of `to` gains scale (div(velocity) on either side of its face).
template <class Real>
void add_divergence_to_w(Sheet<Real> to, double scale, const Stencil<Real>& velocity,
                         const Spacing& spacing, Patch patch, Ledger<Real>& ledger);

}  // namespace millrace::inline kernels
