// Spectra along x or z. The ranks in line along that axis share out the lines, and each sends the
// others its pieces of theirs.
#pragma once

#include <complex>
#include <span>
#include <vector>

#include "analysis/sampling/height_sums.hpp"
#include "analysis/sampling/line_coding.hpp"
#include "analysis/statistics/spectra.hpp"
#include "base/table.hpp"
#include "kernels/fft/real_fft.hpp"

namespace millrace::inline analysis {

// One of the signals that are transformed along a line.
struct LineSignal {
  enum class Place { own, upper_face, at_v };
  Variable variable;
  Place place = Place::own;
};

// `share` of the cospectrum of two signals goes to a spectrum of the statistic's row.
struct SignalProduct {
  Index spectrum;
  Index first, second;
  double share = 1;
};

struct SpectraRecipe {
  Statistic statistic;
  Table<LineSignal> signals;
  Table<SignalProduct> products;

  Index spectra() const { return products.back().spectrum + 1; }
};

// Lines of one plane, and who transforms them. They are few, so that threads can share a plane.
struct LineBatch {
  static constexpr Index kMostLines = 8;
  Index member;
  Index j;
  Index first, count, stride;  // in cells across the axis
};

// For one thread.
struct FftWorkspace {
  // Of the first `values` of `lines`, which were `written` with that sum. The later lines wait
  // while the earlier ones are transformed, so they are summed again afterwards.
  void transform(const RealFft& fft, Index values, BitSum<double> written,
                 std::span<std::complex<double>> spectra) {
    const std::span<const double> used = std::span(lines).first(values);
    fft.forward(used, spectra, scratch);
    change += bit_sum(used) - written;
  }
  // Once the threads are done, since their tasks must not throw.
  void verify() const { require_same_sum(change, 0, kWaitingSample); }

  std::vector<double> lines;
  std::vector<std::complex<double>> modes;
  Buffer scratch;
  BitSum<double> change = 0;
};

class LineSpectra {
 public:
  LineSpectra(SpectraRecipe recipe, Along axis, const Case& settings, Team& team,
              Index typical_lines);

  Along axis() const { return axis_; }
  // The block's cells across the axis.
  Range across() const { return across_; }
  Index members() const { return exchange_.size(); }
  Index own_place() const { return exchange_.place(); }

  // Every member chooses the same lines, of `lines_in_plane` over the whole job at each height.
  void clear_lines(Index lines_in_plane);
  void choose_lines(Index member, Index j, Range cells, Index stride = 1);
  const std::vector<LineBatch>& batches() const { return batches_; }

  // Every rank calls these three in turn. The first copies the lines' fluctuations, and the others
  // throw WrongBits.
  void read(const Flow& flow);
  void send();
  // The spectra are those of the fluctuations plus `shifts`, which has every height. If `modes` is
  // given, it gets this member's without the shifts, by line, signal and wavenumber.
  void transform(std::span<const PlaneMeans> shifts, HeightSums& sums,
                 std::vector<std::complex<double>>* modes = nullptr);

 private:
  Range cells_of(Index member) const;
  void verify_lines() const;
  void transform_batch(Index task, std::span<const PlaneMeans> shifts, FftWorkspace& work,
                       std::complex<double>* kept);

  SpectraRecipe recipe_;
  Along axis_;
  const Grid& grid_;
  Team& team_;
  Index length_, signals_;
  Range across_;
  RealFft fft_;
  LineCoding coding_;
  AllToAll exchange_;

  Index lines_in_plane_ = 1;
  std::vector<LineBatch> batches_;
  std::vector<Index> starts_;           // of each batch, among its member's lines
  std::vector<Index> line_counts_;      // of each member
  std::vector<Index> own_;              // this member's batches
  std::uint64_t chosen_ = 0;            // a sum of the lines, as they were chosen
  std::vector<Message> messages_;       // that are yet to be sent
  std::vector<std::uint64_t> written_;  // for each, the sum of its pieces' checksums
  WholeRound received_;
  std::vector<FftWorkspace> workspaces_;
  std::vector<double> energies_;  // of each own batch
};

}  // namespace millrace::inline analysis
