#include "solver/step_benchmark.hpp"

#include "analysis/observers.hpp"
#include "base/json.hpp"
#include "base/table.hpp"
#include "messages/gather.hpp"
#include "messages/reduction.hpp"
#include "solver/message_trace.hpp"
#include "solver/phase_meter.hpp"

namespace millrace::inline solver {
namespace {

// Turns what a rank has used since its construction into means.
class CostMeter {
 public:
  explicit CostMeter(Team& team) : team_(team) { team.mesh.take_seconds_sending(); }

  RankCost per_step(double steps, Index points) const {
    const Traffic after = team_.mesh.traffic();
    const ResourceUsage usage = ResourceUsage::so_far().mean_since(used_before_, steps);
    const Packets packets = team_.mesh.packets();
    const auto mean = [&](Index count) { return static_cast<double>(count) / steps; };
    RankCost cost{.seconds_waiting = (after.seconds_waiting - before_.seconds_waiting) / steps,
                  .seconds_sending = team_.mesh.take_seconds_sending() / steps,
                  .processor_seconds = usage.processor_seconds(),
                  .usage = usage,
                  .bytes_sent = mean(after.bytes_sent - before_.bytes_sent),
                  .messages_sent = mean(after.messages_sent - before_.messages_sent),
                  .packets_sent = mean(packets.sent - packets_before_.sent),
                  .bare_acknowledgements =
                      mean(packets.bare_acknowledgements - packets_before_.bare_acknowledgements),
                  .bytes_resent = mean(packets.bytes_resent - packets_before_.bytes_resent),
                  .points = points,
                  .peers = after.peers,
                  .peak_memory_bytes = peak_memory_bytes(),
                  .peak_buffer_bytes = after.peak_buffer_bytes};
    for (const auto& [phase, working, waiting] : phases_.per_step(steps)) {
      cost.phases.emplace_back(phase, working + waiting);
      if (waiting > 0) cost.waits.emplace(phase, waiting);
    }
    return cost;
  }

 private:
  Team& team_;
  Traffic before_ = team_.mesh.traffic();
  Packets packets_before_ = team_.mesh.packets();
  ResourceUsage used_before_ = ResourceUsage::so_far();
  PhaseMeter phases_{team_};
};

}  // namespace

StepCosts benchmark_steps(const Case& settings, Team& team, const BenchmarkLength& length,
                          ArraySource* velocity, const Path& trace_folder) {
  std::optional<MessageTrace> trace;
  if (!trace_folder.empty()) trace.emplace(team);
  StepCosts costs;
  const double launched = monotonic_seconds();
  Simulation simulation(settings, team);
  Observers observers(settings, team);
  const double own_set_up_seconds = monotonic_seconds() - launched;
  velocity != nullptr ? simulation.start_from(*velocity) : simulation.start();
  observers.begin(simulation.flow());
  barrier(team);
  costs.set_up_seconds = monotonic_seconds() - launched;

  // After each step, as in a job: rows that wait are checked again in every step.
  const auto take_rows = [&] {
    while (const std::optional<Row> row = simulation.take_row()) costs.last_row = *row;
  };
  const auto step = [&](bool time_is_up) {
    const Profile::Phase phase(team.profile, "other");
    const bool stop = observers.step_and_observe(simulation, time_is_up ? 1 : 0) != 0;
    if (observers.needs_save()) observers.state(simulation.flow());
    take_rows();
    const Profile::Phase checking(team.profile, "checks");
    verify_tables();
    return stop;
  };
  const auto finish_together = [&] {
    const Profile::Phase phase(team.profile, "other");
    simulation.settle();
    barrier(team);
    take_rows();
  };
  for (Index count = 0; count < length.warm_up_steps; ++count) step(false);
  finish_together();

  CostMeter meter(team);
  const double time_before = simulation.flow().time;
  const double began = monotonic_seconds();
  for (bool stop = false; !stop;) {
    if (trace) trace->note_step();
    const double now = monotonic_seconds();
    stop = step(team.rank() == Rank(0) && length.seconds && now - began >= *length.seconds);
    costs.step_seconds.push_back(monotonic_seconds() - now);
    if (!length.seconds) stop = std::ssize(costs.step_seconds) >= length.steps;
  }
  if (trace) trace->note_step();
  finish_together();
  costs.seconds = monotonic_seconds() - began;
  costs.simulated_time = simulation.flow().time - time_before;

  RankCost own = meter.per_step(static_cast<double>(costs.step_seconds.size()),
                                simulation.flow().u.box().size());
  own.set_up_seconds = own_set_up_seconds;
  for (const Bytes& part : gather(team, encode(own))) costs.ranks.push_back(decode<RankCost>(part));
  if (trace) trace->write(trace_folder);
  return costs;
}

MILLRACE_JSON(RankCost, phases, waits, seconds_waiting, seconds_sending, processor_seconds, usage,
              bytes_sent, messages_sent, packets_sent, bare_acknowledgements, bytes_resent,
              set_up_seconds, points, peers, peak_memory_bytes, peak_buffer_bytes)

}  // namespace millrace::inline solver
