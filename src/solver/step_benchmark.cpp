#include "solver/step_benchmark.hpp"

#include <sys/resource.h>

#include <cmath>
#include <ctime>

#include "base/json.hpp"
#include "messages/gather.hpp"
#include "messages/reduction.hpp"
#include "statistics/observers.hpp"

namespace millrace {
namespace {

Index peak_memory_bytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * Index{1024};
}

// Turns what a rank has used since its construction into means.
class CostMeter {
 public:
  explicit CostMeter(Team& team) : team_(team) {
    team.profile.reset();
    team.mesh.take_seconds_sending();
  }

  RankCost per_step(double steps, Index points) const {
    const Traffic after = team_.mesh.traffic();
    RankCost cost{
        .seconds_waiting = (after.seconds_waiting - before_.seconds_waiting) / steps,
        .seconds_sending = team_.mesh.take_seconds_sending() / steps,
        .processor_seconds = (processor_seconds() - processor_before_) / steps,
        .bytes_sent = static_cast<double>(after.bytes_sent - before_.bytes_sent) / steps,
        .messages_sent = static_cast<double>(after.messages_sent - before_.messages_sent) / steps,
        .points = points,
        .peers = after.peers,
        .peak_memory_bytes = peak_memory_bytes(),
        .peak_buffer_bytes = after.peak_buffer_bytes};
    for (const Profile::Total& total : team_.profile.totals())
      if (total.seconds > 0) cost.phases.emplace_back(total.phase, total.seconds / steps);
    return cost;
  }

 private:
  Team& team_;
  Traffic before_ = team_.mesh.traffic();
  double processor_before_ = processor_seconds();
};

}  // namespace

StepCosts benchmark_steps(const Case& settings, Team& team, const BenchmarkLength& length) {
  StepCosts costs;
  const double launched = monotonic_seconds();
  Simulation simulation(settings, team);
  Observers observers(settings, team);
  simulation.start();
  barrier(team);
  costs.set_up_seconds = monotonic_seconds() - launched;

  const auto step = [&](bool time_is_up) {
    const Profile::Phase phase(team.profile, "other");
    const bool stop = simulation.advance(time_is_up ? 1 : 0) != 0;
    observers.observe(simulation.flow());
    if (observers.needs_save()) observers.state(simulation.flow());
    return stop;
  };
  const auto finish_together = [&] {
    simulation.settle();
    barrier(team);
    if (team.rank() != Rank(0)) return;
    while (const std::optional<Row> row = simulation.take_row()) costs.last_row = *row;
  };
  for (Index count = 0; count < length.warm_up_steps; ++count) step(false);
  finish_together();

  const CostMeter meter(team);
  const double time_before = simulation.flow().time;
  const double began = monotonic_seconds();
  for (bool stop = false; !stop;) {
    const double now = monotonic_seconds();
    stop = step(team.rank() == Rank(0) && length.seconds && now - began >= *length.seconds);
    costs.step_seconds.push_back(monotonic_seconds() - now);
    if (!length.seconds) stop = std::ssize(costs.step_seconds) >= length.steps;
  }
  finish_together();
  costs.seconds = monotonic_seconds() - began;
  costs.simulated_time = simulation.flow().time - time_before;

  const RankCost own = meter.per_step(static_cast<double>(costs.step_seconds.size()),
                                      simulation.flow().u.box.size());
  for (const Bytes& part : gather(team, encode(own))) costs.ranks.push_back(decode<RankCost>(part));
  return costs;
}

double quantile(std::vector<double> values, double share) {
  const auto count = static_cast<Index>(std::ceil(share * static_cast<double>(values.size())));
  const auto place = values.begin() + std::max<Index>(count - 1, 0);
  std::nth_element(values.begin(), place, values.end());
  return *place;
}

double processor_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

MILLRACE_JSON(RankCost, phases, seconds_waiting, seconds_sending, processor_seconds, bytes_sent,
              messages_sent, points, peers, peak_memory_bytes, peak_buffer_bytes)

}  // namespace millrace
