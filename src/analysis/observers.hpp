// Everything that watches the flow without changing it: statistics, planes and probes.
#pragma once

#include <memory>
#include <vector>

#include "stepping/simulation.hpp"

namespace millrace::inline analysis {

struct ObservedState {
  Bytes scalars;      // the same on every rank, and small
  Bytes convergence;  // likewise: the CBOR of what a job's status shows under "statistics"
  // Part of the save. Each is named "statistics_...", and spans some of the rank's kept_heights.
  std::vector<NamedArray> arrays;
  // Planes and probes since the last committed save, which are kept for good once it commits.
  Bytes records_scalars;  // empty, on every rank, if there are none
  std::vector<NamedArray> records;
  std::vector<Range> ranks_without_records;  // runs of those whose `records` are empty even so
};

// Every rank calls each method at the same point. Any that is not const may throw WrongBits.
class Observers {
 public:
  Observers(const Case& settings, Team& team);
  ~Observers();

  // From a state saved on any layout.
  void restore(ByteView scalars, ArraySource& arrays);

  // The time up to which the restored flow has had its output. Call it before `begin`.
  double output_until(const Flow& flow) const;

  // Planes and probes then have the solver's own p, as those of releases up to 0.5.0 do.
  void record_lagging_p();

  // Call before the first step.
  void begin(const Flow& flow);
  // Call after every step.
  void observe(const Flow& flow);
  // Takes a step and observes it. Returns what `Simulation::advance` does.
  int step_and_observe(Simulation& simulation, int signal);

  // True, on every rank alike, once the records fill their buffer: this step must be saved.
  bool needs_save() const;

  // True, on every rank alike, at each step where the averages are found to meet the case's
  // `until_converged`, once its drive has made its last change.
  bool end_job() const;

  // Finishes the sums in flight, which changes no later bit. Valid until the next `observe`, which
  // begins new records: a save that holds records must commit before any later one.
  ObservedState state(const Flow& flow);

  // Likewise, but straight after `observe`, and for `take_over` in another process. The records are
  // not given up: they are among the `arrays`, and go on growing there and on the other ranks.
  ObservedState carry();
  // For one rank alone, in place of `restore`.
  void take_over(ByteView scalars, ByteView records_scalars, ArraySource& arrays);

  // Checks the arrays of `state` and `carry`, and all else. Call it once they have been copied, and
  // before the copy is used. It waits for no other rank.
  void verify();
  // Its own copy.
  const Case& settings() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace millrace::inline analysis
