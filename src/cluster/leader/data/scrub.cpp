#include "cluster/leader/data/scrub.hpp"

#include "cluster/leader/data/datasets.hpp"

namespace millrace::leader {
namespace {

// Scrubbing is slow because each pause on one machine holds up the whole of its job.
constexpr double kBytesPerSecond = 20e3;    // for each machine
constexpr double kBytesLikeOneShard = 1e6;  // the fixed cost
constexpr double kShortestSeconds = 60;     // for all shards
constexpr double kLongestSeconds = 6.5 * 24 * 3600;
// A younger dataset is passed over, since most saves are soon replaced.
constexpr double kLongestYouthSeconds = 3600;
// It catches up by no more than this, as after a time without a leader.
constexpr double kLongestLagSeconds = 10;

// The shards of a dataset are about alike.
double cost_of_a_shard(const Dataset& dataset) {
  const ShardRecord& shard = dataset.next.manifest.shards.front();
  return kBytesLikeOneShard + static_cast<double>(shard.bytes) * storage_factor(shard.placement);
}

}  // namespace

void Scrubber::on_tick(Index machines) {
  record_progress();
  double stored = 0, cost = 0;
  for (const auto& [id, dataset] : cluster_.datasets) {
    const auto count = static_cast<double>(dataset.next.manifest.shards.size());
    if (count > 0) stored += count * cost_of_a_shard(dataset);
    if (is_ripe(dataset)) cost += count * cost_of_a_shard(dataset);
  }
  seconds_ = std::clamp(stored / kBytesPerSecond / static_cast<double>(machines + 1),
                        kShortestSeconds, kLongestSeconds);

  const double now = cluster_.steady_date();
  for (ScrubPlace place = pending_.empty() ? cluster_.ledger.scrubbed : pending_.back();;) {
    const auto [dataset, shard] = next_after(place.shard);
    if (dataset == nullptr) return;
    const double due = std::min(place.date, now) + seconds_ * cost_of_a_shard(*dataset) / cost;
    if (due > now) return;
    place = {ShardId{dataset->next.manifest.id, shard->rank},
             std::max(due, now - kLongestLagSeconds)};
    pending_.push_back(place);
    dataset->to_scrub.insert(shard->rank);
    dataset->inspect_at = cluster_.now;
  }
}

bool Scrubber::is_ripe(const Dataset& dataset) const {
  return dataset.durable && !dataset.deleted && !dataset.next.manifest.shards.empty() &&
         cluster_.now - dataset.written_at > std::min(seconds_ / 2, kLongestYouthSeconds);
}

std::pair<Dataset*, const ShardRecord*> Scrubber::next_after(
    const std::optional<ShardId>& last) const {
  auto& datasets = cluster_.datasets;
  if (Dataset* const same = last ? find(datasets, last->dataset) : nullptr;
      same && is_ripe(*same)) {
    const std::vector<ShardRecord>& shards = same->next.manifest.shards;
    const auto next = std::ranges::upper_bound(shards, last->rank, {}, &ShardRecord::rank);
    if (next != shards.end()) return {same, &*next};
  }
  auto entry = last ? datasets.upper_bound(last->dataset) : datasets.begin();
  for (std::size_t left = datasets.size(); left > 0; --left, ++entry) {
    if (entry == datasets.end()) entry = datasets.begin();
    if (Dataset& dataset = entry->second; is_ripe(dataset))
      return {&dataset, &dataset.next.manifest.shards.front()};
  }
  return {};
}

void Scrubber::record_progress() {
  for (; !pending_.empty(); pending_.pop_front()) {
    const ShardId& shard = pending_.front().shard.value();
    const Dataset* const dataset = find_committed(cluster_, shard.dataset);
    if (dataset != nullptr && dataset->to_scrub.contains(shard.rank)) return;
    cluster_.ledger.scrubbed = pending_.front();
    cluster_.usage_unwritten = true;
  }
}

}  // namespace millrace::leader
