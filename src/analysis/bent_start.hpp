// Up to 0.5.0 a job's periodic drives began at phase 0, and its start was bent to meet that. This
// applies what the conversions of such jobs hold for it. No new conversion holds any.
//
// `to_phase_0` is added to the stored (u, w) before they are converted, and the `stokes_layers`
// afterwards.
#pragma once

#include <complex>

#include "case/conversion.hpp"
#include "grid/view.hpp"

namespace millrace::inline analysis {

class BentStart {
 public:
  // For a field on `from` that is to fill `to`. The conversion must outlive it.
  BentStart(const Conversion& conversion, const Grid& from, const Grid& to);

  // `from`, repeated along x until it holds a whole number of the new waves on the walls.
  const Grid& grid() const { return grid_; }
  bool needs_means() const;
  InPlane added_to_stored(Index j) const;
  // Call once, with the stored planes' means in the walls' frame. It adds the layers that are
  // uniform to the `additions` of each plane, and keeps the others for `add_waves`.
  void add_layers(const std::vector<InPlane>& means, std::vector<InPlane>& additions);
  void add_waves(const View& w) const;

 private:
  // It adds Im(across[j] along[i]) to w.
  struct Wave {
    std::vector<std::complex<double>> across, along;
  };

  const Conversion& conversion_;
  Grid grid_;
  double stretch_;  // along x, that is still to come
  std::vector<Wave> waves_;
};

// As within_flow_rate, for a conversion that may have layers.
Conversion within_flow_rate_if_bent(Conversion conversion, double bulk, const Grid& from,
                                    const Case& child);

}  // namespace millrace::inline analysis
