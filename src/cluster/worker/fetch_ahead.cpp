#include "cluster/worker/fetch_ahead.hpp"

#include <spdlog/spdlog.h>

#include "saving/rebuilding.hpp"

namespace millrace::inline worker {

// An older copy may have been deleted as a leftover.
bool FetchAhead::is_fresh() const {
  constexpr double kFreshSeconds = 10;
  return is_under_way() || (latest_ && monotonic_seconds() - *latest_->ended < kFreshSeconds);
}

void FetchAhead::start(const ProtectTask& task) {
  const ShardId shard{task.dataset, task.record.rank};
  if (is_fresh() && latest_->shard == shard) return;
  latest_ = std::make_shared<Fetch>(Fetch{shard, task.record.placement.owner});
  spdlog::info("fetching the shard of rank {} of {}, in case its worker is lost", shard.rank,
               shard.dataset.text());
  paths_.clear();
  for (const auto& [node, address] : task.directory)
    if (!copy_on(*task.source, node)) paths_.emplace_back(parts_.network, address);
  parts_.keeper.protect(task, [&inbox = parts_.inbox, fetch = latest_](ProtectResult result) {
    const bool has_failed = !result.error.empty();
    if (has_failed) spdlog::warn("{}: {}", result.dataset.text(), result.error);
    inbox.post([fetch, has_failed] {
      fetch->ended = monotonic_seconds();
      fetch->has_failed = has_failed;
    });
  });
}

void FetchAhead::offer_to(SolverLaunch& launch) const {
  Assignment& assignment = launch.assignment;
  if (!is_fresh() || latest_->has_failed || !assignment.save) return;
  for (ShardRecord& shard : assignment.save->shards) {
    if (ShardId{assignment.save->id, shard.rank} != latest_->shard) continue;
    const auto has_address = [&](const NodeName& node) {
      return assignment.directory.contains(node);
    };
    Placement placement = shard.placement;
    placement.owner = {};
    if (has_address(shard.placement.owner) && !is_readable(placement, has_address)) continue;
    shard.placement.owner = latest_->here;
    launch.awaits_fetch = is_under_way();
    spdlog::info("rank {} begins from the shard that {} fetched ahead", assignment.rank,
                 is_under_way() ? "is being" : "was");
  }
}

}  // namespace millrace::inline worker
