#include "cluster/leader/data/shares.hpp"

#include <cmath>

#include "case/snapshot_times.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "planning/kept_data.hpp"
#include "saving/copy.hpp"
#include "saving/floor.hpp"

namespace millrace::leader {
namespace {

// A job goes on recording for about this long between one look and its stop. To start again it
// needs room for twice as long, so that it does not stop at once.
constexpr double kLookAheadSeconds = 3;
constexpr double kSecondsBetweenLooks = 0.5;
// A recount goes through every copy, and in a large cluster a repair moves few of them.
constexpr double kSecondsToRecountEachWorker = 0.03;
// A job that holds less of a disk than this is not what has filled it.
constexpr double kNoticeableShare = 0.1;
constexpr Index kDisksForFullProtection = 4;
constexpr double kFullDiskShare = 0.03;  // that is still free
// On a coordinator. etcd takes 64 MB at a time for its log. Each worker has a part in the manifests
// of a save and of its records, in an attempt's record and in the roster.
constexpr Index kLeastRoomForRecords = 80'000'000;
constexpr Index kRoomForEachWorker = 5'000;
constexpr Index kTriesToCatchUp = 3;  // while that room is lacking

void add_copies(const Cluster& cluster, const Placement& placement, double shard_bytes,
                BytesByDisk& bytes) {
  const auto add = [&](const NodeName& node, double amount) {
    if (const Worker* const worker = find(cluster.workers, node)) bytes[worker->disk()] += amount;
  };
  add(placement.owner, shard_bytes);
  for (const NodeName& holder : placement.holders)
    add(holder, shard_bytes / static_cast<double>(placement.data_fragments));
}

void count_dataset(const Cluster& cluster, const DatasetId& id, BytesByDisk& bytes) {
  for (const ShardRecord& shard : cluster.datasets.at(id).durable->manifest.shards) {
    const Index parts = std::max<Index>(shard.placement.data_fragments, 1);
    const Index padded =
        parts * saving::Copy::whole(id, shard).fragment_copy(parts, 0).file_bytes();
    add_copies(cluster, shard.placement, static_cast<double>(padded), bytes);
  }
}

// Datasets are only added, unless a snapshot has been archived or a repair has moved one.
void update_count(const Cluster& cluster, const JobId& job, KeptBytes& kept) {
  std::vector<DatasetId> ids = kept_datasets(cluster, job, DatasetKind::save);
  std::ranges::copy(kept_datasets(cluster, job, DatasetKind::records), std::back_inserter(ids));
  std::ranges::sort(ids);
  const auto has_moved = [&](const DatasetId& id) {
    return cluster.datasets.contains(id) && cluster.datasets.at(id).changed_at >= kept.looked_at;
  };
  kept.has_moved = kept.has_moved || std::ranges::any_of(kept.counted, has_moved);
  const bool may_recount =
      cluster.now - kept.recounted_at >
      kSecondsToRecountEachWorker * static_cast<double>(cluster.workers.size());
  if (!std::ranges::includes(ids, kept.counted) || (may_recount && kept.has_moved)) {
    kept.recounted_at = cluster.now;
    kept.has_moved = false;
    kept.counted.clear();
    kept.by_disk.clear();
  }
  for (const DatasetId& id : ids)
    if (!std::ranges::binary_search(kept.counted, id)) count_dataset(cluster, id, kept.by_disk);
  kept.counted = std::move(ids);
}

// What a job will have added to the kept data of its last save, so many seconds from now.
struct Coming {
  double steps = 0;
  double snapshots = 0;
  double time = 0;

  Coming(const Job& job, double seconds) {
    const Case& settings = job.spec().settings;
    const Row& last = job.log.last();
    double ahead = job.seconds_per_step > 0 ? std::ceil(seconds / job.seconds_per_step) : 1;
    if (settings.time.steps) ahead = std::min<double>(ahead, *settings.time.steps - last.step);
    if (settings.time.end_time && last.dt > 0)
      ahead = std::min(ahead, (*settings.time.end_time - last.time) / last.dt);
    steps = static_cast<double>(last.step - job.progress().saved()) + ahead;
    time = last.time + ahead * last.dt;
    snapshots =
        std::min(steps, count_snapshot_times(settings.output, job.progress().saved_row.time, time));
  }

  double records_in(const Job& job, const Box& cells) const {
    return steps * recorded_bytes_per_step(job.spec().settings, cells, time, job.log.last().dt);
  }
};

double coming_bytes(const Job& job, double save_bytes) {
  const Coming coming(job, job.run ? kLookAheadSeconds : 2 * kLookAheadSeconds);
  return coming.records_in(job, job.spec().settings.grid.cells()) + coming.snapshots * save_bytes;
}

double on_disk(const BytesByDisk& bytes, const std::string& disk) {
  const double* const found = find(bytes, disk);
  return found != nullptr ? *found : 0;
}

// What the disk stores for each byte of the job's next dataset.
double share_on(const Cluster& cluster, const Job& job, const std::string& disk) {
  if (!job.kept.spread) {
    BytesByDisk& spread = job.kept.spread.emplace();
    for (const Placement& placement : job.placements)
      add_copies(cluster, placement, 1 / static_cast<double>(job.placements.size()), spread);
  }
  return on_disk(*job.kept.spread, disk);
}

// The room that other running jobs need for a further save, if none of them keeps more there.
double owed_to_others(const Cluster& cluster, const Job& job, const std::string& disk,
                      double kept) {
  double owed = 0;
  for (const auto& [id, other] : cluster.jobs) {
    if (!other.run || id == job.id || !other.life().is_active()) continue;
    if (on_disk(other.kept.by_disk, disk) > kept) return 0;
    owed += other.kept.save_bytes * share_on(cluster, other, disk);
  }
  return owed;
}

bool fits(const Cluster& cluster, const Job& job, const Worker& worker, double more, Index free) {
  const double kept = on_disk(job.kept.by_disk, worker.disk());
  const auto room = static_cast<double>(room_for_copies(free, worker.info().disk_bytes));
  return kept + more <= kKeptShareOfDisk * (kept + room) &&
         more + owed_to_others(cluster, job, worker.disk(), kept + more) <= room;
}

// Whether enough other workers have room for as much more.
bool can_go_elsewhere(const Cluster& cluster, const Job& job, double more) {
  const Index roomy = std::ranges::count_if(cluster.workers, [&](const auto& entry) {
    const Worker& worker = entry.second;
    return worker.up() && worker.is_healthy() && !is_full(worker) &&
           fits(cluster, job, worker, more, unheld_bytes(worker));
  });
  return roomy >= std::max(job.next.attempt->machines(),
                           std::min(kDisksForFullProtection, std::ssize(cluster.workers) - 1));
}

std::optional<std::string> find_outgrown_disk(const Cluster& cluster, const Job& job) {
  const double bytes = coming_bytes(job, job.kept.save_bytes);
  if (bytes <= 0) return std::nullopt;
  for (const auto& [name, worker] : cluster.workers) {
    const double more = bytes * share_on(cluster, job, worker.disk());
    if (!worker.up() || more <= 0) continue;
    const Index whole = worker.info().disk_bytes;
    const bool is_filled_by_others =
        static_cast<double>(unheld_bytes(worker)) < kFullDiskShare * static_cast<double>(whole) &&
        on_disk(job.kept.by_disk, worker.disk()) + more <
            kNoticeableShare * static_cast<double>(whole);
    // There, the floor is all that the job has left for the save at which it stops.
    const Index free =
        is_filled_by_others ? unheld_bytes(worker) : worker.free_disk_bytes.value_or(0);
    if (fits(cluster, job, worker, more, free)) continue;
    // Saves themselves avoid, or report, such a disk.
    if (is_filled_by_others && (is_full(worker) || can_go_elsewhere(cluster, job, more))) continue;
    const bool will_be_left =
        is_full(worker) || worker.record.drained ||
        fits(cluster, job, worker, more, whole - worker.stored_disk_bytes.value_or(whole));
    if (will_be_left && can_go_elsewhere(cluster, job, more)) continue;
    return fmt::format(
        "its snapshots, planes and probes would outgrow their share of the disk of {}; it goes on "
        "once there is room, so archive its snapshots or delete old jobs, or else start a new job "
        "from it that records less",
        name);
  }
  return std::nullopt;
}

}  // namespace

double records_of_a_rank(const Job& job) {
  const Box block = job.next.attempt->layout.block(Rank(0), job.spec().settings.grid);
  return std::max(Coming(job, 2 * kLookAheadSeconds).records_in(job, block), 0.0);
}

void take_room_for_records(Cluster& cluster, const std::string& coordinator, Index bytes) {
  std::optional<std::string>& lack = cluster.lack_of_room_for_records;
  const Index to_go_on = kLeastRoomForRecords + kRoomForEachWorker * std::ssize(cluster.workers);
  const Index to_start_again = to_go_on + to_go_on / 4;
  if (lack.has_value() == (bytes < (lack ? to_start_again : to_go_on))) return;
  cluster.reschedule = true;
  if (lack) return lack.reset();
  lack = fmt::format(
      "the disk of {} is too full for more rows and saves; jobs go on once it has {} MB free, so "
      "make room there or delete old jobs",
      coordinator, ceil_div(to_start_again, Index{1'000'000}));
}

std::optional<std::string> outgrown_share(Cluster& cluster, Job& job) {
  // Steps that were shown need no new rows, so a job that has stopped may still save them.
  const bool may_catch_up =
      !job.run && job.setbacks < kTriesToCatchUp && job.log.end() > job.progress().resumes_after();
  if (cluster.lack_of_room_for_records && !job.is_rebuild() && !may_catch_up)
    return cluster.lack_of_room_for_records;
  KeptBytes& kept = job.kept;
  // Admission has judged a new job by its plan, and a rebuild adds nothing to what is kept.
  if (!job.next.attempt || job.is_rebuild()) return std::nullopt;
  if (cluster.now < kept.looked_at + kSecondsBetweenLooks) return kept.complaint;
  update_count(cluster, job.id, kept);
  kept.looked_at = cluster.now;
  if (job.run)
    kept.save_bytes =
        static_cast<double>(job.run->estimate.state_bytes * std::ssize(job.placements));
  return kept.complaint = find_outgrown_disk(cluster, job);
}

}  // namespace millrace::leader
