#include "cluster/leader/data/uploads.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/health.hpp"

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

// Whether the dataset holds the first slabs of `upload`, and nothing of it is known to be lost.
bool is_start_of(const DatasetRecord& record, const Upload& upload) {
  const std::vector<ShardRecord>& shards = record.manifest.shards;
  return record.manifest.header.field.grid == upload.grid && shards.size() <= upload.slabs.size() &&
         std::equal(shards.begin(), shards.end(), upload.slabs.begin(),
                    [](const ShardRecord& shard, const Box& slab) {
                      return shard.pieces.front().box == slab;
                    }) &&
         record.bad.empty();
}

// For longer than the upload stays open.
void keep(Cluster& cluster, Dataset& dataset) {
  dataset.holds["new"] = cluster.now + kIdleSeconds + kHoldSeconds;
  cluster.loose.insert(dataset.next.manifest.id);
}

// The dataset grows by the slabs that have no gap before them, so that a later leader, or a client
// that was stopped, can go on from there.
void record_slabs(Cluster& cluster, Upload& upload) {
  if (!upload.shards.contains(Rank(0))) return;
  Dataset* dataset = find(cluster.datasets, upload.id);
  if (dataset == nullptr)
    dataset = &add_dataset(
        cluster, {.manifest = {upload.id, {.field = {.grid = upload.grid}}}, .user = upload.user});
  std::vector<ShardRecord>& shards = dataset->next.manifest.shards;
  while (const ShardRecord* next = find(upload.shards, Rank(std::ssize(shards))))
    shards.push_back(*next);
  upload.recorded_at = cluster.now;
  keep(cluster, *dataset);
  cluster.touch(upload.id);
}

void require_cover(const Grid& grid, const std::vector<Box>& slabs) {
  for (const Index cells : {grid.nx, grid.ny(), grid.nz})
    if (cells < 1 || cells > kMostCells)
      fail<BadInput>("an uploaded grid has from 1 to {} cells along each axis", kMostCells);
  if (slabs.empty() || std::ssize(slabs) > kMostSlabs)
    fail<BadInput>("an upload has from 1 to {} slabs", kMostSlabs);
  Index left = grid.points();
  for (const Box& slab : slabs) {
    if (slab.empty() || slab.intersect(grid.cells()) != slab)
      fail<BadInput>("a slab is empty, or reaches outside the grid");
    if ((left -= slab.size()) < 0) break;
  }
  if (left != 0) fail<BadInput>("the slabs must cover the grid exactly once");
}

Upload& find_upload(Cluster& cluster, const Request& request) {
  Upload* const upload = find(cluster.uploads, request.target);
  if (upload == nullptr || upload->user != request.user)
    throw Rejection(404, fmt::format("there is no open upload {}; start it again", request.target));
  upload->touched_at = cluster.now;
  if (Dataset* const dataset = find(cluster.datasets, upload->id)) keep(cluster, *dataset);
  return *upload;
}

void require_slab(const Upload& upload, Rank slab) {
  if (!Range{0, std::ssize(upload.slabs)}.contains(slab.value))
    throw Rejection(404, fmt::format("the upload has no slab {}", slab));
}

void require_storage(const Cluster& cluster) {
  if (cluster.storage.empty()) fail<Refused>("no worker is up to store the start field");
}

}  // namespace

Json begin_upload(Cluster& cluster, const Request& request) {
  Upload upload{request.user, request.body.at("grid"), request.body.at("slabs"), {}, cluster.now,
                cluster.now};
  require_cover(upload.grid, upload.slabs);
  const JobId earlier = request.body.value("resume", "");
  if (Dataset* const dataset = dataset_of(cluster, earlier, request.user);
      dataset != nullptr && is_start_of(dataset->next, upload)) {
    upload.id = dataset->next.manifest.id;
    for (const ShardRecord& shard : dataset->next.manifest.shards)
      upload.shards[shard.rank] = shard;
    const Index stored = std::ssize(upload.shards);
    cluster.uploads[earlier] = std::move(upload);
    keep(cluster, *dataset);
    return {{"upload", earlier}, {"stored", stored}};
  }
  require_storage(cluster);
  if (std::count_if(cluster.uploads.begin(), cluster.uploads.end(), [&](const auto& entry) {
        return entry.second.user == request.user &&
               entry.second.shards.size() < entry.second.slabs.size();
      }) >= kMostOpenUploads)
    fail<Refused>("a user may have {} unfinished uploads at once", kMostOpenUploads);
  const JobId name = fmt::format("u{}-{}", cluster.term, ++cluster.serial);
  upload.id = {name, Attempt(cluster.term), Step(), DatasetKind::upload};
  cluster.uploads[name] = std::move(upload);
  return {{"upload", name}, {"stored", 0}};
}

Json place_slab(Cluster& cluster, const Request& request) {
  const Upload& upload = find_upload(cluster, request);
  const Rank slab = request.body.at("slab");
  require_slab(upload, slab);
  require_storage(cluster);
  const NodeName& owner = cluster.storage[slab.value % cluster.storage.size()].name;
  ShardRecord record{.rank = slab, .placement = place_shards({&owner, 1}, cluster.storage).front()};
  for (const char* name : {"u", "v", "w"}) {
    record.pieces.push_back({name, upload.slabs[slab.value]});
    record.bytes += record.pieces.back().box.size() * Index{sizeof(double)};
  }
  Directory directory;
  add_addresses(cluster, record.placement, directory);
  return {{"shard", ShardId{upload.id, slab}}, {"record", record}, {"directory", directory}};
}

Json take_slab(Cluster& cluster, const Request& request) {
  Upload& upload = find_upload(cluster, request);
  const ShardRecord shard = request.body.at("record");
  require_slab(upload, shard.rank);
  if (upload.shards.emplace(shard.rank, shard).second &&
      (upload.shards.size() == upload.slabs.size() ||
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
  std::erase_if(cluster.uploads, [&](const auto& entry) {
    return cluster.now - entry.second.touched_at > kIdleSeconds;
  });
}

}  // namespace millrace::leader
