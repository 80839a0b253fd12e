#include "cluster/leader/kept/fetching.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/incoming.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/kept/tries.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/requests/uploads.hpp"
#include "cluster/leader/state/fields.hpp"
#include "saving/copy.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostFetches = 16;             // at once, for repairs and for unpacking each
constexpr const char* kNoUser = "the leader";  // no user's name has a space
constexpr const char* kHold = "for a rebuild";

bool has_room_for_a_fetch(const Cluster& cluster, bool is_for_unpacking) {
  return std::ranges::count_if(cluster.fetching, [&](const auto& entry) {
           return entry.second.is_for_unpacking == is_for_unpacking && entry.second.error.empty();
         }) < kMostFetches;
}

RunningFetch& begin_fetch(Cluster& cluster, const DatasetId& id, KeptPlace place,
                          FetchErrand task) {
  Errand errand{cluster.unique_name(), std::move(place), std::move(task)};
  return cluster.fetching[id] = {std::make_shared<const Errand>(std::move(errand))};
}

bool has_every_slab(const Cluster& cluster, const Manifest& plan) {
  const Dataset* const dataset = find(cluster.datasets, plan.id);
  return std::ranges::all_of(plan.shards, [&](const ShardRecord& shard) {
    return has_slab(cluster, dataset, shard.rank);
  });
}

// A dataset that the job or a branch still needs is mended under its own id. An earlier save's id
// is dead, and workers delete whatever has it, so that save comes back as an upload.
void begin_repair(Cluster& cluster, Job& job, const DatasetId& id) {
  const Generation* const generation = generation_with(cluster, job, id);
  if (generation == nullptr) return;
  const Dataset* const dataset = find_committed(cluster, id);
  const bool is_own =
      dataset != nullptr && (dataset->next.kept || job.progress().save == id ||
                             std::ranges::count(output_of(cluster, job), dataset) > 0);
  begin_fetch(cluster, id, way_to(cluster, generation->place).value(),
              {id, is_own ? "" : generation->index});
}

void let_go_of_fetched(Cluster& cluster, Job& job) {
  if (const auto fetched = std::exchange(job.keeping.fetched, std::nullopt))
    if (Dataset* const dataset = find(cluster.datasets, fetched->upload))
      dataset->holds.erase(kHold);
}

void tend_job(Cluster& cluster, Job& job) {
  Keeping& keeping = job.keeping;
  if (!job.loss.since || job.deleted) {
    keeping.fetches = {};
    keeping.failed_fetches.clear();
    keeping.wanted.clear();
    return let_go_of_fetched(cluster, job);
  }
  if (Dataset* const held =
          keeping.fetched ? find(cluster.datasets, keeping.fetched->upload) : nullptr)
    held->holds[kHold] = cluster.now + kHoldSeconds;
  // Those that keep failing must not hold up the others.
  std::multimap<Index, DatasetId> by_failures;
  for (const DatasetId& id : keeping.wanted)
    by_failures.emplace(failed_fetches(cluster, job, id).value_or(0), id);
  for (const auto& [failures, id] : by_failures) {
    if ((failures > 0 && cluster.now < keeping.fetches.next_at) ||
        !has_room_for_a_fetch(cluster, false))
      return;
    if (!cluster.fetching.contains(id)) begin_repair(cluster, job, id);
  }
}

Manifest plan_of_repair(Cluster& cluster, const DatasetId& id, const Json& body) {
  if (!body.contains("manifest")) {
    const Dataset* const own = find_committed(cluster, id);
    if (own == nullptr) throw Rejection(404, id.text() + " is no longer needed");
    return own->next.manifest;
  }
  Manifest plan = body.at("manifest");
  plan.id = new_upload_id(cluster, id.step);
  return plan;
}

void open_upload(Cluster& cluster, RunningFetch& fetch, Manifest plan) {
  const Dataset* const dataset = find(cluster.datasets, plan.id);
  double bytes = 0;
  for (const ShardRecord& shard : plan.shards)
    if (!has_slab(cluster, dataset, shard.rank)) bytes += static_cast<double>(shard.bytes);
  require_room_for(cluster, bytes, "it");
  for (ShardRecord& shard : plan.shards) {
    fetch.shards.emplace_back(shard.rank, std::exchange(shard.checksum, 0));
    shard.placement = {};
  }
  fetch.upload = plan.id.kind == DatasetKind::upload ? plan.id.job : plan.id.text();
  cluster.uploads[fetch.upload] = {
      .user = kNoUser, .plan = std::move(plan), .touched_at = cluster.now, .is_leaders_own = true};
}

const Upload& upload_of(const Cluster& cluster, const DatasetId& fetched) {
  const Upload* const upload = find(cluster.uploads, cluster.fetching.at(fetched).upload);
  if (upload == nullptr) throw Rejection(404, fetched.text() + " is no longer needed");
  return *upload;
}

}  // namespace

void tend_fetching(Cluster& cluster) {
  std::vector<DatasetId> needless;
  for (const auto& [id, fetch] : cluster.fetching) {
    const Job* const job = find(cluster.jobs, id.job);
    if (job == nullptr || (fetch.is_for_unpacking ? !cluster.uploads.contains(fetch.upload)
                                                  : !job->loss.since || job->deleted))
      needless.push_back(id);
  }
  for (const DatasetId& id : needless) end_fetch(cluster, id);
  for (auto& [id, job] : cluster.jobs) tend_job(cluster, job);
}

Json fetch_to_unpack(Cluster& cluster, const Request& request) {
  const Manifest& plan = find_upload(cluster, request).plan;
  if (const RunningFetch* const fetch = find(cluster.fetching, plan.id)) {
    Json answer{{"is_done", !fetch->error.empty()}, {"error", fetch->error}};
    if (!fetch->error.empty()) end_fetch(cluster, plan.id);
    return answer;
  }
  if (has_every_slab(cluster, plan)) return {{"is_done", true}};

  // Workers have rights that a user may lack, and reach hosts that a user may not.
  KeptPlace place = request.body.at("place");
  if (const std::optional<KeepTarget>& target = cluster.ledger.keep;
      target && is_entry_of(place.address, target->place.address))
    place.secrets = target->place.secrets;
  else if (!request.administrator)
    return {
        {"is_done", true},
        {"error", "only the administrator can send them to a place outside the cluster's target"}};

  decltype(RunningFetch::shards) shards = request.body.at("shards");
  if (plan.id.kind == DatasetKind::upload || shards.size() != plan.shards.size())
    throw BadInput("a fetch needs a dataset of a pack, and a checksum for each of its shards");
  if (has_room_for_a_fetch(cluster, true)) {
    RunningFetch& fetch =
        begin_fetch(cluster, plan.id, std::move(place), {request.body.at("source")});
    fetch.upload = request.target;
    fetch.shards = std::move(shards);
    fetch.is_for_unpacking = true;
  }
  return {{"is_done", false}};
}

Json open_fetch(Cluster& cluster, const DatasetId& id, const Json& body) {
  RunningFetch& fetch = cluster.fetching.at(id);
  if (fetch.upload.empty()) open_upload(cluster, fetch, plan_of_repair(cluster, id, body));
  const Manifest& plan = upload_of(cluster, id).plan;
  const DatasetId& source = std::get<FetchErrand>(fetch.errand->task).source;
  const Dataset* const dataset = find(cluster.datasets, plan.id);
  std::vector<std::pair<Rank, Copy>> sources;
  for (auto kept = fetch.shards.begin(); const ShardRecord& shard : plan.shards) {
    if (!has_slab(cluster, dataset, shard.rank))
      sources.emplace_back(shard.rank, Copy{{source, kept->first}, shard.bytes, kept->second});
    ++kept;
  }
  return {{"sources", sources}};
}

Json take_slabs_request(Cluster& cluster, const DatasetId& id, const Request& request) {
  const std::string& name = cluster.fetching.at(id).upload;
  const auto of_upload = [&](const Json& body) {
    return Request{.user = upload_of(cluster, id).user, .target = name, .body = body};
  };
  if (request.action == "keep_failed") return take_failed_slab(cluster, of_upload(request.body));
  if (request.action == "keep_place") {
    update_storage(cluster);
    return place_slabs(cluster, of_upload(request.body));
  }
  for (const Json& slab : request.body.at("slabs")) take_slab(cluster, of_upload(slab));
  return Json::object();
}

void take_fetch_report(Cluster& cluster, const DatasetId& id, const Json& report) {
  RunningFetch& fetch = cluster.fetching.at(id);
  const std::string error = report.value("error", ""), place = fetch.errand->place.address;
  if (fetch.is_for_unpacking)
    return error.empty() ? end_fetch(cluster, id) : void(fetch.error = error);

  Job& job = cluster.jobs.at(id.job);
  Keeping& keeping = job.keeping;
  if (report.value("is_damage", false)) {
    keeping.fetches = {};
    note_damage(cluster, job, place, id,
                error + "; `millrace unpack` finds any other generation there, even a later one");
  } else if (!error.empty()) {
    ++keeping.failed_fetches[{place, id}];
    note_failure(cluster, job, keeping.fetches, error);
  } else if (const Upload* const upload = find(cluster.uploads, fetch.upload)) {
    keeping.fetches = {};
    keeping.failed_fetches.erase({place, id});
    if (upload->plan.id != id) {
      let_go_of_fetched(cluster, job);
      keeping.fetched = {id, upload->plan.id};
      if (Dataset* const made = find(cluster.datasets, upload->plan.id))
        made->holds[kHold] = cluster.now + kHoldSeconds;
    }
    if (id.kind == DatasetKind::save)
      tell(cluster, job, "data", fmt::format("step {} has been fetched from {}", id.step, place));
  }
  end_fetch(cluster, id);
}

void end_fetch(Cluster& cluster, const DatasetId& id) {
  if (const auto fetch = cluster.fetching.extract(id); !fetch.mapped().is_for_unpacking)
    close_upload(cluster, fetch.mapped().upload);
}

}  // namespace millrace::leader
