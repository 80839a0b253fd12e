// Takes the samples behind one local average.
#pragma once

#include <optional>
#include <vector>

#include "analysis/sampling/cell_sums.hpp"
#include "analysis/sampling/line_shifter.hpp"
#include "analysis/sampling/summed_rows.hpp"
#include "analysis/statistics/local_shape.hpp"
#include "messages/all_to_all.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline analysis {

// Each rank forms its cells' signals, in the walls' frame if x is kept. It sums them and their
// products along any axis that does not matter. They then travel along x and along z to the ranks
// that keep their places, so no rank handles much more than its own block. A sample is complete
// when `add` returns.
class LocalSampler {
 public:
  LocalSampler(const Case& settings, Index number, Team& team);

  // Every rank calls it. `windows` have counted the sample already, and `mean_pressure` is the
  // volume mean of the pressure at the flow's time.
  void add(const Flow& flow, double mean_pressure, const ScalarLevels& levels,
           const Windows& windows, double weight);
  void join_pairs();

  void restore(const Windows& windows, ArraySource& arrays);
  // Its box may be empty.
  NamedArray array();
  // The places that this rank keeps, and their sums.
  const Box& kept() const { return kept_; }
  const double* kept_sums() const { return sums_.data(); }
  // Throws WrongBits if anything but the methods above has ever changed a sum.
  void verify() const;

 private:
  // The columns that the ranks at a place in x read from the flow, and what a rank holds once those
  // have travelled along x.
  Range columns_at(Index x_place) const;
  Box lines_of(Rank rank) const;

  template <class Real>
  void read_cells(const Flow& flow, double mean_pressure);
  // The fluctuations of `block`, with its far faces, as they lie in the walls' frame. They are
  // valid until the next call.
  template <class Real>
  Flow shifted(const Flow& flow, const Box& block);
  template <class Real>
  CellLine<Real> line_of(const Flow& flow, double mean_pressure, Index j, Index k) const;
  // Adds a line's sums to its columns, and clears them.
  void take_sums(Buffer& sums, Index cells, double* columns) const;
  void send_along_x();
  void receive_along_x();
  void sum_along_z();
  void release(SummedRows& rows);
  void keep(Index j, double time, const ScalarLevels& levels, Index slot, double weight);
  View sums() { return View::packed(sums_.data(), shape_.in_array(kept_)); }
  std::uint64_t sum_of_plan() const;
  // Calls `body`, which changes these values at the height j, and no others.
  void change(Index j, std::span<const double> values, const auto& body);

  const Case& settings_;
  Team& team_;
  Index number_;
  LocalShape shape_;
  Index values_ = shape_.signals + shape_.products;  // of a place, in one sample
  // Whether x matters, in itself or for the phase. If not, a line has one column.
  bool by_x_ = shape_.wanted.keeps_x || shape_.wanted.wavenumber != 0;
  Index columns_ = by_x_ ? settings_.grid.nx : 1;
  Box kept_ = shape_.places_of(team_.layout, team_.rank());
  bool shifts_ = shape_.wanted.keeps_x && settings_.flow.frame_velocity != 0;
  std::uint64_t planned_ = sum_of_plan();
  Index heights_in_round_;

  AllToAll along_x_, along_z_;
  std::optional<LineShifter> shifter_;
  SummedRound received_;
  // These are valid only within `add`.
  SummedRows cells_, lines_;
  std::vector<Buffer> of_line_;  // for each thread

  Buffer sums_;
  std::vector<BitSum<double>> bits_;  // what each kept height's sums should add up to
};

}  // namespace millrace::inline analysis
