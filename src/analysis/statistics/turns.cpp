#include "analysis/statistics/turns.hpp"

#include <numbers>

#include "base/bytes.hpp"
#include "case/scales.hpp"

namespace millrace::inline analysis {
namespace {

constexpr Index kMostSamplesBetweenCostly = 8;

constexpr Index kPlacesForeseen = 16;

// Evenly spaced samples that lean by this many of them have a beat with a tone that is too slow for
// error bars to see.
constexpr double kMostLean = 12;

// In picks.
double most_lean(const Tone& tone, double spacing) {
  return (kMostLean + lean_of_part_period(tone.frequency / tone.order, spacing)) *
         std::max(1.0, tone.order / 2);
}

// How far a pick at those phases would go along with the lean.
double along(const Turns::Lean& lean, const Tones& tones, const TonePhases& phases) {
  double sum = 0;
  for (std::size_t n = 0; n < tones.size(); ++n)
    sum += dot(lean[n], {phases[n].real(), phases[n].imag()}) / tones[n].order;
  return sum;
}

// It looks one period of the slowest tone ahead at the most.
bool is_worth_waiting(const Turns::Lean& lean, const Tones& tones, TonePhases phases,
                      const Turns::Candidate& now) {
  const Index left = now.run - now.place - 1;
  if (left == 0) return false;
  const double present = along(lean, tones, phases);
  if (!now.gap) return present > 0;
  const double reach = std::min(static_cast<double>(left), 1 / (slowest_of(tones) * *now.gap));
  const Index stride = std::max<Index>(static_cast<Index>(reach) / kPlacesForeseen, 1);
  const TonePhases turns = phases_at(tones, static_cast<double>(stride) * *now.gap);
  for (Index n = 1; n <= std::min(kPlacesForeseen, left / stride); ++n) {
    std::ranges::transform(phases, turns, phases.begin(), std::multiplies());
    if (along(lean, tones, phases) < present) return true;
  }
  return false;
}

}  // namespace

bool Turns::picks(const Tones& tones, const Candidate& now) {
  if (now.place == 0) is_waiting = true;
  if (!is_waiting) return false;
  const TonePhases phases = phases_at(tones, now.time);
  if (is_steered && is_worth_waiting(lean, tones, phases, now)) return false;
  for (std::size_t n = 0; n < tones.size(); ++n) {
    lean[n][0] += now.weight * phases[n].real();
    lean[n][1] += now.weight * phases[n].imag();
  }
  is_waiting = false;
  return true;
}

void Turns::steer_if_leaning(const Tones& tones, double weight, double spacing) {
  for (std::size_t n = 0; n < tones.size(); ++n)
    if (tones[n].frequency > 0 && norm(lean[n]) > weight * most_lean(tones[n], spacing))
      is_steered = true;
}

bool would_lean(const Tones& tones, double spacing) {
  const TonePhases halves = phases_at(tones, spacing / 2);
  for (std::size_t n = 0; n < tones.size(); ++n)
    if (tones[n].frequency > 0 && std::abs(halves[n].imag()) * most_lean(tones[n], spacing) < 1)
      return true;
  return false;
}

double lean_of_part_period(double frequency, double spacing) {
  return 1 / (std::numbers::pi * frequency * spacing);
}

Index random_place(Index run, Index length) {
  return static_cast<Index>(checksum(bytes_of(std::span(&run, 1))) %
                            static_cast<std::uint64_t>(length));
}

Index costly_place(const Case& settings, Index run) {
  const bool may_have_period = is_buoyant(settings) || rotation_rate(settings) != 0 ||
                               may_repeat_by_table(settings, 0, INFINITY);
  return run == 0 || !may_have_period ? 0 : random_place(run, costly_period(settings));
}

Index costly_period(const Case& settings) {
  return std::min(kMostSamplesBetweenCostly,
                  ceil_div(kStepsBetweenCostly, settings.statistics.every_steps));
}

}  // namespace millrace::inline analysis
