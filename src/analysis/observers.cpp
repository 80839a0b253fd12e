#include "analysis/observers.hpp"

#include "analysis/records/recorder.hpp"
#include "analysis/sampling/sampler.hpp"
#include "analysis/statistics/local_average.hpp"
#include "analysis/statistics/summary.hpp"
#include "base/checksum_guard.hpp"
#include "base/json.hpp"

namespace millrace::inline analysis {

struct Observers::State {
  State(Case wanted, Team& own_team) : settings(std::move(wanted)), team(own_team) {}

  // The same on every rank.
  Convergence convergence() {
    Convergence found = convergence_of_planes();
    shortfalls.clear();
    if (!found.converged) return found;
    for (const LocalSampler& local : sampler.locals()) {
      local.verify();
      LocalAverage average(settings, std::ssize(shortfalls), sampler.windows(), found);
      average.survey(local.kept(), local.kept_sums(), [&](std::span<double> values) {
        worst_place.start(values);
        worst_place.finish(values);
      });
      shortfalls.push_back(average.shortfall());
    }
    found.count_in(shortfalls);
    return found;
  }

  Convergence convergence_of_planes() {
    sampler.finish();
    return judge(
        settings, sampler.windows(),
        [&](Statistic statistic) { return sampler.sums_of(statistic); },
        [&](std::span<double> values) {
          std::vector<double> padded(most_values_to_judge(settings.grid));
          std::ranges::copy(values, padded.begin());
          height_sum.start(padded);
          height_sum.finish(padded);
          std::copy_n(padded.begin(), values.size(), values.begin());
        });
  }

  Flow to_record(Flow flow) const {
    if (records_lagging_p) flow.p_weight = 0;
    return flow;
  }

  const Case settings;
  Team& team;
  Sampler sampler{settings, team};
  Recorder recorder{settings, team};
  ChecksumGuard recorder_guard{[this] { return recorder.checksum(); },
                               "a sample for the planes and probes"};
  PressureMean pressure_mean{settings.grid, team};
  Reduction pressure_sum{team, Reduction::Over::job, Reduction::To::all, 1, 0};
  Reduction height_sum{team, Reduction::Over::job, Reduction::To::all,
                       most_values_to_judge(settings.grid), 0};
  Reduction worst_place{team, Reduction::Over::job, Reduction::To::all, 0, 2};
  std::vector<Shortfall> shortfalls;  // behind the last `convergence`
  bool was_rounded = true;
  bool records_lagging_p = false;
  bool records_given = false;
  bool ends_job = false;
};

Observers::Observers(const Case& settings, Team& team)
    : state_(std::make_unique<State>(settings, team)) {}

Observers::~Observers() = default;

void Observers::restore(ByteView scalars, ArraySource& arrays) {
  ObservedSummary summary = ObservedSummary::decoded(scalars);
  state_->was_rounded = summary.was_rounded;
  state_->sampler.restore(std::move(summary.windows), arrays);
}

double Observers::output_until(const Flow& flow) const {
  return state_->was_rounded ? with_rounding(flow.time) : flow.time;
}

void Observers::record_lagging_p() { state_->records_lagging_p = true; }

void Observers::begin(const Flow& flow) {
  state_->records_given = false;
  state_->recorder_guard.change(
      [&] { state_->recorder.begin(state_->to_record(flow), output_until(flow)); });
  state_->was_rounded = true;
}

void Observers::observe(const Flow& flow) {
  const Profile::Phase phase(state_->team.profile, "statistics");
  const Index windows = state_->sampler.windows().count();
  state_->sampler.observe(flow);
  // Judged as each window opens, and not at saves, so that the last step is always the same.
  state_->ends_job = state_->settings.time.until_converged &&
                     state_->sampler.windows().count() != windows &&
                     !drive_changes_within(state_->settings, flow.time, INFINITY) &&
                     state_->convergence().converged;
  state_->recorder_guard.change([&] {
    if (std::exchange(state_->records_given, false)) state_->recorder.clear();
    state_->recorder.observe(state_->to_record(flow));
  });
}

int Observers::step_and_observe(Simulation& simulation, int signal) {
  const Case& settings = state_->settings;
  const bool reads_cells = !settings.output.planes.empty() || !settings.output.probes.empty() ||
                           state_->sampler.may_sample(simulation.flow().step + 1);
  const int received =
      reads_cells ? simulation.advance(signal) : simulation.advance_unwatched(signal);
  observe(simulation.flow());
  return received;
}

bool Observers::needs_save() const { return !state_->records_given && state_->recorder.full(); }
bool Observers::end_job() const { return state_->ends_job; }

ObservedState Observers::state(const Flow& flow) {
  // With the mean stored, a part of the field can be exported without reading all of p.
  std::array mean_pressure{state_->pressure_mean.own_part(flow)};
  state_->pressure_sum.start(mean_pressure);
  ObservedState observed{.convergence = encode(state_->convergence())};
  observed.arrays = state_->sampler.arrays();
  state_->pressure_sum.finish(mean_pressure);
  ObservedSummary summary{.windows = state_->sampler.windows(),
                          .mean_pressure = mean_pressure[0],
                          .p_weight = flow.p_weight,
                          .shortfalls = state_->shortfalls};
  observed.scalars = summary.encoded();

  if (state_->recorder.index().instants > 0) {
    observed.records_scalars = state_->recorder.index().encoded();
    state_->recorder_guard.change([&] { observed.records = state_->recorder.finish(); });
    observed.ranks_without_records = state_->recorder.ranks_without_records();
  }
  state_->records_given = true;
  return observed;
}

ObservedState Observers::carry() {
  state_->sampler.finish();
  ObservedSummary summary{state_->sampler.windows()};
  ObservedState observed{.scalars = summary.encoded(), .arrays = state_->sampler.arrays()};
  state_->recorder_guard.change(
      [&] { std::ranges::copy(state_->recorder.arrays(), std::back_inserter(observed.arrays)); });
  observed.records_scalars = encode(state_->recorder.counts());
  return observed;
}

void Observers::take_over(ByteView scalars, ByteView records_scalars, ArraySource& arrays) {
  restore(scalars, arrays);
  state_->recorder_guard.change(
      [&] { state_->recorder.restore(decode<std::vector<Index>>(records_scalars), arrays); });
}

void Observers::verify() {
  state_->recorder_guard.verify();
  state_->sampler.verify_sums();
  state_->recorder.verify_records();
}

const Case& Observers::settings() const { return state_->settings; }

}  // namespace millrace::inline analysis
