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
constexpr std::size_t kMostReaders = 256;

bool has_generations_in(const Cluster& cluster, const std::string& target) {
  return std::ranges::any_of(cluster.jobs, [&](const auto& entry) {
    return std::ranges::any_of(
        entry.second.progress().kept.generations,
        [&](const Generation& each) { return is_entry_of(each.place, target); });
  });
}

std::optional<KeepTarget> target_in(const Cluster& cluster, const Json& body) {
  if (field<bool>(body, "off") == true) return std::nullopt;
  KeepTarget target = cluster.ledger.keep.value_or(KeepTarget{.every = kUsualSeconds});
  if (const auto place = field<KeptPlace>(body, "place")) {
    if (is_in_s3(target.place.address)) target.former.push_back(target.place);
    std::erase_if(target.former, [&](const KeptPlace& each) {
      return each.address == place->address || !has_generations_in(cluster, each.address);
    });
    target.place = *place;
    target.is_marked = field<bool>(body, "tried") == true;
    target.named = cluster.steady_date();
  }
  if (target.place.address.empty()) throw BadInput("the cluster keeps no copies; name a target");
  target.every = field<double>(body, "every").value_or(target.every);
  if (!(target.every >= 1 && target.every <= kLongestSeconds))
    fail<BadInput>("the time between copies must be from 1 to {:.0f} seconds", kLongestSeconds);
  return target;
}

void start_afresh(Cluster& cluster) {
  while (!cluster.copying.empty()) end_copy(cluster, cluster.copying.begin()->first);
  for (auto next = cluster.fetching.begin(); next != cluster.fetching.end();)
    if (const auto& [id, fetch] = *next++; !fetch.is_for_unpacking) end_fetch(cluster, id);
  for (auto& [id, job] : cluster.jobs) job.keeping = {.fetched = job.keeping.fetched};
}

// Its errands go on with the new keys. It may have been mended, so what was damaged is in doubt.
void renew_target(Cluster& cluster) {
  const auto renew = [&](std::shared_ptr<const Errand>& errand) {
    if (const auto place = way_to(cluster, errand->place.address))
      errand = std::make_shared<const Errand>(Errand{errand->id, *place, errand->task});
  };
  for (auto& [id, copy] : cluster.copying) renew(copy.errand);
  for (auto& [id, fetch] : cluster.fetching)
    if (is_entry_of(fetch.errand->place.address, cluster.ledger.keep->place.address))
      renew(fetch.errand);
  for (auto& [id, job] : cluster.jobs) {
    Keeping& keeping = job.keeping;
    for (const Keeping::Kept& kept : std::exchange(keeping.unsound, {}))
      keeping.unread[kept] = "it has not been checked since the target was named again";
    keeping.damage.clear();
    keeping.failed_fetches.clear();
    keeping.copies = keeping.fetches = {};
  }
}

void set_target(Cluster& cluster, const Request& request) {
  std::optional<KeepTarget>& target = cluster.ledger.keep;
  const auto before = std::exchange(target, target_in(cluster, request.body));
  if (!target || !before || target->place.address != before->place.address)
    start_afresh(cluster);
  else if (request.body.contains("place"))
    renew_target(cluster);
  cluster.notes.push_back(
      target ? fmt::format("jobs are kept in {} every {} s", target->place.address, target->every)
             : "jobs are no longer kept outside the cluster");
  cluster.touch(Singleton::ledger);
}

// For a save that the cluster no longer has, and so has no holders.
Directory some_readers(const Cluster& cluster) {
  Directory readers;
  for (const auto& [name, worker] : cluster.workers)
    if (worker.up() && readers.size() < kMostReaders) readers[name] = worker.info().storage;
  return readers;
}

// Files leave a place only after their dataset is no longer kept there.
Json take_scrub(Cluster& cluster, const Json& body) {
  const Keeping::Kept kept{body.at("place").get<std::string>(),
                           body.at("dataset").get<DatasetId>()};
  const auto& [place, id] = kept;
  Job* const job = find(cluster.jobs, id.job);
  if (job == nullptr || job->deleted) return {{"is_kept", false}};
  if (body.contains("is_done")) job->keeping.scrub = Keeping::Scrub::done;
  const Generation* generation = nullptr;
  for (const Generation* each : generations_with(cluster, *job, id))
    if (each->place == place && (generation == nullptr || each->save == id)) generation = each;
  if (generation == nullptr) return {{"is_kept", false}};
  if (body.contains("damage")) note_damage(cluster, *job, place, id, body.at("damage"));
  if (body.contains("unread")) note_unread(cluster, *job, kept, body.at("unread"));
  if (body.contains("is_sound")) {
    job->keeping.unread.erase(kept);
    job->keeping.tried_in_vain.erase(kept);
  }
  Json answer{{"is_kept", true},
              {"way", way_to(cluster, place)},
              {"seconds", seconds_to_read_back(cluster, *job)}};
  if (generation->save == id)
    answer.update({{"index", generation->index}, {"readers", some_readers(cluster)}});
  return answer;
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
