// A block's cells in y and z for one bundle of streamwise wavenumbers, and the sweeps over them.
#pragma once

#include "kernels/fft/fft.hpp"
#include "kernels/tridiagonal/row_sweep.hpp"

namespace millrace::inline pressure {

// One thread's working space.
struct StripScratch {
  StripScratch(Index cells, const Fft& z_fft, Index pairs)
      : fft(z_fft.scratch_size()),
        zeros(z_fft.size() * kBundle),
        solution(z_fft.size() * kBundle),
        leaks(pairs * kLaneCount),
        gains(cells * pairs * kLaneCount) {}

  Buffer fft, zeros, solution;  // the last two are rows
  Buffer leaks, gains;
};

// Cells are counted from the ladder's first.
class Strip {
 public:
  Strip(const Ladder& ladder, const Waves& waves, Bundles rows, StripScratch& scratch)
      : ladder_(ladder), waves_(waves), rows_(rows), scratch_(scratch) {
    std::fill_n(scratch.leaks.data(), lanes(), ladder.link[0]);
  }

  Index cells() const { return ladder_.cells; }
  const Waves& waves() const { return waves_; }
  double* row(Index j) const { return rows_[j]; }

  // Cell j's step of an elimination that goes up the strip, and puts its partials in `partials`.
  RowElimination elimination(Index j, Bundles partials, const double* solution_below) const {
    return {ladder_.dy[j],
            ladder_.link[j],
            ladder_.link[j + 1],
            j > 0 ? partials[j - 1] : or_zeros(solution_below),
            scratch_.leaks.data(),
            partials[j],
            gains(j)};
  }

  // Replaces each row, which holds r over `scale` in its first `width` cells, by its partial.
  void eliminate_all(const Fft& z_fft, Index width, double scale) const;

  // Cell j's step of a substitution that goes down the strip, and keeps only its latest row.
  RowSubstitution substitution(Index j, const double* solution_above) const {
    return {row(j), gains(j), j + 1 < cells() ? scratch_.solution.data() : or_zeros(solution_above),
            scratch_.solution.data()};
  }

  // Substitutes, and replaces every row by the solution's values along z. `other_partials`
  // are added to the rows'. Rows below `cold` are first brought into cache.
  void substitute_all(const Fft& z_fft, const double* solution_above, Bundles other_partials,
                      Index cold) const;

  // The rows lie one after another, with a few bundles between them.
  Index row_pitch() const { return rows_.stride / kBundle; }

 private:
  Index lanes() const { return std::ssize(waves_.pairs) * kLaneCount; }
  double* gains(Index j) const { return &scratch_.gains[j * lanes()]; }
  const double* or_zeros(const double* row) const {
    return row != nullptr ? row : scratch_.zeros.data();
  }

  Ladder ladder_;
  Waves waves_;
  Bundles rows_;
  StripScratch& scratch_;
};

}  // namespace millrace::inline pressure
