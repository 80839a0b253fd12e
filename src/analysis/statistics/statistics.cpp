#include "analysis/statistics/statistics.hpp"

#include <cmath>
#include <limits>

#include "analysis/statistics/sampler.hpp"

namespace millrace::inline analysis {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();

// Batches are nearly independent once each lasts a few eddy turnovers, h / u_tau.
constexpr double kTurnoversInABatch = 3;
constexpr double kFewestBatches = 6;
constexpr double kMostBatches = 16;

Averages zeros(const Case& settings) {
  const Index ny = settings.grid.ny();
  return {
      std::vector<MomentSample>(ny), std::vector<BudgetSample>(ny),
      std::vector<double>(spectra_planes(settings).size() * SpectrumShape(settings.grid).size())};
}

template <class Record>
void add_share(std::vector<Record>& total, const std::vector<Record>& part, double weight) {
  const std::span<double> into = values_of(std::span(total));
  const std::span<const double> from = values_of(std::span(part));
  for (std::size_t i = 0; i < into.size(); ++i) into[i] += from[i] / weight;
}

double friction_velocity_of(const std::vector<Quantity>& quantities, const Case& settings) {
  return std::sqrt(std::abs(wall_stress_of(quantities.front().values, settings)));
}

// The standard error, from the estimates that each leave out one batch.
double jackknife(const std::vector<double>& estimates) {
  const auto count = static_cast<double>(estimates.size());
  double mean = 0, squares = 0;
  for (const double estimate : estimates) mean += estimate / count;
  for (const double estimate : estimates) squares += (estimate - mean) * (estimate - mean);
  return std::sqrt(squares * (count - 1) / count);
}

const Quantity* find_in(const std::vector<Quantity>& quantities, std::string_view name) {
  const auto found = std::find_if(quantities.begin(), quantities.end(),
                                  [&](const Quantity& quantity) { return quantity.name == name; });
  return found == quantities.end() ? nullptr : &*found;
}

}  // namespace

Statistics::Statistics(const Case& settings, const Windows& windows, ArraySource& arrays,
                       std::optional<double> from, std::optional<double> to)
    : settings_(settings), re_tau_error_(kUnknown) {
  std::vector<Index> places;
  for (Index place = 0; place < windows.count(); ++place) {
    const Window& window = windows.all[place];
    if (window.samples == 0 || (from && window.last_time < *from) ||
        (to && window.first_time > *to))
      continue;
    places.push_back(place);
    windows_.push_back(window);
    total_.join(window);
  }
  if (!places.empty()) load(places, arrays);
  quantities_ = quantities_of(average({0, std::ssize(windows_)}), settings);
  if (places.empty())
    for (Quantity& quantity : quantities_) quantity.values.assign(quantity.values.size(), kUnknown);
  friction_velocity_ = friction_velocity_of(quantities_, settings);
  if (places.size() > 1) estimate_errors();
}

void Statistics::load(const std::vector<Index>& places, ArraySource& arrays) {
  sums_.assign(places.size(), zeros(settings_));
  // One read for all windows, since a read may be a request to another machine.
  const auto read = [&](const std::string& name, Range heights, Index width, const auto& values) {
    const Box box{heights, {places.front(), places.back() + 1}, {0, width}};
    std::vector<double> stored(box.size());
    const View view = View::packed(stored.data(), box);
    arrays.read(name, view);
    for (std::size_t window = 0; window < places.size(); ++window) {
      const Box part{heights, {places[window], places[window] + 1}, box.x};
      copy_overlap(view, View::packed(values(sums_[window]).data(), part));
    }
  };
  const Range heights{0, settings_.grid.ny()};
  read(kMomentsArray, heights, kValuesIn<MomentSample>,
       [](Averages& sums) { return values_of(std::span(sums.moments)); });
  read(kBudgetsArray, heights, kValuesIn<BudgetSample>,
       [](Averages& sums) { return values_of(std::span(sums.budgets)); });
  const Index width = SpectrumShape(settings_.grid).size();
  Index first = 0;
  for (const Index j : spectra_planes(settings_)) {
    read(spectra_array(j), {j, j + 1}, width,
         [&](Averages& sums) { return std::span(sums.spectra).subspan(first); });
    first += width;
  }
}

Averages Statistics::average(Range windows, Range left_out) const {
  Window weights;
  for (Index window = windows.begin; window < windows.end; ++window)
    if (!left_out.contains(window)) weights.join(windows_[window]);
  Averages averages = zeros(settings_);
  if (weights.budget_samples == 0) averages.budgets.clear();
  for (Index window = windows.begin; window < windows.end; ++window) {
    if (left_out.contains(window)) continue;
    add_share(averages.moments, sums_[window].moments, weights.weight);
    add_share(averages.budgets, sums_[window].budgets, weights.budget_weight);
    add_share(averages.spectra, sums_[window].spectra, weights.weight);
  }
  return averages;
}

void Statistics::estimate_errors() {
  const Range all{0, std::ssize(windows_)};
  const double turnovers = (total_.last_time - total_.first_time) * friction_velocity_;
  const double wanted = std::clamp(turnovers / kTurnoversInABatch, kFewestBatches, kMostBatches);
  batches_ = std::min(all.size(), static_cast<Index>(wanted));
  std::vector<std::vector<Quantity>> partial;
  std::vector<double> estimates;
  for (Index batch = 0; batch < batches_; ++batch) {
    partial.push_back(quantities_of(average(all, all.part(batch, batches_)), settings_));
    estimates.push_back(friction_velocity_of(partial.back(), settings_));
  }
  re_tau_error_ = jackknife(estimates) / settings_.flow.viscosity;

  for (Quantity& quantity : quantities_) {
    std::vector<const Quantity*> found;
    for (const auto& quantities : partial)
      if (const Quantity* same = find_in(quantities, quantity.name)) found.push_back(same);
    // All of its samples are in one batch.
    if (std::ssize(found) < batches_) continue;
    for (std::size_t i = 0; i < quantity.values.size(); ++i) {
      for (Index batch = 0; batch < batches_; ++batch) estimates[batch] = found[batch]->values[i];
      quantity.errors.push_back(jackknife(estimates));
    }
  }
}

const Quantity* Statistics::find(std::string_view name) const { return find_in(quantities_, name); }

std::vector<Quantity> Statistics::quantities_of_window(Index window) const {
  return quantities_of(average({window, window + 1}), settings_);
}

Quantity Statistics::in_wall_units(Quantity quantity) const {
  double unit = 1;
  for (int power = 0; power < quantity.dimension.velocity; ++power) unit *= friction_velocity_;
  for (int power = 0; power > quantity.dimension.length; --power) unit *= re_tau();
  for (double& value : quantity.values) value /= unit;
  for (double& error : quantity.errors) error /= unit;
  return quantity;
}

}  // namespace millrace::inline analysis
