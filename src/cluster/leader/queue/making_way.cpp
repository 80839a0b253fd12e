#include "cluster/leader/queue/making_way.hpp"

#include <algorithm>

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/queue/spares.hpp"

namespace millrace::leader {
namespace {

constexpr double kLongestRecallSeconds = 3 * kBriefWaitSeconds;

std::string making_way_for(const Job& job) {
  return fmt::format("making way for job {}", job.shown_id());
}

// Takes each of `jobs` out of `stopped`, in turn, if the rest still `suffice`. A try that succeeds
// takes time in proportion to the cluster, so they are tried by halves.
void omit_those_not_needed(std::span<Job* const> jobs, std::vector<Job*>& stopped,
                           const std::function<bool()>& suffice) {
  for (Job* const job : jobs) std::erase(stopped, job);
  if (suffice()) return;
  stopped.insert(stopped.end(), jobs.begin(), jobs.end());
  if (jobs.size() < 2) return;
  omit_those_not_needed(jobs.first(jobs.size() / 2), stopped, suffice);
  omit_those_not_needed(jobs.subspan(jobs.size() / 2), stopped, suffice);
}

// Stops borrowers until the job will have `wanted` spares that are worth at least that.
void refill(Round& round, Job& job, Index wanted, Worth least) {
  const std::shared_ptr<const MemoryHeld> held = round.memory();
  const auto count = [&](SpareJudge& judge, const Workers& workers) {
    return std::ranges::count_if(workers,
                                 [&](Worker* worker) { return judge.take(*worker, least); });
  };
  const auto spares_from = [&](const Job& borrower) {
    SpareJudge judge(round.cluster, job, *held);
    judge.assume_stopped(borrower);
    return count(judge, round.members_of(borrower));
  };
  Workers at_hand = round.coming;
  for (const NodeName& name : job.spares) at_hand.push_back(&round.cluster.workers.at(name));
  SpareJudge judge(round.cluster, job, *held);
  Index lacking = wanted - count(judge, at_hand);
  if (lacking <= 0) return;
  std::vector<Job*> borrowers;
  for (Job* const other : round.running) {
    if (!other->run || !has_borrowed(*other, job)) continue;
    if (other->life().stop() == Stop::yield)
      lacking -= spares_from(*other);
    else
      borrowers.push_back(other);
  }
  std::ranges::stable_sort(borrowers, {}, [](const Job* other) {
    return std::pair(other->next.attempt->machines(), -other->run->began);
  });
  for (Job* const other : borrowers) {
    const bool is_small =
        other->next.attempt->machines() <= spares_wanted(std::ssize(job.members()));
    const Index may_lack = is_small ? 0 : wanted - spares_needed(job);
    const Index gained = lacking > may_lack ? spares_from(*other) : 0;
    if (gained == 0) continue;
    lacking -= gained;
    stop_at_save(round.cluster, *other, Stop::yield, making_way_for(job));
  }
}

// Nothing unless the job has grown while others waited, and could go back.
std::optional<Crew> crew_before_growth(Round& round, Job& job) {
  const AttemptRecord& attempt = *job.next.attempt;
  const Index own = std::max(attempt.own_workers, job.spec().fewest);
  if (attempt.own_workers == 0 || own >= attempt.machines() || attempt.takeover)
    return std::nullopt;
  Workers members = round.members_of(job);
  sort_best_first(round.cluster, job, members);
  members.resize(std::min(own, std::ssize(members)));
  return choose_crew(round.cluster, job, members, own, true);
}

}  // namespace

std::optional<Crew> crew_without(Round& round, Job& job, Index least, Workers workers,
                                 std::span<Job* const> stopped) {
  Cluster& cluster = round.cluster;
  for (const Job* other : stopped) {
    std::ranges::copy(round.members_of(*other), std::back_inserter(workers));
    for (const NodeName& name : other->spares)
      if (Worker* const spare = find(cluster.workers, name);
          spare != nullptr && spare->idle && std::ranges::count(workers, spare) == 0)
        workers.push_back(spare);
  }
  if (std::ssize(workers) < least) return std::nullopt;
  MemoryHeld held = *round.memory();
  for (const Job* other : stopped) held.add_ranks(*other, -1);
  for (const auto& [owner, reserves] : round.good_reserves)
    if (owner->run && !is_displaced(job) && std::ranges::count(stopped, owner) == 0)
      for (const Worker* spare : reserves) held.add_rank(*spare, owner->run->estimate);
  const Room room(cluster, job, std::make_shared<const MemoryHeld>(std::move(held)));
  auto crew = choose_crew(cluster, job, workers, least, room);
  if (crew && stopped.empty() && is_displaced(job))
    crew = without_others_workers(round, job, std::move(*crew));
  return crew ? crew_for_shown_steps(cluster, job, *crew, workers, room) : std::nullopt;
}

std::optional<Index> make_way(Round& round, Job& job, Index least, Workers open,
                              const std::function<bool(const Job&)>& owe) {
  std::ranges::copy(round.open_to(job, round.coming), std::back_inserter(open));
  std::vector<Job*> stopped, debtors;
  for (Job* const other : round.running) {
    if (other->life().stop() == Stop::yield)
      stopped.push_back(other);
    else if (other->run && owe(*other))
      debtors.push_back(other);
  }
  const auto suffice = [&] { return crew_without(round, job, least, open, stopped).has_value(); };
  if (suffice()) return 0;
  std::ranges::copy(debtors, std::back_inserter(stopped));
  if (debtors.empty() || !suffice()) return std::nullopt;

  // The oldest go on by preference.
  std::ranges::stable_sort(debtors, {}, [](const Job* other) { return other->run->began; });
  omit_those_not_needed(debtors, stopped, suffice);
  std::erase_if(debtors, [&](Job* other) { return std::ranges::count(stopped, other) == 0; });
  for (Job* const other : debtors)
    stop_at_save(round.cluster, *other, Stop::yield, making_way_for(job));
  return std::ssize(debtors);
}

std::optional<Index> take_back_growth(Round& round, Job& job, Index least, Workers open,
                                      const std::function<bool(const Job&)>& owe) {
  Cluster& cluster = round.cluster;
  std::vector<std::pair<Job*, CrewPlan>> shrinking;
  for (Job* const other : round.running) {
    if (!other->run || other->is_rebuild() || other->life().stop() == Stop::yield || owe(*other))
      continue;
    const std::optional<Crew> crew = crew_before_growth(round, *other);
    if (!crew) continue;
    const std::unordered_set<const Worker*> staying(crew->workers.begin(), crew->workers.end());
    for (Worker* const member : round.members_of(*other))
      if (!staying.contains(member)) open.push_back(member);
    shrinking.emplace_back(other, plan_of(*crew)).second.is_for_speed = false;
    const std::optional<Index> stopped = make_way(round, job, least, open, owe);
    if (!stopped) continue;
    for (auto& [grown, plan] : shrinking) {
      grown->move = std::move(plan);
      if (grown->life().stop() == Stop::none)
        stop_at_save(cluster, *grown, Stop::restart,
                     fmt::format("job {} needs the workers that it grew onto", job.shown_id()));
    }
    return *stopped + std::ssize(shrinking);
  }
  return std::nullopt;
}

bool recall_spares(Round& round, Job& job, Index least, const Workers& open) {
  Cluster& cluster = round.cluster;
  const double waited = cluster.now - job.stopped_at;
  const auto is_borrower = [&](const Job& other) { return has_borrowed(other, job); };
  if (spares_wanted(job.next.attempt->layout.ranks()) == 0 || !is_displaced(job) ||
      waited > kLongestRecallSeconds || !make_way(round, job, least, open, is_borrower))
    return false;
  reserve(cluster, job, {.workers = open});
  reserve(cluster, job, {.workers = round.open_to(job, round.coming)});
  for (Job* const other : round.running) {
    if (!is_borrower(*other) || other->life().stop() != Stop::yield) continue;
    reserve(cluster, job, {.workers = round.members_of(*other)});
    // Its unsaved steps cost less to repeat than the larger job's wait.
    if (waited > kBriefWaitSeconds) end_attempt(cluster, *other, making_way_for(job));
  }
  return true;
}

void refill_reserve(Round& round, Job& job) {
  const Index wanted = spares_in_reserve(job);
  if (wanted == 0 || job.next.attempt->takeover || round.still_searching()) return;
  for (const Worth least : {Worth::good, Worth::last_resort}) refill(round, job, wanted, least);
}

}  // namespace millrace::leader
