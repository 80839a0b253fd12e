// What a projection adds to the planes' means, so that the step conserves what the equations do.
#pragma once

#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// Adds that flow rate to a profile, in the shape of W. Returns the velocity added where W is 1.
double add_flow_rate(const SweepTables& tables, double rate, MeanProfile& mean);

// Takes back the momentum that the last stage made out of its input's divergence, over
// `drift_time`, and restores the flow rate. Returns the velocity that the flow rate needed.
double restore_momentum(const SweepTables& tables, const SweepTotals& totals, double drift_time,
                        MeanFlow& means);

// Adds the uniform flow that gives `means` the bulk velocity of `wanted`, along each axis that has
// no flow rate. Both are sealed. `added` sums that over calls, and is kept within `most` of 0.
void restore_bulk(const Case& settings, const MeanFlow& wanted, double most, InPlane& added,
                  MeanFlow& means);

// Takes back what the last stage made of each scalar.
void restore_scalars(const SweepTables& tables, const SweepTotals& totals, MeanFlow& means);

// Turns means that count from the sweep's origins into whole ones, with their remainders.
void add_origins(const SweepTables& tables, MeanFlow& means);

}  // namespace millrace::inline stepping
