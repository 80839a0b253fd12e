// journal/convergence.md has the measurements behind the constants.
#include "analysis/statistics/convergence.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <limits>

#include "analysis/statistics/course.hpp"
#include "analysis/statistics/own_heights.hpp"
#include "analysis/statistics/plumes.hpp"
#include "analysis/statistics/pulse.hpp"
#include "analysis/statistics/walls.hpp"
#include "analysis/statistics/withheld.hpp"
#include "base/json.hpp"
#include "base/portable_math.hpp"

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

// A job that ends once its error is small tends to end on an estimate that is low by luck. Shorter
// batches give a steadier one, and that is its floor. They are less independent, so it is raised.
constexpr Index kShortBatchesInOne = 3;
constexpr double kMarginOfFloor = 1.1, kLackOfOneTurnover = 0.2;

// When the bulk veers, the flow at the walls and their stress follow it by about this part.
constexpr double kVeerAtWall = 0.5;

constexpr double kUsualFrictionError = 0.005;
constexpr double kLeastBalanceLimit = 0.02;

// A flow is laminar if its mean square of v is under this share of the turnover speed's square.
// Turbulence has about a half.
constexpr double kQuiet = 1e-6;
// No sheared flow stays turbulent below this Reynolds number. Couette flow's limit is the lowest.
constexpr double kSurelyLaminarReynolds = 300;

constexpr const char* kTurbulence = "the turbulent energy";

// Whether a laminar flow is the answer to the case, and not a run that went wrong.
bool asks_for_laminar_flow(const Case& settings) {
  const bool slow =
      std::abs(stirring_speed(settings)) < kSurelyLaminarReynolds * settings.flow.viscosity;
  return is_sheared(settings) &&
         (settings.initial.kind == StartKind::laminar || (slow && convective_speed(settings) == 0));
}

// Whether the mean friction must balance the case's pressure gradient, and so is no result.
bool has_known_friction(const Case& settings, double time) {
  return pressure_gradient_at(steady_at(settings, time), 0) != 0 && !has_skewed_stress(settings) &&
         !terms::traits_of(settings).is_local;
}

class Judge {
 public:
  Judge(const Case& settings, const Windows& windows, const OwnSums& own, const SumOverHeights& sum)
      : settings_(settings), windows_(windows), own_(settings, own), sum_(sum) {}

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
    totals_.reserve(places_.size());
    for (const Index place : places_) totals_.push_back(own_.totals(place, windows_.all[place]));
    sum_(values_of(std::span(totals_)));

    average_from(0);
    const bool may_cut = !span.from && !settings_.statistics.start_time;
    if (may_cut && found_.turnovers >= kFewestTurnoversToCut) leave_out_transient();
    measure_errors();
    found_.stress_balance_error = stress_balance_error();
    decide();
    if (may_keep_a_pattern_of_rolls(settings_)) found_.friction_error.reset();
    return found_;
  }

 private:
  // Each wall's stress along its mean direction. The mean of that is the size of the mean stress,
  // where a mean of sizes would grow with every swing.
  Series stress_along_mean() const {
    std::array<InPlane, 2> along{};
    for (const std::size_t side : {0, 1}) {
      const auto mean = [&](std::size_t axis) {
        return course_
            .series_of([&](const WindowTotals& totals) { return totals.stress.at(side).at(axis); })
            .mean(kept_);
      };
      const InPlane stress{mean(0), has_skewed_stress(settings_) ? mean(1) : 0};
      if (const double size = norm(stress); size > 0)
        along.at(side) = {stress[0] / size, stress[1] / size};
    }
    return course_.series_of([&](const WindowTotals& totals) {
      return (dot(totals.stress[0], along[0]) + dot(totals.stress[1], along[1])) / friction_walls_;
    });
  }

  // All but the turbulence.
  std::vector<Watched> all_watched() const {
    std::vector<Watched> all = course_.steady;
    if (sheared_)
      all.insert(all.begin() + std::ssize(course_.free_bulks), {"the wall stress", stress_});
    return all;
  }

  // The number whose error is judged is this series' mean, or with shear its root.
  const Series& judged_series() const { return sheared_ ? stress_ : course_.transfer; }
  double judged(double mean) const { return sheared_ ? std::sqrt(mean) : mean; }
  bool has_something_to_judge() const { return judged_series().mean(kept_) > 0; }

  // As the walls and sources drive them within the span, or else as what went before it did.
  double speed_of_plumes() const {
    Series speeds{weights_};
    for (const Index place : places_)
      speeds.values.push_back(
          convection_in(settings_, windows_.all[place].first_time, windows_.all[place].last_time));
    const double last = speeds.values.back();
    const bool is_driven = speeds.mean(kept_) > 0;
    for (double& speed : speeds.values) speed -= last;  // so that a steady drive keeps its bits
    return is_driven ? last + speeds.mean(kept_)
                     : convection_until(settings_, found_.total.last_time);
  }

  PulseFit pulse() const { return {settings_, windows_, std::span(places_).subspan(kept_.begin)}; }

  void average_from(Index first) {
    kept_ = {first, std::ssize(places_)};
    found_.windows = {places_[first], places_.back() + 1};
    found_.total = windows_.total(found_.windows);
    course_ = Course(settings_, weights_, pulse().levelled(totals_, places_));
    stress_ = stress_along_mean();
    found_.friction_velocity = std::sqrt(stress_.mean(kept_));
    found_.re_tau = found_.friction_velocity / settings_.flow.viscosity;
    turnover_speed_ = sheared_ ? found_.friction_velocity : kTurnoversOfPlumes * speed_of_plumes();
    // Steps that were given up for a new realisation lie within the span, but have no samples.
    const double sampled =
        found_.total.weight * static_cast<double>(settings_.statistics.every_steps);
    found_.turnovers =
        std::min(found_.total.last_time - found_.total.first_time, sampled) * turnover_speed_;
  }

  double scale_of(const Watched& watched) const {
    return watched.scale.value_or(watched.series.mean(kept_));
  }

  void leave_out_transient() {
    std::vector<Watched> all = all_watched();
    all.push_back({kTurbulence, course_.turbulent_energy, turnover_speed_ * turnover_speed_});
    const Index half = kept_.size() / 2;
    Index end = 0, clear_end = 0;
    for (const Watched& watched : all) {
      const Index own = watched.series.end_of_transient(scale_of(watched), kGainOfALaterCut);
      if (own > half) settling_.push_back(watched);
      end = std::max(end, own);
      clear_end = std::max(clear_end,
                           watched.series.end_of_transient(scale_of(watched), kGainOfACutPastHalf));
    }
    if (end == 0) return;
    // A transient's tail hides in the noise, so as much again goes too, up to half of the run.
    average_from(std::max(clear_end, std::min(2 * end, half)));
    found_.transient_end = found_.total.first_time;
  }

  // From the span's first window to its last, for each unit of the wall's area and of time.
  double gain_rate(const Series& volume_mean) const {
    const Index first = kept_.begin, last = kept_.end - 1;
    return height_of(settings_.grid) * (volume_mean.values[last] - volume_mean.values[first]) /
           (middle_time(windows_.all[places_[last]]) - middle_time(windows_.all[places_[first]]));
  }

  // Each as a clause, such as "the bulk velocity is rising".
  std::vector<std::string> what_is_changing(double wanted) const {
    std::vector<std::string> names, clauses;
    const auto note = [&](const std::string& name, double change) {
      if (std::ranges::count(names, name) > 0) return;
      names.push_back(name);
      clauses.push_back(fmt::format("{} is {}", name, change > 0 ? "rising" : "falling"));
    };
    if (found_.batches > 0) {
      // The part of the driving force that the friction does not yet balance, and the part of a
      // scalar's flux that stays in the fluid.
      InPlane gain{};
      for (std::size_t n = 0; n < course_.free_bulks.size(); ++n)
        gain.at(n) = gain_rate(course_.free_bulks[n].series);
      if (const std::size_t most = std::abs(gain[1]) > std::abs(gain[0]) ? 1 : 0;
          norm(gain) > wanted * stress_.mean(kept_) * friction_walls_)
        note(course_.free_bulks[most].name, gain.at(most));
      for (const auto& [mean, throughput, rounding] : course_.stores)
        if (const double rate = gain_rate(mean.series);
            std::abs(rate) > wanted * throughput.mean(kept_) &&
            std::abs(mean.series.change(kept_)) > rounding)
          note(mean.name, rate);
      std::vector<Watched> all = all_watched();
      // Growth or decay at a steady rate is a straight line only in the logarithm.
      if (!is_laminar()) {
        all.push_back({kTurbulence, course_.vv, 1});
        for (double& value : all.back().series.values)
          value = portable::log(std::max(value, std::numeric_limits<double>::min()));
      }
      for (const Watched& watched : all)
        if (watched.series.drifts(kept_, found_.batches, scale_of(watched)))
          note(watched.name, watched.series.change(kept_));
    }
    for (const Watched& watched : settling_)
      note(watched.name, watched.series.change({watched.series.size() / 2 - 1, kept_.end}));
    return clauses;
  }

  // v has no mean over a plane, so whatever the mean flow does, its energy is that of eddies.
  bool is_quiet(double vv) const { return vv < kQuiet * turnover_speed_ * turnover_speed_; }
  bool is_laminar() const { return is_quiet(course_.vv.values.back()); }

  std::string why_laminar() const {
    const StartKind start = settings_.initial.kind;
    const bool disturbed =
        sheared_ && (start == StartKind::turbulent || start == StartKind::synthetic);
    if (disturbed || !is_quiet(std::ranges::max(course_.vv.values)))
      return sheared_ ? "the turbulence has died away, and the flow is laminar"
                      : "the convection has died away";
    return sheared_ ? "the flow is laminar, and turbulence has not begun; start it as "
                      "\"turbulent\", or as \"laminar\" if that flow is wanted"
                    : "the fluid is at rest, and convection has not begun; that takes a scalar's "
                      "noise, and a high enough Rayleigh number";
  }

  void measure_errors() {
    if (!has_something_to_judge()) return;
    const double mean = judged_series().mean(kept_);
    if (kept_.size() > 1)
      found_.drift = judged_series().change(kept_) / ((sheared_ ? 2 : 1) * mean);
    const Index batches = std::min(
        {kMostBatches, kept_.size(), static_cast<Index>(found_.turnovers / kTurnoversInABatch)});
    if (batches < kFewestBatches) return;
    found_.batches = batches;
    for (Index batch = 0; batch < batches; ++batch)
      found_.friction_without_batch.push_back(
          std::sqrt(stress_.mean(kept_, kept_.part(batch, batches))));
    const auto friction = [&](Range left_out) {
      return judged(judged_series().mean(kept_, left_out));
    };
    // The bulk velocity remembers for longer than a batch lasts, so its own batches would give half
    // of its error. Its ratio to the friction velocity forgets quickly, and has the same error.
    const auto bulk = [&](Range left_out) {
      return course_.free_bulks.front().series.mean(kept_, left_out) / friction(left_out);
    };
    const auto error_from = [&](Index count, const auto& estimate) {
      std::vector<double> estimates(count);
      for (Index batch = 0; batch < count; ++batch)
        estimates[batch] = estimate(kept_.part(batch, count));
      return jackknife_error(estimates) / std::abs(estimate(Range{}));
    };
    const bool tests_bulk = sheared_ && has_known_friction(settings_, found_.total.last_time);
    const auto tested = [&](Range left_out) {
      return tests_bulk ? bulk(left_out) : friction(left_out);
    };
    const double error = error_from(batches, tested);
    if (settings_.time.until_converged && windows_.allows_for_stopping && error > 0) {
      const Index count = std::min(kept_.size(), kShortBatchesInOne * batches);
      const double margin =
          kMarginOfFloor + kLackOfOneTurnover * static_cast<double>(count) / found_.turnovers;
      found_.widening = std::max(1.0, margin * error_from(count, tested) / error);
    }
    if (tests_bulk) found_.bulk_error = found_.widening * error;
    found_.friction_error = found_.widening * error_from(batches, friction);
    if (!sheared_) return;
    found_.re_tau_error = *found_.friction_error * found_.re_tau;
    if (settings_.flow.rotation[kV] == 0) measure_veer_error();
  }

  // Only friction holds the bulk along z, which therefore remembers for dozens of turnovers. What
  // pushes it is the angle between it and the walls' stress, and that forgets quickly.
  void measure_veer_error() {
    const double height = height_of(settings_.grid),
                 stress = kVeerAtWall * friction_walls_ * stress_.mean(kept_);
    const Series flow = course_.series_of([](const WindowTotals& own) { return own.flow[0]; });
    const double momentum =
        std::max(std::abs(flow.mean(kept_)),
                 height * norm(sliding_velocity(steady_at(settings_, found_.total.last_time))));
    if (momentum == 0) return;
    const Series angle = course_.series_of([&](const WindowTotals& own) {
      return own.flow[1] / momentum - (own.stress[0][1] + own.stress[1][1]) / stress;
    });
    std::vector<double> estimates(found_.batches);
    for (Index batch = 0; batch < found_.batches; ++batch)
      estimates[batch] = angle.mean(kept_, kept_.part(batch, found_.batches));
    // The mean over a few such memories has only this part of a long mean's variance.
    const double memories = found_.turnovers / turnover_speed_ * stress / momentum;
    const double part = 1 - (1 - portable::exp(-memories)) / memories;
    found_.veer_error =
        found_.widening * jackknife_error(estimates) * std::sqrt(std::max(part, 0.0));
    found_.speed_past_walls = momentum / height;
  }

  // The total stress's largest departure from the straight line between the walls. Samples of
  // earlier releases lack vw, and leave only the part along x.
  std::optional<double> stress_balance_error() const {
    const Grid& grid = settings_.grid;
    const Index ny = grid.ny();
    std::vector<MeanMomentum> means(ny);
    bool along_z = has_skewed_stress(settings_);
    Window joined;
    for (Index n = kept_.begin; const double gain : pulse().gains()) {
      const Index place = places_[n++];
      own_.add_momentum(place, windows_.all[place], gain, found_.total.weight, means);
      joined.join(windows_.all[place], gain);
      along_z = along_z && windows_.has_every_sample(Statistic::spanwise_flux, place);
    }
    sum_(values_of(std::span(means)));
    if (!sheared_ || !has_something_to_judge()) return std::nullopt;
    const Case averaged = with_walls_shifted(settings_, joined.mean_wall_shifts());
    const std::vector<double> x = shear_stresses(means, averaged, 0).total,
                              z = shear_stresses(means, averaged, 1).total;
    double largest = 0;
    const std::vector<double> of_u = fluid_below_faces(settings_, kU),
                              of_w = fluid_below_faces(settings_, kW);
    for (Index j = 0; j <= ny; ++j) {
      const auto departure = [&](const std::vector<double>& total,
                                 const std::vector<double>& below) {
        return total[j] - total[0] - below[j] * (total[ny] - total[0]);
      };
      largest =
          std::max(largest, norm(InPlane{departure(x, of_u), along_z ? departure(z, of_w) : 0}));
    }
    return largest / stress_.mean(kept_);
  }

  void decide() {
    const double wanted = settings_.time.until_converged.value_or(kUsualFrictionError);
    const double balance_limit = std::max(kLeastBalanceLimit, 4 * wanted);
    const double error = found_.bulk_error.value_or(found_.friction_error.value_or(0));
    const double balance = found_.stress_balance_error.value_or(0);
    const double turnovers = found_.turnovers;

    // Errors fall as the root of the time. The balance is a rate of change, and falls as the time.
    double needed = kFewestTurnovers;
    if (found_.batches > 0)
      needed = turnovers * std::max(error * error / (wanted * wanted), balance / balance_limit);
    std::string fault;
    const bool has_scale = has_something_to_judge() && turnover_speed_ > 0;
    const bool lacks_eddies = has_scale && is_laminar() && !asks_for_laminar_flow(settings_);
    if (!has_scale) {
      fault = sheared_ ? "there is no wall stress" : "nothing stirs the fluid";
    } else if (lacks_eddies) {
      fault = why_laminar();
    } else if (drive_changes_within(settings_, found_.total.first_time, found_.total.last_time)) {
      fault = "the drive changes within the average";
      needed = std::max(needed, 2 * turnovers);
    } else if (windows_.are_locked_to_walls(settings_, found_.windows, 1)) {
      fault =
          "an earlier release took its samples at the same few phases of the walls' oscillation";
      needed = std::max(needed, 2 * turnovers);
    } else if (const auto changing = what_is_changing(wanted); !changing.empty()) {
      fault = fmt::format("the flow is still changing: {}", fmt::join(changing, ", "));
      needed = std::max(needed, 2 * turnovers);
    } else if (found_.batches == 0 && turnovers < kFewestTurnovers) {
      fault = fmt::format("error bars need {} eddy turnovers", kFewestTurnovers);
    } else if (found_.batches == 0) {
      fault = fmt::format("error bars need {} windows with samples", kFewestBatches);
      needed = turnovers * kFewestBatches / static_cast<double>(kept_.size());
    } else if (error > wanted) {
      fault = fmt::format("the {}'s error is above {:.2g}%",
                          found_.bulk_error ? "bulk velocity"
                          : sheared_        ? "friction velocity"
                                            : "Nusselt number",
                          100 * wanted);
    } else if (balance > balance_limit) {
      fault = fmt::format("the stress balance's error is above {:.2g}%", 100 * balance_limit);
    }
    found_.converged = fault.empty();
    if (has_scale && !lacks_eddies)
      found_.time_needed = found_.converged ? 0 : (needed - turnovers) / turnover_speed_;
    found_.verdict = !found_.converged ? fmt::format("Not converged: {}.", fault)
                     : is_laminar()    ? "Converged to a laminar flow."
                                       : "Converged.";
    if (found_.time_needed > 0)
      found_.verdict +=
          fmt::format(" It needs {} {:.0f} more time units.",
                      found_.batches > 0 ? "about" : "at least", std::ceil(*found_.time_needed));
    found_.verdict += remarks_on_withheld(settings_, found_.batches > 0);
  }

  const Case& settings_;
  const Windows& windows_;
  OwnHeights own_;
  const SumOverHeights& sum_;
  double friction_walls_ = static_cast<double>(friction_walls(settings_).size());  // how many
  bool sheared_ = is_sheared(settings_);

  // Of the windows that have samples within the span.
  std::vector<Index> places_;
  std::vector<double> weights_;
  std::vector<WindowTotals> totals_;
  Range kept_;  // among those
  Course course_;
  Series stress_;
  std::vector<Watched> settling_;  // those whose transient reaches into the run's second half

  double turnover_speed_ = 0;
  Convergence found_;
};

}  // namespace

InPlane Convergence::least_errors(const Case& settings, Index j, double u) const {
  const std::size_t side = settings.grid.y(j) > 0 ? 1 : 0;
  const double past_wall =
      std::abs(u - wall_velocity_at(settings, side, 0)[0] - total.mean_wall_shifts().at(side)[0]);
  const double outer = veer_error > 0 ? past_wall / speed_past_walls : 0;
  return {bulk_error.value_or(0) * past_wall,
          veer_error * std::lerp(kVeerAtWall, 1.0, outer * outer) * past_wall};
}

Index most_values_to_judge(const Grid& grid) {
  return std::max(kMostWindows * kValuesIn<WindowTotals>, grid.ny() * kValuesIn<MeanMomentum>);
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
          {"bulk_error", value.bulk_error},
          {"drift", value.drift},
          {"stress_balance_error", value.stress_balance_error},
          {"converged", value.converged},
          {"time_needed", value.time_needed},
          {"verdict", value.verdict}};
}

}  // namespace millrace::inline analysis
