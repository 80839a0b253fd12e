// Shared machines wander in speed, so blocks that are fitted to any stretch of time seem to gain
// on it. Each candidate is therefore fitted to one half of the evidence, and credited only with
// what it would have gained on the other.
#include "cluster/leader/machines/balance.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/quantile.hpp"
#include "cluster/leader/machines/arrangements.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/machines/staffing.hpp"
#include "cluster/leader/machines/stragglers.hpp"

namespace millrace::leader {
namespace {

// A move must gain this share of the step, and repay its cost within this many times as long as
// its evidence has lasted.
constexpr double kLeastGain = 0.02;
constexpr double kExpectedToLast = 10;
constexpr double kLeastMoveSeconds = 10;
// A few wandering machines can seem steady by chance: this over the square root of their count
// times the evidence's seconds.
constexpr double kGainByChance = 2.4;
constexpr double kMostGainByChance = 0.15;
// In a stretch of the fewest samples, a gain of this many times the machines' wander proves
// nothing. A run has many such stretches to be lucky in, and only one beginning.
constexpr double kLuckOfAStretch = 2.5;
constexpr double kLuckOfTheWhole = 0.3;
constexpr Index kSamplesForWander = 48;
// The model's doubt of a machine's time, for each factor of e by which its block's work changes.
constexpr double kDoubtOfModel = 0.1;
constexpr double kDoubtOfNewPlace = 0.04;  // and for a block elsewhere in the channel
// What a candidate must gain over a swap, which keeps the bits and owes nothing to the model;
// and over one that keeps the shape.
constexpr double kPriceOfNewBlocks = 0.02;
constexpr double kPriceOfNewShape = 0.01;
constexpr double kShareKeptBySwap = 0.6;  // a swap that gains this share of another move goes first
constexpr double kCaution = 0.7;          // standard deviations added to an erratic machine's cost
constexpr double kDoubtOfSpares = 1.05;
constexpr double kUntriedQuantile = 0.7;  // of the members' costs, for a spare never measured

constexpr double kFirstGapSeconds = 45;  // doubled by each move, so that none can oscillate
constexpr double kCalmSeconds = 3600;    // after which earlier moves are forgotten
constexpr double kGainOfRescue =
    0.3;  // such a move waits only for other rescues, and a swap for nothing
constexpr Index kTrialSamples = 12;
constexpr double kWorthUndoing = 0.1;
constexpr double kGainAfterFailure = 1.5;  // times the gain that was expected and did not come
constexpr double kMostGainAsked = 0.5;

using Samples = std::span<const Sample* const>;

struct Spread {
  double mean = 0;
  double deviation = 0;
};

Spread spread_of(Samples samples, const auto& value_of) {
  double sum = 0, squares = 0;
  for (const Sample* sample : samples) {
    const double value = value_of(*sample);
    sum += value;
    squares += value * value;
  }
  const auto count = static_cast<double>(samples.size());
  return {sum / count, std::sqrt(std::max(squares - sum * sum / count, 0.0) / (count - 1))};
}

double mean_step(Samples samples) {
  return spread_of(samples, [](const Sample& sample) { return sample.step; }).mean;
}

std::vector<const Sample*> latest(const Run& run, Index count) {
  std::vector<const Sample*> samples;
  for (auto sample = run.samples.end() - count; sample != run.samples.end(); ++sample)
    samples.push_back(&*sample);
  return samples;
}

struct Candidate {
  Recipe recipe;
  Spread gain;  // of the step; the deviation is that of the mean
  double price = 0;

  double sure_gain() const { return gain.mean - gain.deviation - price; }
};

// One look at one stretch of a job's samples.
class Search {
 public:
  Search(Cluster& cluster, Job& job, std::span<Worker* const> spares, Index most, Samples samples)
      : cluster_(cluster),
        job_(job),
        run_(*job.run),
        ranks_(std::ssize(run_.members)),
        most_(most),
        samples_(samples),
        machines_(run_.members),
        arranger_(job.spec().settings, job.next.attempt->layout, cluster.machine, run_.one_host) {
    for (Worker* const spare : spares)
      if (spare->has(job.next.attempt->arithmetic)) machines_.push_back(spare);
  }

  // Those whose gain, less its standard error and price, is over `bar` on both halves; the best
  // first.
  std::vector<Candidate> candidates(double bar) const {
    const Samples older = samples_.first(samples_.size() / 2);
    const Samples newer = samples_.subspan(older.size());
    const std::vector<double> by_older = believed_costs(older), by_newer = believed_costs(newer);
    if (ideal_gain(by_older, mean_step(older)) < bar ||
        ideal_gain(by_newer, mean_step(newer)) < bar)
      return {};
    std::vector<Candidate> passed;
    double by_swap = 0;  // which is the first recipe
    for (const Recipe& recipe : arranger_.recipes(by_newer, job_.spec().fewest, most_)) {
      const Candidate forward = try_out(recipe, by_older, newer);
      if (recipe.kind == Recipe::Kind::swap)
        by_swap = forward.gain.mean;
      else if (by_swap > kShareKeptBySwap * forward.gain.mean)
        continue;
      if (forward.sure_gain() < bar) continue;
      const Candidate backward = try_out(recipe, by_newer, older);
      if (backward.sure_gain() < bar) continue;
      passed.push_back({recipe,
                        {(forward.gain.mean + backward.gain.mean) / 2,
                         std::hypot(forward.gain.deviation, backward.gain.deviation) / 2},
                        std::max(forward.price, backward.price)});
    }
    std::ranges::stable_sort(passed, std::greater(), &Candidate::sure_gain);
    return passed;
  }

  // Fitted to all the samples. Nothing if its machines lack the room.
  std::optional<Move> make(const Candidate& candidate) {
    const std::vector<double> costs = believed_costs(samples_);
    const std::optional<Arrangement> arrangement = arranger_.follow(candidate.recipe, costs);
    if (!arrangement) return std::nullopt;
    Crew crew{.layout = arrangement->layout, .by_speed = true};
    for (const Index machine : arrangement->machines) crew.workers.push_back(machines_[machine]);
    if (!has_room(cluster_, job_, crew)) return std::nullopt;
    const std::vector<double> measured = measured_costs(samples_, 0);
    remember_speeds(cluster_, job_, measured);
    return Move{
        crew, fmt::format("{}: over {:.0f} s the slowest machine needed {:.2f} times the "
                          "median's time, and a step should be {:.0f}% shorter (+- {:.0f})",
                          describe(*arrangement),
                          samples_.back()->at - samples_.front()->at + samples_.front()->seconds,
                          std::ranges::max(measured) / median(measured), 100 * candidate.gain.mean,
                          100 * candidate.gain.deviation)};
  }

 private:
  Candidate try_out(const Recipe& recipe, std::span<const double> costs, Samples unseen) const {
    const std::optional<Arrangement> arrangement = arranger_.follow(recipe, costs);
    if (!arrangement) return {recipe};
    return {recipe, gain_on(unseen, *arrangement, costs), price_of(recipe, arrangement->layout)};
  }

  std::vector<double> measured_costs(Samples samples, double caution) const {
    std::vector<double> busy(ranks_);
    for (Index rank = 0; rank < ranks_; ++rank) {
      const Spread spread = spread_of(samples, [&](const Sample& each) { return each.busy[rank]; });
      busy[rank] = spread.mean + caution * spread.deviation;
    }
    return costs_of(run_, std::move(busy));
  }

  std::vector<double> believed_costs(Samples samples) const {
    std::vector<double> costs = measured_costs(samples, kCaution);
    const double unit = cost_of_unit_speed(cluster_, job_, costs);
    const double untried = ranks_ > 3 ? quantile(costs, kUntriedQuantile) : median(costs);
    for (const Worker* spare : std::span(machines_).subspan(ranks_)) {
      const std::optional<double> speed = known_speed(cluster_, *spare);
      costs.push_back(speed ? kDoubtOfSpares * unit / *speed : untried);
    }
    // A thinner block has nearly as much to send.
    for (const Rank rank : ranks_with_slow_links(cluster_, job_)) costs[rank.value] = INFINITY;
    return costs;
  }

  // If the work could be shared exactly by speed. It saves most searches.
  double ideal_gain(std::span<const double> costs, double step) const {
    double busiest = 0, work = 0, speed = 0;
    for (Index rank = 0; rank < ranks_; ++rank) {
      busiest = std::max(busiest, costs[rank] * run_.work[rank]);
      work += run_.work[rank];
    }
    for (Index taken = 0; const Index machine : rising_order(costs))
      if (++taken <= most_) speed += 1 / costs[machine];
    return (busiest - work / speed) / step;
  }

  // A step is the busiest machine's time, and a rest that goes with the bytes sent.
  Spread gain_on(Samples samples, const Arrangement& arrangement,
                 std::span<const double> costs) const {
    const Estimate after = estimate(job_.spec().settings, arrangement.layout, cluster_.machine);
    const double traffic = static_cast<double>(after.bytes_per_step) /
                           static_cast<double>(run_.estimate.bytes_per_step);
    std::vector<double> work = arrangement.work;
    for (Index rank = 0; rank < std::ssize(work); ++rank)
      if (const Index machine = arrangement.machines[rank]; machine < ranks_)
        work[rank] *= 1 + kDoubtOfModel * std::abs(std::log(work[rank] / run_.work[machine])) +
                      (machine == rank ? 0 : kDoubtOfNewPlace);
    // A spare is taken to wander as one of the faster members does.
    std::vector<Index> timed = arrangement.machines;
    const std::vector<Index> fastest_first = rising_order(costs.first(ranks_));
    for (Index rank = 0; rank < std::ssize(work); ++rank) {
      if (timed[rank] < ranks_) continue;
      const Index spare = std::exchange(timed[rank], fastest_first[rank % (ranks_ / 2)]);
      work[rank] *= costs[spare] / costs[timed[rank]];
    }
    Spread gain = spread_of(samples, [&](const Sample& sample) {
      double busiest = 0;
      for (std::size_t rank = 0; rank < timed.size(); ++rank)
        busiest = std::max(busiest, sample.busy[timed[rank]] / run_.work[timed[rank]] * work[rank]);
      const double rest = sample.step - std::ranges::max(sample.busy);
      return 1 - (busiest + rest * std::max(traffic, 1.0)) / sample.step;
    });
    gain.deviation /= std::sqrt(static_cast<double>(samples.size()));
    return gain;
  }

  double price_of(const Recipe& recipe, const Layout& layout) const {
    const Layout& present = arranger_.present().layout;
    if (recipe.kind == Recipe::Kind::swap) return 0;
    const bool same_shape =
        layout.rows() == present.rows() && layout.columns() == present.columns();
    return kPriceOfNewBlocks + (same_shape ? 0 : kPriceOfNewShape);
  }

  std::string describe(const Arrangement& arrangement) const {
    std::set<NodeName> leaving;
    for (const Worker* member : run_.members) leaving.insert(member->name());
    for (const Index machine : arrangement.machines) leaving.erase(machines_[machine]->name());
    const Layout& layout = arrangement.layout;
    if (layout == arranger_.present().layout)
      return leaving.empty() ? "giving the costliest blocks to the fastest machines"
                             : fmt::format("replacing {}, which held it back", list_of(leaving));
    return fmt::format("cutting {} x {} blocks to suit the machines' speeds{}{}", layout.rows(),
                       layout.columns(), leaving.empty() ? "" : ", without ", list_of(leaving));
  }

  Cluster& cluster_;
  Job& job_;
  const Run& run_;
  Index ranks_;
  Index most_;
  Samples samples_;
  std::vector<Worker*> machines_;
  Arranger arranger_;
};

// Compares the step with what it was before the last move, and goes back if it is clearly longer.
std::optional<Move> judge_trial(Cluster& cluster, Job& job, std::span<Worker* const> spares) {
  const Trial trial = *std::exchange(job.trial, std::nullopt);
  const double step = mean_step(latest(*job.run, kTrialSamples));
  const double gain = 1 - step / trial.step_before;
  cluster.notes.push_back(
      fmt::format("job {}: its move took a step from {:.3g} s to {:.3g} s, {:.0f}% shorter against "
                  "{:.0f}% expected",
                  job.id, trial.step_before, step, 100 * gain, 100 * trial.expected_gain));
  // Where every link is full, the one that carries a little more is the only one with a queue.
  if (trial.for_links && gain < trial.expected_gain / 4) {
    job.links_misled_at = cluster.now;
    job.run->samples.clear();  // they count that link's delay
    job.run->samples_taken = 0;
  } else if (gain < kLeastGain) {
    job.least_gain = std::min(kGainAfterFailure * trial.expected_gain, kMostGainAsked);
  }
  if (gain > -kWorthUndoing) return std::nullopt;

  // It never goes back to a machine that has been named slow, since that is no spare.
  std::vector<Worker*> pool = job.run->members;
  pool.insert(pool.end(), spares.begin(), spares.end());
  std::optional<Crew> crew = crew_as_planned(job, trial.before, pool);
  if (!crew) return std::nullopt;
  return Move{*crew, fmt::format("undoing a move that made a step {:.0f}% longer", -100 * gain)};
}

// The relative deviation of a typical machine's busy time.
double wander_of(const Run& run) {
  const std::vector<const Sample*> samples =
      latest(run, std::min(kSamplesForWander, std::ssize(run.samples)));
  std::vector<double> wanders;
  for (std::size_t rank = 0; rank < run.members.size(); ++rank) {
    const Spread busy = spread_of(samples, [&](const Sample& each) { return each.busy[rank]; });
    wanders.push_back(busy.deviation / busy.mean);
  }
  return median(wanders);
}

double gain_needed(const Job& job, Samples samples) {
  const double lasted = samples.back()->seconds * static_cast<double>(samples.size());
  const double left =
      seconds_left(job, job.spec().settings.time, job.log.last()).value_or(INFINITY);
  const double move = std::max(kLeastMoveSeconds, 2 * job.run->estimate.seconds_per_last_save);
  const double by_chance =
      std::min(kGainByChance / std::sqrt(lasted * static_cast<double>(job.members().size())),
               kMostGainByChance);
  const bool is_whole = samples.size() == job.run->samples.size();
  const double luck = (is_whole ? kLuckOfTheWhole : kLuckOfAStretch) * wander_of(*job.run) *
                      kFewestSamples / static_cast<double>(samples.size());
  return std::max(kLeastGain + by_chance + luck + move / std::min(kExpectedToLast * lasted, left),
                  job.least_gain);
}

// Each new sample earns a look at one stretch. The longer it is, the more seldom its turn comes.
Index stretch_due(const Run& run) {
  Index count = kFewestSamples;
  for (Index turn = run.samples_taken; turn % 2 == 0 && count < kMostSamples; turn /= 2) count *= 2;
  return std::min(count, std::ssize(run.samples));
}

}  // namespace

std::optional<Move> plan_move(Cluster& cluster, Job& job, std::span<Worker* const> spares,
                              Index most) {
  Run& run = *job.run;
  if (std::exchange(run.samples_weighed, run.samples_taken) == run.samples_taken ||
      run.samples_taken < kFewestSamples)
    return std::nullopt;
  if (job.trial && job.trial->attempt != job.progress().attempt) job.trial.reset();
  if (job.trial)
    return run.samples_taken < kTrialSamples ? std::nullopt : judge_trial(cluster, job, spares);

  const double since_move = cluster.now - job.moved_at;
  if (since_move > kCalmSeconds + job.move_gap) job.move_gap = job.rescue_gap = job.least_gain = 0;
  const bool too_soon = since_move < job.move_gap, only_swaps = since_move < job.rescue_gap;
  if (only_swaps && spares.empty()) return std::nullopt;

  const std::vector<const Sample*> samples = latest(run, stretch_due(run));
  const double bar = std::max(gain_needed(job, samples), too_soon ? kGainOfRescue : 0);
  Search search(cluster, job, spares, most, samples);
  for (const Candidate& candidate : search.candidates(bar)) {
    if (only_swaps && candidate.recipe.kind != Recipe::Kind::swap) continue;
    std::optional<Move> move = search.make(candidate);
    if (!move) continue;
    job.trial = {job.progress().attempt + 1, plan_of({job.next.attempt->layout, run.members}),
                 mean_step(std::span(samples).subspan(samples.size() / 2)), candidate.gain.mean,
                 !ranks_with_slow_links(cluster, job).empty()};
    job.moved_at = cluster.now;
    if (!too_soon) job.move_gap = std::max(2 * job.move_gap, kFirstGapSeconds);
    if (!only_swaps && candidate.gain.mean > kGainOfRescue)
      job.rescue_gap = std::max(2 * job.rescue_gap, kFirstGapSeconds);
    job.move_gap = std::max(job.move_gap, job.rescue_gap);
    return move;
  }
  return std::nullopt;
}

std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row) {
  if (job.seconds_per_step <= 0 || row.dt <= 0) return std::nullopt;
  double steps = std::numeric_limits<double>::infinity();
  if (end.steps) steps = static_cast<double>(*end.steps - row.step);
  if (end.end_time) steps = std::min(steps, (*end.end_time - row.time) / row.dt);
  return std::max(steps, 0.0) * job.seconds_per_step;
}

}  // namespace millrace::leader
