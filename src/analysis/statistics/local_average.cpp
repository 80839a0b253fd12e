// journal/local-averages.md has the measurements behind these rules.
#include "analysis/statistics/local_average.hpp"

#include <fmt/format.h>

#include "analysis/statistics/flow_sums.hpp"
#include "analysis/statistics/phase_fit.hpp"
#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/withheld.hpp"
#include "case/ambient.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline analysis {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();
constexpr Index kValuesAtOnce = Index{2} << 20;
constexpr double kMostError = 0.01;  // of a mean velocity, over the flow's speed

// A level is steady if its variance is under this share of its square.
constexpr double kRoundingOfLevel = 1e-12;

constexpr const char* kBecauseOfRamp =
    "A scalar's variance is withheld, as are its fluxes, since they would count the steady change "
    "of that scalar's mean over the whole box.";

constexpr const char* kBecauseOfMixing =
    "Its stresses are withheld, since they would count the pulsation. An average that keeps x "
    "gives them.";

std::vector<LocalAverage::Named> names_for(const Case& settings) {
  std::vector<LocalAverage::Named> names{
      {"u_mean", {1}}, {"v_mean", {1}}, {"w_mean", {1}}, {"p_mean", {2}}};
  const Index scalars = std::ssize(settings.scalars);
  for (Index n = 0; n < scalars; ++n)
    names.push_back({group_of(settings.scalars[n]) + "mean", {0, 0, 1, n}});
  for (const auto [a, b] : kProductsOfFlow)
    names.push_back({{"uvwp"[a], "uvwp"[b]}, {a == kOfP ? 4 : 2}});
  for (Index n = 0; n < scalars; ++n) {
    const std::string group = group_of(settings.scalars[n]);
    for (const char* flux : {"flux_x", "flux_y", "flux_z"})
      names.push_back({group + flux, {1, 0, 1, n}});
    names.push_back({group + "variance", {0, 0, 2, n}});
  }
  return names;
}

}  // namespace

LocalAverage::LocalAverage(const Case& settings, Index number, const Windows& windows,
                           Convergence whole)
    : settings_(settings),
      shape_(settings, number, windows.has_levels),
      whole_(std::move(whole)),
      quantities_(names_for(settings)),
      slots_(windows.slots_within(whole_.windows, shape_.windows_in_slot, &Window::samples)),
      record_(shape_.record) {
  choose_pieces(windows);
  without_batch_.resize(batches());
  for (Named& quantity : quantities_) quantity.why_no_errors = why_no_errors(whole_);
  if (shape_.mixes_phases(settings) && !follows_pulsation())
    for (Named& product : std::span(quantities_).last(shape_.products))
      product.why_no_values = product.why_no_errors = kBecauseOfMixing;
  Window mean;
  for (std::size_t n = 0; const double gain : estimator_.gains())
    mean.join(estimator_.pulse().pieces()[n++], gain);
  for (Index n = 0; n < std::ssize(settings.scalars); ++n) {
    const Window& span = is_unfitted(n) ? total_ : mean;
    levels_.at(n) = span.levels.at(n) / span.weight;
    if (shape_.has_level.at(n) || !whole_.is_ramped.at(n)) continue;
    const auto products =
        std::span(quantities_).last(shape_.products).subspan(kProductsOfFlow.size());
    for (Named& product : products.subspan(n * kProductsOfScalar, kProductsOfScalar))
      product.why_no_values = product.why_no_errors = kBecauseOfRamp;
  }
}

bool LocalAverage::follows_pulsation() const {
  if (shape_.mixes_phases(settings_)) return shape_.tones > 1;
  const auto& pulsation = drives_of(settings_).pulsation;
  return pulsation && shape_.wanted.phases > 1 && shape_.wanted.period == pulsation->period;
}

bool LocalAverage::is_unfitted(Index scalar) const {
  return std::ranges::count(estimator_.pulse().unfitted_scalars(), scalar) > 0;
}

void LocalAverage::choose_pieces(const Windows& windows) {
  const auto total_of = [&](Range slots) {
    return windows.total(
        {slots.begin * shape_.windows_in_slot, slots.end * shape_.windows_in_slot});
  };
  total_ = total_of(slots_);
  if (total_.samples == 0) return;

  // A slot that is nearly empty, as the last may be, goes with the one before it.
  std::vector<Index> starts;
  for (Index slot = slots_.begin; slot < slots_.end; ++slot)
    if (total_of({slot, slot + 1}).weight > total_.weight / static_cast<double>(2 * slots_.size()))
      starts.push_back(starts.empty() ? slots_.begin : slot);
  starts.push_back(slots_.end);
  std::vector<Window> totals;
  for (std::size_t n = 1; n < starts.size(); ++n)
    totals.push_back(total_of(pieces_.emplace_back(Range{starts[n - 1], starts[n]})));
  estimator_ = whole_.estimator.for_pieces(
      follows_pulsation() ? PulseFit(totals) : PulseFit(settings_, totals),
      total_.weight / whole_.total.weight);
  steadied_ = estimator_.steadied();
}

template <class Fit>
bool LocalAverage::evaluate(const double* record, double* quantities) const {
  const double weight = record[shape_.first_power];
  std::fill_n(quantities, quantities_.size(), kUnknown);
  if (!(weight > 0)) return false;
  using Parts = typename Fit::Parts;
  const Fit basis(shape_, record + shape_.first_power);
  if (!basis.reaches_middle()) return false;
  double* const scalar_means = quantities + kOfP + 1;
  double* const products = scalar_means + settings_.scalars.size();
  std::array<Parts, kMostSignals> fits{};
  for (Index signal = 0; signal < shape_.signals; ++signal) {
    fits[signal] = basis.parts_of(record + signal, shape_.signals);
    const double mean = basis.at_middle(fits[signal]);
    if (signal <= kOfP) quantities[signal] = mean;
    if (const Index n = signal - kSignalsOfFlow; n >= 0)
      scalar_means[n] = mean + origin_of(settings_.scalars[n]);
  }

  for (Index product = 0; product < shape_.products; ++product) {
    const auto [a, b] = LocalShape::factors_of(product);
    double rest = record[shape_.first_product + product] / weight - Fit::product(fits[a], fits[b]);
    if (a == b && a < kOfP) rest -= Fit::product(fits[kRiseOfU + a], fits[kRiseOfU + a]);
    // Rounding and interpolation can leave a steady flow's variance just below zero.
    products[product] = a == b ? std::max(rest, 0.0) : rest;
  }

  // A settled plume follows all of its level's change, and air that the scalar has not reached
  // follows none. The share that a place follows is fitted, and only that is taken out.
  shape_.for_each_level(record, [&](Index n, const double* sums) {
    const Parts level = basis.parts_of(sums + kLevelAlone, 1);
    const auto covariance = [&](Index sum, const Parts& other) {
      return sums[sum] / weight - Fit::product(level, other);
    };
    const double spread = covariance(kLevelSquared, level);
    if (!(spread > kRoundingOfLevel * Fit::product(level, level))) return;
    const double shared = covariance(kLevelTimesScalar, fits[kSignalsOfFlow + n]);
    const double share = std::clamp(shared / spread, 0.0, 1.0);
    scalar_means[n] -= share * (basis.at_middle(level) - levels_.at(n));
    double* const fluxes = products + kProductsOfFlow.size() + n * kProductsOfScalar;
    for (const Index axis : {kOfU, kOfV, kOfW})
      fluxes[axis] -= share * covariance(axis, fits[axis]);
    double& variance = fluxes[kProductsOfScalar - 1];
    variance = std::max(variance - share * (2 * shared - share * spread), 0.0);
  });
  return true;
}

bool LocalAverage::evaluate(const double* place, std::span<const double> gains,
                            std::vector<double>& into) {
  const Index phases = shape_.wanted.phases, count = std::ssize(quantities_);
  into.assign(phases_shown_ * count, 0);
  bool is_known = true;
  for (Index phase = 0; phase < phases; ++phase) {
    std::ranges::fill(record_, 0);
    for (std::size_t piece = 0; piece < pieces_.size(); ++piece)
      for (Index slot = pieces_[piece].begin; slot < pieces_[piece].end; ++slot) {
        const double* const own = place + (slot * phases + phase) * shape_.record;
        for (Index n = 0; n < shape_.record; ++n) record_[n] += gains[piece] * own[n];
      }
    double* const found = &into[phase * count];
    is_known &= shape_.tones == 1 ? evaluate<PhaseFit<kTermsOfParabola>>(record_.data(), found)
                                  : evaluate<PhaseFit<kTonesOfPulsation * kTermsOfParabola>>(
                                        record_.data(), found);
    for (Index n = 0; n < count && phases > 1; ++n)
      into[phases * count + n] += into[phase * count + n] / static_cast<double>(phases);
  }
  return is_known;
}

void LocalAverage::complete(const double* place, const Box& places, Index number) {
  const Index row = number / places.x.size(), j = places.y.begin + row / places.z.size();
  if (is_artificial(settings_, places.z.begin + row % places.z.size(),
                    places.x.begin + number % places.x.size())) {
    values_.assign(phases_shown_ * quantities_.size(), kUnknown);
    errors_ = values_;
    std::ranges::fill(without_batch_, values_);
    return;
  }
  covers_phases_ &= evaluate(place, estimator_.gains(), values_);
  if (!estimator_.pulse().unfitted_scalars().empty()) {
    evaluate(place, std::vector<double>(pieces_.size(), 1), plain_);
    for (std::size_t n = 0; n < values_.size(); ++n)
      if (const Dimension& own = quantities_[n % quantities_.size()].dimension;
          own.scalar != 0 && is_unfitted(own.which_scalar))
        values_[n] = plain_[n];
  }
  for (Index batch = 0; batch < batches(); ++batch)
    evaluate(place, estimator_.gains_without(batch), without_batch_[batch]);
  errors_.resize(values_.size());
  for (std::size_t n = 0; n < errors_.size(); ++n)
    errors_[n] = steadied_.error_of([&](Index batch) { return without_batch_[batch][n]; });
  for (std::size_t first = 0; first < errors_.size(); first += quantities_.size()) {
    const double* const means = &values_[first];
    double* const errors = &errors_[first];
    const auto raise = [&](Index n, double floor) { errors[n] = std::max(errors[n], floor); };
    const auto [faster, veered] =
        whole_.wandering.shifts_of_velocity(settings_.grid.y(j), {means[kOfU], means[kOfW]});
    raise(kOfU, norm(InPlane{faster[0], veered[0]}));
    raise(kOfW, norm(InPlane{faster[1], veered[1]}));
    const Index scalars = std::ssize(settings_.scalars);
    for (Index n = 0, own = kOfP + 1; n < scalars; ++n, ++own) {
      raise(own, whole_.wandering.shift_of_scalar(n, means[own] - origin_of(settings_.scalars[n])));
      const Index variance = std::ssize(quantities_) - 1 - (scalars - 1 - n) * kProductsOfScalar;
      raise(variance, whole_.wandering.growth_of_variance(n) * means[variance]);
    }
    for (const double error : std::span(errors, kComponents)) {
      largest_error_ = std::max(largest_error_, error);
      covers_phases_ &= batches() == 0 || !std::isnan(error);
    }
  }
}

void LocalAverage::give(Index number, LocalPart& part) const {
  const Index count = std::ssize(quantities_);
  for (Index n = 0; n < phases_shown_ * count; ++n) {
    const Named& named = quantities_[n % count];
    LocalPart::Numbers& numbers = part.quantities[n % count];
    const Index place = n / count * part.places.size() + number;
    numbers.values[place] = named.why_no_values.empty() ? values_[n] : kUnknown;
    const double own = estimator_.error_of([&](Index batch) { return without_batch_[batch][n]; });
    numbers.errors[place] = named.why_no_errors.empty() ? std::max(errors_[n], own) : kUnknown;
  }
}

void LocalAverage::read(ArraySource& arrays, const std::function<void(const LocalPart&)>& take) {
  const Box& all = shape_.places;
  const Index columns = ceil_div(kValuesAtOnce, shape_.width);
  const Index rows = ceil_div(columns, all.x.size()), heights = ceil_div(rows, all.z.size());
  LocalPart part{.quantities = std::vector<LocalPart::Numbers>(quantities_.size())};
  for (Index j = all.y.begin; j < all.y.end; j += heights)
    for (Index k = 0; k < all.z.end; k += rows)
      for (Index i = 0; i < all.x.end; i += columns) {
        part.places = all.intersect({{j, j + heights}, {k, k + rows}, {i, i + columns}});
        const Index places = part.places.size();
        sums_.resize(places * shape_.width);
        if (total_.samples > 0)
          arrays.read(shape_.array, View::packed(sums_.data(), shape_.in_array(part.places)));
        for (auto& [values, errors] : part.quantities) {
          values.resize(phases_shown_ * places);
          errors.resize(phases_shown_ * places);
        }
        for (Index place = 0; place < places; ++place) {
          complete(&sums_[place * shape_.width], part.places, place);
          give(place, part);
        }
        take(part);
      }
}

void LocalAverage::survey(const Box& places, const double* sums,
                          const std::function<void(std::span<double>)>& take_maxima) {
  for (Index place = 0; place < places.size(); ++place)
    complete(sums + place * shape_.width, places, place);
  std::array worst{largest_error_, covers_phases_ ? 0.0 : 1.0};
  take_maxima(worst);
  largest_error_ = worst[0];
  covers_phases_ = worst[1] == 0;
}

double LocalAverage::relative_error() const {
  const double speed = usual_speed(whole_.held);
  return largest_error_ > 0 ? largest_error_ / (speed > 0 ? speed : usual_speed(settings_)) : 0;
}

double LocalAverage::largest_error() const {
  return batches() > 0 && why_no_errors(whole_).empty() ? relative_error() : kUnknown;
}

Shortfall LocalAverage::shortfall() const {
  if (whole_.total.samples == 0) return {"there are no samples yet"};
  if (total_.samples == 0)
    return {fmt::format("the sums are kept for {} windows at a time, and the span holds fewer",
                        shape_.windows_in_slot)};
  if (!covers_phases_)
    return {
        "the samples do not cover every phase; run for longer, sample more often, or shorten the "
        "step"};
  if (const std::string& fault = estimator_.pulse().fault(); !fault.empty()) return {fault};
  if (batches() == 0) return {"the span is too short for error bars"};
  if (!whole_.converged) return {"the statistics of the whole planes have not converged"};
  const double excess = relative_error() / kMostError;
  // Nothing holds free rolls in place, so their errors say nothing, and are withheld.
  if (excess <= 1 || whole_.has_free_rolls) return {};
  return {fmt::format("the largest error of a mean velocity is {:.2g}% of the flow's speed, which "
                      "is above {:g}%",
                      100 * relative_error(), 100 * kMostError),
          (excess * excess - 1) * (total_.last_time - total_.first_time)};
}

std::string LocalAverage::verdict() const {
  const Shortfall lack = shortfall();
  std::string text = lack.fault.empty() ? "Converged." : text_of(lack);
  const AverageSettings& wanted = shape_.wanted;
  if (const auto wave = sine_on_walls(settings_)) {
    constexpr double kUnmoved = 1e-6;
    const bool stands = wanted.keeps_x && total_.last_time < kUnmoved * wave->period;
    if (!stands && (wanted.phases == 1 || wanted.period != wave->period))
      text +=
          fmt::format(" Its stresses include the walls' {}, since it is not by the phases of that.",
                      settings_.walls.oscillation ? "oscillation" : "transpiration");
  }
  if (shape_.mixes_phases(settings_) && !follows_pulsation())
    text.append(" ").append(kBecauseOfMixing);
  else if (drives_of(settings_).pulsation && !follows_pulsation())
    text += " Its stresses include the pulsation, since it is not by the phases of that.";
  if (std::ranges::count(quantities_, kBecauseOfRamp, &Named::why_no_values) > 0)
    text.append(" ").append(kBecauseOfRamp);
  if (const std::string_view why = why_no_errors(whole_); batches() > 0 && !why.empty())
    text.append(" ").append(why);
  return text;
}

}  // namespace millrace::inline analysis
