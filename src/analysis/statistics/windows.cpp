#include "analysis/statistics/windows.hpp"

#include <cmath>
#include <numbers>
#include <utility>

#include "base/checksum_of.hpp"
#include "base/json.hpp"
#include "base/portable_math.hpp"
#include "base/wrong_bits.hpp"
#include "case/averages.hpp"
#include "case/scales.hpp"
#include "grid/view_sums.hpp"

namespace millrace::inline analysis {
namespace {

constexpr std::size_t kStrongHarmonics = 4;

// The sum of the walls' phases at evenly spaced times.
Phasor sum_of_phases(const Case& settings, double first, double spacing, double count) {
  const Tone walls{1 / period_of_cycle(settings).value()};
  const double divisor = walls.at(spacing / 2).imag();
  const double size =
      std::abs(divisor) * count > 1e-6 ? walls.at(count * spacing / 2).imag() / divisor : 0;
  return size != 0 ? size * walls.at(first + (count - 1) * spacing / 2) : count * walls.at(first);
}

bool has_average_by_phase(const Case& settings) {
  return std::ranges::any_of(local_averages_of(settings),
                             [](const AverageSettings& average) { return average.phases > 1; });
}

// Nothing unless the samples are scattered. A timetable's period is unknown, so it needs chance.
// Evenly spaced samples may meet only a few phases of an average, and still have no lean to steer
// by. The golden ratio spreads those more evenly than chance would.
std::optional<Index> scattered_place(const Case& settings, Index run, double time) {
  const Index length = settings.statistics.every_steps;
  // Its numbers are not those by which costly_place picks from these samples.
  if (may_repeat_by_table(settings, time, time)) return random_place(-run, length);
  if (!has_average_by_phase(settings)) return std::nullopt;
  const double part = std::fmod(static_cast<double>(run) * std::numbers::phi, 1.0);
  return static_cast<Index>(part * static_cast<double>(length));
}

InPlane phase_at(double period, double time, double size) {
  const double angle = 2 * std::numbers::pi / period * time;
  return {size * portable::cos(angle), size * portable::sin(angle)};
}

}  // namespace

Window Window::of_sample(const Case& settings, double time, double weight) {
  Window sample{time, time, 1, weight};
  for (std::size_t side = 0; InPlane & sum : sample.wall_shifts) {
    const auto [u, w] = wall_shift_at(settings, side++, time);
    sum = {weight * u, weight * w};
  }
  if (period_of_cycle(settings)) {
    const Phasor phase = phase_of_cycle(settings, time);
    sample.phase = {weight * phase.real(), weight * phase.imag()};
    sample.phase_weight = weight;
  }
  const auto add_harmonics = [&](double period, Harmonics& sums) {
    if (period == 0) return;
    const auto [cosine, sine] = phase_at(period, time, 1);
    sample.harmonics_weight = weight;
    for (Phasor harmonic = weight; InPlane & sum : sums) {
      harmonic *= Phasor(cosine, sine);
      sum = {harmonic.real(), harmonic.imag()};
    }
  };
  const auto [first, second] = forcing_periods(settings);
  add_harmonics(first, sample.harmonics);
  add_harmonics(second, sample.other_harmonics);
  if (const auto& pulsation = drives_of(settings).pulsation) {
    sample.pulse = phase_at(pulsation->period, time, weight);
    sample.pulse_weight = weight;
  }
  return sample;
}

void Window::join(const Window& later, double gain) {
  if (later.samples == 0) return;
  if (samples == 0) first_time = later.first_time;
  last_time = later.last_time;
  samples += later.samples;
  weight += gain * later.weight;
  budget_samples += later.budget_samples;
  for (const std::size_t part : {0, 1}) {
    phase.at(part) += gain * later.phase.at(part);
    pulse.at(part) += gain * later.pulse.at(part);
    for (std::size_t n = 0; n < harmonics.size(); ++n) {
      harmonics.at(n).at(part) += gain * later.harmonics.at(n).at(part);
      other_harmonics.at(n).at(part) += gain * later.other_harmonics.at(n).at(part);
    }
    for (const std::size_t side : {0, 1})
      wall_shifts.at(side).at(part) += gain * later.wall_shifts.at(side).at(part);
  }
  phase_weight += gain * later.phase_weight;
  pulse_weight += gain * later.pulse_weight;
  harmonics_weight += gain * later.harmonics_weight;
  for (std::size_t n = 0; n < levels.size(); ++n) levels.at(n) += gain * later.levels.at(n);
}

std::optional<Phasor> Window::mean_phase() const {
  if (weight == 0 || phase_weight != weight) return std::nullopt;
  return Phasor(phase[0], phase[1]) / weight;
}

InPlane Window::mean_pulse(const Case& settings) const {
  if (pulse_weight == weight) return {pulse[0] / weight, pulse[1] / weight};
  if (const auto known = mean_phase(); known && !walls_swing(settings))
    return {known->real(), known->imag()};
  return even_phase(drives_of(settings).pulsation.value().period);
}

InPlane Window::even_phase(double period) const {
  const auto count = static_cast<double>(samples);
  const double reach =
      std::numbers::pi / period * (last_time - first_time) * count / std::max(count - 1, 1.0);
  return phase_at(period, middle_time(*this), reach > 0 ? portable::sin(reach) / reach : 1);
}

std::array<InPlane, 2> Window::mean_wall_shifts() const {
  std::array<InPlane, 2> means = wall_shifts;
  for (InPlane& shift : means)
    if (weight > 0) shift = {shift[0] / weight, shift[1] / weight};
  return means;
}

Windows Windows::for_case(const Case& settings) {
  // Start short, since the length only ever grows: the time to flow an eighth of a half-height.
  const double speed = usual_speed(settings);
  Windows windows{settings.statistics.start_time.value_or(0),
                  settings.statistics.window.value_or(0.125 / (speed > 0 ? speed : 1))};
  windows.allows_for_stopping = windows.has_levels = true;
  return windows;
}

std::uint64_t Windows::checksum() const {
  return checksum_of(start_time, length, all, weights, steps, costly_samples, allows_for_stopping,
                     has_levels);
}

void Windows::reserve() {
  all.reserve(kMostWindows);
  for (std::vector<double>& slots : weights) slots.reserve(kMostWindows);
}

void Windows::join_pairs() {
  for (Index window = 1; window < count(); ++window) {
    if (window % 2 == 0) all[window / 2] = {};
    all[window / 2].join(all[window]);
  }
  all.resize(ceil_div(count(), 2));
  for (std::vector<double>& slots : weights) {
    for (std::size_t slot = 1; slot < slots.size(); ++slot)
      slots[slot / 2] += std::exchange(slots[slot], 0);
    slots.resize(ceil_div(std::ssize(slots), 2));
  }
  length *= 2;
}

bool Windows::samples_step(const Case& settings, Step step, double time, double weight) {
  const Index every = settings.statistics.every_steps, place = step.value % every;
  if (place == 0) steps.is_waiting = true;
  if (!steps.is_waiting) return false;
  const std::optional<Index> scattered = scattered_place(settings, step.value / every, time);
  if (scattered && !steps.is_steered && place < *scattered) return false;
  const Tones tones = tones_of(settings);
  // A fixed step's lean can be foreseen, which a short job needs.
  if (const auto& dt = settings.time.dt; dt && !scattered && every > 1 && !steps.is_steered)
    steps.is_steered = would_lean(tones, *dt * static_cast<double>(every));
  if (!steps.picks(tones, {place, every, time, weight, weight})) return false;
  if (scattered) steps.is_steered = false;  // and so only while the lean lasts
  if (const Window so_far = slowest_of(tones) > 0 ? total() : Window{}; so_far.samples > 0) {
    const double usual = so_far.weight / static_cast<double>(so_far.samples);
    steps.steer_if_leaning(tones, usual, usual * static_cast<double>(every));
  }
  return true;
}

bool Windows::makes_costly(const Case& settings, double time, double weight) {
  const Index every = costly_period(settings), samples = total().samples;
  if (forcing_periods(settings)[0] == 0 || may_repeat_by_table(settings, 0, INFINITY))
    return samples % every == costly_place(settings, samples / every);
  costly_samples.is_steered = true;
  const double gap = weight * static_cast<double>(settings.statistics.every_steps);
  return costly_samples.picks(
      tones_of(settings),
      {samples % every, every, time, weight, steps.is_steered ? std::nullopt : std::optional(gap)});
}

void Windows::add(const Case& settings, double time, double weight, bool with_costly,
                  const ScalarLevels& levels) {
  all.resize(static_cast<Index>(std::max(time - start_time, 0.0) / length) + 1);
  Window sample = Window::of_sample(settings, time, weight);
  sample.budget_samples = with_costly ? 1 : 0;
  for (std::size_t n = 0; n < levels.size(); ++n) sample.levels.at(n) = weight * levels.at(n);
  all.back().join(sample);
  for (const StatisticKind& kind : kStatisticKinds) {
    if (kind.width(settings) == 0) continue;
    std::vector<double>& slots = weights(kind.statistic());
    slots.resize(ceil_div(count(), windows_in_slot(kind)));
    if (with_costly || !kind.costly) slots.back() += weight;
  }
}

bool Windows::has_every_sample(Statistic statistic, Index place) const {
  return place < std::ssize(weights(statistic)) &&
         weights(statistic)[place] == weights(Statistic::moments)[place];
}

Window Windows::total(Range windows) const {
  Window sum;
  for (Index window = windows.begin; window < std::min(windows.end, count()); ++window)
    sum.join(all[window]);
  return sum;
}

Range Windows::slots_within(Range windows, Index each, Index Window::*counted) const {
  Range slots{windows.begin / each, ceil_div(windows.end, each)};
  if (total({slots.begin * each, windows.begin}).*counted > 0) ++slots.begin;
  if (total({windows.end, slots.end * each}).*counted > 0) --slots.end;
  return slots;
}

// Chance gives a lean of about the root of their count.
bool Windows::are_locked_to_walls(const Case& settings, Range windows, Index every) const {
  if (!walls_swing(settings)) return false;
  constexpr double kLeastLock = 4;
  std::array<Phasor, kStrongHarmonics> lean{};
  double earlier = 0, spacing = 0;
  Index before = total({0, windows.begin}).samples;
  for (Index place = windows.begin; place < windows.end; before += all[place++].samples) {
    const Window& window = all[place];
    const Index skipped = wrap(-before, every);
    if (window.phase_weight > 0 || window.samples <= skipped) continue;
    const auto count = static_cast<double>(ceil_div(window.samples - skipped, every));
    const auto samples = static_cast<double>(window.samples);
    const double gap = window.samples > 1
                           ? (window.last_time - window.first_time) / (samples - 1)
                           : window.weight * static_cast<double>(settings.statistics.every_steps);
    const double first = window.first_time + static_cast<double>(skipped) * gap;
    spacing = gap * static_cast<double>(every);
    for (double order = 1; Phasor & sum : lean) {
      sum += sum_of_phases(settings, order * first, order * spacing, count);
      ++order;
    }
    earlier += count;
  }
  if (earlier == 0) return false;
  const double picked = static_cast<double>(total(windows).samples) / static_cast<double>(every);
  const double limit = std::max(std::min(3 * std::sqrt(picked), 0.9 * picked), kLeastLock) +
                       lean_of_part_period(1 / period_of_cycle(settings).value(), spacing);
  return std::ranges::any_of(lean, [&](Phasor sum) {
    return norm(InPlane{sum.real(), sum.imag()}) > limit;
  });
}

bool Windows::are_locked_to_forcing(const Case& settings, Range windows) const {
  constexpr double kMostLean = 0.5, kFewestPeriods = 2;
  constexpr Index kFewestSamples = 32;
  const Window span = total(windows);
  const auto is_locked = [&](double period, const Window::Harmonics& sums) {
    return span.last_time - span.first_time >= kFewestPeriods * period &&
           std::ranges::any_of(std::span(sums).first(kStrongHarmonics),
                               [&](InPlane sum) { return norm(sum) > kMostLean * span.weight; });
  };
  const auto [first, second] = forcing_periods(settings);
  // A wave on the walls is the same at every phase to a whole plane.
  return span.samples >= kFewestSamples && period_of_cycle(settings) &&
         (is_locked(first, span.harmonics) ||
          (walls_swing(settings) && is_locked(second, span.other_harmonics)));
}

MILLRACE_JSON(Window, first_time, last_time, samples, weight, budget_samples, phase, phase_weight,
              wall_shifts, pulse, pulse_weight, levels, harmonics, other_harmonics,
              harmonics_weight)

void to_json(Json& json, const Turns& value) {
  // A case's tones mostly come first, so the rest need not be stored.
  std::vector<InPlane> lean(value.lean.begin(), value.lean.end());
  while (std::ssize(lean) > kHarmonics && lean.back() == InPlane{}) lean.pop_back();
  json = {{"lean", lean}, {"is_steered", value.is_steered}, {"is_waiting", value.is_waiting}};
}

void from_json(const Json& json, Turns& value) {
  value = {.is_steered = json.at("is_steered"), .is_waiting = json.at("is_waiting")};
  for (std::size_t n = 0; const Json& sums : json.at("lean")) value.lean.at(n++) = sums;
}

void to_json(Json& json, const Windows& value) {
  json = {{"start_time", value.start_time},
          {"length", value.length},
          {"all", value.all},
          {"steps", value.steps},
          {"costly_samples", value.costly_samples},
          {"allows_for_stopping", value.allows_for_stopping},
          {"has_levels", value.has_levels}};
  for (const StatisticKind& kind : kStatisticKinds)
    json["weights"][kind.name] = value.weights(kind.statistic());
}

void from_json(const Json& json, Windows& value) {
  value = {json.at("start_time"), json.at("length"), json.at("all")};
  read_member(json, "allows_for_stopping", value.allows_for_stopping);
  read_member(json, "has_levels", value.has_levels);
  read_member(json, "steps", value.steps);
  read_member(json, "costly_samples", value.costly_samples);
  for (const StatisticKind& kind : kStatisticKinds)
    read_member(json.at("weights"), kind.name, value.weights(kind.statistic()));
  const auto fits = [&](const StatisticKind& kind) {
    return std::ssize(value.weights(kind.statistic())) <=
           ceil_div(value.count(), windows_in_slot(kind));
  };
  const auto is_possible = [](const Window& window) {
    return Range{0, kMostSteps + 1}.contains(window.samples) &&
           Range{0, window.samples + 1}.contains(window.budget_samples);
  };
  if (value.count() > kMostWindows ||
      std::ssize(value.weights(Statistic::moments)) != value.count() ||
      !std::ranges::all_of(kStatisticKinds, fits) || !std::ranges::all_of(value.all, is_possible))
    fail("the stored statistics' windows do not agree with their weights");
}

WindowSums::WindowSums(const StatisticKind& kind, StatisticArray array, const Case& settings)
    : kind_(&kind),
      array_(std::move(array)),
      width_(kind.width(settings)),
      sums_(heights().size() * most_slots(kind) * width_) {}

View WindowSums::view(Index slots) {
  return {sums_.data(), {heights(), {0, slots}, {0, width_}}, most_slots(*kind_) * width_, width_};
}

// A flip from before stays a difference between `bits_` and the values' sum, whatever is added.
template <class Body>
void WindowSums::change(std::span<const double> values, const Body& body) {
  bits_ -= bit_sum(values);
  body();
  bits_ += bit_sum(values);
}

void WindowSums::add(Index j, const Windows& windows, double weight,
                     std::span<const double> values) {
  double* sums = view(most_slots(*kind_)).line(j, slots_in(windows) - 1);
  change(std::span(sums, width_), [&] {
    for (Index i = 0; i < width_; ++i) sums[i] += weight * values[i];
  });
}

void WindowSums::join_pairs() {
  const View sums = view(most_slots(*kind_));
  for (Index j = heights().begin; j < heights().end; ++j)
    change(std::span(sums.line(j, 0), sums.stride_y), [&] {
      for (Index slot = 1; slot < sums.box.z.end; ++slot)
        for (Index i = 0; i < width_; ++i)
          sums(j, slot / 2, i) += std::exchange(sums(j, slot, i), 0);
    });
}

void WindowSums::restore(ArraySource& arrays, const Windows& windows) {
  if (slots_in(windows) > 0) arrays.read(array_.name, view(slots_in(windows)));
  bits_ = bit_sum(sums(windows), heights());
}

// The later slots should be zero, and are counted once they are used.
void WindowSums::verify(const Windows& windows) {
  require_same_sum(bit_sum(sums(windows), heights()), bits_, "the statistics' sums");
}

}  // namespace millrace::inline analysis
