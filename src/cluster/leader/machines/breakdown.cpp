#include "cluster/leader/machines/breakdown.hpp"

#include "base/json.hpp"
#include "base/quantile.hpp"
#include "cluster/leader/machines/stragglers.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

constexpr double kLargeShare = 0.25;  // of the step
constexpr double kWorthTellingSeconds = 0.5;

// Mean seconds a step.
struct Spread {
  double typical = 0;  // the median rank's
  double most = 0;
  Rank most_by;
};

Spread spread_of(const std::vector<double>& by_rank) {
  const auto most = std::ranges::max_element(by_rank);
  return {median(by_rank), *most, Rank(most - by_rank.begin())};
}

Spread spread_of(const LiveAttempt& run, double SolverStatus::*figure) {
  std::vector<double> by_rank;
  for (const SolverStatus& status : run.statuses) by_rank.push_back(status.*figure);
  return spread_of(by_rank);
}

// Means over the ranks, and the most that one of them works.
struct StepPart {
  std::string_view name;
  double working = 0;
  double waiting = 0;
  double most_working = 0;
  Rank most_by;
};

std::vector<StepPart> phases_of(const LiveAttempt& run) {
  std::vector<StepPart> phases;
  const auto ranks = static_cast<double>(run.statuses.size());
  for (Rank rank; const SolverStatus& status : run.statuses) {
    auto phase = phases.begin();  // nearly all ranks list the same phases, in one order
    for (const PhaseTime& time : status.phases.all) {
      if (phase == phases.end() || phase->name != time.name)
        phase = std::ranges::find(phases, time.name, &StepPart::name);
      if (phase == phases.end()) phase = phases.insert(phase, {.name = time.name});
      phase->working += time.working / ranks;
      phase->waiting += time.waiting / ranks;
      if (time.working > phase->most_working) {
        phase->most_working = time.working;
        phase->most_by = rank;
      }
      ++phase;
    }
    ++rank;
  }
  return phases;
}

std::string verdict_on(const Job& job, double step, const Spread& busy, const StepPart& costliest) {
  const auto percent = [&](double seconds) { return std::min(100 * seconds / step, 100.0); };
  if (const std::vector<Straggler> named = stragglers_of(job);
      !named.empty() && named.front().resource != "disk")
    return fmt::format("the others wait for {}, whose {} is {:.1f} times too slow",
                       named.front().node, named.front().resource, named.front().slowdown);
  const double uneven = busy.most - busy.typical, idle = step - busy.most;
  if (uneven > std::max(idle, kLargeShare * step))
    return fmt::format(
        "the machines differ in speed: a typical one is busy for {:.0f}% of the step, and {} for "
        "{:.0f}%",
        percent(busy.typical), job.members()[busy.most_by.value].name, percent(busy.most));
  if (idle > kLargeShare * step)
    return fmt::format(
        "even the busiest machine waits for messages for {:.0f}% of the step, so the network or "
        "brief stalls set the pace, and fewer workers would waste less",
        percent(idle));
  return fmt::format(
      "the machines are busy for {:.0f}% of the step, most of all with \"{}\" ({:.0f}%), so only "
      "more or faster workers would shorten it",
      percent(busy.typical), costliest.name, percent(costliest.working));
}

}  // namespace

Json breakdown_view(const Job& job) {
  if (!job.run || std::ranges::any_of(job.run->statuses, [](const SolverStatus& status) {
        return status.phases.all.empty();
      }))
    return {};
  const auto view_of = [&](const Spread& spread) {
    return Json{{"median", spread.typical},
                {"max", spread.most},
                {"max_node", job.members()[spread.most_by.value].name}};
  };
  const std::vector<StepPart> phases = phases_of(*job.run);
  Json view;
  double step = 0;
  for (const StepPart& phase : phases) {
    step += phase.working + phase.waiting;
    view["phases"].push_back({{"phase", phase.name},
                              {"working", phase.working},
                              {"waiting", phase.waiting},
                              {"max_working", phase.most_working},
                              {"max_node", job.members()[phase.most_by.value].name}});
  }
  const Spread busy = spread_of(*job.run, &SolverStatus::busy_seconds_per_step);
  view["seconds"] = step;
  view["busy"] = view_of(busy);
  view["sending"] = view_of(spread_of(*job.run, &SolverStatus::send_seconds_per_step));
  view["verdict"] =
      verdict_on(job, step, busy, *std::ranges::max_element(phases, {}, &StepPart::working));
  return view;
}

void tell_pause(Cluster& cluster, Job& job) {
  LiveAttempt& run = *job.run;
  const auto has_said = [&](const SolverStatus& status) { return status.pause.first_step > 0; };
  if (run.has_told_pause || !run.first_row_at || !std::ranges::all_of(run.statuses, has_said))
    return;
  run.has_told_pause = true;
  if (run.statuses.front().pause.standstill() < kWorthTellingSeconds) return;

  std::vector<std::string> parts;
  for (const auto& [name, part] : kPauseParts) {
    std::vector<double> by_rank;
    for (const SolverStatus& status : run.statuses) by_rank.push_back(status.pause.*part);
    if (const Spread spread = spread_of(by_rank); spread.most > 0)
      parts.push_back(fmt::format("{} {:.2f} s, and {:.2f} s on {}", name, spread.typical,
                                  spread.most, job.members()[spread.most_by.value].name));
  }
  std::string whole = fmt::format(
      "the last rank was launched {:.1f} s into the attempt, and the first row came after {:.1f} s",
      run.launched_at - run.began, *run.first_row_at - run.began);
  if (job.setbacks > 0 && job.last_row_at != kLongAgo)
    whole = fmt::format(
        "stepping stopped for {:.1f} s: the failure was noticed after {:.1f} s, and choosing "
        "workers took {:.1f} s; {}",
        *run.first_row_at - job.last_row_at, job.stopped_at - job.last_row_at,
        run.began - job.stopped_at, whole);
  tell(cluster, job, "pause",
       fmt::format("{}; the median rank, and the slowest: {}", whole, fmt::join(parts, "; ")));
}

}  // namespace millrace::leader
