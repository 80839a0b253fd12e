#include "cluster/leader/data/removal.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/drains.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

constexpr double kForgetAfterSeconds = 7 * 24 * 3600;
constexpr double kForgetDoomedAfterSeconds = 600;

// There is nothing to wait for once the others can do no better.
bool awaits_rebuilding(const Cluster& cluster, const Dataset& dataset, const NodeName& node) {
  const bool is_unreadable = dataset.protection && dataset.protection->workers < 0;
  const bool may_have_some =
      dataset.nodes.contains(node) || (is_unreadable && dataset.next.copies.is_former_holder(node));
  if (!may_have_some || is_only_in_reserve(cluster, dataset) ||
      (is_unreadable && has_fallback(cluster, dataset.id())))
    return false;
  const std::vector<StorageNode> rest = nodes_where(
      cluster, [](const Worker& other) { return !other.record.down && !other.record.drained; });
  if (dataset.protection &&
      weakest(*dataset.protection, protection_on(*dataset.durable, up_nodes(cluster))) >=
          best_protection(rest))
    return false;
  return !holds_only_lost_slabs(cluster, dataset, node);
}

}  // namespace

std::optional<std::string> reason_to_keep(const Cluster& cluster, const Worker& worker) {
  if (!worker.record.down) return "it is not down; drain it, then stop it";
  if (worker.claim || !worker.repairs.empty() || is_in_takeover(cluster, worker))
    return "its work is still being handed over";
  for (const auto& [id, dataset] : cluster.datasets)
    if (awaits_rebuilding(cluster, dataset, worker.name()))
      return fmt::format("data of {} {} that it held has not been rebuilt elsewhere",
                         id.kind == DatasetKind::upload ? "upload" : "job", id.job);
  return std::nullopt;
}

void forget_worker(Cluster& cluster, const NodeName& name) {
  cluster.notes.push_back(fmt::format("worker {} is no longer listed", name));
  give_up_copies(cluster, name);
  cluster.workers.erase(name);
  cluster.touch(Singleton::roster);
  ++cluster.health_changes;
  cluster.reschedule = true;
}

void forget_dead_workers(Cluster& cluster) {
  std::vector<NodeName> dead;
  for (const auto& [name, worker] : cluster.workers) {
    const WorkerRecord& record = worker.record;
    if (!record.down) continue;
    const bool is_only_doomed = worker.is_doomed() && record.drain_causes.size() == 1;
    if ((!record.drained || is_only_doomed) &&
        cluster.steady_date() - record.down_since >
            (is_only_doomed ? kForgetDoomedAfterSeconds : kForgetAfterSeconds))
      dead.push_back(name);
  }
  std::optional<Protection> best;  // of the present list
  for (const NodeName& name : dead) {
    const Worker& worker = cluster.workers.at(name);
    if (reason_to_keep(cluster, worker)) continue;
    if (!best) best = most_that_is_asked(cluster);
    if (keeps_up_what_is_asked(cluster, worker, *best)) continue;
    forget_worker(cluster, name);
    best.reset();
  }
}

}  // namespace millrace::leader
