// Time averages are kept in a bounded number of equal windows, which can be dropped and recombined.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "analysis/statistics/kinds.hpp"
#include "analysis/statistics/turns.hpp"
#include "base/bit_sum.hpp"
#include "base/buffer.hpp"
#include "case/case.hpp"
#include "grid/view.hpp"

namespace millrace::inline analysis {

// When the run outgrows them, neighbours are joined in pairs.
inline constexpr Index kMostWindows = 64;

// A statistic's sums are kept in slots, each of which holds this many windows.
constexpr Index windows_in_slot(const StatisticKind& kind) { return kind.bulky ? 4 : 1; }
constexpr Index most_slots(const StatisticKind& kind) {
  return kMostWindows / windows_in_slot(kind);
}

// Each scalar's mean over the volume, about its origin_of. A local average may be about that.
using ScalarLevels = std::array<double, kMostScalars>;

// A sample weighs the mean of the steps on either side of it, as in the trapezoidal rule, so that
// an adaptive step favours no state.
struct Window {
  double first_time = 0;
  double last_time = 0;
  Index samples = 0;
  double weight = 0;
  Index budget_samples = 0;
  // If the case has a cycle: the weighted sums of its Phasor's two parts, and the weight of the
  // samples in those. Releases before this was kept left samples without it.
  std::array<double, 2> phase{};
  double phase_weight = 0;
  std::array<InPlane, 2> wall_shifts{};  // the weighted sums of wall_shift_at, for each wall
  // As `phase` and its weight, but of the pulsation, which is not the cycle if the walls swing.
  InPlane pulse{};
  double pulse_weight = 0;
  // The weighted sums of each scalar's *level*, if Windows::has_levels.
  ScalarLevels levels{};
  // As `phase` and its weight, for the harmonics of the cycle, or else of a wave on the walls.
  // `other_harmonics` are those of the second of its forcing_periods.
  using Harmonics = std::array<InPlane, kHarmonics>;
  Harmonics harmonics{}, other_harmonics{};
  double harmonics_weight = 0;

  static Window of_sample(const Case& settings, double time, double weight);
  // Its weight and its weighted sums count `gain` times.
  void join(const Window& later, double gain = 1);
  // Nothing unless every sample is in it.
  std::optional<Phasor> mean_phase() const;
  // For samples whose phases were not kept, it takes them to be evenly spread in time.
  InPlane mean_pulse(const Case& settings) const;
  InPlane even_phase(double period) const;  // likewise, for any period
  std::array<InPlane, 2> mean_wall_shifts() const;
};

inline double middle_time(const Window& window) {
  return (window.first_time + window.last_time) / 2;
}

struct Windows {
  double start_time = 0;
  double length = 0;
  std::vector<Window> all;  // up to the latest sample's; some may have no sample
  // What each statistic's sums weigh, up to the latest sample's slot. They are stored by name.
  ByStatistic<std::vector<double>> weights;
  Turns steps, costly_samples;
  // False in a job that an earlier release began, which keeps the rule that it may have ended by.
  bool allows_for_stopping = false;
  // False in a job that 0.4.0 began, whose local averages go on without them.
  bool has_levels = false;

  static Windows for_case(const Case& settings);
  // After this, nothing below allocates.
  void reserve();

  // Of all the members, as checksum_of takes it.
  std::uint64_t checksum() const;

  Index count() const { return std::ssize(all); }
  bool can_hold(double time) const { return (time - start_time) / length < kMostWindows; }
  void join_pairs();
  // Each must be asked once about every step from `start_time` on, or about every sample.
  bool samples_step(const Case& settings, Step step, double time, double weight);
  bool makes_costly(const Case& settings, double time, double weight);
  // Counts a sample, whose window is then the last.
  void add(const Case& settings, double time, double weight, bool with_costly,
           const ScalarLevels& levels = {});
  Window total(Range windows = {0, kMostWindows}) const;
  // Of the slots that hold `each` windows, those with none of the `counted` samples outside
  // `windows`. There may be none.
  Range slots_within(Range windows, Index each, Index Window::*counted) const;
  // False for a window in which an earlier release took samples without that statistic.
  // One that has them all has those of all later windows too.
  bool has_every_sample(Statistic statistic, Index place) const;

  // Whether samples that an earlier release spaced evenly fell at the same few phases of walls that
  // swing, and spoil these windows' average. `every` is 1 for all of them, or costly_period().
  bool are_locked_to_walls(const Case& settings, Range windows, Index every) const;
  // Likewise for a pulsation or a swing, by the phases that the windows have kept. Release 0.5.0
  // steered by only one of two periods, and nothing can steer a step that spans a whole one.
  bool are_locked_to_forcing(const Case& settings, Range windows) const;
};

MILLRACE_HAS_JSON(Windows);

// The weighted sums of one statistic, for each slot and each of some heights.
class WindowSums {
 public:
  WindowSums(const StatisticKind& kind, StatisticArray array, const Case& settings);

  const StatisticKind& kind() const { return *kind_; }
  Range heights() const { return array_.heights; }

  // To the slot of the latest sample.
  void add(Index j, const Windows& windows, double weight, std::span<const double> values);
  void join_pairs();

  void restore(ArraySource& arrays, const Windows& windows);
  ConstView sums(const Windows& windows) { return view(slots_in(windows)); }
  NamedArray array(const Windows& windows) { return {array_.name, sums(windows)}; }
  // Throws WrongBits if anything but the methods above has ever changed a sum.
  void verify(const Windows& windows);

 private:
  Index slots_in(const Windows& windows) const {
    return std::ssize(windows.weights(kind_->statistic()));
  }
  View view(Index slots);
  // Calls `body`, which changes these values and no others.
  template <class Body>
  void change(std::span<const double> values, const Body& body);

  const StatisticKind* kind_;
  StatisticArray array_;
  Index width_;
  Buffer sums_;
  BitSum<double> bits_ = 0;  // what all of `sums_` should add up to
};

}  // namespace millrace::inline analysis
