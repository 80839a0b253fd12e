#include "cluster/leader/data/holds.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/packed_job.hpp"
#include "cluster/leader/views.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kLongestId = 256;

// A hold's id begins with the save that it keeps, so any later leader can renew it.
std::string prefix_of(const std::optional<DatasetId>& save) {
  return save ? fmt::format("{}.{}.", save->attempt, save->step) : "0.0.";
}

// The job's latest save that is still stored and passes the test.
template <class Test>
std::optional<DatasetId> latest_save(Cluster& cluster, const JobId& job, const Test& passes) {
  std::optional<DatasetId> latest;
  for (auto entry = cluster.datasets.lower_bound(DatasetId{job});
       entry != cluster.datasets.end() && entry->first.job == job; ++entry)
    if (entry->first.kind == DatasetKind::save &&
        find_committed(cluster, entry->first) != nullptr && passes(entry->first, entry->second))
      latest = entry->first;
  return latest;
}

// The parts of one transfer must all be of one save, though the job goes on saving. So each keeps
// its save for the others too, and a part that is done leaves a mark, by which its next request is
// known to begin another transfer.
struct Parts {
  explicit Parts(const Request& request)
      : all(fmt::format("{} parts of {}'s {}", request.body.at("parts").get<Index>(), request.user,
                        request.body.contains("pack") ? "pack" : "export")),
        done(fmt::format("{} of {}", request.body.at("part").get<Index>(), all)) {}

  bool can_join(const Cluster& cluster, const Dataset& save) const {
    const auto lasts = [&](const std::string& name) {
      const double* const until = find(save.holds, name);
      return until != nullptr && *until >= cluster.now;
    };
    return lasts(all) && !lasts(done);
  }

  std::string all, done;
};

}  // namespace

Json hold(Cluster& cluster, const Job& job, const Request& request) {
  const auto is_set = [&](const char* name) { return field<bool>(request.body, name) == true; };
  const auto renewed = field<std::string>(request.body, "hold");
  const auto parts = request.body.contains("parts") ? std::optional(Parts(request)) : std::nullopt;
  const Json records = is_set("pack") && !renewed ? records_to_pack(job) : Json();
  std::optional<DatasetId> save = job.durable->progress.save;
  if (renewed) {
    if (renewed->size() > kLongestId) fail<BadInput>("that is not a hold's id");
    save = latest_save(cluster, job.id, [&](const DatasetId& id, const Dataset& /*unused*/) {
      return renewed->starts_with(prefix_of(id));
    });
    if (!is_set("release") && !renewed->starts_with(prefix_of(save)))
      throw Rejection(404, "that hold has expired, and its save has been replaced by a later one");
  } else if (parts && job.progress().active) {
    const auto joined = latest_save(cluster, job.id, [&](const auto&, const Dataset& dataset) {
      return parts->can_join(cluster, dataset);
    });
    if (joined) save = joined;
  }
  const std::string name =
      renewed.value_or(fmt::format("{}{}.{}", prefix_of(save), cluster.term, ++cluster.serial));

  const double until = cluster.now + kHoldSeconds;
  const auto keep = [&](std::vector<DatasetId> ids) {
    std::erase_if(ids, [&](const DatasetId& id) { return !save || id.step > save->step; });
    for (const DatasetId& id : ids) {
      Dataset* const dataset = find_committed(cluster, id);
      if (dataset == nullptr) continue;
      std::erase_if(dataset->holds, [&](const auto& other) { return other.second < cluster.now; });
      dataset->holds[name] = is_set("release") ? kLongAgo : until;
      if (parts) dataset->holds[parts->all] = until;
    }
    return ids;
  };
  Json status = status_view(cluster, job);
  if (Dataset* const held = save ? find_committed(cluster, *save) : nullptr) {
    keep({*save});
    if (parts && is_set("done")) held->holds[parts->done] = until;
    status["saved_step"] = save->step;
    status["saved_time"] = held->durable->manifest.header.field.time;
  }
  // A job that has not saved is packed with its start field.
  const std::optional<DatasetId> start = !save && is_set("pack") ? job.spec().start : std::nullopt;
  if (Dataset* const held = start ? find_committed(cluster, *start) : nullptr)
    held->holds[name] = is_set("release") ? kLongAgo : until;
  return {{"hold", name},
          {"start", start},
          {"job_records", records},
          {"status", std::move(status)},
          {"settings", job.durable->spec->settings},
          {"save", save},
          {"snapshots", keep(kept_datasets(cluster, job.id, DatasetKind::save))},
          {"records", keep(kept_datasets(cluster, job.id, DatasetKind::records))}};
}

}  // namespace millrace::leader
