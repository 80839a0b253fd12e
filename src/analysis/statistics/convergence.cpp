// journal/convergence.md has the measurements behind the constants.
#include "analysis/statistics/convergence.hpp"

#include <cmath>

#include "analysis/statistics/walls.hpp"
#include "base/json.hpp"

namespace millrace::inline analysis {
namespace {

// Batches are nearly independent once each lasts a few eddy turnovers.
constexpr double kTurnoversInABatch = 3;
constexpr Index kFewestBatches = 5;
constexpr Index kMostBatches = 16;
constexpr double kFewestTurnovers = kTurnoversInABatch * kFewestBatches;

// A shorter run is all start, and has nothing better to average.
constexpr double kFewestTurnoversToCut = 2;
// A later cut must be this much better, or chance would often throw most of a run away.
constexpr double kGainOfALaterCut = 1.5;
// Relative changes below this are steady for every purpose.
constexpr double kSteady = 1e-4;

constexpr double kUsualFrictionError = 0.005;
constexpr double kLeastBalanceLimit = 0.02;
constexpr double kDriftInErrors = 4;

// What each window's sums add up to over the heights.
struct Totals {
  double turbulent_energy, mean_energy;
  std::array<double, 2> wall_stress;
};

// One number's mean in each window that has samples.
struct Series {
  std::span<const double> weights;
  std::vector<double> values;

  Index size() const { return std::ssize(values); }
  double mean(Range part, Range left_out = {}) const {
    double sum = 0, weight = 0;
    for (Index n = part.begin; n < part.end; ++n) {
      if (left_out.contains(n)) continue;
      sum += weights[n] * values[n];
      weight += weights[n];
    }
    return sum / weight;
  }
};

// Where the rest's mean has nearly the least apparent variance (the marginal standard error rule).
// Changes well below `scale` do not count.
Index end_of_transient(const Series& series, double scale) {
  std::vector<double> variances;
  for (Index first = 0; first <= std::min(3 * series.size() / 4, series.size() - 2); ++first) {
    const double mean = series.mean({first, series.size()});
    double squares = 0, weight = 0;
    for (Index n = first; n < series.size(); ++n) {
      const double departure = std::max(std::abs(series.values[n] - mean), kSteady * scale);
      squares += series.weights[n] * departure * departure;
      weight += series.weights[n];
    }
    variances.push_back(squares / (weight * weight));
  }
  if (variances.empty()) return 0;
  const double good = kGainOfALaterCut * std::ranges::min(variances);
  return std::ranges::find_if(variances, [&](double variance) { return !(variance > good); }) -
         variances.begin();
}

const MomentSample& sums_at(const ConstView& moments, Index j, Index window) {
  return records_in<MomentSample>({moments.line(j, window), kValuesIn<MomentSample>}).front();
}

class Judge {
 public:
  Judge(const Case& settings, const Windows& windows, const ConstView& moments,
        const SumOverHeights& sum)
      : settings_(settings), windows_(windows), moments_(moments), sum_(sum) {}

  Convergence of(const TimeSpan& span) {
    for (Index place = 0; place < windows_.count(); ++place) {
      const Window& window = windows_.all[place];
      if (window.samples == 0 || (span.from && window.last_time < *span.from) ||
          (span.to && window.first_time > *span.to))
        continue;
      places_.push_back(place);
      weights_.push_back(window.weight);
    }
    if (places_.empty()) return {.verdict = "Not converged: there are no samples yet."};
    find_series();

    average_from(0);
    const bool may_cut = !span.from && !settings_.statistics.start_time;
    if (may_cut && found_.turnovers >= kFewestTurnoversToCut) leave_out_transient();
    measure_errors();
    found_.stress_balance_error = stress_balance_error();
    decide();
    return found_;
  }

 private:
  void find_series() {
    const Grid& grid = settings_.grid;
    const std::vector<FrictionWall> walls = friction_walls(settings_);
    std::vector<Totals> totals(places_.size());
    for (std::size_t n = 0; n < places_.size(); ++n)
      for (Index j = moments_.box.y.begin; j < moments_.box.y.end; ++j) {
        const auto& [u, v, w, p, uv] = sums_at(moments_, j, places_[n]);
        const double mean_u = u.first / weights_[n], mean_w = w.first / weights_[n];
        const double of_mean = mean_u * mean_u + mean_w * mean_w;
        totals[n].mean_energy += grid.dy(j) * of_mean;
        totals[n].turbulent_energy +=
            grid.dy(j) * ((u.second + v.second + w.second) / weights_[n] - of_mean);
        for (std::size_t wall = 0; wall < walls.size(); ++wall)
          if (walls[wall].cell == j) totals[n].wall_stress.at(wall) = walls[wall].stress(mean_u);
      }
    sum_(values_of(std::span(totals)));
    for (const auto& [turbulent_energy, mean_energy, stress] : totals) {
      turbulent_energy_.values.push_back(turbulent_energy);
      mean_energy_.values.push_back(mean_energy);
      stress_.values.push_back((std::abs(stress[0]) + std::abs(stress[1])) /
                               static_cast<double>(walls.size()));
    }
    for (Series* series : {&turbulent_energy_, &mean_energy_, &stress_}) series->weights = weights_;
  }

  void average_from(Index first) {
    kept_ = {first, std::ssize(places_)};
    found_.windows = {places_[first], places_.back() + 1};
    found_.total = windows_.total(found_.windows);
    found_.friction_velocity = std::sqrt(stress_.mean(kept_));
    found_.re_tau = found_.friction_velocity / settings_.flow.viscosity;
    found_.turnovers =
        (found_.total.last_time - found_.total.first_time) * found_.friction_velocity;
  }

  void leave_out_transient() {
    const double stress = stress_.mean(kept_);
    const Index end =
        std::max({end_of_transient(stress_, stress), end_of_transient(turbulent_energy_, stress),
                  end_of_transient(mean_energy_, mean_energy_.mean(kept_))});
    if (end == 0) return;
    // A transient's tail hides in the noise, so as much again goes too, up to half of the run.
    const Index half = kept_.size() / 2;
    settling_ = end > half;
    average_from(std::max(end, std::min(2 * end, half)));
    found_.transient_end = found_.total.first_time;
  }

  // The change from the first half to the second, against the scatter between successive batches,
  // which a trend hardly widens.
  bool drifts(const Series& series) const {
    double squares = 0;
    for (Index batch = 1; batch < found_.batches; ++batch) {
      const double step = series.mean(kept_.part(batch, found_.batches)) -
                          series.mean(kept_.part(batch - 1, found_.batches));
      squares += step * step;
    }
    const auto batches = static_cast<double>(found_.batches);
    const double error = std::sqrt(2 * squares / (batches * (batches - 1)));
    return std::abs(change(series)) >
           std::max(kDriftInErrors * error, kSteady * series.mean(kept_));
  }
  double change(const Series& series) const {
    return series.mean(kept_.part(1, 2)) - series.mean(kept_.part(0, 2));
  }

  void measure_errors() {
    if (!(found_.friction_velocity > 0)) return;
    if (kept_.size() > 1) found_.drift = change(stress_) / (2 * stress_.mean(kept_));
    const Index batches = std::min(
        {kMostBatches, kept_.size(), static_cast<Index>(found_.turnovers / kTurnoversInABatch)});
    if (batches < kFewestBatches) return;
    found_.batches = batches;
    std::vector<double> estimates(batches);
    for (Index batch = 0; batch < batches; ++batch)
      estimates[batch] = std::sqrt(stress_.mean(kept_, kept_.part(batch, batches)));
    found_.friction_error = jackknife_error(estimates) / found_.friction_velocity;
  }

  // The total stress's largest departure from the straight line between the walls.
  std::optional<double> stress_balance_error() const {
    const Grid& grid = settings_.grid;
    const Index ny = grid.ny();
    std::vector<double> profiles(2 * ny + 1);
    const std::span<double> u = std::span(profiles).first(ny),
                            uv = std::span(profiles).last(ny + 1);
    for (Index j = moments_.box.y.begin; j < moments_.box.y.end; ++j)
      for (Index n = kept_.begin; n < kept_.end; ++n) {
        u[j] += sums_at(moments_, j, places_[n]).u.first / found_.total.weight;
        uv[j] += sums_at(moments_, j, places_[n]).uv / found_.total.weight;
      }
    sum_(profiles);
    if (!(found_.friction_velocity > 0) || !has_straight_total_stress(settings_))
      return std::nullopt;
    const std::vector<double> viscous = viscous_stress_on_faces(u, settings_);
    double largest = 0;
    for (Index j = 0; j <= ny; ++j) {
      const double along = (grid.y_faces[j] - grid.y_faces[0]) / height_of(grid);
      const double straight = viscous[0] + along * (viscous[ny] - viscous[0]);
      largest = std::max(largest, std::abs(viscous[j] - uv[j] - straight));
    }
    return largest / stress_.mean(kept_);
  }

  void decide() {
    const double wanted = settings_.time.until_converged.value_or(kUsualFrictionError);
    const double balance_limit = std::max(kLeastBalanceLimit, 4 * wanted);
    const double error = found_.friction_error.value_or(0);
    const double balance = found_.stress_balance_error.value_or(0);
    const double turnovers = found_.turnovers;

    // Errors fall as the root of the time. The balance is a rate of change, and falls as the time.
    double needed = kFewestTurnovers;
    if (found_.batches > 0)
      needed = turnovers * std::max(error * error / (wanted * wanted), balance / balance_limit);
    std::string fault;
    if (!(found_.friction_velocity > 0)) {
      fault = "there is no wall stress";
    } else if (settling_ || (found_.batches > 0 && (drifts(stress_) || drifts(mean_energy_)))) {
      fault = "the flow is still changing";
      needed = std::max(needed, 2 * turnovers);
    } else if (found_.batches == 0 && turnovers < kFewestTurnovers) {
      fault = fmt::format("error bars need {} eddy turnovers", kFewestTurnovers);
    } else if (found_.batches == 0) {
      fault = fmt::format("error bars need {} windows with samples", kFewestBatches);
      needed = turnovers * kFewestBatches / static_cast<double>(kept_.size());
    } else if (error > wanted) {
      fault = fmt::format("the friction velocity's error is above {:.2g}%", 100 * wanted);
    } else if (balance > balance_limit) {
      fault = fmt::format("the stress balance's error is above {:.2g}%", 100 * balance_limit);
    }
    found_.converged = fault.empty();
    if (found_.friction_velocity > 0)
      found_.time_needed = found_.converged ? 0 : (needed - turnovers) / found_.friction_velocity;
    found_.verdict = found_.converged ? "Converged." : fmt::format("Not converged: {}.", fault);
    if (found_.time_needed > 0)
      found_.verdict +=
          fmt::format(" It needs {} {:.0f} more time units.",
                      found_.batches > 0 ? "about" : "at least", std::ceil(*found_.time_needed));
  }

  const Case& settings_;
  const Windows& windows_;
  const ConstView& moments_;
  const SumOverHeights& sum_;

  // Of the windows that have samples within the span.
  std::vector<Index> places_;
  std::vector<double> weights_;
  Series stress_, turbulent_energy_, mean_energy_;
  Range kept_;  // among those

  bool settling_ = false;
  Convergence found_;
};

}  // namespace

Index most_values_to_judge(const Grid& grid) {
  return std::max(kMostWindows * kValuesIn<Totals>, 2 * grid.ny() + 1);
}

Convergence judge(const Case& settings, const Windows& windows, const ConstView& moments,
                  const SumOverHeights& sum, const TimeSpan& span) {
  return Judge(settings, windows, moments, sum).of(span);
}

double jackknife_error(std::span<const double> estimates) {
  const auto count = static_cast<double>(estimates.size()), freedom = count - 1;
  double mean = 0, squares = 0;
  for (const double estimate : estimates) mean += estimate / count;
  for (const double estimate : estimates) squares += (estimate - mean) * (estimate - mean);
  // Within 0.3% of the exact factor, from five batches on.
  const double student = 1 + 1.25 / freedom + 1.9 / (freedom * freedom);
  return student * std::sqrt(squares * freedom / count);
}

void to_json(Json& json, const Convergence& value) {
  const auto if_sampled = [&](double number) {
    return value.total.samples > 0 ? Json(number) : Json();
  };
  json = {
      {"samples", value.total.samples},
      {"first_time", value.total.first_time},
      {"last_time", value.total.last_time},
      {"transient_end", value.transient_end},
      {"turnovers", value.turnovers},
      {"re_tau", if_sampled(value.re_tau)},
      {"re_tau_error", value.friction_error ? Json(*value.friction_error * value.re_tau) : Json()},
      {"friction_error", value.friction_error},
      {"drift", value.drift},
      {"stress_balance_error", value.stress_balance_error},
      {"converged", value.converged},
      {"time_needed", value.time_needed},
      {"verdict", value.verdict}};
}

}  // namespace millrace::inline analysis
