// Moves values from the cells of the moving grid to those that stand still with the walls.
#pragma once

#include <vector>

#include "analysis/sampling/whole_round.hpp"
#include "case/case.hpp"
#include "kernels/fft/fft.hpp"

namespace millrace::inline analysis {

// Each line along x is shifted through its Fourier series, as those of planes and boxes are. So no
// eddy is smoothed, and a steady flow stays steady. The ranks along x share out the lines.
class LineShifter {
 public:
  static constexpr Index kMostValues = kBundle;

  // `values` is how many each cell has.
  LineShifter(const Case& settings, Team& team, Index values, Index typical_bytes);

  // All ranks along x call it with their parts of the same lines, by line, cell and value.
  void shift(std::span<double> lines, double time);

 private:
  Range lines_of(Index member, Index count) const;
  void set_turns(double time);
  void shift_line(Index line, Buffer& work);

  const Case& settings_;
  Team& team_;
  Index values_;
  Fft fft_;
  AllToAll exchange_;

  // These are valid only within `shift`.
  WholeRound received_;
  std::vector<Message> shifted_;
  std::vector<InPlane> turns_;  // the complex factor of each mode, by its place
  std::vector<Buffer> work_;    // for each thread
};

}  // namespace millrace::inline analysis
