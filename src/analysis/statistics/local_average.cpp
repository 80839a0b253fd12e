// journal/local-averages.md has the measurements behind these rules.
#include "analysis/statistics/local_average.hpp"

#include <fmt/format.h>

#include <numeric>

#include "analysis/statistics/flow_sums.hpp"
#include "analysis/statistics/scalar_quantities.hpp"

namespace millrace::inline analysis {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();
constexpr Index kValuesAtOnce = Index{2} << 20;
constexpr Index kFewestLocalBatches = 4;
constexpr double kMostError = 0.01;  // of a mean velocity, over the flow's speed

// A term of the fit is left out if the offsets hardly differ, or if it would raise the variance of
// the mean's noise by more than this factor.
constexpr double kLeastSpread = 1e-6;
constexpr double kMostLeverage = 25;
// The samples count as being at the middle of their phase if their mean offset is under this.
constexpr double kNegligibleOffset = 0.01;

// Coefficients of the powers of the offset.
using Parabola = std::array<double, kTermsOfParabola>;

// Polynomials that are orthonormal over a record's samples.
struct Basis {
  // `powers` are the samples' weighted sums of the powers of their offsets.
  Basis(const double* powers, Index wanted) {
    const auto inner = [&](const Parabola& a, const Parabola& b) {
      double sum = 0;
      for (Index m = 0; m < wanted; ++m)
        for (Index n = 0; n < wanted; ++n) sum += a[m] * b[n] * powers[m + n];
      return sum / powers[0];
    };
    for (; size < wanted; ++size) {
      Parabola next{};
      next[size] = 1;
      for (const Parabola& earlier : std::span(terms).first(size)) {
        const double share = inner(next, earlier);
        for (Index n = 0; n < size; ++n) next[n] -= share * earlier[n];
      }
      const double square = inner(next, next);
      if (square < kLeastSpread || next[0] * next[0] > kMostLeverage * square) {
        reaches_middle = size > 1 || std::abs(next[0]) < kNegligibleOffset;
        return;
      }
      for (Index n = 0; n <= size; ++n) terms[size][n] = next[n] / std::sqrt(square);
    }
  }

  std::array<Parabola, kTermsOfParabola> terms{Parabola{1}};
  Index size = 1;
  bool reaches_middle = true;
};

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
      shape_(settings, number),
      whole_(std::move(whole)),
      quantities_(names_for(settings)),
      slots_(windows.slots_within(whole_.windows, shape_.windows_in_slot, &Window::samples)),
      record_(shape_.record) {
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
  const Range full{0, std::ssize(starts)};
  starts.push_back(slots_.end);
  const double share = total_.weight / whole_.total.weight;
  const Index count =
      std::min<Index>(full.size(), std::llround(share * static_cast<double>(whole_.batches)));
  for (Index batch = 0; batch < count && count >= kFewestLocalBatches; ++batch) {
    const Range part = full.part(batch, count);
    batches_.push_back({starts[part.begin], starts[part.end]});
  }
  without_batch_.resize(batches_.size());
  estimates_.resize(batches_.size());
}

bool LocalAverage::evaluate(const double* record, double* quantities) const {
  const double weight = record[shape_.first_power];
  std::fill_n(quantities, quantities_.size(), kUnknown);
  if (!(weight > 0)) return false;
  const Basis basis(record + shape_.first_power, shape_.terms);
  if (!basis.reaches_middle) return false;
  std::array<Parabola, kMostSignals> fits{};  // each signal's part along each of the basis's terms
  for (Index signal = 0; signal < shape_.signals; ++signal) {
    double mean = 0;
    for (Index term = 0; term < basis.size; ++term) {
      for (Index n = 0; n <= term; ++n)
        fits[signal][term] += basis.terms[term][n] * record[n * shape_.signals + signal] / weight;
      mean += fits[signal][term] * basis.terms[term][0];
    }
    if (signal <= kOfP) *quantities++ = mean;
    if (signal >= kSignalsOfFlow)
      *quantities++ = mean + origin_of(settings_.scalars[signal - kSignalsOfFlow]);
  }

  const auto of_means = [&](Index a, Index b) {
    return std::inner_product(fits[a].begin(), fits[a].end(), fits[b].begin(), 0.0);
  };
  for (Index product = 0; product < shape_.products; ++product) {
    const auto [a, b] = LocalShape::factors_of(product);
    double rest = record[shape_.first_product + product] / weight - of_means(a, b);
    if (a == b && a < kOfP) rest -= of_means(kRiseOfU + a, kRiseOfU + a);
    // Rounding and interpolation can leave a steady flow's variance just below zero.
    *quantities++ = a == b ? std::max(rest, 0.0) : rest;
  }
  return true;
}

bool LocalAverage::evaluate(const double* place, Range left_out, std::vector<double>& into) {
  const Index phases = shape_.wanted.phases, count = std::ssize(quantities_);
  into.assign(phases_shown_ * count, 0);
  bool is_known = true;
  for (Index phase = 0; phase < phases; ++phase) {
    std::ranges::fill(record_, 0);
    for (Index slot = slots_.begin; slot < slots_.end; ++slot) {
      if (left_out.contains(slot)) continue;
      const double* const own = place + (slot * phases + phase) * shape_.record;
      for (Index n = 0; n < shape_.record; ++n) record_[n] += own[n];
    }
    is_known &= evaluate(record_.data(), &into[phase * count]);
    for (Index n = 0; n < count && phases > 1; ++n)
      into[phases * count + n] += into[phase * count + n] / static_cast<double>(phases);
  }
  return is_known;
}

// `number` is the place's, among those of the part.
void LocalAverage::complete(const double* place, Index number, LocalPart& part) {
  covers_phases_ &= evaluate(place, {}, values_);
  for (Index batch = 0; batch < batches(); ++batch)
    evaluate(place, batches_[batch], without_batch_[batch]);
  const Index count = std::ssize(quantities_);
  const Index j = part.places.y.begin + number / (part.places.z.size() * part.places.x.size());
  for (Index n = 0; n < phases_shown_ * count; ++n) {
    for (Index batch = 0; batch < batches(); ++batch) estimates_[batch] = without_batch_[batch][n];
    double error = batches_.empty() ? kUnknown : whole_.widening * jackknife_error(estimates_);
    if (const Index own = n % count; own == kOfU || own == kOfW)
      error = std::max(
          error, whole_.least_errors(settings_, j, values_[n - own + kOfU])[own == kOfU ? 0 : 1]);
    LocalPart::Numbers& numbers = part.quantities[n % count];
    numbers.values[n / count * part.places.size() + number] = values_[n];
    numbers.errors[n / count * part.places.size() + number] = error;
    if (n % count > kOfW) continue;
    largest_error_ = std::max(largest_error_, error);
    covers_phases_ &= batches_.empty() || !std::isnan(error);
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
        for (Index place = 0; place < places; ++place)
          complete(&sums_[place * shape_.width], place, part);
        take(part);
      }
}

double LocalAverage::largest_error() const {
  if (batches_.empty()) return kUnknown;
  return largest_error_ > 0 ? largest_error_ / usual_speed(settings_) : 0;
}

std::string LocalAverage::fault() const {
  if (whole_.total.samples == 0) return "there are no samples yet";
  if (total_.samples == 0)
    return fmt::format("its sums are kept for {} windows at a time, and the span holds fewer",
                       shape_.windows_in_slot);
  if (!covers_phases_)
    return "the samples do not cover every phase; run for longer, sample more often, or shorten "
           "the step";
  if (batches_.empty()) return "it is too short for error bars";
  if (!whole_.converged) return "the statistics of the whole planes have not converged";
  const double excess = largest_error() / kMostError;
  if (excess <= 1) return "";
  return fmt::format(
      "the largest error of a mean velocity is {:.2g}% of the flow's speed, which is above {:g}%. "
      "It needs about {:.0f} more time units",
      100 * largest_error(), 100 * kMostError,
      std::ceil((excess * excess - 1) * (total_.last_time - total_.first_time)));
}

std::string LocalAverage::verdict() const {
  const std::string why = fault();
  std::string text = why.empty() ? "Converged." : fmt::format("Not converged: {}.", why);
  const AverageSettings& wanted = shape_.wanted;
  const auto is_followed = [&](double period) {
    return wanted.phases > 1 && wanted.period == period;
  };
  const auto& wave = settings_.walls.oscillation;
  const auto& pulsation = drives_of(settings_).pulsation;
  const bool stands = wave && wanted.keeps_x && total_.last_time < kLeastSpread * wave->period;
  if (wave && !stands && !is_followed(wave->period))
    text += " Its stresses include the walls' oscillation, since it is not by the phases of that.";
  if (pulsation && !is_followed(pulsation->period))
    text += " Its stresses include the pulsation, since it is not by the phases of that.";
  return text;
}

}  // namespace millrace::inline analysis
