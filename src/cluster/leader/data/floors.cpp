#include "cluster/leader/data/floors.hpp"

#include <bit>

#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/data/shares.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/copy.hpp"
#include "saving/floor.hpp"
#include "stepping/step_work.hpp"

namespace millrace::leader {
namespace {

constexpr double kGapSeconds = 200e-6;  // between two counts, for each worker
// Another program may win a little of the room as it passes from the floor to a copy.
constexpr Index kSlackShare = 16;

struct NextCopies {
  Index shards = 0;
  Index fragments = 0;
};
using CopiesByWorker = std::unordered_map<const Worker*, NextCopies>;

// Records grow with every step, and each change of a floor costs a letter.
Index rounded_up(double bytes) {
  const auto whole = static_cast<Index>(bytes);
  const auto unit = static_cast<Index>(std::bit_floor(static_cast<std::uint64_t>(whole / 4 + 1)));
  return ceil_div(whole, unit) * unit;
}

Index room_of_a_copy(Index shard_bytes, Index data_fragments) {
  if (shard_bytes == 0) return 0;
  const Copy whole{.shard_bytes = shard_bytes};
  const Index bytes = whole.fragment_copy(data_fragments, 0).file_bytes();
  return bytes + bytes / kSlackShare + kRoomBesideAFile;
}

// Saves grow and shrink with their statistics, and with how well they are coded.
Index smallest_shard(const Cluster& cluster, const Job& job) {
  const Case& settings = job.spec().settings;
  const Index plain = saved_bytes_per_point(settings) *
                      job.next.attempt->layout.block(Rank(0), settings.grid).size();
  const Dataset* const last = dataset_of(cluster, job, job.progress().last_save());
  if (last == nullptr || last->id().kind != DatasetKind::save) return plain;
  const Index least =
      std::ranges::min_element(last->next.manifest.shards, {}, &ShardRecord::bytes)->bytes;
  const Index unit = ceil_div(plain, Index{8});  // since each change of a floor costs a letter
  return least >= plain ? plain : least / unit * unit;
}

void add_next_save(const Cluster& cluster, const Job& job, CopiesByWorker& floors) {
  const LiveAttempt& run = *job.run;
  const Index records = rounded_up(records_of_a_rank(job));
  // Two of the largest must fit in the room of the smallest and of the floor.
  const Index largest = run.estimate.state_bytes;
  const Index shard = largest + std::max<Index>(largest - smallest_shard(cluster, job), 0);
  const auto room_of = [&](Index data_fragments) {
    return room_of_a_copy(shard, data_fragments) + room_of_a_copy(records, data_fragments);
  };
  const Index own = room_of(1);
  for (const Worker* member : run.members) floors[member].shards += own;
  // Names are interned, and a worker's is in twenty placements.
  std::unordered_map<const NodeName*, Index> fragments(2 * job.placements.size());
  for (const Placement& placement : job.placements) {
    const Index fragment = room_of(std::max<Index>(placement.data_fragments, 1));
    for (const NodeName& holder : placement.holders) fragments[&holder] += fragment;
  }
  for (const auto& [holder, bytes] : fragments)
    floors[find(cluster.workers, *holder)].fragments += bytes;
  if (const PlannedTakeover* const plan = plan_in(job.next))
    for (const auto& [rank, successor] : plan->successors)
      floors[find(cluster.workers, successor.name)].shards += own;
}

// The workers that have one disk, and their floors together.
struct Disk {
  Floor floor;
  Index asked_before = 0;
  std::vector<const Worker*> workers;  // that are up
  bool is_pooled = false;

  // No worker can use another's floor. So if copies and floors have filled the disk and one worker
  // has run out, all give theirs up until a save has committed.
  bool pools_its_floors(bool is_saving) const {
    const bool has_pooled = is_saving && asked_before == 0;
    return workers.size() > 1 && std::ranges::any_of(workers, [&](const Worker* worker) {
             return (has_pooled || worker->is_unwritable) &&
                    is_filled_by_copies(*worker, 2 * floor.asked);
           });
  }
};

}  // namespace

void update_floors(Cluster& cluster) {
  const double gap = kGapSeconds * static_cast<double>(cluster.workers.size());
  if (cluster.now < cluster.floors_counted_at + gap) return;
  cluster.floors_counted_at = cluster.now;

  CopiesByWorker floors;
  bool is_restarting = false, is_saving = false;
  for (const auto& [id, job] : cluster.jobs) {
    if (job.run) add_next_save(cluster, job, floors);
    is_saving =
        is_saving || (job.run && (!job.run->saves.empty() || !job.run->save_trouble.empty()));
    is_restarting =
        is_restarting || (job.life().has_workers() && (!job.run || job.placements.empty()));
  }
  // Any worker may become a holder, and must not find that background work has taken the room.
  Index holders = 0, fragments = 0;
  for (const auto& [worker, copies] : floors) {
    holders += copies.fragments > 0 ? 1 : 0;
    fragments += copies.fragments;
  }
  const Index typical = holders > 0 ? fragments / holders : 0;

  std::unordered_map<std::string, Disk> disks;
  for (auto& [name, worker] : cluster.workers) {
    const auto counted = floors.find(&worker);
    NextCopies next = counted != floors.end() ? counted->second : NextCopies{};
    if (next.fragments == 0 && !worker.record.drained) next.fragments = typical;
    // Between two attempts or two leaders a job has no placements, and keeps what it had.
    const Index had = is_restarting ? std::max(worker.floor_bytes, worker.floor.asked) : 0;
    const Index bytes = std::max(next.shards + next.fragments, had);
    const Index before = std::exchange(worker.floor_bytes, bytes);
    if (!worker.up()) worker.floor = {};
    if (bytes == 0 && worker.floor.held == 0) continue;
    Disk& disk = disks[worker.disk()];
    disk.floor.asked += bytes;
    disk.floor.held += worker.floor.held;
    disk.asked_before += before;
    if (worker.up()) disk.workers.push_back(&worker);
  }
  for (auto& [name, disk] : disks) disk.is_pooled = disk.pools_its_floors(is_saving);
  for (auto& [name, worker] : cluster.workers) {
    Floor beside;
    if (const Disk* const disk = disks.empty() ? nullptr : find(disks, worker.disk())) {
      beside = {disk->floor.asked - worker.floor_bytes, disk->floor.held - worker.floor.held};
      if (disk->is_pooled) worker.floor_bytes = 0;
    }
    // What it last saw to be free beside the floors stands until its next report.
    if (worker.free_disk_bytes)
      worker.free_disk_bytes =
          std::max<Index>(*worker.free_disk_bytes + beside.held - worker.floors_beside.held, 0);
    worker.floors_beside = beside;
  }
}

std::optional<std::string> warning_of_full_disks(const Job& job) {
  std::set<NodeName> full;
  for (const Worker* member : job.run->members)
    if (has_only_its_floor(*member)) full.insert(member->name());
  if (full.empty()) return std::nullopt;
  return fmt::format("the disk is full on {}, but for the room that is held for saves",
                     list_of(full));
}

// Its fragments of others' shards can go elsewhere.
FloorState floor_for_a_rank(const Job& job, const Worker& worker) {
  const Index shard = job.run->estimate.state_bytes;
  if (worker.floor.asked < shard || worker.floor.asked != worker.floor_bytes)
    return FloorState::unknown;
  return worker.floor.held + worker.floors_beside.held >= shard ? FloorState::held
                                                                : FloorState::lacking;
}

}  // namespace millrace::leader
