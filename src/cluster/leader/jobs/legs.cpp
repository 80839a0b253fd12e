#include "cluster/leader/jobs/legs.hpp"

#include "cluster/leader/jobs/shown_steps.hpp"

namespace millrace::leader {
namespace {

// The leader holds every row and leg since a job's earliest row in memory.
constexpr Index kMostStepsRemembered = 1'000'000;
constexpr Index kMostLegsRemembered = 200;

std::vector<Leg> closed_legs(const Job& job) {
  const AttemptRecord& attempt = *job.next.attempt;
  std::vector<Leg> legs = attempt.legs;
  const Step closed = legs.empty() ? Step() : legs.back().until;
  if (closed >= job.log.end()) return legs;
  const Lineage& lineage = attempt.lineages.rbegin()[is_on_trial(job) ? 1 : 0];
  Leg open{std::max(lineage.first_step - 1, closed), job.log.end(), author_of(job),
           attempt.shown_with.value_or(job.spec().settings)};
  if (!legs.empty() && open.after == closed && open.author == legs.back().author &&
      open.settings.output == legs.back().settings.output)
    legs.back().until = open.until;
  else
    legs.push_back(std::move(open));
  return legs;
}

}  // namespace

void close_leg(Job& job) {
  AttemptRecord attempt = *job.next.attempt;
  attempt.legs = closed_legs(job);
  std::erase_if(attempt.legs,
                [&](const Leg& leg) { return leg.until <= job.progress().earliest_row().step; });
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
}

void move_horizon(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (progress.fallbacks.empty() || !job.next.attempt) return;
  const auto is_near = [&](const Row& row) {
    const auto follows = [&](const Leg& leg) {
      return row.step < leg.until && leg.until <= progress.saved();
    };
    return progress.saved() - row.step <= kMostStepsRemembered &&
           std::ranges::count_if(job.next.attempt->legs, follows) <= kMostLegsRemembered;
  };
  if (is_near(progress.earliest_row())) return;
  const auto near = std::ranges::find_if(progress.fallbacks, is_near, &SavePoint::row);
  const bool is_earlier = near != progress.fallbacks.end() && near->row.step < progress.saved();
  progress.horizon = is_earlier ? near->row : progress.saved_row;
  cluster.touch(job.id);
}

void keep_trial(Job& job) {
  AttemptRecord attempt = *job.next.attempt;
  attempt.last_trial = job.progress().attempt;
  for (Leg& leg : attempt.legs)
    if (leg.until > attempt.from) leg.after = leg.until;
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
}

const Leg* leg_ahead(const Job& job) {
  if (!job.next.attempt) return nullptr;
  const std::vector<Leg>& legs = job.next.attempt->legs;
  const auto leg = std::ranges::upper_bound(legs, job.progress().resumes_after(), {}, &Leg::until);
  return leg == legs.end() ? nullptr : &*leg;
}

std::optional<std::vector<Author>> authors_after(const Job& job, Step save) {
  if (!job.progress().remembers_after(save)) return std::nullopt;
  if (job.next.attempt->has_other_start && save == Step(0)) return std::nullopt;
  std::vector<Author> authors;
  for (const Leg& leg : closed_legs(job)) {
    save = job.progress().goes_on_after(save);
    if (leg.until <= save) continue;
    if (leg.after > save) return std::nullopt;
    authors.push_back(leg.author);
    save = leg.until;
  }
  return authors;
}

bool can_be_tried(const Job& job, Step save) {
  const Progress& progress = job.progress();
  const std::vector<Leg> legs = closed_legs(job);
  const auto records_the_same = [&](const Leg& leg) {
    return leg.until <= progress.goes_on_after(save) ||
           leg.settings.output == legs.back().settings.output;
  };
  return progress.remembers_after(save) &&
         (progress.breaks.empty() || progress.breaks.back().saved_step <= save) &&
         std::ranges::all_of(legs, records_the_same);
}

}  // namespace millrace::leader
