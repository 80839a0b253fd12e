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

// Plumes forget about as quickly as eddies whose friction velocity is this part of their speed.
constexpr double kTurnoversOfPlumes = 0.3;

// A shorter run is all start, and has nothing better to average.
constexpr double kFewestTurnoversToCut = 2;
// A later cut must be this much better, or chance would often throw most of a run away.
constexpr double kGainOfALaterCut = 1.5;
constexpr double kGainOfACutPastHalf = 4;
// Relative changes below this are steady for every purpose.
constexpr double kSteady = 1e-4;

constexpr double kUsualFrictionError = 0.005;
constexpr double kLeastBalanceLimit = 0.02;
constexpr double kDriftInErrors = 4;

// What each window's sums add up to over the heights.
struct Totals {
  struct Scalar {
    double sum, squares;  // of the mean profile about its origin
    std::array<double, 2> wall_flux, wall_value;
  };
  double turbulent_energy, mean_energy;
  std::array<InPlane, 2> stress;
  std::array<Scalar, kMostScalars> scalars;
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

// Where the rest's mean first has an apparent variance within `gain` times the least (the marginal
// standard error rule). Changes well below `scale` do not count.
Index end_of_transient(const Series& series, double scale, double gain) {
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
  const double good = gain * std::ranges::min(variances);
  return std::ranges::find_if(variances, [&](double variance) { return !(variance > good); }) -
         variances.begin();
}

template <class Record>
const Record& sums_at(const ConstView& sums, Index j, Index window, Index place = 0) {
  return records_in<Record>(
      {sums.line(j, window), static_cast<std::size_t>(sums.box.x.size())})[place];
}

class Judge {
 public:
  Judge(const Case& settings, const Windows& windows, const OwnSums& own, const SumOverHeights& sum)
      : settings_(settings),
        windows_(windows),
        moments_(own(Statistic::moments)),
        drag_(own(Statistic::drag)),
        scalars_(own(Statistic::scalar_moments)),
        sum_(sum) {}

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
  void add_height(Index j, Index window, double weight, Totals& totals) const {
    const double dy = settings_.grid.dy(j);
    const auto& [u, v, w, p, uv] = sums_at<MomentSample>(moments_, j, window);
    const double mean_u = u.first / weight, mean_w = w.first / weight;
    const double of_mean = mean_u * mean_u + mean_w * mean_w;
    totals.mean_energy += dy * of_mean;
    totals.turbulent_energy += dy * ((u.second + v.second + w.second) / weight - of_mean);
    const auto add_stress = [&](std::size_t side, InPlane stress) {
      for (const std::size_t axis : {0, 1}) totals.stress.at(side).at(axis) += stress.at(axis);
    };
    for (std::size_t side = 0; side < friction_walls_.size(); ++side)
      if (friction_walls_[side].cell == j)
        add_stress(side, friction_walls_[side].stress(mean_u, mean_w));
    if (!drag_.box.empty()) {
      const auto [x, z] = sums_at<DragSums<>>(drag_, j, window);
      add_stress(0, {-dy * x / weight, -dy * z / weight});
    }
    for (Index n = 0; n < std::ssize(settings_.scalars); ++n) {
      const ScalarSettings& scalar = settings_.scalars[n];
      const double mean = sums_at<ScalarMomentSums<>>(scalars_, j, window, n).s.first / weight;
      Totals::Scalar& total = totals.scalars.at(n);
      total.sum += dy * mean;
      total.squares += dy * mean * mean;
      for (const std::size_t side : {0, 1}) {
        const Wall& wall = walls_.at(side);
        if (wall.inside != j) continue;
        const double inside = mean + origin_of(scalar);
        total.wall_value.at(side) = mean + (wall.scalars.at(n).of(inside) - inside) / 2;
        total.wall_flux.at(side) = flux_through(wall, settings_.grid, wall.scalars.at(n),
                                                scalar.diffusivity(settings_.flow), inside);
      }
    }
  }

  // What the walls pass on for each unit of difference between them and the fluid.
  double buoyancy_transfer(const Totals& totals) const {
    double flux = 0, difference = 0;
    for (std::size_t n = 0; n < settings_.scalars.size(); ++n)
      for (const std::size_t side : {0, 1}) {
        const Totals::Scalar& total = totals.scalars.at(n);
        const double buoyancy = settings_.scalars[n].buoyancy;
        flux += std::abs(buoyancy * total.wall_flux.at(side));
        difference += std::abs(buoyancy *
                               (total.wall_value.at(side) - total.sum / height_of(settings_.grid)));
      }
    return difference > 0 ? flux / difference : 0;
  }

  void find_series() {
    std::vector<Totals> windows(places_.size());
    for (std::size_t n = 0; n < places_.size(); ++n)
      for (Index j = moments_.box.y.begin; j < moments_.box.y.end; ++j)
        add_height(j, places_[n], weights_[n], windows[n]);
    sum_(values_of(std::span(windows)));

    turbulent_energy_ = stress_ = transfer_ = {weights_};
    profiles_.assign(1 + settings_.scalars.size(), {weights_});
    for (const Totals& totals : windows) {
      turbulent_energy_.values.push_back(totals.turbulent_energy);
      stress_.values.push_back((size_of_stress(totals.stress[0], settings_) +
                                size_of_stress(totals.stress[1], settings_)) /
                               static_cast<double>(friction_walls_.size()));
      transfer_.values.push_back(buoyancy_transfer(totals));
      profiles_[0].values.push_back(totals.mean_energy);
      // About the volume's mean, which rises for ever in a sealed channel with a source.
      for (std::size_t n = 0; n < settings_.scalars.size(); ++n) {
        const Totals::Scalar& total = totals.scalars.at(n);
        profiles_[n + 1].values.push_back(total.squares -
                                          total.sum * total.sum / height_of(settings_.grid));
      }
    }
    // Without shear the mean flow is only noise. With it, buoyancy can settle long after friction.
    if (sheared_)
      profiles_.push_back(transfer_);
    else
      profiles_.erase(profiles_.begin());
  }

  // The number whose error is judged is this series' mean, or with shear its root.
  const Series& watched() const { return sheared_ ? stress_ : transfer_; }
  double judged(double mean) const { return sheared_ ? std::sqrt(mean) : mean; }
  bool has_something_to_judge() const { return watched().mean(kept_) > 0; }

  void average_from(Index first) {
    kept_ = {first, std::ssize(places_)};
    found_.windows = {places_[first], places_.back() + 1};
    found_.total = windows_.total(found_.windows);
    found_.friction_velocity = std::sqrt(stress_.mean(kept_));
    found_.re_tau = found_.friction_velocity / settings_.flow.viscosity;
    turnover_speed_ =
        sheared_ ? found_.friction_velocity : kTurnoversOfPlumes * convective_speed(settings_);
    found_.turnovers = (found_.total.last_time - found_.total.first_time) * turnover_speed_;
  }

  Index end_of_all_transients(double gain) const {
    Index end =
        std::max(end_of_transient(watched(), watched().mean(kept_), gain),
                 end_of_transient(turbulent_energy_, turnover_speed_ * turnover_speed_, gain));
    for (const Series& series : profiles_)
      end = std::max(end, end_of_transient(series, series.mean(kept_), gain));
    return end;
  }

  void leave_out_transient() {
    const Index end = end_of_all_transients(kGainOfALaterCut);
    if (end == 0) return;
    // A transient's tail hides in the noise, so as much again goes too, up to half of the run.
    const Index half = kept_.size() / 2;
    settling_ = end > half;
    average_from(std::max(end_of_all_transients(kGainOfACutPastHalf), std::min(2 * end, half)));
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

  bool drifts() const {
    return drifts(watched()) ||
           std::ranges::any_of(profiles_, [&](const Series& series) { return drifts(series); });
  }

  void measure_errors() {
    if (!has_something_to_judge()) return;
    const double mean = watched().mean(kept_);
    if (kept_.size() > 1) found_.drift = change(watched()) / ((sheared_ ? 2 : 1) * mean);
    const Index batches = std::min(
        {kMostBatches, kept_.size(), static_cast<Index>(found_.turnovers / kTurnoversInABatch)});
    if (batches < kFewestBatches) return;
    found_.batches = batches;
    std::vector<double> estimates(batches);
    for (Index batch = 0; batch < batches; ++batch)
      estimates[batch] = judged(watched().mean(kept_, kept_.part(batch, batches)));
    found_.friction_error = jackknife_error(estimates) / judged(mean);
    if (sheared_) found_.re_tau_error = *found_.friction_error * found_.re_tau;
  }

  // The total stress's largest departure from the straight line between the walls.
  std::optional<double> stress_balance_error() const {
    const Grid& grid = settings_.grid;
    const Index ny = grid.ny();
    std::vector<MeanMomentum> means(ny);
    const double weight = found_.total.weight;
    for (Index j = moments_.box.y.begin; j < moments_.box.y.end; ++j)
      for (Index n = kept_.begin; n < kept_.end; ++n) {
        const auto& sums = sums_at<MomentSample>(moments_, j, places_[n]);
        means[j].u += sums.u.first / weight;
        means[j].w += sums.w.first / weight;
        means[j].uv += sums.uv / weight;
        if (!drag_.box.empty())
          means[j].drag += sums_at<DragSums<>>(drag_, j, places_[n]).x / weight;
      }
    sum_(values_of(std::span(means)));
    if (!sheared_ || !has_something_to_judge()) return std::nullopt;
    const std::vector<double> total = shear_stresses(means, settings_).total;
    double largest = 0;
    for (Index j = 0; j <= ny; ++j) {
      const double along = (grid.y_faces[j] - grid.y_faces[0]) / height_of(grid);
      largest = std::max(largest, std::abs(total[j] - total[0] - along * (total[ny] - total[0])));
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
    const bool has_scale = has_something_to_judge() && turnover_speed_ > 0;
    if (!has_scale) {
      fault = sheared_ ? "there is no wall stress" : "nothing stirs the fluid";
    } else if (settling_ || (found_.batches > 0 && drifts())) {
      fault = "the flow is still changing";
      needed = std::max(needed, 2 * turnovers);
    } else if (found_.batches == 0 && turnovers < kFewestTurnovers) {
      fault = fmt::format("error bars need {} eddy turnovers", kFewestTurnovers);
    } else if (found_.batches == 0) {
      fault = fmt::format("error bars need {} windows with samples", kFewestBatches);
      needed = turnovers * kFewestBatches / static_cast<double>(kept_.size());
    } else if (error > wanted) {
      fault = fmt::format("the {}'s error is above {:.2g}%",
                          sheared_ ? "friction velocity" : "Nusselt number", 100 * wanted);
    } else if (balance > balance_limit) {
      fault = fmt::format("the stress balance's error is above {:.2g}%", 100 * balance_limit);
    }
    found_.converged = fault.empty();
    if (has_scale)
      found_.time_needed = found_.converged ? 0 : (needed - turnovers) / turnover_speed_;
    found_.verdict = found_.converged ? "Converged." : fmt::format("Not converged: {}.", fault);
    if (found_.time_needed > 0)
      found_.verdict +=
          fmt::format(" It needs {} {:.0f} more time units.",
                      found_.batches > 0 ? "about" : "at least", std::ceil(*found_.time_needed));
  }

  const Case& settings_;
  const Windows& windows_;
  ConstView moments_, drag_, scalars_;
  const SumOverHeights& sum_;
  Walls walls_ = walls_of(settings_);
  std::vector<FrictionWall> friction_walls_ = friction_walls(settings_);
  bool sheared_ = is_sheared(settings_);

  // Of the windows that have samples within the span.
  std::vector<Index> places_;
  std::vector<double> weights_;
  Series stress_, transfer_, turbulent_energy_;
  std::vector<Series> profiles_;  // what must be steady, besides the watched series
  Range kept_;                    // among those

  double turnover_speed_ = 0;
  bool settling_ = false;
  Convergence found_;
};

}  // namespace

Index most_values_to_judge(const Grid& grid) {
  return std::max(kMostWindows * kValuesIn<Totals>, grid.ny() * kValuesIn<MeanMomentum>);
}

Convergence judge(const Case& settings, const Windows& windows, const OwnSums& own,
                  const SumOverHeights& sum, const TimeSpan& span) {
  return Judge(settings, windows, own, sum).of(span);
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
  json = {{"samples", value.total.samples},
          {"first_time", value.total.first_time},
          {"last_time", value.total.last_time},
          {"transient_end", value.transient_end},
          {"turnovers", value.turnovers},
          {"re_tau", if_sampled(value.re_tau)},
          {"re_tau_error", value.re_tau_error},
          {"friction_error", value.friction_error},
          {"drift", value.drift},
          {"stress_balance_error", value.stress_balance_error},
          {"converged", value.converged},
          {"time_needed", value.time_needed},
          {"verdict", value.verdict}};
}

}  // namespace millrace::inline analysis
