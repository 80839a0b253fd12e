#include "cluster/worker/fetch_ahead.hpp"

#include <spdlog/spdlog.h>

namespace millrace::inline worker {

// An older copy may have been deleted as a leftover.
bool FetchAhead::is_fresh() const {
  constexpr double kFreshSeconds = 10;
  return latest_ && monotonic_seconds() - latest_->began < kFreshSeconds;
}

void FetchAhead::start(const ProtectTask& task) {
  const ShardId shard{task.dataset, task.record.rank};
  if (is_fresh() && latest_->shard == shard) return;
  latest_ = std::make_shared<Fetch>(Fetch{shard, task.record.placement.owner});
  spdlog::info("fetching the shard of rank {} of {}, in case its worker is lost", shard.rank,
               shard.dataset.text());
  parts_.keeper.protect(task, [&inbox = parts_.inbox, fetch = latest_](ProtectResult result) {
    if (result.error.empty())
      inbox.post([fetch] { fetch->is_complete = true; });
    else
      spdlog::warn("{}: {}", result.dataset.text(), result.error);
  });
}

void FetchAhead::offer_to(Assignment& assignment) const {
  if (!is_fresh() || !latest_->is_complete || !assignment.save) return;
  for (ShardRecord& shard : assignment.save->shards) {
    if (ShardId{assignment.save->id, shard.rank} != latest_->shard ||
        assignment.directory.contains(shard.placement.owner))
      continue;
    shard.placement.owner = latest_->here;
    spdlog::info("rank {} begins from the shard that was fetched ahead", assignment.rank);
  }
}

}  // namespace millrace::inline worker
