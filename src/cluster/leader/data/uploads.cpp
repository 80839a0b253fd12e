#include "cluster/leader/data/uploads.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/unpacking.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/copy.hpp"

namespace millrace::leader {
namespace {

constexpr double kIdleSeconds = 600;  // between slabs, or before a job takes the upload
constexpr double kRecordSeconds = 2;
constexpr Index kMostSlabs = 100'000;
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

bool is_whole(const Manifest& manifest) {
  Index cells = 0;
  for (const ShardRecord& shard : manifest.shards) cells += shard.pieces.front().box.size();
  return cells == manifest.header.field.grid.points();
}

bool is_of_a_pack(const Upload& upload) { return upload.plan.id.kind != DatasetKind::upload; }

// Whether the dataset holds the first slabs of the plan.
bool is_start_of(const Manifest& stored, const Manifest& plan) {
  return stored.header.field.grid == plan.header.field.grid &&
         stored.shards.size() <= plan.shards.size() &&
         std::equal(
             stored.shards.begin(), stored.shards.end(), plan.shards.begin(),
             [](const ShardRecord& a, const ShardRecord& b) { return a.pieces == b.pieces; });
}

// For longer than the upload stays open. A job keeps those of its pack.
void keep(Cluster& cluster, Dataset& dataset) {
  if (dataset.next.kept) return;
  dataset.holds["new"] = cluster.now + kIdleSeconds + kHoldSeconds;
  cluster.loose.insert(dataset.next.manifest.id);
}

// The dataset grows by the slabs that have no gap before them, so that a later leader, or a client
// that was stopped, can go on from there.
void record_slabs(Cluster& cluster, Upload& upload) {
  if (!upload.shards.contains(Rank(0))) return;
  const DatasetId& id = upload.plan.id;
  Dataset* dataset = find(cluster.datasets, id);
  if (dataset == nullptr)
    dataset = &add_dataset(cluster, {{id, upload.plan.header}, is_of_a_pack(upload), upload.user});
  std::vector<ShardRecord>& shards = dataset->next.manifest.shards;
  while (const ShardRecord* next = find(upload.shards, Rank(std::ssize(shards))))
    shards.push_back(*next);
  upload.recorded_at = cluster.now;
  keep(cluster, *dataset);
  cluster.touch(id);
}

void go_on_from(const Dataset& dataset, Upload& upload) {
  upload.plan.id = dataset.next.manifest.id;
  for (const ShardRecord& shard : dataset.next.manifest.shards) upload.shards[shard.rank] = shard;
}

bool has_lapsed(const Cluster& cluster, const Upload& upload) {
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

Manifest plan_of_velocity(const Grid& grid, const std::vector<Box>& slabs,
                          const std::vector<std::string>& scalars) {
  require_possible(grid, std::ssize(slabs));
  const auto is_scalar = [&](const std::string& name) {
    return name.starts_with("scalar_") && name.size() < 64 &&
           std::ranges::count(scalars, name) == 1;
  };
  if (std::ssize(scalars) > kMostScalars || !std::ranges::all_of(scalars, is_scalar))
    fail<BadInput>("an upload has at most {} different scalars, each as scalar_NAME", kMostScalars);
  Manifest plan{.header = {.field = {.grid = grid}}};
  Index left = grid.points();
  for (const Box& slab : slabs) {
    if (slab.empty() || slab.intersect(grid.cells()) != slab)
      fail<BadInput>("a slab is empty, or reaches outside the grid");
    if ((left -= slab.size()) < 0) break;
    std::vector<Piece> pieces{{"u", slab}, {"v", slab}, {"w", slab}};
    for (const std::string& name : scalars) pieces.push_back({name, slab});
    plan.shards.push_back({Rank(std::ssize(plan.shards)), pieces,
                           std::ssize(pieces) * slab.size() * Index{sizeof(double)}});
  }
  if (left != 0) fail<BadInput>("the slabs must cover the grid exactly once");
  return plan;
}

Upload& find_upload(Cluster& cluster, const Request& request) {
  Upload* const upload = find(cluster.uploads, request.target);
  if (upload == nullptr || upload->user != request.user || has_lapsed(cluster, *upload))
    throw Rejection(404, fmt::format("there is no open upload {}; start it again", request.target));
  upload->touched_at = cluster.now;
  if (Dataset* const dataset = find(cluster.datasets, upload->plan.id)) keep(cluster, *dataset);
  return *upload;
}

void require_slab(const Upload& upload, Rank slab) {
  if (!Range{0, std::ssize(upload.plan.shards)}.contains(slab.value))
    throw Rejection(404, fmt::format("the upload has no slab {}", slab));
}

void require_storage(const Cluster& cluster) {
  if (cluster.storage.empty()) fail<Refused>("no worker is up to store the upload");
}

}  // namespace

Json begin_upload(Cluster& cluster, const Request& request) {
  Upload upload{request.user,
                plan_of_velocity(request.body.at("grid"), request.body.at("slabs"),
                                 request.body.value("scalars", std::vector<std::string>())),
                {},
                cluster.now,
                cluster.now};
  const JobId earlier = request.body.value("resume", "");
  if (Dataset* const dataset = dataset_of(cluster, earlier, request.user);
      dataset != nullptr && is_start_of(dataset->next.manifest, upload.plan) &&
      dataset->next.bad.empty()) {
    go_on_from(*dataset, upload);
    const Index stored = std::ssize(upload.shards);
    cluster.uploads[earlier] = std::move(upload);
    keep(cluster, *dataset);
    return {{"upload", earlier}, {"stored", stored}};
  }
  require_storage(cluster);
  if (std::count_if(cluster.uploads.begin(), cluster.uploads.end(), [&](const auto& entry) {
        return entry.second.user == request.user && !is_of_a_pack(entry.second) &&
               entry.second.shards.size() < entry.second.plan.shards.size();
      }) >= kMostOpenUploads)
    fail<Refused>("a user may have {} unfinished uploads at once", kMostOpenUploads);
  const JobId name = fmt::format("u{}-{}", cluster.term, ++cluster.serial);
  upload.plan.id = {name, Attempt(cluster.term), Step(), DatasetKind::upload};
  cluster.uploads[name] = std::move(upload);
  return {{"upload", name}, {"stored", 0}};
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
  const auto [entry, is_new] = cluster.uploads.try_emplace(name);
  Upload& upload = entry->second;
  if (is_new) {
    upload = {user, std::move(plan), {}, cluster.now, cluster.now};
    if (const Dataset* dataset = find(cluster.datasets, upload.plan.id))
      go_on_from(*dataset, upload);
  }
  std::vector<Rank> missing;
  for (const ShardRecord& shard : upload.plan.shards)
    if (!upload.shards.contains(shard.rank)) missing.push_back(shard.rank);
  return {{"upload", name}, {"missing", missing}};
}

Json place_slab(Cluster& cluster, const Request& request) {
  const Upload& upload = find_upload(cluster, request);
  const Rank slab = request.body.at("slab");
  require_slab(upload, slab);
  require_storage(cluster);
  const NodeName& owner = cluster.storage[slab.value % cluster.storage.size()].name;
  ShardRecord record = upload.plan.shards[slab.value];
  record.placement = place_shards({&owner, 1}, cluster.storage).front();
  Directory directory;
  add_addresses(cluster, record.placement, directory);
  return {{"shard", ShardId{upload.plan.id, slab}}, {"record", record}, {"directory", directory}};
}

Json take_slab(Cluster& cluster, const Request& request) {
  Upload& upload = find_upload(cluster, request);
  const ShardRecord shard = request.body.at("record");
  require_slab(upload, shard.rank);
  if (upload.shards.emplace(shard.rank, shard).second &&
      (upload.shards.size() == upload.plan.shards.size() ||
       cluster.now - upload.recorded_at >= kRecordSeconds))
    record_slabs(cluster, upload);
  return Json::object();
}

DatasetId committed_upload(Cluster& cluster, const JobId& upload, const std::string& user) {
  const Dataset* const dataset = dataset_of(cluster, upload, user);
  if (dataset == nullptr || !dataset->durable || !is_whole(dataset->durable->manifest))
    throw Rejection(404, fmt::format("there is no finished upload {}; send it again", upload));
  return dataset->durable->manifest.id;
}

void expire_uploads(Cluster& cluster) {
  std::erase_if(cluster.uploads,
                [&](const auto& entry) { return has_lapsed(cluster, entry.second); });
}

}  // namespace millrace::leader
