#include "leader/uploads.hpp"

#include "leader/datasets.hpp"
#include "leader/health.hpp"

namespace millrace::leader {
namespace {

constexpr double kIdleSeconds = 600;  // between slabs, or before a job takes the upload
constexpr Index kMostSlabs = 100'000;
constexpr Index kMostCells = 1 << 20;   // along one axis
constexpr Index kMostOpenUploads = 16;  // for one user

DatasetId id_of(const Cluster& cluster, const JobId& upload) {
  return {upload, Attempt(cluster.term), Step(), DatasetKind::upload};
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
  Upload upload{request.user, request.body.at("grid"), request.body.at("slabs"), {}, cluster.now};
  require_cover(upload.grid, upload.slabs);
  require_storage(cluster);
  if (std::count_if(cluster.uploads.begin(), cluster.uploads.end(), [&](const auto& entry) {
        return entry.second.user == request.user &&
               entry.second.shards.size() < entry.second.slabs.size();
      }) >= kMostOpenUploads)
    fail<Refused>("a user may have {} unfinished uploads at once", kMostOpenUploads);
  const JobId name = fmt::format("u{}-{}", cluster.term, ++cluster.serial);
  cluster.uploads[name] = std::move(upload);
  return {{"upload", name}};
}

Json place_slab(Cluster& cluster, const Request& request) {
  const Upload& upload = find_upload(cluster, request);
  const Rank slab = request.body.at("slab");
  require_slab(upload, slab);
  require_storage(cluster);
  const NodeName& owner = cluster.storage[slab.value % cluster.storage.size()].name;
  const Placement placement = place_shards({&owner, 1}, cluster.storage).front();
  Directory directory;
  add_addresses(cluster, placement, directory);
  return {{"shard", ShardId{id_of(cluster, request.target), slab}},
          {"box", upload.slabs[slab.value]},
          {"placement", placement},
          {"directory", directory}};
}

Json take_slab(Cluster& cluster, const Request& request) {
  Upload& upload = find_upload(cluster, request);
  const ShardRecord shard = request.body.at("record");
  require_slab(upload, shard.rank);
  if (upload.shards.emplace(shard.rank, shard).second &&
      upload.shards.size() == upload.slabs.size()) {
    const DatasetId id = id_of(cluster, request.target);
    DatasetRecord record{.manifest = {id, {.field = {.grid = upload.grid}}}, .user = upload.user};
    for (const auto& [rank, each] : upload.shards) record.manifest.shards.push_back(each);
    add_dataset(cluster, std::move(record)).holds["new"] = cluster.now + kIdleSeconds;
    cluster.loose.insert(id);
    cluster.touch(id);
  }
  return Json::object();
}

DatasetId committed_upload(Cluster& cluster, const JobId& upload, const std::string& user) {
  const auto entry = cluster.datasets.lower_bound(DatasetId{upload});
  if (entry == cluster.datasets.end() || entry->first.job != upload ||
      entry->first.kind != DatasetKind::upload || entry->second.next.user != user ||
      find_committed(cluster, entry->first) == nullptr)
    throw Rejection(404, fmt::format("there is no finished upload {}; send it again", upload));
  return entry->first;
}

void expire_uploads(Cluster& cluster) {
  std::erase_if(cluster.uploads, [&](const auto& entry) {
    return cluster.now - entry.second.touched_at > kIdleSeconds;
  });
}

}  // namespace millrace::leader
