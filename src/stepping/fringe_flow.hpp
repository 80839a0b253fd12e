// A Simulation in one precision, of a case that has a fringe: the flow, and its inflow.
#pragma once

#include "case/ambient.hpp"
#include "stepping/fringe_inflows.hpp"

namespace millrace::inline stepping {

// The methods are as in Integrator.
template <class Real>
class FringeFlow {
 public:
  FringeFlow(const Case& given, Team& team);

  void start();
  void start_from(const Simulation::GiveField& give);
  void restore(ByteView scalars, ArraySource& arrays, Extent extent);
  void repeat(const ShownSizes& shown);
  void excuse_until(Step step);
  void renumber(Step step, double time);

  int advance(int signal, std::optional<double> size, bool watched);
  void forget_messages();
  void settle();
  void verify() const;

  std::optional<Row> take_row();
  Flow flow() const;
  SimulationState state(Extent extent) const;

 private:
  // The precursor comes first.
  void for_each_integrator(const auto& body);
  void verify_inflow() const;
  void start_precursor_from(const Simulation::GiveField& give);
  void add_pressure_of_fringe();
  // Returns the size at which both flows have accepted it.
  double try_step(int signal, std::optional<double> size);

  Integrator<Real> main_;

 public:
  const Case& settings = main_.settings;

 private:
  const Ambient ambient_{settings};
  // Exactly one of these is there.
  std::unique_ptr<Precursor<Real>> precursor_;
  std::unique_ptr<MeanInflow<Real>> mean_;
  std::optional<FringeBlend<Real>> blend_;
  mutable Flow ambient_flow_;  // for `flow`
};

template <class Real>
void start_built_in(FringeFlow<Real>& flow) {
  flow.start();
}
template <class Real>
void start_given(FringeFlow<Real>& flow, const Simulation::GiveField& give) {
  flow.start_from(give);
}

}  // namespace millrace::inline stepping
