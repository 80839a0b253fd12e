#include "analysis/statistics/statistics.hpp"

#include <cmath>
#include <limits>

#include "analysis/statistics/bulky_quantities.hpp"
#include "analysis/statistics/ground_quantities.hpp"
#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/wall_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "analysis/statistics/withheld.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline analysis {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();

Index rows_of(const StatisticKind& kind, const Case& settings) {
  Index rows = 0;
  for (const StatisticArray& array : arrays_of(kind, settings)) rows += array.heights.size();
  return rows;
}

struct CountedSlot {
  Index slot;  // one of the sums' z
  double gain = 1;
};

// Adds the mean rows of some slots to `means`.
void append_means(const ConstView& sums, std::span<const CountedSlot> slots,
                  const std::vector<double>& weights, std::vector<double>& means) {
  double weight = 0;
  for (const auto [slot, gain] : slots) weight += gain * weights[slot];
  if (weight == 0) return;
  for (Index row = sums.box.y.begin; row < sums.box.y.end; ++row) {
    means.resize(means.size() + sums.box.x.size());
    const std::span<double> mean = std::span(means).last(sums.box.x.size());
    for (const auto [slot, gain] : slots)
      for (std::size_t i = 0; i < mean.size(); ++i)
        mean[i] += gain * sums.line(row, slot)[i] / weight;
  }
}

// For samples from before that statistic was kept. Those with budgets have its variances.
std::vector<double> plane_moments_from(std::span<const double> budgets, Index ny) {
  constexpr Powers<> kNone{kUnknown, kUnknown, kUnknown, kUnknown};
  std::vector<PlaneMomentSample> rows(ny, {kNone, kNone});
  for (Index j = 0; const BudgetSample& at : records_in<BudgetSample>(budgets)) {
    rows[j].u.second = at.plane.u.square;
    rows[j++].w.second = at.plane.w.square;
  }
  const std::span<double> values = values_of(std::span(rows));
  return {values.begin(), values.end()};
}

double bulk_velocity_of(const std::vector<Quantity>& quantities, const Grid& grid) {
  double flow = 0;
  for (Index j = 0; const double u : find_quantity(quantities, "u_mean")->values)
    flow += u * grid.dy(j++);
  return flow / height_of(grid);
}

Regime regime_of(const Case& settings, const Convergence& span) {
  Regime regime{.is_sheared = span.is_sheared,
                .fluid_shares = fluid_shares_of(settings),
                .old_drags = OldDrags(settings)};
  for (std::size_t n = 0; const ScalarSettings& scalar : span.held.scalars)
    regime.has_source.at(n++) = scalar.source != 0 ||
                                terms::mapped_sources(span.held, scalar).greatest > 0 ||
                                value_drawn_to(span.held, scalar);
  return regime;
}

}  // namespace

Statistics::Statistics(const Case& whole_case, Windows windows, ArraySource& arrays,
                       const TimeSpan& span, Spoilt spoilt)
    : whole_(whole_case),
      spoilt_(spoilt),
      stored_(std::move(windows)),
      swing_(settings_),
      bulk_velocity_error_(kUnknown) {
  const auto sums_of = [&](Statistic statistic) {
    sums_(statistic) = read(kind_of(statistic), {0, stored_.count()}, arrays);
    return sums_(statistic).view();
  };
  convergence_ = judge(
      whole_case, stored_, sums_of, [](std::span<double>) {}, span);
  regime_ = regime_of(settings_, convergence_);
  symmetry_ = symmetry_of(settings_, total().first_time, total().last_time);
  if (stored_.are_locked_to_walls(settings_, convergence_.windows, costly_period(settings_)))
    forget_evenly_spaced_costly_samples();
  for (const StatisticKind& kind : kStatisticKinds)
    if (!kind.bulky && sums_(kind.statistic()).sums.empty())
      sums_(kind.statistic()) = read(kind, convergence_.windows, arrays);
  for (Index place = convergence_.windows.begin; place < convergence_.windows.end; ++place)
    if (stored_.all[place].samples > 0) {
      places_.push_back(place);
      windows_.push_back(stored_.all[place]);
    }

  Averages whole = average(convergence_.estimator.gains());
  regime_.flows_past_walls =
      flows_past_walls(whole, with_walls_shifted(settings_, whole.wall_shifts));
  whole.regime = regime_;
  quantities_ = quantities_of(whole, with_wind_of(total(), settings_));
  for (Quantity& quantity : quantities_) {
    quantity.errors.assign(quantity.values.size(), kUnknown);
    if (places_.empty()) quantity.values = quantity.errors;
  }
  if (convergence_.batches() > 0) {
    estimate_errors();
    raise_errors_to_floors();
  }
  give_plain_means_to_unfitted_scalars();
  withhold_spoilt(quantities_);
  if (!why_no_errors(convergence_).empty()) bulk_velocity_error_ = kUnknown;
}

void Statistics::give_plain_means_to_unfitted_scalars() {
  for (const Index n : convergence_.estimator.pulse().unfitted_scalars()) {
    const std::vector<Quantity> plain =
        quantities_of(average(Range{0, std::ssize(windows_)}), with_wind_of(total(), settings_));
    for (Quantity& quantity : quantities_)
      if (const Quantity* own = find_quantity(plain, quantity.name);
          own != nullptr && quantity.name.find(group_of(settings_.scalars[n])) != std::string::npos)
        quantity.values = own->values;
  }
}

void Statistics::withhold_spoilt(std::span<Quantity> quantities) const {
  if (spoilt_ == Spoilt::kept) return;
  for (Quantity& quantity : quantities) {
    withhold(quantity, settings_, convergence_, regime_);
    withhold_stand_in(quantity, whole_);
  }
}

// The bulk's speed comes first.
std::vector<std::vector<Quantity>> Statistics::wandered() const {
  const Wandering& wandering = convergence_.wandering;
  const Averages mean = average(convergence_.estimator.gains());
  const Index scalars = std::ssize(settings_.scalars);
  std::vector<Averages> ways(2 + scalars, mean);
  const auto replace = [](std::vector<double>& rows, Index place, auto record) {
    std::ranges::copy(values_of_one(record), rows.begin() + place * kValuesIn<decltype(record)>);
  };
  for (Index j = 0; j < settings_.grid.ny(); ++j) {
    const auto shifts = wandering.shifts_of_velocity(settings_.grid.y(j), mean.steady_velocity(j));
    for (const std::size_t way : {0, 1}) {
      MomentSample at = records_in<MomentSample>(mean(Statistic::moments))[j];
      at.u = shifted(at.u, shifts.at(way)[0]);
      at.w = shifted(at.w, shifts.at(way)[1]);
      replace(ways[way](Statistic::moments), j, at);
    }
    for (Index n = 0; n < scalars; ++n) {
      auto at = records_in<ScalarMomentSums<>>(mean(Statistic::scalar_moments))[j * scalars + n];
      at.s.first += wandering.shift_of_scalar(n, at.s.first);
      replace(ways[2 + n](Statistic::scalar_moments), j * scalars + n, at);
    }
  }
  std::vector<std::vector<Quantity>> found(ways.size());
  const Case averaged = with_wind_of(total(), settings_);
  std::ranges::transform(ways, found.begin(),
                         [&](const Averages& way) { return quantities_of(way, averaged); });
  for (Index n = 0; n < scalars; ++n)
    for (Quantity& quantity : found[2 + n])
      if (quantity.dimension.scalar == 2 && quantity.dimension.which_scalar == n)
        for (double& value : quantity.values) value *= 1 + wandering.growth_of_variance(n);
  return found;
}

void Statistics::raise_errors_to_floors() {
  const std::vector<std::vector<Quantity>> ways = wandered();
  const auto raise = [&](double& error, const auto& change_in) {
    double squares = 0;
    for (std::size_t way = 0; way < ways.size(); ++way) squares += std::pow(change_in(way), 2);
    error = std::max(error, std::sqrt(squares));
  };
  raise(bulk_velocity_error_, [&](std::size_t way) {
    return bulk_velocity_of(ways[way], settings_.grid) - bulk_velocity();
  });
  std::vector<double> frictions(ways.size(), friction_velocity());
  frictions.front() *= 1 + convergence_.wandering.speed_error();
  for (std::size_t n = 0; n < quantities_.size(); ++n) {
    Quantity& quantity = quantities_[n];
    if (quantity.abscissae.size() > 1) continue;  // the sums of spectra were not shifted
    // `units` are each way's, over that of the values.
    const auto raise_all = [&](std::vector<double>& errors, const auto& units, double unit) {
      for (std::size_t i = 0; i < errors.size(); ++i)
        raise(errors[i], [&](std::size_t way) {
          const double change = ways[way][n].values[i] / units[way] - quantity.values[i];
          return (quantity.is_angle ? within_half_turn(change) : change) / unit;
        });
    };
    std::vector<double> units(ways.size(), 1);
    raise_all(quantity.errors, units, 1);
    if (quantity.errors_in_wall_units.empty()) continue;
    const double unit = wall_unit(quantity.dimension, quantities_, friction_velocity());
    for (std::size_t way = 0; way < ways.size(); ++way)
      units[way] = wall_unit(quantity.dimension, ways[way], frictions[way]) / unit;
    raise_all(quantity.errors_in_wall_units, units, unit);
  }
}

void Statistics::forget_evenly_spaced_costly_samples() {
  for (Index place = 0; place < stored_.count(); ++place) {
    Window& window = stored_.all[place];
    if (window.samples == 0 || window.mean_phase()) continue;
    window.budget_samples = 0;
    for (const StatisticKind& kind : kStatisticKinds)
      if (std::vector<double>& weights = stored_.weights(kind.statistic());
          kind.costly && place / windows_in_slot(kind) < std::ssize(weights))
        weights[place / windows_in_slot(kind)] = 0;
  }
  convergence_.total = stored_.total(convergence_.windows);
}

// One read for all of an array's slots, since a read may be a request to another machine.
Statistics::Stored Statistics::read(const StatisticKind& kind, Range slots,
                                    ArraySource& arrays) const {
  Stored stored{{{0, rows_of(kind, settings_)},
                 slots.intersect({0, std::ssize(stored_.weights(kind.statistic()))}),
                 {0, kind.width(settings_)}}};
  stored.sums.resize(stored.box.size());
  if (stored.box.empty()) return stored;
  double* next = stored.sums.data();
  for (const auto& [name, heights] : arrays_of(kind, settings_)) {
    const Box box{heights, stored.box.z, stored.box.x};
    arrays.read(name, View::packed(next, box));
    next += box.size();
  }
  return stored;
}

Averages Statistics::average(Range windows) const {
  std::vector<double> gains(windows_.size());
  std::fill_n(gains.begin() + windows.begin, windows.size(), 1.0);
  return average(gains);
}

Averages Statistics::average(std::span<const double> gains) const {
  Averages averages{{}, symmetry_};
  for (const StatisticKind& kind : kStatisticKinds) {
    if (kind.bulky) continue;
    const Stored& stored = sums_(kind.statistic());
    std::vector<double>& means = averages(kind.statistic());
    std::vector<CountedSlot> slots;
    for (std::size_t window = 0; window < gains.size(); ++window)
      if (gains[window] != 0 && stored.box.z.contains(places_[window]) &&
          stored_.weights(kind.statistic())[places_[window]] > 0)
        slots.push_back({places_[window], gains[window]});
    append_means(stored.view(), slots, stored_.weights(kind.statistic()), means);
    if (!kind.costly) means.resize(stored.box.y.size() * stored.box.x.size());
  }
  const auto first = std::ranges::find_if(gains, [](double gain) { return gain != 0; });
  if (has_unsteady_mean(settings_) && first != gains.end() &&
      !stored_.has_every_sample(Statistic::plane_moments, places_[first - gains.begin()]))
    averages(Statistic::plane_moments) =
        plane_moments_from(averages(Statistic::budgets), settings_.grid.ny());
  Window joined;
  for (std::size_t window = 0; window < gains.size(); ++window)
    if (gains[window] != 0) joined.join(windows_[window], gains[window]);
  add_swing(joined.mean_phase(), averages);
  averages.wall_shifts = joined.mean_wall_shifts();
  averages.walls_change = walls_change_within(settings_, joined.first_time, joined.last_time);
  averages.regime = regime_;
  return averages;
}

void Statistics::add_swing(std::optional<Phasor> known, Averages& averages) const {
  Phasor lost;
  for (Index j = 0; const MomentSample& at : records_in<MomentSample>(averages(Statistic::moments)))
    lost += swing_.part_of_lost_phase(j++, at.w.first);
  const Phasor phase = known.value_or(lost);
  averages.swing_on_walls = swing_.on_walls(phase);
  for (Index j = 0; j < settings_.grid.ny(); ++j)
    averages.swing.push_back(swing_.at_height(j, phase));
}

void Statistics::estimate_errors() {
  const Estimator& estimator = convergence_.estimator;
  const Index batches = estimator.batches();
  const Case averaged = with_wind_of(total(), settings_);
  std::vector<std::vector<Quantity>> partial(batches);
  for (Index batch = 0; batch < batches; ++batch)
    partial[batch] = quantities_of(average(estimator.gains_without(batch)), averaged);

  // A statistic that began after the others, or is rare, may lack samples in some batches.
  std::vector<std::vector<Quantity>> alone(batches);
  for (Index batch = 0; batch < batches; ++batch)
    alone[batch] = quantities_of(average(estimator.pieces_in(batch)), averaged);

  bulk_velocity_error_ = estimator.error_of(
      [&](Index batch) { return bulk_velocity_of(partial[batch], settings_.grid); });
  for (Quantity& quantity : quantities_) {
    std::vector<const Quantity*> found;
    for (Index batch = 0; batch < batches; ++batch)
      if (find_quantity(alone[batch], quantity.name) != nullptr)
        found.push_back(find_quantity(partial[batch], quantity.name));
    if (std::ssize(found) < batches) continue;
    const auto errors_in = [&](const std::vector<double>& units) {
      std::vector<double> errors(quantity.values.size());
      for (std::size_t i = 0; i < errors.size(); ++i)
        errors[i] = estimator.error_of([&](Index batch) {
          const double estimate = found[batch]->values[i] / units[batch];
          return quantity.is_angle ? within_half_turn(estimate - quantity.values[i]) : estimate;
        });
      return errors;
    };
    std::vector<double> units(batches, 1);
    quantity.errors = errors_in(units);
    if (!has_wall_units()) continue;
    for (Index batch = 0; batch < batches; ++batch)
      units[batch] =
          wall_unit(quantity.dimension, partial[batch], convergence_.friction_without_batch[batch]);
    quantity.errors_in_wall_units = errors_in(units);
  }
}

void Statistics::add_bulky(ArraySource& arrays) {
  // Slots are read a few heights at a time, as all of them may take gigabytes.
  constexpr Index kValuesAtOnce = Index{4} << 20;
  if (total().budget_samples == 0) return;
  Averages averages{{}, symmetry_};
  std::vector<double> buffer;
  for (const StatisticKind& kind : kStatisticKinds) {
    if (!kind.bulky) continue;
    const std::vector<double>& weights = stored_.weights(kind.statistic());
    const Range range =
        stored_.slots_within(convergence_.windows, windows_in_slot(kind), &Window::budget_samples)
            .intersect({0, std::ssize(weights)});
    std::vector<CountedSlot> slots;
    for (Index slot = range.begin; slot < range.end; ++slot)
      if (weights[slot] > 0) slots.push_back({slot});
    if (slots.empty()) continue;
    if (kind.statistic() == Statistic::spectrograms)
      bulky_total_ = stored_.total(
          convergence_.windows.intersect({slots.front().slot * windows_in_slot(kind),
                                          (slots.back().slot + 1) * windows_in_slot(kind)}));

    const Index width = kind.width(settings_);
    const Index at_once = ceil_div(kValuesAtOnce, range.size() * width);
    for (const auto& [name, heights] : arrays_of(kind, settings_))
      for (Index j = heights.begin; j < heights.end; j += at_once) {
        const Box box{heights.intersect({j, j + at_once}), range, {0, width}};
        buffer.resize(box.size());
        arrays.read(name, View::packed(buffer.data(), box));
        append_means(ConstView::packed(buffer.data(), box), slots, weights,
                     averages(kind.statistic()));
      }
  }
  std::vector<Quantity> bulky = bulky_quantities_of(averages, settings_);
  blank_ratios_in_ground(settings_, bulky);
  withhold_spoilt(bulky);
  std::ranges::move(bulky, std::back_inserter(quantities_));
}

std::vector<Quantity> Statistics::quantities_of_window(Index window) const {
  std::vector<Quantity> quantities =
      quantities_of(average(Range{window, window + 1}), with_wind_of(windows_[window], settings_));
  withhold_spoilt(quantities);
  return quantities;
}

double Statistics::friction_velocity() const {
  return total().samples > 0 ? convergence_.friction_velocity : kUnknown;
}
double Statistics::bulk_velocity() const { return bulk_velocity_of(quantities_, settings_.grid); }
double Statistics::re_tau() const { return total().samples > 0 ? convergence_.re_tau : kUnknown; }
double Statistics::re_tau_error() const { return convergence_.re_tau_error.value_or(kUnknown); }

bool Statistics::has_wall_units() const { return re_tau() > 0 && regime_.is_sheared; }

double Statistics::wall_unit(Dimension dimension, const std::vector<Quantity>& quantities,
                             double friction) const {
  const auto power = [](double base, int exponent) {
    double product = 1;
    for (int n = 0; n < std::abs(exponent); ++n) product *= base;
    return exponent < 0 ? 1 / product : product;
  };
  // From the lower wall's flux, or from the upper's if the lower is sealed.
  const auto friction_scalar = [&](Index number) {
    const std::vector<double>& flux =
        find_quantity(quantities, group_of(settings_.scalars[number]) + "wall_flux")->values;
    const double size = symmetry_.folds_scalar(number) ? (std::abs(flux[0]) + std::abs(flux[1])) / 2
                                                       : std::abs(flux[0] != 0 ? flux[0] : flux[1]);
    return size > 0 ? size / friction : kUnknown;
  };
  const double of_scalar = dimension.scalar != 0 ? friction_scalar(dimension.which_scalar) : 1;
  return power(friction, dimension.velocity) *
         power(friction / settings_.flow.viscosity, -dimension.length) *
         power(of_scalar, dimension.scalar);
}

Quantity Statistics::in_wall_units(Quantity quantity) const {
  const double unit = wall_unit(quantity.dimension, quantities_, friction_velocity());
  for (double& value : quantity.values) value /= unit;
  if (!quantity.errors_in_wall_units.empty()) quantity.errors = quantity.errors_in_wall_units;
  return quantity;
}

Coordinate Statistics::in_wall_units(Coordinate coordinate) const {
  const double origin = coordinate.is_height ? level_of_ground(settings_) : 0;
  for (double& value : coordinate.values)
    value = (value - origin) / wall_unit(coordinate.dimension, quantities_, friction_velocity());
  if (coordinate.dimension.length != 0 || coordinate.dimension.velocity != 0)
    coordinate.name += "_plus";
  return coordinate;
}

}  // namespace millrace::inline analysis
