// Two-dimensional spectra, from the modes in x of whole planes. The wavenumbers in x are shared out
// along x and again along z, after which each rank has whole lines in z of its own.
#pragma once

#include "analysis/sampling/line_spectra.hpp"
#include "base/table.hpp"

namespace millrace::inline analysis {

class PlaneSpectra {
 public:
  // Its input is what a LineSpectra along x finds for all the lines of `planes`, in order.
  PlaneSpectra(const SpectraRecipe& recipe, std::vector<Index> planes, const Case& settings,
               Team& team);

  // For that LineSpectra to fill.
  std::vector<std::complex<double>>& modes() { return modes_; }

  // Every rank calls these three in turn.
  void send();
  void relay();
  void transform(HeightSums& sums);

 private:
  Range modes_at(Index x_place) const;
  Range modes_at(Index x_place, Index z_place) const;
  template <class Real>
  void send_as();
  template <class Real>
  void relay_as();
  template <class Real>
  BitSum<double> gather_lines(Index plane, Index kx, FftWorkspace& work) const;
  void add_mode(Index plane, Index kx, FftWorkspace& work, double* energies) const;

  const SpectraRecipe& recipe_;
  Table<Index> planes_;
  const Grid& grid_;
  bool in_float_;  // as the modes travel
  Team& team_;
  Index signals_;
  RealFft fft_;
  AllToAll along_x_, along_z_;
  std::vector<Range> x_bands_, z_bands_;
  Range own_modes_, own_bands_;
  std::vector<std::complex<double>> modes_;
  WholeRound received_;
  std::vector<FftWorkspace> workspaces_;
  std::vector<double> energies_;
};

}  // namespace millrace::inline analysis
