// The two ways in which Simulation starts an Integrator.
#pragma once

#include "stepping/integrator.hpp"

namespace millrace::inline stepping {

template <class Real>
void start_built_in(Integrator<Real>& integrator);

template <class Real>
void start_given(Integrator<Real>& integrator, const Simulation::GiveField& give);

}  // namespace millrace::inline stepping
