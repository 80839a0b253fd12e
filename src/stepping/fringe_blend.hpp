// Blends a step's prediction into the inflow's, within the fringe. Neither has been projected yet,
// so both have their far faces, and a flow that equals its inflow keeps every bit.
//
// Both count as they would be without their guesses of the pressure, and of its mean gradient. A
// blend that damped a guess would leave most of its error for the next step, where it would ring
// (journal/inflow.md).
#pragma once

#include "kernels/flow/blend.hpp"
#include "stepping/amendment.hpp"
#include "stepping/pressure_gaps.hpp"

namespace millrace::inline stepping {

// The mean -dp/dx of a whole step's stages.
inline double guessed_force(const SweepPlan& plan) {
  double force = 0;
  for (const StageTask& task : plan.stages) force += task.stage.share * task.force;
  return force;
}

template <class Real>
class Inflow {
 public:
  virtual ~Inflow() = default;

  // Before its projection. The means count from the origins, as in SweepTables.
  struct Predicted {
    const FieldsOf<Real>& fields;
    const MeanFlow &origins, &means;
    LastPressures<Real> pressures;
    double force;  // the -dp/dx that the stages took
  };
  virtual Predicted predicted() const = 0;
  // After the last projection that it has finished.
  virtual const MeanFlow& means() const = 0;
  virtual double variance(Index scalar, Index j) const = 0;
};

template <class Real>
class FringeBlend final : public Amendment<Real> {
 public:
  // All three outlive it.
  FringeBlend(const Case& settings, const Block& block, const Inflow<Real>& inflow);

  void amend(const Prediction<Real>& prediction) override;
  // Along each axis that has a fringe, the flow takes the inflow's flow rate.
  double shift(const SweepTables& tables, MeanFlow& means) const override;
  double reach(Index scalar, std::span<const ScalarPlane> planes) const override;

 private:
  using Fields = std::array<Blended<Real>, std::tuple_size_v<FieldsOf<Real>>>;

  void find_shares(const Prediction<Real>& prediction);
  std::uint64_t digest() const;
  Fields fields_in(const Prediction<Real>& prediction, const PressureGaps<Real>& gaps,
                   Index j) const;
  bool has_share_in_z(Range rows) const;
  // Calls body(cells) for each run of a strip of rows that has a share.
  void for_each_run(Range rows, const auto& body) const;
  void blend_plane(const Prediction<Real>& prediction, const PressureGaps<Real>& gaps, Index j,
                   bool with_v);
  void blend_v(const Prediction<Real>& prediction, const PressureGaps<Real>& gaps, Index j);

  const Case& settings_;
  const Block& block_;
  const Inflow<Real>& inflow_;

  // All are valid only within `amend`. The shares are on the faces, and then at the centres.
  std::array<std::vector<Real>, 2> along_x_, along_z_;
  std::vector<Range> runs_;                 // of whole vectors that have a share along x
  std::vector<DeliveredBits<Real>> gains_;  // in each plane
  std::vector<PressureGaps<Real>> gaps_;    // for each thread
};

}  // namespace millrace::inline stepping
