// Runs the formulas of case/terms over one plane of a tile, while it is in the cache.
#pragma once

#include "case/terms/terms.hpp"
#include "kernels/flow/implicit.hpp"
#include "kernels/flow/measure.hpp"
#include "stepping/cell_work.hpp"

namespace millrace::inline stepping {

// What a formula reads: the input of a stage. Each scalar is in slot 0 of its own sheets.
template <class Real>
struct TermSheets {
  Stencil<Real> velocity;
  std::array<Stencil<Real>, kMostScalars> scalars;
  int fields = kComponents;
  bool on_wall = false;  // then v takes no force

  const Grid* grid = nullptr;
  double travelled = 0;  // see distance_travelled
  // Of the tile's first cell, in the whole grid.
  Index k = 0;
  Index i = 0;

  PressurePlanes<Real> pressures;  // valid only in sum_work, and where hold_to_ground has seepage
};

// The sheets that a stage writes.
template <class Real>
struct TermResults {
  Sheet<Real> velocity = nullptr;
  std::array<Sheet<Real>, kMostScalars> scalars{};
};

// next += step F, in each field. Reads what advance_momentum does.
template <class Real>
void add_term(const terms::Plane& plane, const TermSheets<Real>& sheets, double step,
              const TermResults<Real>& next, Patch patch, Ledger<Real>& ledger);

// How one stage holds plane j to the ground.
struct Holding {
  const Ground* ground = nullptr;
  Index j = 0;
  double step = 0;
  Horizontal mean;  // of the stage's result, in the walls' frame
  // A solid point's velocity is these times the fall of the guessed pressure across it.
  std::array<double, kComponents> seepage{};
  PressureGuess guess;
};

// Gives the implicit solve the term -step rate (velocity - seepage), through `diagonals` and
// `next`.
template <class Real>
void hold_to_ground(const Holding& holding, const TermSheets<Real>& sheets, Sheet<Real> next,
                    CellDiagonals<Real>& diagonals, Patch patch, Ledger<Real>& ledger);

// Sets each group's seepage, for a step like the last.
template <class Real>
void sum_seepage(const Ground& ground, Index j, const TermSheets<Real>& sheets, double unit,
                 const Spacing& spacing, Patch own, CellWork* groups);

// The sum of F on one field's fluctuation, over some of the tile's own rows.
template <class Real>
double sum_term(const terms::Plane& plane, const TermSheets<Real>& sheets, int field, Patch own);

// The forces' work on the whole velocity, for each group of rows. `mean` is in the walls' frame.
template <class Real>
void sum_work(std::span<const terms::Plane> planes, const TermSheets<Real>& sheets, Horizontal mean,
              const Spacing& spacing, Patch own, CellWork* groups);

}  // namespace millrace::inline stepping
