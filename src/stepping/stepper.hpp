// A sweep through some stages, and the projection that ends it.
#pragma once

#include <deque>

#include "kernels/flow/projection.hpp"
#include "pressure/pressure_solver.hpp"
#include "stepping/amendment.hpp"
#include "stepping/halo.hpp"
#include "stepping/split_fields.hpp"
#include "stepping/strip_repeater.hpp"
#include "stepping/totals.hpp"
#include "stepping/wall_layers.hpp"

namespace millrace::inline stepping {

// The last two pressures, without their hydrostatic part.
template <class Real>
struct Pressures {
  BasicView<Real> p, p_before;
};

// What follows the stages of a sweep. With phi from div(next) = step (W d2/dx2 + d2/dy2 + W d2/dz2)
// phi,
//
//   next -= step (W dphi/dx, dphi/dy, W dphi/dz),      p_before = guess + phi - b h L phi,
//
// where L is the viscosity of the band, and b its weight on the last stage's result. The band damps
// the velocity's response to an error in the pressure, so phi alone would correct too little of it.
//
// What has gathered in the mean of each plane's fluctuation moves to the plane's own mean. Then the
// means of u and w are shifted, by a multiple of W, to restore momentum and the flow rate. Those of
// a scalar are shifted likewise, so that the step conserves it.
template <class Real>
struct Projection {
  SplitFields<Real>& next;
  double step = 0;
  PressureGuess guess;
  Amendment<Real>* amendment = nullptr;
};

// Every rank makes the same calls. Each that reads an array checks its sums, and throws WrongBits
// on the rank where they differ.
template <class Real>
class Stepper {
 public:
  // `depth` is the most stages in a sweep.
  Stepper(const Block& block, const Case& settings, const Band& band, Index depth);

  // For each array that it will be given, while that is all zeros.
  void keep_sums(const BasicView<Real>& array, const FieldKind& kind, bool is_pressure);
  // After anything else has written an array's cells. Its ghosts are then to be filled.
  void take_sums(const BasicView<Real>& array);
  // The array with its ghosts in x and z, and what follows once something else has written all
  // that.
  BasicView<Real> with_ghosts(const BasicView<Real>& array) const {
    return sums_.of(array).wide_view();
  }
  void take_sums_with_ghosts(const BasicView<Real>& array) {
    ArraySums<Real>& sums = sums_.of(array);
    block_.team.threads.for_each(block_.grid.ny(), [&](Index j, int) { sums.take_plane(j); });
  }
  void copy(const BasicView<Real>& from, const BasicView<Real>& to);
  // Reads them all, with their ghosts unless those are on their way. Only this rank takes part.
  void verify(const SplitFields<Real>& fields, const Pressures<Real>& pressures) const;

  // Sweeps into projection.next and solves for phi, and changes nothing else. So a step that has
  // gone wrong can be dropped. `dt` is the size of the whole step.
  const SweepTotals& predict(SweepPlan plan, const SplitFields<Real>& older,
                             const SplitFields<Real>& now, const Pressures<Real>& pressures,
                             const Projection<Real>& projection, double dt, int signal);
  // Completes the last prediction, and returns the force that the flow rate needed. Its ghosts
  // travel until they are awaited, as the next sweep does when it needs them.
  double correct();
  void await_ghosts(HaloPart part = HaloPart::all);
  // Those without which the next sweep cannot begin.
  void await_first_ghosts() { await_ghosts(tiling_.tiles[0].needs); }

  void forget_messages() {
    await_ghosts();
    halo_.forget_messages();
  }
  void round_for(GhostNeeds needs) {
    await_ghosts();
    halo_.round_for(needs);
  }

  Measures measure(const SplitFields<Real>& fields, const Pressures<Real>& pressures,
                   PressureGuess present, double time);

  void fill_ghosts(SplitFields<Real>& fields, const BasicView<Real>& pressure, double time,
                   bool projected = true);
  void complete_at_walls(SplitFields<Real>& fields, double time, bool projected = true);

  const SweepTotals& predicted() const { return *predicted_; }
  const FieldsOf<Real>& predicted_fields() const { return next_->fluctuations; }
  const SweepTables& tables() const { return tables_; }
  DeliveredBits<Real> delivered() const { return delivered_; }
  std::span<const EddySpeeds> eddy_speeds() const { return tables_.eddy_speeds; }
  const MeanEquations& mean_equations() const { return tables_.equations; }
  terms::Terms& terms() { return tables_.equations.terms; }

 private:
  DeliveredBits<Real> run(const SweepFields<Real>& fields);
  void check_correction(BitSum<Real> p_before) const;

  const Block& block_;
  const Band& band_;
  const Index depth_;
  const Tiling tiling_;
  SweepTables tables_;
  RestingSums<Real> sums_;
  SweepCheck<Real> check_;
  std::deque<TileSweep<Real>> sweeps_;           // for each thread
  std::optional<StripRepeater<Real>> repeater_;  // it is there once those are
  std::unique_ptr<PressureSolver<Real>> solver_;
  Totals totals_;
  Halo<Real> halo_;
  WallLayers<Real> wall_layers_;

  struct InFlight {
    FieldsOf<Real> fields;
    BasicView<Real> pressure;
    double time = 0;
  };
  std::optional<InFlight> in_flight_;

  std::vector<CorrectionBits<Real>> corrected_;  // for each plane of the last correction

  // Of the last prediction.
  DeliveredBits<Real> delivered_;
  BitSum<Real> of_phi_ = 0;
  BasicView<Real> pressure_;  // the newer one
  Correction<Real> correction_;
  SplitFields<Real>* next_ = nullptr;
  Amendment<Real>* amendment_ = nullptr;
  double next_time_ = 0;
  const SweepTotals* predicted_ = nullptr;
  double drift_time_ = 0;
  double implicit_time_ = 0;
};

}  // namespace millrace::inline stepping
