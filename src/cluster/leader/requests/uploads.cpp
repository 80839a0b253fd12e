#include "cluster/leader/requests/uploads.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/incoming.hpp"
#include "cluster/leader/data/reach.hpp"
#include "cluster/leader/jobs/losses.hpp"
#include "cluster/leader/machines/health.hpp"
#include "grid/start_grid.hpp"
#include "saving/copy.hpp"

namespace millrace::leader {
namespace {

constexpr double kIdleSeconds = 600;  // between slabs, or before a job takes the upload
constexpr double kRecordSeconds = 2;  // a large manifest is costly to store for each slab
constexpr double kRecordSecondsOfASlab = 0.002;
constexpr Index kMostCells = 1 << 20;   // along one axis
constexpr Index kMostOpenUploads = 16;  // for one user

// The user's dataset of that upload, whole or not, or null.
Dataset* dataset_of(Cluster& cluster, const JobId& upload, const std::string& user) {
  const auto entry = cluster.datasets.lower_bound(DatasetId{upload});
  const bool found = entry != cluster.datasets.end() && entry->first.job == upload &&
                     entry->first.kind == DatasetKind::upload && entry->second.next.user == user &&
                     !entry->second.deleted;
  return found ? &entry->second : nullptr;
}

// The name of each upload that has a key begins with this. It is empty if the request has none.
std::string prefix_for(const Request& request) {
  const auto key = field<std::string>(request.body, "key");
  return key ? fmt::format("k{:016x}", checksum(bytes_of(request.user + ' ' + *key))) : "";
}

// The upload that the request would go on with, or an empty name.
JobId earlier_upload(const Cluster& cluster, const Request& request) {
  const std::string prefix = prefix_for(request);
  if (prefix.empty()) return request.body.value("resume", "");
  for (const auto& [name, upload] : cluster.uploads)
    if (name.starts_with(prefix) && upload.user == request.user) return name;
  for (const auto& [id, dataset] : cluster.datasets)
    if (id.job.starts_with(prefix) && !dataset.deleted && dataset.next.user == request.user)
      return id.job;
  return "";
}

bool is_whole(const Manifest& manifest) {
  std::vector<Box> slabs;
  for (const ShardRecord& shard : manifest.shards) slabs.push_back(shard.pieces.front().box);
  return is_tiling(slabs, manifest.header.field.grid.cells());
}

bool is_of_a_pack(const Upload& upload) { return upload.plan.id.kind != DatasetKind::upload; }

// Whether the dataset holds only slabs of the plan.
bool is_part_of(const Manifest& stored, const Manifest& plan) {
  return stored.header.field.grid == plan.header.field.grid &&
         std::ranges::all_of(stored.shards, [&](const ShardRecord& shard) {
           const ShardRecord* const planned = find_shard(plan, shard.rank);
           return planned != nullptr && planned->pieces == shard.pieces;
         });
}

bool has_had_every_slab(const Cluster& cluster, const Upload& upload) {
  const Dataset* const dataset = find(cluster.datasets, upload.plan.id);
  return dataset != nullptr && dataset->next.manifest.shards.size() == upload.plan.shards.size();
}

// The reply to a client that opens the upload.
Json progress_of(const Cluster& cluster, const std::string& name, const Upload& upload) {
  const Dataset* const dataset = find(cluster.datasets, upload.plan.id);
  std::vector<Rank> missing;
  for (const ShardRecord& shard : upload.plan.shards)
    if (!has_slab(cluster, dataset, shard.rank)) missing.push_back(shard.rank);
  const Index stored = missing.empty() ? std::ssize(upload.plan.shards) : missing.front().value;
  return {{"upload", name}, {"stored", stored}, {"missing", missing}};
}

// A copy's name does not tell its contents, so those must never change.
void fix_contents(Cluster& cluster, Upload& upload, Rank slab, std::uint64_t sum) {
  const Dataset* const dataset = find(cluster.datasets, upload.plan.id);
  const ShardRecord* const stored = dataset ? find_shard(dataset->next.manifest, slab) : nullptr;
  if (sum != (stored ? stored->checksum : upload.checksums.try_emplace(slab, sum).first->second))
    fail<BadInput>("slab {} has been sent with other values; another field needs a new upload",
                   slab);
}

// The process of each worker that is to have a copy. It is empty for one that has been removed.
std::map<NodeName, std::string> boots_of(const Cluster& cluster, const Placement& placement) {
  std::map<NodeName, std::string> boots{{placement.owner, ""}};
  for (const NodeName& holder : placement.holders) boots.try_emplace(holder);
  for (auto& [name, boot] : boots)
    if (const Worker* const worker = find(cluster.workers, name)) boot = worker->info().boot_id;
  return boots;
}

// For longer than the upload stays open. A job keeps those of its pack.
void keep(Cluster& cluster, Dataset& dataset) {
  if (dataset.next.kept) return;
  dataset.holds[kUploadersHold] = cluster.now + kIdleSeconds + kHoldSeconds;
  cluster.loose.insert(dataset.next.manifest.id);
}

// So that repair, a later leader, and a client that was stopped can go on from what has arrived.
void record(Cluster& cluster, Upload& upload) {
  if (std::exchange(upload.has_unrecorded, false)) cluster.touch(upload.plan.id);
}

bool has_lapsed(const Cluster& cluster, const Upload& upload) {
  if (upload.is_leaders_own) {
    const Dataset* const mended = find(cluster.datasets, upload.plan.id);
    return upload.plan.id.kind != DatasetKind::upload && (mended == nullptr || mended->deleted);
  }
  if (!is_of_a_pack(upload)) return cluster.now - upload.touched_at > kIdleSeconds;
  const Job* const job = find(cluster.jobs, upload.plan.id.job);
  return job == nullptr || !is_being_unpacked(*job);
}

void require_possible(const Grid& grid, Index slabs) {
  for (const Index cells : {grid.nx, grid.ny(), grid.nz})
    if (cells < 1 || cells > kMostCells)
      fail<BadInput>("an uploaded grid has from 1 to {} cells along each axis", kMostCells);
  if (slabs < 1 || slabs > kMostSlabs)
    fail<BadInput>("an upload has from 1 to {} slabs", kMostSlabs);
}

void settle_uploaded_grid(Grid& grid, bool may_be_open) {
  try {
    settle_walls(grid, may_be_open);
  } catch (const BadInput& error) {
    fail<BadInput>("the upload's grid cannot be used: {}", error.what());
  }
}

Manifest plan_of_velocity(Grid grid, const std::vector<Box>& slabs,
                          const std::vector<std::string>& scalars) {
  require_possible(grid, std::ssize(slabs));
  settle_uploaded_grid(grid, std::abs(grid.y_faces.back()) < 0.5);
  const auto is_scalar = [&](const std::string& name) {
    return name.starts_with("scalar_") && name.size() < 64 &&
           std::ranges::count(scalars, name) == 1;
  };
  if (std::ssize(scalars) > kMostScalars || !std::ranges::all_of(scalars, is_scalar))
    fail<BadInput>("an upload has at most {} different scalars, each as scalar_NAME", kMostScalars);
  Manifest plan{.header = {.field = {.grid = grid}}};
  for (const Box& slab : slabs) {
    if (slab.empty() || slab.intersect(grid.cells()) != slab)
      fail<BadInput>("a slab is empty, or reaches outside the grid");
    std::vector<Piece> pieces{{"u", slab}, {"v", slab}, {"w", slab}};
    for (const std::string& name : scalars) pieces.push_back({name, slab});
    plan.shards.push_back({Rank(std::ssize(plan.shards)), pieces,
                           std::ssize(pieces) * slab.size() * Index{sizeof(double)}});
  }
  if (!is_whole(plan)) fail<BadInput>("the slabs must cover the grid exactly once");
  return plan;
}

const ShardRecord& planned_slab(const Upload& upload, Rank slab) {
  const ShardRecord* const planned = find_shard(upload.plan, slab);
  if (planned == nullptr) throw Rejection(404, fmt::format("the upload has no slab {}", slab));
  return *planned;
}

void require_storage(const Cluster& cluster) {
  if (cluster.storage.empty()) fail<Refused>("no worker is up to store the upload");
}

// Slabs go round the workers, past any with which copies have just been failing.
const Worker& choose_owner(const Cluster& cluster, Rank slab) {
  const auto doubts = [&](const Worker& worker) {
    return std::pair(is_cut_off(cluster, worker), worker.unfit_until > cluster.now);
  };
  const Worker* best = nullptr;
  for (std::size_t turn = 0; turn < cluster.storage.size(); ++turn) {
    const Worker& next =
        cluster.workers.at(cluster.storage[(slab.value + turn) % cluster.storage.size()].name);
    if (best == nullptr || doubts(next) < doubts(*best)) best = &next;
    if (doubts(next) == std::pair(false, false)) break;
  }
  return *best;
}

Json place_each(Cluster& cluster, Upload& upload, const Json& slabs) {
  std::vector<ShardRecord> records;
  std::vector<NodeName> owners;
  for (const Json& asked : slabs) {
    const Rank slab = asked.at("slab");
    records.push_back(planned_slab(upload, slab));
    if (const auto sum = field<std::uint64_t>(asked, "checksum"))
      fix_contents(cluster, upload, slab, *sum);
    require_storage(cluster);
    owners.push_back(choose_owner(cluster, slab + field<Index>(asked, "tries").value_or(0)).name());
  }
  Json places = Json::array();
  auto record = records.begin();
  for (Placement& placement : place_within_reach(cluster, owners, cluster.storage)) {
    record->placement = std::move(placement);
    Directory directory;
    add_addresses(cluster, record->placement, directory);
    places.push_back({{"shard", ShardId{upload.plan.id, record->rank}},
                      {"record", *record},
                      {"directory", directory},
                      {"boots", boots_of(cluster, record->placement)}});
    ++record;
  }
  return places;
}

// The solvers look for each scalar under the case's own name, as clients upload it.
void require_same_capitals(const Manifest& start, const Case& settings) {
  std::vector<std::string> arrays;
  for (const Piece& piece : start.shards.front().pieces) arrays.push_back(piece.array);
  Case as_stored = settings;
  for (ScalarSettings& scalar : as_stored.scalars) scalar.name = scalar.array_name();
  for (const ScalarSettings& scalar : as_stored.scalars)
    if (const auto name = stored_name_of(scalar, as_stored, arrays); name && *name != scalar.name)
      fail<BadInput>("the upload has {}, and the case needs it as {}", *name, scalar.name);
}

}  // namespace

Upload& find_upload(Cluster& cluster, const Request& request) {
  Upload* const upload = find(cluster.uploads, request.target);
  if (upload == nullptr || upload->user != request.user || has_lapsed(cluster, *upload))
    throw Rejection(404, fmt::format("there is no open upload {}; start it again", request.target));
  upload->touched_at = cluster.now;
  if (Dataset* const dataset = find(cluster.datasets, upload->plan.id)) keep(cluster, *dataset);
  return *upload;
}

DatasetId new_upload_id(Cluster& cluster, Step step) {
  return {"u" + cluster.unique_name(), Attempt(cluster.term), step, DatasetKind::upload};
}

void close_upload(Cluster& cluster, const std::string& name) {
  auto upload = cluster.uploads.extract(name);
  Dataset* const dataset = upload ? find(cluster.datasets, upload.mapped().plan.id) : nullptr;
  if (dataset == nullptr) return;
  record(cluster, upload.mapped());
  dataset->holds.erase(kUploadersHold);
}

Json begin_upload(Cluster& cluster, const Request& request) {
  Upload upload{request.user,
                plan_of_velocity(request.body.at("grid"), request.body.at("slabs"),
                                 request.body.value("scalars", std::vector<std::string>())),
                cluster.now};
  const JobId earlier = earlier_upload(cluster, request);
  Dataset* const dataset = dataset_of(cluster, earlier, request.user);
  if (!earlier.empty() && !prefix_for(request).empty()) {
    Upload* const open = find(cluster.uploads, earlier);
    if (!is_part_of(open != nullptr ? open->plan : dataset->next.manifest, upload.plan))
      throw BadInput("another part of this upload has another grid, or cuts it into other slabs");
    if (dataset == nullptr) {
      open->touched_at = cluster.now;
      return progress_of(cluster, earlier, *open);
    }
  }
  if (dataset != nullptr && is_part_of(dataset->next.manifest, upload.plan)) {
    upload.plan.id = dataset->next.manifest.id;
    Upload& resumed = cluster.uploads[earlier];
    record(cluster, resumed);
    upload.checksums = std::move(resumed.checksums);
    resumed = std::move(upload);
    keep(cluster, *dataset);
    Json progress = progress_of(cluster, earlier, resumed);
    if (field<bool>(request.body, "checksums") == true) {
      progress["dataset"] = resumed.plan.id;
      std::map<Rank, std::uint64_t> sums = resumed.checksums;
      for (const ShardRecord& shard : dataset->next.manifest.shards)
        sums[shard.rank] = shard.checksum;
      progress["checksums"] = sums;
    }
    return progress;
  }
  // Its client goes on under a new name, so it would only take a place and keep its files.
  if (const Upload* const empty = find(cluster.uploads, earlier);
      empty != nullptr && empty->user == request.user && !is_of_a_pack(*empty) &&
      !cluster.datasets.contains(empty->plan.id))
    cluster.uploads.erase(earlier);
  require_storage(cluster);
  if (std::count_if(cluster.uploads.begin(), cluster.uploads.end(), [&](const auto& entry) {
        return entry.second.user == request.user && !is_of_a_pack(entry.second) &&
               !has_had_every_slab(cluster, entry.second);
      }) >= kMostOpenUploads)
    throw Rejection(429,
                    fmt::format("a user may have {} unfinished uploads at once", kMostOpenUploads));
  require_room_for(cluster, bytes_to_come(cluster, upload.plan), "the start field");
  upload.plan.id = new_upload_id(cluster, Step());
  const JobId name = upload.plan.id.job.insert(0, prefix_for(request));
  return progress_of(cluster, name, cluster.uploads[name] = std::move(upload));
}

Json open_packed_dataset(Cluster& cluster, const std::string& user, Manifest plan) {
  require_possible(plan.header.field.grid, std::ssize(plan.shards));
  for (Rank rank; ShardRecord & shard : plan.shards) {
    shard = {rank, std::move(shard.pieces), shard.bytes};
    ++rank;
    validate(shard);
  }
  require_storage(cluster);
  const std::string name = plan.id.text();
  if (!cluster.uploads.contains(name)) {
    require_room_for(cluster, bytes_to_come(cluster, plan), "the pack");
    cluster.uploads[name] = {user, std::move(plan), cluster.now};
  }
  return progress_of(cluster, name, cluster.uploads.at(name));
}

Json place_slab(Cluster& cluster, const Request& request) {
  return place_each(cluster, find_upload(cluster, request), Json::array({request.body})).front();
}

Json place_slabs(Cluster& cluster, const Request& request) {
  return place_each(cluster, find_upload(cluster, request), request.body.at("slabs"));
}

Json take_slab(Cluster& cluster, const Request& request) {
  Upload& upload = find_upload(cluster, request);
  const ShardRecord shard = request.body.at("record");
  if (shard.pieces != planned_slab(upload, shard.rank).pieces)
    fail<BadInput>("the upload was cut in another way while slab {} was being sent", shard.rank);
  fix_contents(cluster, upload, shard.rank, shard.checksum);
  const auto boots_before = request.body.at("boots").get<std::map<NodeName, std::string>>();
  const DatasetId& id = upload.plan.id;
  Dataset* dataset = find(cluster.datasets, id);
  if (has_slab(cluster, dataset, shard.rank)) return Json::object();
  // It may have been shown as drained since the slab was placed.
  for (const auto& [node, boot] : boots_before)
    if (const Worker* const worker = find(cluster.workers, node); worker && worker->record.drained)
      throw Rejection(503, fmt::format("{} has been drained; send the slab again", node));
  if (dataset == nullptr)
    dataset = &add_dataset(cluster, {.manifest = {id, upload.plan.header},
                                     .kept = is_of_a_pack(upload),
                                     .user = upload.user,
                                     .release = is_of_a_pack(upload) ? kAssignmentVersion : 0});
  keep(cluster, *dataset);
  put_shard(cluster, *dataset, shard);
  // A copy that was durable when it was written may have gone with its disk since.
  for (const auto& [node, boot] : boots_of(cluster, shard.placement))
    if (const std::string* const before = find(boots_before, node);
        before == nullptr || *before != boot)
      dataset->next.copies.mark_bad(shard.rank, node);
  upload.has_unrecorded = true;
  if (has_had_every_slab(cluster, upload) || cluster.now >= upload.record_due) {
    record(cluster, upload);
    upload.record_due =
        cluster.now +
        std::max(kRecordSeconds,
                 kRecordSecondsOfASlab * static_cast<double>(dataset->next.manifest.shards.size()));
  }
  return Json::object();
}

Json take_failed_slab(Cluster& cluster, const Request& request) {
  find_upload(cluster, request);
  Worker* const owner = find(cluster.workers, request.body.at("owner").get<NodeName>());
  if (owner == nullptr) return Json::object();
  const std::string error = request.body.at("error");
  for (const NodeName& node : request.body.at("failed").get<std::vector<NodeName>>()) {
    if (node == owner->name()) mark_unfit(cluster, node, error);
    note_failed_copy(cluster, *owner, node, error);
  }
  return Json::object();
}

void record_slabs(Cluster& cluster, const DatasetId& id) {
  if (Upload* const upload = find(cluster.uploads, id.text())) record(cluster, *upload);
}

DatasetId committed_upload(Cluster& cluster, const JobId& upload, const std::string& user,
                           const Case& settings) {
  const Dataset* const dataset = dataset_of(cluster, upload, user);
  if (dataset == nullptr || !dataset->durable || !is_whole(dataset->durable->manifest))
    throw Rejection(404, fmt::format("there is no finished upload {}; send it again", upload));
  for (const ShardRecord& shard : dataset->next.manifest.shards)
    if (is_lost(cluster, dataset->next, shard))
      throw Rejection(404,
                      fmt::format("slab {} of upload {} was lost with its workers; send it again",
                                  shard.rank, upload));
  Grid grid = dataset->durable->manifest.header.field.grid;
  settle_uploaded_grid(grid, settings.walls.open);
  require_fillable(grid, settings.grid);
  require_same_capitals(dataset->durable->manifest, settings);
  return dataset->durable->manifest.id;
}

void tend_uploads(Cluster& cluster) {
  for (auto& [name, upload] : cluster.uploads)
    if (cluster.now >= upload.record_due) record(cluster, upload);
  std::erase_if(cluster.uploads,
                [&](const auto& entry) { return has_lapsed(cluster, entry.second); });
}

}  // namespace millrace::leader
