#include "analysis/statistics/tones.hpp"

#include <numbers>

#include "base/portable_math.hpp"
#include "case/averages.hpp"
#include "case/timetables.hpp"

namespace millrace::inline analysis {
namespace {

// Of the first forcing period and the second. Each gives a sum and a difference.
constexpr std::array<std::array<Index, 2>, kBeats / 2> kOrdersOfBeats{
    {{1, 1}, {2, 1}, {1, 2}, {2, 2}, {3, 1}, {1, 3}, {4, 1}, {1, 4}}};

}  // namespace

Phasor Tone::at(double time) const {
  if (frequency == 0) return {};
  const double angle = 2 * std::numbers::pi * std::fmod(frequency * time, 1.0);
  return {portable::cos(angle), portable::sin(angle)};
}

Tones tones_of(const Case& settings) {
  Tones tones;
  auto* next = tones.begin();
  const auto add_harmonics = [&](double frequency, Index count) {
    for (Index order = 1; order <= count; ++order)
      *next++ = {static_cast<double>(order) * frequency, static_cast<double>(order)};
  };
  const auto frequency_of = [](double period) { return period > 0 ? 1 / period : 0; };
  const double first = frequency_of(forcing_periods(settings)[0]);
  const double second = frequency_of(forcing_periods(settings)[1]);
  add_harmonics(first, kHarmonics);
  add_harmonics(second, kHarmonics);

  // What travels with the grid passes each place of an average. What stands still passes each cell.
  const double speed = std::abs(settings.flow.frame_velocity);
  const bool keeps_x = std::ranges::any_of(local_averages_of(settings), &AverageSettings::keeps_x);
  add_harmonics(keeps_x ? speed / settings.grid.lx : 0, kHarmonics);
  add_harmonics(terms::traits_of(settings).tied_in_x ? speed / settings.grid.dx() : 0, 2);

  if (second == 0) return tones;
  for (const auto [m, n] : kOrdersOfBeats)
    for (const double sign : {1, -1}) {
      constexpr double kRounding = 1e-12;
      const double beat =
          std::abs(tones.at(m - 1).frequency + sign * tones.at(kHarmonics + n - 1).frequency);
      *next++ = {beat > kRounding * first ? beat : 0, static_cast<double>(m + n)};
    }
  return tones;
}

// Products cost far less than sines.
TonePhases phases_at(const Tones& tones, double time) {
  TonePhases phases{};
  Index next = 0;
  for (Phasor base; next < std::ssize(tones) - kBeats; ++next)
    phases.at(next) =
        tones.at(next).order == 1 ? base = tones.at(next).at(time) : phases.at(next - 1) * base;
  for (const auto [m, n] : kOrdersOfBeats) {
    const Phasor first = phases.at(m - 1), second = phases.at(kHarmonics + n - 1);
    for (const Phasor beat : {first * second, first * std::conj(second)}) {
      if (tones.at(next).frequency > 0) phases.at(next) = beat;
      ++next;
    }
  }
  return phases;
}

double slowest_of(const Tones& tones) {
  double slowest = 0;
  for (const Tone& tone : tones)
    if (tone.frequency > 0 && (slowest == 0 || tone.frequency < slowest)) slowest = tone.frequency;
  return slowest;
}

bool may_repeat_by_table(const Case& settings, double from, double to) {
  constexpr std::size_t kFewestPairs = 6;  // fewer make a ramp or a gust
  bool may = false;
  for_each_table(settings, [&](std::string_view /*key*/, const Polyline& table) {
    const auto& pairs = table.points();
    may =
        may || (pairs.size() >= kFewestPairs && pairs.front()[0] <= to && from <= pairs.back()[0]);
  });
  return may;
}

}  // namespace millrace::inline analysis
