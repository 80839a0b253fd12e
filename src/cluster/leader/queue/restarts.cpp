#include "cluster/leader/queue/restarts.hpp"

#include <algorithm>

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/crews/suspects.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/repair.hpp"
#include "cluster/leader/data/room.hpp"
#include "cluster/leader/data/shares.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/queue/making_way.hpp"
#include "cluster/leader/rebuilds/rebuild.hpp"

namespace millrace::leader {
namespace {

// A machine that has only crashed is a better choice than one whose numbers are in question.
Workers without_suspects(const Job& job, Workers workers) {
  std::erase_if(workers, [&](Worker* worker) { return is_suspect(job, worker->name(), false); });
  return workers;
}

bool has_rivals(const Round& round, const Job& job) {
  return std::ranges::any_of(round.waiting,
                             [&](const Job* other) { return other != &job && !other->run; });
}

}  // namespace

Workers without_offenders(const Round& round, const Job& job, Workers workers) {
  if (job.setbacks >= 2)
    std::erase_if(workers,
                  [&](Worker* worker) { return is_repeat_offender(round.cluster, *worker); });
  return workers;
}

bool can_begin(Round& round, Job& job) {
  if (job.retry_at > round.cluster.now) return false;
  if (job.is_rebuild() && !take_next_task(round.cluster, job)) return false;
  if (const auto why = outgrown_share(round.cluster, job)) {
    block(round.cluster, job, *why);
    return false;
  }
  if (const auto why = why_stranded(round.cluster, job)) {
    block(round.cluster, job, *why);
    return false;
  }
  const std::optional<DatasetId>& id = beginning(job.next);
  if (!id) return true;
  const std::string what =
      job.progress().save ? fmt::format("the save of step {}", id->step) : "its start field";
  const Dataset* const dataset = find_committed(round.cluster, *id);
  if (dataset == nullptr) {
    block(round.cluster, job, "every coordinator has lost the manifest of " + what);
    return false;
  }
  const std::optional<std::string> why = why_unreadable(round.cluster, *dataset);
  if (why && !round.still_searching())
    block(round.cluster, job, fmt::format("{} {}{}", what, *why, prospect_of(round.cluster, *id)));
  return !why;
}

bool restart(Round& round, Job& job) {
  if (!job.life().has_workers() || !job.next.attempt) return false;
  const double waited = round.cluster.now - job.stopped_at;
  const Workers members = round.members_of(job);
  if (waited < kRegroupSeconds)
    job.regrouping = std::ranges::count_if(members, [&](const Worker* member) {
      return (member->heard ? is_responsive(round.cluster, *member) : !member->record.down) &&
             !member->idle && !member->claim;
    });
  if (job.regrouping > 0) return true;
  // Resized beyond the workers that it had, it takes its turn for them.
  if (job.life().is_active() && !is_displaced(job) && has_rivals(round, job)) return false;

  const bool patient = waited < kBriefWaitSeconds || round.still_searching();
  const JobSpec& spec = job.spec();
  const Index as_before = std::clamp(job.next.attempt->machines(), spec.fewest, full_count(job));
  // Only a lost machine is worth waiting for; a drained or full one will not come back.
  const auto has_room = [](const Worker* member) {
    return member->record.down || !is_full(*member);
  };
  const bool may_return =
      patient && std::ranges::count_if(members, has_room) == job.next.attempt->machines();
  const Workers open = round.open_to(job, round.free);
  auto crew = job.move ? crew_as_planned(job, *job.move, open) : std::nullopt;
  if (!crew)
    crew =
        choose_crew(round.cluster, job, without_suspects(job, round.only_sound(open)), as_before);
  Workers pool = without_offenders(round, job, open);
  if (!crew) crew = choose_crew(round.cluster, job, pool, as_before);
  if (!crew && recall_spares(round, job, as_before, pool)) return true;
  if (!crew && !may_return) crew = choose_crew(round.cluster, job, pool, spec.fewest);
  if (!crew && !patient) crew = choose_crew(round.cluster, job, pool = open, spec.fewest);
  if (crew) crew = without_others_workers(round, job, std::move(*crew));
  if (crew) crew = crew_for_shown_steps(round.cluster, job, *crew, pool, Room(round.cluster, job));
  if (crew) round.start(job, *crew);
  return crew || patient;
}

void catch_up_to_pause(Round& round, Job& job) {
  Cluster& cluster = round.cluster;
  if (!has_unsaved_steps(job)) return pause_at_once(cluster, job);
  if (job.loss.of_last_save_since && job.loss.is_worth_waiting_for) {
    job.stopped_at = cluster.now;  // its brief wait for workers begins once the save is back
    return;
  }
  if (can_begin(round, job) ? restart(round, job) : job.life().has_workers()) return;
  pause_at_once(cluster, job);
}

}  // namespace millrace::leader
