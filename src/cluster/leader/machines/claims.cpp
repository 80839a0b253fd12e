#include "cluster/leader/machines/claims.hpp"

#include <algorithm>

namespace millrace::leader {
namespace {

std::vector<NodeName> names_in(const JobRecord& record) {
  std::vector<NodeName> names;
  if (const PlannedTakeover* const plan = plan_in(record))
    for (const auto& [rank, successor] : plan->successors)
      names.insert(names.end(), {successor.name, record.attempt->members[rank.value].name});
  return names;
}

}  // namespace

void claim(Worker& worker, const AttemptId& id, Rank rank) {
  if (!worker.claim || worker.claim->id != id) {
    worker.claim = Claim{id};
    worker.times.clear();
  }
  worker.claim->ranks.insert(rank);
}

Job* job_of(Cluster& cluster, const Worker& worker) {
  Job* const job = worker.claim ? find(cluster.jobs, worker.claim->id.job) : nullptr;
  return job != nullptr && job->run && job->progress().attempt == worker.claim->id.attempt
             ? job
             : nullptr;
}

const PlannedTakeover* plan_in(const JobRecord& record) {
  return record.progress.life.is_live() && record.attempt->takeover ? &*record.attempt->takeover
                                                                    : nullptr;
}

bool is_member(const Member& member, const Worker& worker) {
  return member.name == worker.name() && member.boot_id == worker.info().boot_id;
}

void adopt_takeover(Cluster& cluster, Job& job) {
  job.run->successors.clear();
  job.run->successor_changed_at = cluster.now;
  job.run->takeovers_done = std::ranges::max(job.members(), {}, &Member::joined).joined;
  for (const NodeName& name : names_in(job.next)) {
    Worker& worker = cluster.workers[name];
    worker.record.info.name = name;  // the stored roster can be older than the attempt
    worker.takeover_in = job.id;
    worker.idle = false;
  }
}

bool is_in_takeover(const Cluster& cluster, const Worker& worker) {
  const Job* const job =
      worker.takeover_in.empty() ? nullptr : find(cluster.jobs, worker.takeover_in);
  return job != nullptr && (std::ranges::count(names_in(job->next), worker.name()) > 0 ||
                            std::ranges::count(names_in(*job->durable), worker.name()) > 0);
}

void order_takeover(Cluster& cluster, const Job& job, const JobRecord& before) {
  if (job.durable->attempt == before.attempt && job.durable->progress.life.is_live()) return;
  for (const JobRecord* record : {&before, &*job.durable})
    for (const NodeName& name : names_in(*record)) cluster.to_order.insert(name);
}

}  // namespace millrace::leader
