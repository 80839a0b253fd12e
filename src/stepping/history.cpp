#include "stepping/history.hpp"

#include <cmath>

#include "base/error.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline stepping {
namespace {

constexpr Index kFormat = 1;

// Every member is 8 bytes, so there is no padding.
struct Stored {
  Index format = kFormat;
  Index has_p_before = 0;
  History history;
};

std::string likely_cause(const Case& settings, const History& history) {
  if (history.step == Step(0)) return "the start field holds values that are not finite, or huge";
  if (settings.time.dt)
    return fmt::format(
        "the fixed dt of {} is probably too long for this grid; shorten it, or remove it to let "
        "the step adapt",
        *settings.time.dt);
  if (settings.time.cfl.value_or(0) > kDefaultCfl)
    return fmt::format("cfl = {} is probably too high; the default is {}", *settings.time.cfl,
                       kDefaultCfl);
  return "the grid is probably too coarse for this Reynolds number; refine it, or lower cfl";
}

}  // namespace

PressureGuess History::extrapolate(double ahead) const {
  const double slope = dt > 0 ? (dt + 2 * ahead) / (dt + dt_before) : 0;
  return {1 + slope, -slope};
}

double History::force_at(PressureGuess guess) const {
  return force - guess.older * (force - force_before);
}

void History::record_step(double size, double next_size) {
  ++step;
  time += size;
  dt_before = std::exchange(dt, size);
  next_dt = next_size;
}

Row History::record_measures(const Measures& measures, const Case& settings,
                             const StepSize& step_size) {
  if (!std::isfinite(measures.kinetic_energy + measures.dissipation + measures.speed) ||
      step_size.is_runaway(measures.speed))
    fail<BlowUp>("the flow blew up at step {} (time {:.6g}): {}", step, time,
                 likely_cause(settings, *this));

  const double nu = settings.flow.viscosity;
  const double gain = dt > 0 ? (measures.kinetic_energy - kinetic_energy) / dt : 0;
  const double power = mean_force * (measures.bulk_velocity + bulk_velocity) / 2;
  const Row row{step,
                time,
                dt,
                dt * measures.speed,
                measures.bulk_velocity,
                mean_force,
                measures.wall_stress,
                nu > 0 ? std::sqrt(std::abs(measures.wall_stress)) / nu : 0,
                measures.turbulent_energy,
                measures.max_divergence,
                measures.dissipation,
                gain - (power - (measures.dissipation + dissipation) / 2)};
  kinetic_energy = measures.kinetic_energy;
  dissipation = measures.dissipation;
  bulk_velocity = measures.bulk_velocity;
  if (step == Step(0)) next_dt = step_size.choose({measures.speed}, 0);
  return row;
}

Bytes encode(const SavedHistory& saved) {
  const Stored stored{kFormat, saved.has_p_before ? 1 : 0, saved.history};
  const ByteView bytes = bytes_of(std::span(&stored, 1));
  return {bytes.begin(), bytes.end()};
}

SavedHistory decode_history(ByteView bytes) {
  Stored stored;
  std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof stored),
              writable_bytes_of(std::span(&stored, 1)).begin());
  if (stored.format > kFormat)
    fail("the save's stepping state has format {}, and this millrace reads up to {}: upgrade it",
         stored.format, kFormat);
  if (bytes.size() != sizeof stored)
    fail("the save's stepping state has {} bytes, where {} are expected", bytes.size(),
         sizeof stored);
  return {stored.history, stored.has_p_before != 0};
}

}  // namespace millrace::inline stepping
