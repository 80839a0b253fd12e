// The explicit part of a scalar's equation, and the passes that end its step. A scalar sits at the
// cells' centres, in slot 0 of sheets of its own.
#pragma once

#include "base/bit_sum.hpp"
#include "grid/gap.hpp"
#include "kernels/flow/momentum.hpp"

namespace millrace::inline kernels {

template <class Real>
struct ScalarSheets {
  Stencil<Real> velocity;
  Stencil<Real> now;
  Stencil<Real> older;  // as in MomentumSheets
  Sheet<Real> next;
  bool is_third = false;  // of its sweep
};

// Sums over cells. Advection of the fluctuation makes `made` out of nothing while the velocity has
// a divergence, and would make `made_of_one` if that were 1.
struct ScalarDrift {
  double made = 0;
  double made_of_one = 0;

  void add(const ScalarDrift& more) {
    made += more.made;
    made_of_one += more.made_of_one;
  }
};

// As advance_momentum does for u, with no pressure. A side's inflow is twice the one velocity on
// it. Reads `now` one cell each way, and retires what advance_momentum does.
template <class Real>
void advance_scalar(const ScalarSheets<Real>& sheets, const MomentumWeights& weights, Patch patch,
                    Ledger<Real>& ledger, Fetcher& fetcher);

// For each group of rows.
template <class Real>
void sum_scalar_drift(const ScalarSheets<Real>& sheets, const MomentumWeights& weights, Patch own,
                      ScalarDrift* groups);

// Sums over cells.
struct ScalarBend {
  double sum = 0;
  double squares = 0;
  double squared_gradient = 0;  // in x and z

  void add(const ScalarBend& more) {
    sum += more.sum;
    squares += more.squares;
    squared_gradient += more.squared_gradient;
  }
};

// Leaves out the gaps. Reads `second` one cell back in x and z.
template <class Real>
void measure_bend(const BendSheets<Real>& sheets, const Spacing& spacing, Patch own,
                  const Gaps& gaps, ScalarBend* groups);

struct ScalarSurvey {
  double sum = 0;
  double squares = 0;

  void add(const ScalarSurvey& more) {
    sum += more.sum;
    squares += more.squares;
  }
};

// As deliver_plane does. `to` begins at the tile's first cell.
template <class Real>
BitSum<Real> deliver_scalar(Sheet<Real> scalar, Patch own, const BasicView<Real>& to,
                            ScalarSurvey* groups, Ledger<Real>& ledger);

template <class Real>
struct ShiftBits {
  BitSum<Real> read = 0;
  BitSum<Real> written = 0;
};

// Adds `shift` to plane j. A whole vector past the end of a line may be overwritten.
template <class Real>
ShiftBits<Real> shift_plane(const BasicView<Real>& scalar, Index j, double shift);

}  // namespace millrace::inline kernels
