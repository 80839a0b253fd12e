// The two kinds of flow that a fringe can bring in.
#pragma once

#include "base/constant.hpp"
#include "stepping/fringe_blend.hpp"
#include "stepping/integrator.hpp"

namespace millrace::inline stepping {

// A periodic flow on the same pencils, which takes the same steps.
template <class Real>
class Precursor final : public Inflow<Real> {
 public:
  Precursor(const Case& ambient, Team& team) : integrator(ambient, team) {}

  typename Inflow<Real>::Predicted predicted() const override {
    const SweepTables& tables = integrator.stepper().tables();
    return {integrator.stepper().predicted_fields(), tables.origins, tables.last_means(),
            integrator.pressures(), guessed_force(tables.plan)};
  }
  const MeanFlow& means() const override { return integrator.means(); }
  double variance(Index scalar, Index j) const override {
    return integrator.stepper().predicted().scalars[scalar][j].variance;
  }

  Integrator<Real> integrator;
};

// The profiles of a built-in start, with no fluctuations.
template <class Real>
class MeanInflow final : public Inflow<Real> {
 public:
  MeanInflow(const Case& ambient, const Block& block);

  typename Inflow<Real>::Predicted predicted() const override {
    return {zeros_, origins_, means_, {zeros_[0], zeros_[0]}, *force_};
  }
  const MeanFlow& means() const override { return means_; }
  double variance(Index /*scalar*/, Index /*j*/) const override { return 0; }

  // At the time of `other`.
  Flow flow_beside(const Flow& other) const;
  void verify() const;

 private:
  Table<Real> line_;  // of zeros, which stands for every line
  FieldsOf<Real> zeros_;
  MeanFlow origins_, means_;
  Table<double> pressure_;  // from plane -1
  Constant<double> force_;
};

}  // namespace millrace::inline stepping
