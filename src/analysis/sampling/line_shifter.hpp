// Moves values from the cells of the moving grid to those that stand still with the walls.
#pragma once

#include <tuple>
#include <vector>

#include "analysis/sampling/summed_round.hpp"
#include "base/bit_sum.hpp"
#include "case/case.hpp"
#include "grid/view.hpp"
#include "kernels/fft/fft.hpp"

namespace millrace::inline analysis {

// Each line along x is shifted through its Fourier series, as those of planes and boxes are. So no
// eddy is smoothed, and a steady flow stays steady. The ranks along x share out the lines, in
// *batches* that fill the lanes of a bundle. They all make the same calls.
class LineShifter {
 public:
  LineShifter(const Case& settings, Team& team, Index typical_bytes);

  void set_time(double time);
  // For this rank's cells of so many lines, in whole batches. They are its rows, and a whole vector
  // past the end of each may be read. The lines of a batch share their round-off.
  template <class Real>
  BasicView<Real> room_for(Index lines);
  // Those of the last room, whose cells had the sum `written`. Each also gets the cell after its
  // end. Throws WrongBits.
  template <class Real>
  void shift(const BasicView<Real>& lines, BitSum<Real> written);
  // After the last use of the shifted lines. Throws WrongBits if they have changed.
  template <class Real>
  void verify() const;

 private:
  Range batches_of(Index member, Index count) const;
  Index width_of(Index member) const { return team_.layout.x_range(member).size(); }
  template <class Real>
  BasicView<Real> view_of(Index lines) const;
  // Returns the sum of what it has put in the messages.
  template <class Real>
  BitSum<Real> shift_batch(Index batch, Real* work);

  const Case& settings_;
  Team& team_;
  std::tuple<FftOf<double>, FftOf<float>> ffts_;
  AllToAll exchange_;

  // These are valid only within a sample.
  SummedRound received_;
  std::vector<Message> messages_;  // for each member
  std::vector<InPlane> turns_;     // the complex factor of each mode, by its place
  std::uint64_t of_turns_ = 0;     // their checksum
  Buffer lines_;
  Index shifted_ = 0;  // the count of those lines
  std::uint64_t of_shifted_ = 0;
  std::vector<Buffer> work_;  // for each thread
};

}  // namespace millrace::inline analysis
