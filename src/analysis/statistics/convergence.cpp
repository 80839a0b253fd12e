// journal/convergence.md has the measurements behind the constants.
#include "analysis/statistics/convergence.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <limits>
#include <numbers>

#include "analysis/statistics/course.hpp"
#include "analysis/statistics/own_heights.hpp"
#include "analysis/statistics/plumes.hpp"
#include "analysis/statistics/pulse.hpp"
#include "analysis/statistics/repetition.hpp"
#include "analysis/statistics/walls.hpp"
#include "analysis/statistics/withheld.hpp"
#include "base/portable_math.hpp"
#include "case/ambient.hpp"
#include "case/extremes.hpp"
#include "case/relief.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline analysis {
namespace {

constexpr Index kMostBatches = 16;

// Plumes forget about as quickly as eddies whose friction velocity is this part of their speed.
constexpr double kTurnoversOfPlumes = 0.3;

// Shear alone gives a mean square of v of about half the wall stress. Convection's rolls followed a
// shear at up to twice that stress, and at five times they turned as they pleased.
constexpr double kStirOfFreeRolls = 3;
// This many times the plumes' speed is nearly that of free fall. A greater v is not their work, but
// that of a shear whose stress trees or turbines take from the wall.
constexpr double kMostStirOfPlumes = 3;

// Below this, a stress may be what is left of the noise in a fluid at rest.
constexpr double kLeastReTauOfCoasting = 1;

// A shorter run is all start, and has nothing better to average.
constexpr double kFewestTurnoversToCut = 2;
// A later cut must be this much better, or chance would often throw most of a run away.
constexpr double kGainOfALaterCut = 1.5;
constexpr double kGainOfACutPastHalf = 4;

// A job that ends once its error is small tends to end on an estimate that is low by luck. Shorter
// batches give a steadier one, and that is its floor. They are less independent, so it is raised.
constexpr Index kShortBatchesInOne = 3;
constexpr double kMarginOfFloor = 1.1, kLackOfOneTurnover = 0.2;

// With fewer, a drift could hide in the fit of a pulsation.
constexpr Index kFewestPulsedWindows = 16;

// The part of a span that may lie before time_to_flush.
constexpr double kMostOfFlush = 0.05;

constexpr double kUsualFrictionError = 0.005;
constexpr double kLeastBalanceLimit = 0.02;

// A flow is laminar if its mean square of v is under this share of the turnover speed's square.
// Turbulence has about a half.
constexpr double kQuiet = 1e-6;
// Whatever stands in a steady flow gives it a v too. Its profile of vv then changes by less than
// this share from one turnover to the next, where that of turbulence changes by several per cent.
constexpr double kFrozen = 3e-4;
// No sheared flow stays turbulent below this Reynolds number. Couette flow's limit is the lowest.
constexpr double kSurelyLaminarReynolds = 300;

constexpr const char* kTurbulence = "the turbulent energy";

bool is_too_slow_for_eddies(double speed, const Case& settings) {
  return std::abs(speed) < kSurelyLaminarReynolds * settings.flow.viscosity;
}

// Whether a laminar flow is the answer to the case, and not a run that went wrong.
bool asks_for_laminar_flow(const Case& held) {
  const bool slow = is_too_slow_for_eddies(stirring_speed(strongest_flow(held)), held);
  return held.initial.kind == StartKind::laminar || (slow && convective_speed(held) == 0);
}

// They give a laminar flow some v. A wave of blowing is one.
bool has_obstacles(const Case& settings) {
  return relief_of(settings).exists() || terms::traits_of(settings).takes_momentum ||
         (blows(settings, kLowerWall) && !blows_by_feedback(settings));
}

class Judge {
 public:
  Judge(const Case& whole, const Windows& windows, const OwnSums& own, const SumOverHeights& sum)
      : whole_(whole), windows_(windows), own_(settings_, own), sum_(sum) {}

  Convergence of(const TimeSpan& span) {
    for (Index place = 0; place < windows_.count(); ++place) {
      const Window& window = windows_.all[place];
      if (window.samples == 0 || !span.holds(window)) continue;
      places_.push_back(place);
      sampled_.push_back(window);
      weights_.push_back(window.weight);
    }
    if (places_.empty())
      return {.held = settings_,
              .is_sheared = is_sheared(settings_, settings_),
              .has_free_rolls = !is_sheared(settings_, settings_),
              .verdict = "Not converged: there are no samples yet."};
    totals_.reserve(places_.size());
    for (const Index place : places_) totals_.push_back(own_.totals(place, windows_.all[place]));
    sum_(values_of(std::span(totals_)));

    average_from(0, /*seeks_transient=*/true);
    may_cut_ = !span.from && !settings_.statistics.start_time;
    average_from(may_cut_ && found_.turnovers >= kFewestTurnoversToCut
                     ? std::max(end_of_transient(), end_of_flush())
                     : 0);
    if (kept_.begin > 0) found_.transient_end = found_.total.first_time;
    found_.has_free_rolls = has_free_rolls();
    measure_errors();
    find_ramped_scalars();
    is_frozen_ = is_frozen();
    found_.stress_balance_error = stress_balance_error();
    decide();
    if (found_.has_free_rolls)
      found_.friction_error = found_.bulk_error = found_.re_tau_error = std::nullopt;
    if (own_.lacks_wall_stress()) {
      found_.friction_velocity = found_.re_tau = std::nan("");
      found_.re_tau_error.reset();
    }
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

  void follow_course(bool with_shear) {
    sheared_ = with_shear;
    course_ =
        Course(found_.held, sheared_, weights_, levelled(totals_, sampled_, pulse_, settings_));
    stress_ = stress_along_mean();
  }

  // Whether a flow that nothing drives along the walls has kept a shear from its start, or from an
  // earlier drive, that outweighs any convection.
  bool coasts() const {
    const double stress = stress_.mean(kept_);
    return std::sqrt(stress) > kLeastReTauOfCoasting * settings_.flow.viscosity &&
           course_.vv.mean(kept_) < kStirOfFreeRolls * stress;
  }

  void average_from(Index first, bool seeks_transient = false) {
    kept_ = {first, std::ssize(places_)};
    found_.windows = {places_[first], places_.back() + 1};
    found_.total = windows_.total(found_.windows);
    found_.held = held_within(settings_, found_.total.first_time, found_.total.last_time);
    pulse_ = PulseFit(settings_, {sampled_.begin() + first, sampled_.end()}, seeks_transient);
    found_.estimator = {pulse_, 0};
    follow_course(is_sheared(settings_, found_.held));
    if (!sheared_ && coasts()) follow_course(/*with_shear=*/true);
    found_.friction_velocity = std::sqrt(stress_.mean(kept_));
    found_.re_tau = found_.friction_velocity / settings_.flow.viscosity;
    turnover_speed_ = sheared_ ? found_.friction_velocity : kTurnoversOfPlumes * speed_of_plumes();
    // Steps that were given up for a new realisation lie within the span, but have no samples.
    const double sampled =
        found_.total.weight * static_cast<double>(settings_.statistics.every_steps);
    duration_ = std::min(found_.total.last_time - found_.total.first_time, sampled);
    found_.turnovers = duration_ * turnover_speed_;
  }

  double scale_of(const Watched& watched) const {
    return watched.scale.value_or(watched.series.mean(kept_));
  }

  Index end_of_transient() {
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
    if (end == 0) return 0;
    // A transient's tail hides in the noise, so as much again goes too, up to half of the run.
    return std::max(clear_end, std::min(2 * end, half));
  }

  // The planes' series cannot show that, since they are of the ambient flow.
  Index end_of_flush() const {
    const auto first =
        std::ranges::lower_bound(sampled_, time_to_flush(whole_), {}, &Window::first_time);
    return first == sampled_.end() ? 0 : first - sampled_.begin();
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
    if (found_.batches() > 0) {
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
        if (watched.series.drifts(kept_, found_.batches(), scale_of(watched)))
          note(watched.name, watched.series.change(kept_));
    }
    for (const Watched& watched : settling_)
      note(watched.name, watched.series.change({watched.series.size() / 2 - 1, kept_.end}));
    return clauses;
  }

  // v has no mean over a plane, so whatever the mean flow does, its energy is that of eddies.
  bool is_quiet(double vv) const { return vv < kQuiet * turnover_speed_ * turnover_speed_; }
  bool is_laminar() const { return is_frozen_ || is_quiet(course_.vv.values.back()); }

  // The fewest windows before that one that last a turnover. There may be none.
  Range turnover_before(Index end) const {
    for (Index first = end - 1; first >= places_.front(); --first)
      if (const Window run = windows_.total({first, end});
          (run.last_time - run.first_time) * turnover_speed_ >= 1)
        return {first, end};
    return {};
  }

  // Steady rolls count as convection, with obstacles or without.
  bool can_freeze() const {
    return sheared_ && has_obstacles(settings_) &&
           !(convection_in(settings_, sampled_.back().first_time, sampled_.back().last_time) > 0);
  }

  bool vv_passes(decltype(repeats_with_cycle) test) const {
    return test(settings_, pulse_.pieces(), std::span(course_.vv.values).subspan(kept_.begin),
                settings_.grid.lx * settings_.grid.lz,
                found_.turnovers / static_cast<double>(kept_.size()));
  }

  bool is_frozen() const {
    if (!can_freeze()) return false;
    // Whatever changes in such a flow is the work of its forcing, even if no fit can follow that.
    if (windows_to_tell_repetition(settings_) > 0 &&
        is_too_slow_for_eddies(usual_speed(settings_), settings_))
      return true;
    if (found_.turnovers >= kFewestTurnovers && vv_passes(repeats_with_cycle)) return true;
    const Range later = turnover_before(places_.back() + 1), earlier = turnover_before(later.begin);
    if (earlier.empty()) return false;
    std::array change{own_.change_of_vv(windows_, earlier, later)};
    sum_(change);
    return change[0] < kFrozen * height_of(settings_.grid) * course_.vv.values.back();
  }

  void find_ramped_scalars() {
    constexpr double kRounding = 1e-6;
    const Window& span = found_.total;
    for (std::size_t n = 0; n < settings_.scalars.size(); ++n) {
      const ScalarSettings scalar = settings_.scalars[n].within(span.first_time, span.last_time);
      const bool is_tied =
          scalar.values[0] || scalar.values[1] || value_drawn_to(settings_, scalar);
      if (is_tied && !scalar.has_unsteady_walls()) continue;
      const Series all =
          course_.series_of([&](const WindowTotals& own) { return own.scalars.at(n).sum; });
      const auto sums = std::span(all.values).subspan(kept_.begin);
      found_.is_ramped.at(n) =
          (std::ranges::is_sorted(sums) || std::ranges::is_sorted(sums, std::greater())) &&
          std::abs(sums.back() - sums.front()) > kRounding * scalar_spread(settings_, scalar);
    }
  }

  std::string why_laminar() const {
    const StartKind start = settings_.initial.kind;
    const bool disturbed =
        sheared_ && (start == StartKind::turbulent || start == StartKind::synthetic);
    const bool was_stirred =
        is_frozen_ ? start != StartKind::rest : !is_quiet(std::ranges::max(course_.vv.values));
    if (disturbed || was_stirred)
      return sheared_ ? "the turbulence has died away, and the flow is laminar"
                      : "the convection has died away";
    return sheared_ ? "the flow is laminar, and turbulence has not begun; start it as "
                      "\"turbulent\", or as \"laminar\" if that flow is wanted"
                    : "the fluid is at rest, and convection has not begun; that takes a scalar's "
                      "noise, and a high enough Rayleigh number";
  }

  bool has_free_rolls() const {
    const double vv = course_.vv.mean(kept_);
    return !sheared_ || (vv > kStirOfFreeRolls * stress_.mean(kept_) &&
                         std::sqrt(vv) < kMostStirOfPlumes * speed_of_plumes());
  }

  Index count_batches() const {
    const Index most = std::min(
        {kMostBatches, kept_.size(), static_cast<Index>(found_.turnovers / kTurnoversInABatch)});
    return most < kFewestBatches ? 0 : most;
  }

  // Under rotation about y, a free bulk and the eddies swing together, for half an inertial period
  // or until the friction has used the bulk up. The batches show that only in a span of many
  // swings.
  double widening_for_swing() const {
    constexpr double kMost = 1.6, kFewSwings = 2, kManySwings = 8;
    const double coriolis = 2 * std::abs(settings_.flow.rotation[kV]);
    if (coriolis == 0 || course_.free_bulks.size() < 2) return 1;
    const InPlane bulk{course_.free_bulks[0].series.mean(kept_),
                       course_.free_bulks[1].series.mean(kept_)};
    const double memory =
        std::min(std::numbers::pi / coriolis,
                 height_of(settings_.grid) * norm(bulk) / (friction_walls_ * stress_.mean(kept_)));
    const double seen = (duration_ / memory - kFewSwings) / (kManySwings - kFewSwings);
    return std::lerp(kMost, 1.0, std::clamp(seen, 0.0, 1.0));
  }

  // Whether the mean friction must balance the case's pressure gradient, and so is no result.
  bool has_known_friction() const {
    const auto is_pushed = [](const WindowTotals& own) { return own.thrust != InPlane{}; };
    return sheared_ && !has_skewed_stress(settings_) && std::ranges::none_of(totals_, is_pushed) &&
           pressure_gradient_at(steady_at(settings_, found_.total.last_time), 0) != 0;
  }

  bool tests_bulk() const {
    return found_.bulk_error && (has_known_friction() || found_.bulk_error > found_.friction_error);
  }
  double tested_error() const {
    return (tests_bulk() ? found_.bulk_error : found_.friction_error).value_or(0);
  }

  // Returns the error that the verdict then tests.
  double use(const Estimator& wanted) {
    const Estimator& estimator = found_.estimator =
        found_.has_free_rolls ? wanted.without_memory() : wanted;
    const Index count = estimator.batches();
    if (count == 0) return 0;
    if (sheared_)
      found_.wandering = {settings_, estimator.steadied(), std::span(totals_).subspan(kept_.begin),
                          found_.total, duration_};
    if (has_known_friction() || (!settings_.flow.bulk_velocity && found_.wandering.flows_through()))
      found_.bulk_error = found_.wandering.speed_error();
    const double friction = judged(judged_series().mean(kept_));
    found_.friction_error = estimator.error_of([&](Index batch) {
      return judged(judged_series().mean(kept_, kept_.part(batch, count))) / friction;
    });
    return tested_error();
  }

  // `error` is the steadied one of those batches.
  double widening_for_stopping(Index batches, double error) {
    if (!settings_.time.until_converged || !windows_.allows_for_stopping || !(error > 0)) return 1;
    const Index count = std::min(kept_.size(), kShortBatchesInOne * batches);
    const double margin =
        kMarginOfFloor + kLackOfOneTurnover * static_cast<double>(count) / found_.turnovers;
    return std::max(1.0, margin * use(Estimator(pulse_, count).steadied()) / error);
  }

  void measure_errors() {
    if (!has_something_to_judge()) return;
    const double mean = judged_series().mean(kept_);
    if (kept_.size() > 1)
      found_.drift = judged_series().change(kept_) / ((sheared_ ? 2 : 1) * mean);
    const Index batches = count_batches();
    const double steadied = use(Estimator(pulse_, batches).steadied());
    const double widening = widening_for_swing() * widening_for_stopping(batches, steadied);
    steadied_error_ = widening * steadied;
    use({pulse_, batches, widening});
    if (!sheared_ || !found_.friction_error) return;
    found_.re_tau_error = *found_.friction_error * found_.re_tau;
    for (Index batch = 0; batch < batches; ++batch)
      found_.friction_without_batch.push_back(
          std::sqrt(stress_.mean(kept_, kept_.part(batch, batches))));
  }

  // The total stress's largest departure from the straight line between the walls. Samples of
  // earlier releases lack vw, and leave only the part along x.
  std::optional<double> stress_balance_error() const {
    const Grid& grid = settings_.grid;
    const Index ny = grid.ny();
    std::vector<MeanMomentum> means(ny);
    bool along_z = has_skewed_stress(settings_);
    Window joined;
    for (Index n = kept_.begin; const double gain : found_.estimator.gains()) {
      const Index place = places_[n++];
      own_.add_momentum(place, windows_.all[place], gain, found_.total.weight, means);
      joined.join(windows_.all[place], gain);
      along_z = along_z && windows_.has_every_sample(Statistic::spanwise_flux, place);
    }
    sum_(values_of(std::span(means)));
    if (!sheared_ || !has_something_to_judge() || is_ambient_given(whole_)) return std::nullopt;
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
    const double error = tested_error();
    const double balance = found_.stress_balance_error.value_or(0);
    const double turnovers = found_.turnovers;

    // Errors fall as the root of the time. The balance is a rate of change, and falls as the time.
    // Longer batches resemble each other less, so that part of an error counts only for so much.
    constexpr double kMostOfMemory = 1.5;
    const double excess =
        std::min(error, kMostOfMemory * std::max(steadied_error_, wanted)) / wanted;
    double needed = kFewestTurnovers;
    if (found_.batches() > 0)
      needed = turnovers * std::max(excess * excess, balance / balance_limit);
    std::string fault;
    const bool has_scale = has_something_to_judge() && turnover_speed_ > 0;
    const bool lacks_eddies = has_scale && is_laminar() && !is_ambient_given(whole_) &&
                              !(sheared_ && asks_for_laminar_flow(found_.held));
    if (!has_scale) {
      fault = sheared_ ? "there is no wall stress" : "nothing stirs the fluid";
    } else if (lacks_eddies) {
      fault = why_laminar();
    } else if (drive_changes_within(whole_, found_.total.first_time, found_.total.last_time)) {
      fault = "the drive changes within the average";
      if (!pulse_.fault().empty())
        fault += ", so the pulsation stays in the means";
      else if (!pulse_.unfitted_scalars().empty())
        fault +=
            ", so the pulsation stays in the means of each scalar whose walls or sources change";
      needed = std::max(needed, 2 * turnovers);
    } else if (!pulse_.fault().empty()) {
      fault = pulse_.fault();
      const double periods = kFewestPeriods * drives_of(settings_).pulsation.value().period;
      needed = std::max(needed, pulse_.is_fitted() ? 2 * turnovers : periods * turnover_speed_);
    } else if (const double period = period_of_cycle(settings_).value_or(0);
               walls_swing(settings_) && duration_ < period) {
      fault = "it covers only a part of a period of the walls' oscillation";
      needed = std::max(needed, period * turnover_speed_);
    } else if (windows_.are_locked_to_walls(settings_, found_.windows, 1)) {
      fault =
          "an earlier release took its samples at the same few phases of the walls' oscillation";
      needed = std::max(needed, 2 * turnovers);
    } else if (windows_.are_locked_to_forcing(whole_, found_.windows)) {
      fault = "its samples fell at the same few phases of the forcing";
      needed = std::max(needed, 2 * turnovers);
    } else if (const double unflushed = time_to_flush(whole_) - found_.total.first_time;
               has_ambient(whole_) && unflushed > kMostOfFlush * duration_) {
      fault = fmt::format("it takes in the start, which has left the box only by time {:.3g}",
                          time_to_flush(whole_));
      needed = std::max(needed,
                        turnover_speed_ * (may_cut_ ? unflushed + kFewestTurnovers / turnover_speed_
                                                    : unflushed / kMostOfFlush));
    } else if (const auto changing = what_is_changing(wanted); !changing.empty()) {
      fault = fmt::format("the flow is still changing: {}", fmt::join(changing, ", "));
      needed = std::max(needed, 2 * turnovers);
    } else if (found_.batches() == 0 && turnovers < kFewestTurnovers) {
      fault = fmt::format("error bars need {} eddy turnovers", kFewestTurnovers);
    } else if (pulse_.is_fitted() && kept_.size() < kFewestPulsedWindows) {
      fault = fmt::format("telling a drift from the pulsation needs {} windows with samples",
                          kFewestPulsedWindows);
      needed = turnovers * kFewestPulsedWindows / static_cast<double>(kept_.size());
    } else if (const Index windows = windows_to_tell_repetition(settings_);
               has_obstacles(settings_) && !is_laminar() && kept_.size() < windows) {
      fault =
          fmt::format("telling turbulence from the forcing needs {} windows with samples", windows);
      needed = turnovers * static_cast<double>(windows) / static_cast<double>(kept_.size());
    } else if (found_.batches() == 0) {
      fault = fmt::format("error bars need {} windows with samples", kFewestBatches);
      needed = turnovers * kFewestBatches / static_cast<double>(kept_.size());
    } else if (error > wanted) {
      fault = fmt::format("the {}'s error is above {:.2g}%",
                          tests_bulk() ? "bulk velocity"
                          : sheared_   ? "friction velocity"
                                       : "Nusselt number",
                          100 * wanted);
    } else if (balance > balance_limit) {
      fault = fmt::format("the stress balance's error is above {:.2g}%", 100 * balance_limit);
    } else if (can_freeze() && !is_laminar() && vv_passes(may_repeat_with_cycle)) {
      fault = fmt::format("the flow may be laminar; telling turbulence from {} needs a longer span",
                          windows > 0 ? "the forcing" : "a steady flow");
      needed = 2 * turnovers;
    }
    found_.converged = fault.empty();
    if (has_scale && !lacks_eddies)
      found_.time_needed = found_.converged ? 0 : (needed - turnovers) / turnover_speed_;
    found_.remarks = remarks_on_withheld(settings_, found_);
    if (has_ambient(whole_)) found_.remarks += " The statistics of whole planes are the inflow's.";
    found_.verdict = !found_.converged ? text_of({fault, found_.time_needed}, found_.batches() > 0)
                     : is_laminar() && !is_ambient_given(whole_) ? "Converged to a laminar flow."
                                                                 : "Converged.";
    found_.verdict += found_.remarks;
  }

  const Case& whole_;
  const Ambient ambient_{whole_};
  const Case& settings_ = ambient_.settings();
  const Windows& windows_;
  OwnHeights own_;
  const SumOverHeights& sum_;
  double friction_walls_ = static_cast<double>(friction_walls(settings_).size());  // how many

  // Of the windows that have samples within the span.
  std::vector<Index> places_;
  std::vector<Window> sampled_;
  std::vector<double> weights_;
  std::vector<WindowTotals> totals_;
  Range kept_;  // among those
  PulseFit pulse_;
  Course course_;
  Series stress_;
  std::vector<Watched> settling_;  // those whose transient reaches into the run's second half

  double turnover_speed_ = 0;
  double duration_ = 0;
  double steadied_error_ = 0;  // the tested one, by Estimator::steadied
  bool may_cut_ = false;
  bool is_frozen_ = false;
  Convergence found_;
  bool& sheared_ = found_.is_sheared;
};

}  // namespace

std::string text_of(const Shortfall& shortfall, bool is_estimate) {
  std::string text = fmt::format("Not converged: {}.", shortfall.fault);
  if (shortfall.time_needed > 0)
    text += fmt::format(" It needs {} {:.0f} more time units.", is_estimate ? "about" : "at least",
                        std::ceil(*shortfall.time_needed));
  return text;
}

void Convergence::count_in(std::span<const Shortfall> of_averages) {
  const auto worst = std::ranges::max_element(of_averages, {}, [](const Shortfall& own) {
    return own.fault.empty() ? -1 : own.time_needed.value_or(0);
  });
  if (!converged || worst == of_averages.end() || worst->fault.empty()) return;
  converged = false;
  time_needed = worst->time_needed;
  verdict = text_of({fmt::format("the statistics of the whole planes have, but in average {} {}",
                                 worst - of_averages.begin() + 1, worst->fault),
                     time_needed}) +
            remarks;
}

Index most_values_to_judge(const Grid& grid) {
  return std::max(kMostWindows * kValuesIn<WindowTotals>, grid.ny() * kValuesIn<MeanMomentum>);
}

Convergence judge(const Case& settings, const Windows& windows, const OwnSums& own,
                  const SumOverHeights& sum, const TimeSpan& span) {
  return Judge(settings, windows, own, sum).of(span);
}

}  // namespace millrace::inline analysis
