// Takes the samples behind one local average.
#pragma once

#include <vector>

#include "analysis/statistics/local_shape.hpp"
#include "messages/all_to_all.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline analysis {

// Each rank forms its cells' signals and products, and sums them along any axis that does not
// matter. They then travel along x and along z to the ranks that keep their places, so no rank
// handles much more than its own block. A sample is complete when `add` returns.
class LocalSampler {
 public:
  LocalSampler(const Case& settings, Index number, Team& team);

  // Every rank calls it. `windows` have counted the sample already, and `mean_pressure` is the
  // volume mean of the pressure at the flow's time.
  void add(const Flow& flow, double mean_pressure, const Windows& windows, double weight);
  void join_pairs();

  void restore(ArraySource& arrays);
  // Its box may be empty.
  NamedArray array();
  // Throws WrongBits if anything but the methods above has ever changed a sum.
  void verify() const;

 private:
  static constexpr Index kMostNodes = 6;

  // Column m of the walls' frame is the sum of weights[n] times the grid's column m + first + n.
  struct Shift {
    Index first = 0;
    Index nodes = 1;
    std::array<double, kMostNodes> weights{1};
  };

  Shift shift_at(double time) const;
  // The columns that the ranks at a place in x read from the flow, and what a rank holds once those
  // have travelled along x.
  Range columns_at(Index x_place) const;
  Box lines_of(Rank rank) const;
  bool reaches(Range columns, const Shift& shift, Index m) const;
  // Over `values`, which has the signals and products of each of `places`.
  View view_of(std::vector<double>& values, const Box& places) const;

  template <class Real>
  void read_plane(const Flow& flow, double mean_pressure, Index j, const View& cells) const;
  void send_along_x(const View& cells, const Shift& shift);
  void receive_along_x(const Box& places, const View& lines, const Shift& shift);
  void sum_along_z(const View& lines);
  void keep(const View& lines, Index j, double time, Index slot, double weight);
  View sums() { return View::packed(sums_.data(), shape_.in_array(kept_)); }
  // Calls `body`, which changes these values at the height j, and no others.
  void change(Index j, std::span<const double> values, const auto& body);

  const Case& settings_;
  Team& team_;
  LocalShape shape_;
  Index values_ = shape_.signals + shape_.products;  // of a place, in one sample
  // Whether x matters, in itself or for the phase. If not, a line has one column.
  bool by_x_ = shape_.wanted.keeps_x || shape_.wanted.wavenumber != 0;
  Index columns_ = by_x_ ? settings_.grid.nx : 1;
  Box kept_ = shape_.places_of(team_.layout, team_.rank());
  Index heights_in_round_;

  AllToAll along_x_, along_z_;
  std::vector<Message> received_;
  std::vector<double> cells_, lines_;  // valid only within `add`
  Buffer sums_;
  std::vector<BitSum<double>> bits_;  // what each kept height's sums should add up to
};

}  // namespace millrace::inline analysis
