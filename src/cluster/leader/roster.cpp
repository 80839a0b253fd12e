#include "cluster/leader/roster.hpp"

#include <cmath>

namespace millrace::leader {
namespace {

// A list of so few is always written whole.
constexpr std::size_t kFewWorkers = 64;
// Every busy worker's speed is measured again each second. Less than this is not a change, and
// the date of a typical speed does not matter.
constexpr double kLeastChangeOfSpeed = 0.1;
constexpr double kLeastAgeSeconds = 240;

auto all_but_speed(const WorkerRecord& record) {
  const auto& [info, down, down_since, down_cause, drained, drain_causes, strikes, restarted, slow,
               slow_since, speed, measured, damaged, orders, garbled] = record;
  return std::tie(info, down, down_since, down_cause, drained, drain_causes, restarted, slow,
                  slow_since, damaged, orders, garbled);
}

bool has_changed(const WorkerRecord& now, const WorkerRecord& before) {
  const auto speed = [](const WorkerRecord& record) { return record.speed > 0 ? record.speed : 1; };
  const auto when = [](const Strike& strike) { return std::tie(strike.attempt, strike.step); };
  return all_but_speed(now) != all_but_speed(before) ||
         !std::ranges::equal(now.strikes, before.strikes, {}, when, when) ||
         std::abs(speed(now) - speed(before)) > kLeastChangeOfSpeed ||
         (now.measured - before.measured > kLeastAgeSeconds &&
          std::abs(speed(now) - 1) > kLeastChangeOfSpeed);
}

}  // namespace

void load_roster(Cluster& cluster, const StoredState& stored) {
  for (const std::string_view key : {kRosterKey, kRosterChangesKey})
    if (const Bytes* const list = find(stored.files, std::string(key)))
      for (WorkerRecord& record : unpack<std::vector<WorkerRecord>>(*list)) {
        // Earlier builds kept marks that had lapsed.
        if (record.slow_since == 0) record.slow.clear();
        cluster.workers[record.info.name].record = record;
      }
}

// Nothing if a worker has been removed, which a list of changes cannot say.
std::optional<std::vector<WorkerRecord>> RosterWriter::changes(const Cluster& cluster) const {
  std::vector<WorkerRecord> changed;
  auto before = whole_.begin();
  for (const auto& [name, worker] : cluster.workers) {
    const bool is_new = before == whole_.end() || before->info.name != name;
    if (is_new || has_changed(worker.record, *before++)) changed.push_back(worker.record);
  }
  if (before != whole_.end()) return std::nullopt;
  return changed;
}

// The whole is written again once the changes have cost as much.
void RosterWriter::write(const Cluster& cluster, Batch& batch) {
  const auto changed = whole_.size() > kFewWorkers ? changes(cluster) : std::nullopt;
  if (changed && (changes_written_ += changed->size()) < whole_.size()) {
    batch.files[std::string(kRosterChangesKey)] = pack(*changed);
    return;
  }
  whole_.clear();
  changes_written_ = 0;
  for (const auto& [name, worker] : cluster.workers) whole_.push_back(worker.record);
  batch.files[std::string(kRosterKey)] = pack(whole_);
  batch.files[std::string(kRosterChangesKey)] = std::nullopt;
}

}  // namespace millrace::leader
