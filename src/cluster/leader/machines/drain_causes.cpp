#include "cluster/leader/machines/drain_causes.hpp"

namespace millrace::leader {
namespace {

void change_causes(Cluster& cluster, Worker& worker, DrainCause cause, bool holds) {
  std::set<DrainCause>& causes = worker.record.drain_causes;
  if (worker.record.drained && causes.empty()) causes.insert(DrainCause::administrator);
  if (holds ? !causes.insert(cause).second : causes.erase(cause) == 0) return;
  worker.record.drained = !causes.empty();
  ++cluster.health_changes;
  cluster.reschedule = true;
  cluster.touch(Singleton::roster);
}

}  // namespace

void begin_drain(Cluster& cluster, Worker& worker, DrainCause cause) {
  change_causes(cluster, worker, cause, true);
}

void end_drain(Cluster& cluster, Worker& worker, DrainCause cause) {
  change_causes(cluster, worker, cause, false);
}

void take_notice(Cluster& cluster, Worker& worker, bool is_leaving) {
  if (is_leaving && worker.info().is_ephemeral) begin_drain(cluster, worker, DrainCause::notice);
  if (std::exchange(worker.leaving, is_leaving) == is_leaving) return;
  worker.leaving_since = cluster.now;
  cluster.reschedule = true;
}

}  // namespace millrace::leader
