#include "analysis/observers.hpp"

#include "analysis/records/recorder.hpp"
#include "analysis/statistics/sampler.hpp"
#include "analysis/statistics/summary.hpp"

namespace millrace::inline analysis {

struct Observers::State {
  State(Case wanted, Team& own_team) : settings(std::move(wanted)), team(own_team) {}

  const Case settings;
  Team& team;
  Sampler sampler{settings, team};
  Recorder recorder{settings, team};
  PressureMean pressure_mean{settings.grid, team};
  Reduction pressure_sum{team, Reduction::Over::job, Reduction::To::all, 1, 0};
  bool records_given = false;
};

Observers::Observers(const Case& settings, Team& team)
    : state_(std::make_unique<State>(settings, team)) {}

Observers::~Observers() = default;

void Observers::restore(ByteView scalars, ArraySource& arrays) {
  state_->sampler.restore(ObservedSummary::decoded(scalars).windows, arrays);
}

void Observers::observe(const Flow& flow) {
  const Profile::Phase phase(state_->team.profile, "statistics");
  state_->sampler.observe(flow);
  if (std::exchange(state_->records_given, false)) state_->recorder.clear();
  state_->recorder.observe(flow);
}

bool Observers::needs_save() const { return !state_->records_given && state_->recorder.full(); }

ObservedState Observers::state(const Flow& flow) {
  // With the mean stored, a part of the field can be exported without reading all of p.
  std::array mean_pressure{state_->pressure_mean.own_part(flow.p)};
  state_->pressure_sum.start(mean_pressure);
  ObservedState observed{.arrays = state_->sampler.arrays()};
  state_->pressure_sum.finish(mean_pressure);
  observed.scalars = ObservedSummary{state_->sampler.windows(), mean_pressure[0]}.encoded();

  if (state_->recorder.index().instants > 0) {
    observed.records_scalars = state_->recorder.index().encoded();
    observed.records = state_->recorder.arrays();
  }
  state_->records_given = true;
  return observed;
}

}  // namespace millrace::inline analysis
