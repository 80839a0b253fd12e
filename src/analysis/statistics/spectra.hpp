// One-dimensional spectra in x and z at a few heights.
#pragma once

#include <complex>
#include <string>
#include <vector>

#include "analysis/variables.hpp"
#include "kernels/fft/real_fft.hpp"
#include "messages/all_to_all.hpp"
#include "messages/reduction.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline analysis {

// The planes of the case's spectra, rising. By default: y+ = 15, y+ = 100 and the centre.
std::vector<Index> spectra_planes(const Case& settings);

inline std::string spectra_array(Index j) { return fmt::format("statistics_spectra_{}", j); }

// One height's energies: for each variable, the modes in x and then those in z. They are one-sided,
// so the modes along either axis sum to the mean square.
struct SpectrumShape {
  explicit SpectrumShape(const Grid& grid) : x_modes(grid.nx / 2 + 1), z_modes(grid.nz / 2 + 1) {}

  Index size() const { return kVariableCount * (x_modes + z_modes); }
  Index first_in_x(Variable variable) const { return index_of(variable) * (x_modes + z_modes); }
  Index first_in_z(Variable variable) const { return first_in_x(variable) + x_modes; }

  // After this, the modes sum to the variance.
  void remove_mean(std::span<double> energies, Variable variable, double mean) const {
    energies[first_in_x(variable)] -= mean * mean;
    energies[first_in_z(variable)] -= mean * mean;
  }

  Index x_modes, z_modes;
};

// A sample has three parts, so that no rank waits: the planes are transformed in x and sent along
// the row; a step later they are transformed in z; and at last the row's sum is collected.
class Spectra {
 public:
  Spectra(const Case& settings, Team& team);

  // Those in this rank's block.
  const std::vector<Index>& heights() const { return heights_; }

  void start(const Flow& flow);
  // Does nothing unless a sample awaits it.
  void transform_spanwise();
  void finish();

  // After `finish`, on the row's first rank. u is in the walls' frame.
  std::span<double> energies(Index place);

 private:
  struct Workspace {
    std::vector<double> lines;
    std::vector<std::complex<double>> modes;
    Buffer scratch;
  };

  Index planes() const;
  ConstView source(const Flow& flow, Index plane) const;
  double shift(Index plane) const;
  Range share_of_x(Index column) const;
  void send(const Flow& flow);
  template <class Fill>
  void transform(const RealFft& fft, Index length, Index lines, Index first_mode,
                 const Fill& fill_line);

  const Case& settings_;
  Team& team_;
  SpectrumShape shape_;
  std::vector<Index> heights_;
  RealFft along_x_, along_z_;
  std::vector<Workspace> workspaces_;  // for each thread
  std::vector<Message> received_;      // from each column
  std::vector<double> by_plane_;       // the modes in x and z of each plane
  std::vector<double> energies_;
  AllToAll exchange_;
  Reduction reduction_;
  bool awaits_spanwise_ = false;
};

}  // namespace millrace::inline analysis
