#include "cluster/leader/data/verdicts.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/strikes.hpp"

namespace millrace::leader {
namespace {

constexpr double kSilenceCountsSeconds = 60;
constexpr double kQuickRetrySeconds = 0.5;
constexpr Index kQuickRetries = 3;

// One that could run a check.
bool has_rack_mate(const Cluster& cluster, const Worker& worker) {
  return std::ranges::any_of(cluster.workers, [&](const auto& entry) {
    const Worker& other = entry.second;
    return &other != &worker && other.up() && !other.is_hung && other.rack() == worker.rack();
  });
}

// One runner's word may be of its own links, and a whole rack's of the link between racks.
bool is_silence_proven(const Cluster& cluster, const Worker& worker) {
  Index witnesses = 0;
  bool is_near = false;
  for (const auto& [name, until] : worker.unanswered) {
    const Worker* const runner = find(cluster.workers, name);
    if (runner == nullptr || until <= cluster.now) continue;
    if (runner == &worker) return true;
    ++witnesses;
    is_near = is_near || runner->rack() == worker.rack();
  }
  return witnesses >= 2 && (is_near || !has_rack_mate(cluster, worker));
}

void note_silence(Cluster& cluster, const Worker& runner, Worker& worker) {
  worker.unanswered[runner.name()] = cluster.now + kSilenceCountsSeconds;
  if (!is_silence_proven(cluster, worker)) return;
  if (!is_silent(cluster, worker)) doubt_all_copies(cluster, worker.name());
  worker.silent_until = cluster.now + kSilenceCountsSeconds;
}

class Outcome {
 public:
  Outcome(Cluster& cluster, Worker& runner, ProtectTask task, const ProtectResult& result)
      : cluster_(cluster),
        runner_(runner),
        task_(std::move(task)),
        result_(result),
        dataset_(cluster.datasets.at(task_.dataset)),
        copies_(dataset_.next.copies),
        shard_(*find_shard(dataset_.next.manifest, task_.record.rank)),
        care_(dataset_.care.at(shard_.rank)),
        questioned_(care_.questioned),
        sound_(result.sound.begin(), result.sound.end()),
        unverified_(result.unverified.begin(), result.unverified.end()),
        failed_(result.failed.begin(), result.failed.end()) {
    if (!result.culprit.empty() && result.culprit != runner.name()) failed_.insert(result.culprit);
    // A lack of room is no fault of a holder or of its link.
    for (const NodeName& node : result.full) {
      failed_.erase(node);
      care_.avoided.insert(node);
    }
  }

  void take(const Sites& sites) {
    const bool had_doubts = copies_.has_unchecked();
    const std::set<NodeName> was_bad = bad_copies();
    take_findings();
    for (const NodeName& node : nodes_of(task_.record.placement)) take_verdict(node);
    if (move(sites) || bad_copies() != was_bad || (had_doubts && !copies_.has_unchecked()))
      dataset_.mended = true;
    if (dataset_.clearing) dataset_.clearing->is_sound[shard_.rank] = has_proven_all();
    cancel_repair(cluster_, dataset_, shard_.rank);
    date_checks(cluster_, dataset_);
    if (has_runner_failed())
      care_.avoided.insert(runner_.name());
    else
      dataset_.to_scrub.erase(shard_.rank);
    if (!result_.error.empty())
      care_.retry_at = cluster_.now + (care_.setbacks++ < kQuickRetries ? kQuickRetrySeconds
                                                                        : kRepairRetrySeconds);
  }

 private:
  std::set<NodeName> bad_copies() const {
    std::set<NodeName> bad;
    for (const NodeName& node : nodes_of(shard_.placement))
      if (copies_.is_bad(shard_.rank, node)) bad.insert(node);
    return bad;
  }

  // Whether the task dealt with the very copy that the manifest names on that node.
  bool is_named(const NodeName& node) const {
    return copy_on(shard_.placement, node) == copy_on(task_.record.placement, node);
  }

  bool is_damaged(const NodeName& node) const {
    return std::ranges::find(result_.damage, node, &Damage::node) != result_.damage.end();
  }

  // Whatever was heard of a copy meanwhile may be newer than the task's look at it.
  bool is_proven(const NodeName& node) const {
    return sound_.contains(node) && !questioned_.contains(node);
  }

  bool has_proven_all() const {
    return std::ranges::all_of(nodes_of(shard_.placement), [&](const NodeName& node) {
      return is_named(node) && is_proven(node);
    });
  }

  bool has_runner_failed() const {
    // Another may reach enough of the copies to tell whether these are right.
    if (!unverified_.empty() && !is_lost(cluster_, dataset_.next, shard_)) return true;
    if (result_.error.empty()) return false;
    const auto is_unheard = [&](const NodeName& node) { return !is_damaged(node); };
    if (std::ranges::count_if(failed_, is_unheard) > std::ssize(sound_) + std::ssize(unverified_))
      return true;
    if (!task_.only_checks) return !sound_.contains(runner_.name());
    return failed_.empty() || (failed_.contains(runner_.name()) && !is_damaged(runner_.name()));
  }

  void take_findings() {
    std::vector<Damage> damage = result_.damage;
    if (task_.only_checks)
      std::erase_if(damage, [&](auto& found) { return !is_named(found.node); });
    take_damage(cluster_, damage);
  }

  void take_verdict(const NodeName& node) {
    Worker* const worker = find(cluster_.workers, node);
    if (worker == nullptr) return;
    if (!is_named(node)) {
      if (!task_.only_checks) dataset_.strays.listed_by.erase(node);
      if (questioned_.contains(node)) care_.avoided.insert(node);
      if (task_.only_checks && failed_.contains(node))
        pass_over_stray(cluster_, dataset_, {shard_.rank, node},
                        copy_on(task_.record.placement, node).value());
    }
    const bool is_intact = sound_.contains(node) || unverified_.contains(node);
    const bool has_answered = is_intact || (is_damaged(node) && task_.only_checks);
    if (has_answered) {
      worker->unanswered.clear();
      worker->silent_until = kLongAgo;
    }
    if (questioned_.contains(node)) return;
    if (is_named(node) && (is_intact || is_damaged(node)))
      copies_.mark_checked(shard_.rank, node, sound_.contains(node));
    if (has_answered || !failed_.contains(node) || !worker->up()) return;
    note_failed_copy(cluster_, runner_, node, result_.error);
    if (!is_named(node) || is_damaged(node)) return;
    copies_.mark_unchecked(shard_.rank, node);
    note_silence(cluster_, runner_, *worker);
  }

  bool move(const Sites& sites) {
    const Holdings before = holdings_of(cluster_, dataset_, shard_, sites);
    const Placement after = settle(
        before.named, care_.planned, [&](const NodeName& node) { return is_proven(node); }, sites);
    if (after == before.named) return false;
    const auto is_new = [&](const NodeName& node) {
      return copy_on(after, node) != copy_on(before.named, node);
    };
    const Placement sound = only_where(
        after, [&](const NodeName& node) { return is_new(node) || copy_on(before.sound, node); });
    const Protection protection = protection_at(sound, sites);
    const bool is_rescue =
        !is_within_reach(cluster_, before.sound) && is_within_reach(cluster_, sound);
    const Protection due = weakest(protection_at(before.sound, sites),
                                   strongest(protection_at(care_.planned, sites), kFullProtection));
    if (!is_rescue && (protection.workers < 0 || !(protection >= due))) return false;
    if (depth_of(before.named) > kFullProtection.workers)
      copies_.note_former_depth(depth_of(before.named));
    shard_.placement = after;
    dataset_.moved.insert(shard_.rank);
    for (const NodeName& node : nodes_of(before.named)) {
      if (!is_new(node)) continue;
      copies_.mark_replaced(shard_.rank, node);
      dataset_.strays.listed_by.erase(node);
    }
    return true;
  }

  Cluster& cluster_;
  Worker& runner_;
  const ProtectTask task_;
  const ProtectResult& result_;
  Dataset& dataset_;
  Copies& copies_;
  ShardRecord& shard_;
  ShardCare& care_;
  const std::set<NodeName> questioned_;
  std::set<NodeName> sound_;
  std::set<NodeName> unverified_;
  std::set<NodeName> failed_;
};

}  // namespace

bool may_call(const Cluster& cluster, const Worker& runner, const Worker& node) {
  const double* const until = find(node.unanswered, runner.name());
  return !runner.unreached.contains(node.name()) && (until == nullptr || *until <= cluster.now);
}

bool is_silent(const Cluster& cluster, const Worker& worker) {
  return worker.silent_until > cluster.now;
}

Holdings holdings_of(const Cluster& cluster, const Dataset& dataset, const ShardRecord& shard,
                     const Sites& sites) {
  const Copies& copies = dataset.next.copies;
  return {shard.placement, only_where(shard.placement, [&](const NodeName& node) {
            if (!sites.contains(node) || copies.is_bad(shard.rank, node)) return false;
            if (!copies.is_unchecked(shard.rank, node)) return true;
            const Worker* const worker = find(cluster.workers, node);
            return worker != nullptr && !is_silent(cluster, *worker);
          })};
}

bool is_within_reach(const Cluster& cluster, const Placement& placement) {
  return is_readable(placement, [&](const NodeName& node) {
    const Worker* const worker = find(cluster.workers, node);
    return worker != nullptr && !worker->record.down;
  });
}

void take_verdicts(Cluster& cluster, Worker& runner, const RepairReport& report,
                   const Sites& sites) {
  Outcome(cluster, runner, runner.repairs.at(report.id).task, report.result).take(sites);
  take_slip(cluster, runner, report.result);
}

}  // namespace millrace::leader
