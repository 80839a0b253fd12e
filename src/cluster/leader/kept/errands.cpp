#include "cluster/leader/kept/errands.hpp"

#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/kept/copying.hpp"
#include "cluster/leader/kept/fetching.hpp"
#include "cluster/leader/kept/tries.hpp"
#include "cluster/leader/requests/once.hpp"
#include "cluster/leader/requests/views.hpp"
#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {
namespace {

constexpr double kUsualSeconds = 3600;
constexpr double kLongestSeconds = 30 * 86'400;

std::optional<KeepTarget> target_in(const Cluster& cluster, const Json& body) {
  if (field<bool>(body, "off") == true) return std::nullopt;
  KeepTarget target = cluster.ledger.keep.value_or(KeepTarget{.every = kUsualSeconds});
  if (const auto place = field<KeptPlace>(body, "place")) {
    target.place = *place;
    target.named = cluster.steady_date();
  }
  if (target.place.address.empty()) throw BadInput("the cluster keeps no copies; name a target");
  target.every = field<double>(body, "every").value_or(target.every);
  if (!(target.every >= 1 && target.every <= kLongestSeconds))
    fail<BadInput>("the time between copies must be from 1 to {:.0f} seconds", kLongestSeconds);
  return target;
}

// Whoever names a target may have mended it, so all that was learnt of it is forgotten.
void start_afresh(Cluster& cluster) {
  while (!cluster.copying.empty()) end_copy(cluster, cluster.copying.begin()->first);
  for (auto next = cluster.fetching.begin(); next != cluster.fetching.end();)
    if (const auto& [id, fetch] = *next++; !fetch.is_for_unpacking) end_fetch(cluster, id);
  for (auto& [id, job] : cluster.jobs) job.keeping = {.fetched = job.keeping.fetched};
}

void set_target(Cluster& cluster, const Request& request) {
  std::optional<KeepTarget>& target = cluster.ledger.keep;
  target = target_in(cluster, request.body);
  if (!target || request.body.contains("place")) start_afresh(cluster);
  cluster.notes.push_back(
      target ? fmt::format("jobs are kept in {} every {} s", target->place.address, target->every)
             : "jobs are no longer kept outside the cluster");
  cluster.touch(Singleton::ledger);
}

// Files leave a place only after their dataset is no longer kept there.
Json take_scrub(Cluster& cluster, const Json& body) {
  const DatasetId id = body.at("dataset");
  Job* const job = find(cluster.jobs, id.job);
  const Generation* const generation =
      job != nullptr && !job->deleted ? generation_with(cluster, *job, id) : nullptr;
  const bool is_kept = generation != nullptr && body.at("place") == generation->place;
  if (is_kept && body.contains("damage"))
    note_damage(cluster, *job, generation->place, id, body.at("damage"));
  if (job != nullptr && body.contains("is_done")) job->keeping.scrub = Keeping::Scrub::done;
  return {{"is_kept", is_kept}};
}

// The key of the errand that the request names, if it is one of these.
template <class Key, class Running>
std::optional<Key> key_of(const std::map<Key, Running>& errands, const Request& request) {
  for (const auto& [key, running] : errands)
    if (running.errand->id == request.target) return key;
  return std::nullopt;
}

}  // namespace

Json take_kept_request(Cluster& cluster, const Request& request) {
  if (request.action == "keep_unpack") return fetch_to_unpack(cluster, request);
  if (!request.administrator) throw Rejection(403, "only the administrator may name a target");
  if (request.action == "keep") {
    carry_out_once(cluster, request, Singleton::ledger, cluster.ledger.keep_orders,
                   [&] { set_target(cluster, request); });
    return keeping_view(cluster);
  }
  if (request.action == "keep_scrub") return take_scrub(cluster, request.body);
  const std::optional<JobId> copied = key_of(cluster.copying, request);
  const std::optional<DatasetId> fetched = key_of(cluster.fetching, request);
  Job* const job = find(cluster.jobs, fetched ? fetched->job : copied.value_or(""));
  if (job == nullptr || job->deleted) throw Rejection(404, "that errand has been given up");
  if (copied) return take_copy_report(cluster, *job, request.body);
  if (request.action == "keep_open") return open_fetch(cluster, *fetched, request.body);
  if (request.action != "keep_report") return take_slabs_request(cluster, *fetched, request);
  take_fetch_report(cluster, *fetched, request.body);
  return Json::object();
}

void tend_errands(Cluster& cluster) {
  tend_copying(cluster);
  tend_fetching(cluster);
}

std::vector<std::shared_ptr<const Errand>> errands_of(const Cluster& cluster) {
  std::vector<std::shared_ptr<const Errand>> errands;
  for (const auto& [id, copy] : cluster.copying)
    if (const Job* const job = find(cluster.jobs, id);
        job != nullptr && job->durable->progress.kept.begun == copy.generation.number)
      errands.push_back(copy.errand);
  for (const auto& [id, fetch] : cluster.fetching)
    if (fetch.error.empty()) errands.push_back(fetch.errand);
  return errands;
}

Json keeping_view(const Cluster& cluster) {
  Json jobs = Json::array();
  for (const auto& [id, job] : cluster.jobs) {
    if (!job.durable || job.is_rebuild() || !job.durable->progress.save) continue;
    Json& view = jobs.emplace_back(position_view(job));
    view.update({{"job", id},
                 {"user", job.durable->spec->user},
                 {"kept", kept_view(cluster, job)},
                 {"kept_trouble", kept_trouble(cluster, job)}});
  }
  const std::optional<KeepTarget>& target = cluster.ledger.keep;
  return {{"target", target ? Json(target->place.address) : Json()},
          {"every", target ? Json(target->every) : Json()},
          {"jobs", std::move(jobs)}};
}

}  // namespace millrace::leader
