#include "analysis/statistics/turns.hpp"

#include "base/bytes.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"

namespace millrace::inline analysis {
namespace {

constexpr Index kMostSamplesBetweenCostly = 8;

constexpr Index kPlacesForeseen = 16;

// How far a pick at that phase would go along with the lean. Low harmonics count most.
double along(const Turns::Lean& lean, Phasor phase) {
  double sum = 0, order = 1;
  Phasor harmonic = 1;
  for (const InPlane& sums : lean) {
    harmonic *= phase;
    sum += dot(sums, {harmonic.real(), harmonic.imag()}) / order++;
  }
  return sum;
}

// It looks one period ahead at the most.
bool is_worth_waiting(const Turns::Lean& lean, Phasor phase, const Turns::Candidate& now,
                      const Case& settings) {
  const Index left = now.run - now.place - 1;
  if (left == 0) return false;
  if (!now.gap) return along(lean, phase) > 0;
  const double reach =
      std::min(static_cast<double>(left), period_of_cycle(settings).value() / *now.gap);
  const Index stride = std::max<Index>(static_cast<Index>(reach) / kPlacesForeseen, 1);
  const Phasor turn = phase_of_cycle(settings, static_cast<double>(stride) * *now.gap);
  Phasor later = phase;
  for (Index n = 1; n <= std::min(kPlacesForeseen, left / stride); ++n)
    if (along(lean, later *= turn) < along(lean, phase)) return true;
  return false;
}

}  // namespace

bool Turns::picks(const Case& settings, const Candidate& now) {
  if (now.place == 0) is_waiting = true;
  if (!is_waiting) return false;
  const Phasor phase = phase_of_cycle(settings, now.time);
  if (is_steered && is_worth_waiting(lean, phase, now, settings)) return false;
  Phasor weighted = now.weight;
  for (auto& [cosine, sine] : lean) {
    weighted *= phase;
    cosine += weighted.real();
    sine += weighted.imag();
  }
  is_waiting = false;
  return true;
}

void Turns::steer_if_leaning_beyond(double limit) {
  for (double order = 1; const InPlane& sums : lean)
    if (norm(sums) > limit * std::max(1.0, order++ / 2)) is_steered = true;
}

Index costly_place(const Case& settings, Index run) {
  const bool may_have_period =
      is_buoyant(settings) || rotation_rate(settings) != 0 || Drives::acts(settings) ||
      std::ranges::any_of(settings.scalars, &ScalarSettings::has_unsteady_walls);
  if (run == 0 || !may_have_period) return 0;
  const Index length = costly_period(settings);
  return static_cast<Index>(checksum(bytes_of(std::span(&run, 1))) %
                            static_cast<std::uint64_t>(length));
}

Index costly_period(const Case& settings) {
  return std::min(kMostSamplesBetweenCostly,
                  ceil_div(kStepsBetweenCostly, settings.statistics.every_steps));
}

}  // namespace millrace::inline analysis
