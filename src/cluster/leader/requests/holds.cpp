#include "cluster/leader/requests/holds.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/losses.hpp"
#include "cluster/leader/requests/job_orders.hpp"
#include "cluster/leader/requests/once.hpp"
#include "cluster/leader/requests/packed_job.hpp"
#include "cluster/leader/requests/transfers.hpp"
#include "cluster/leader/requests/views.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kLongestId = 256;

// A hold's id begins with the save that it keeps, so any later leader can renew it.
std::string prefix_of(const std::optional<DatasetId>& save) {
  return save ? fmt::format("{}.{}.", save->attempt, save->step) : "0.0.";
}

// The job's committed datasets of that kind which pass the test, by step.
template <class Test>
std::vector<DatasetId> stored(Cluster& cluster, const JobId& job, DatasetKind kind,
                              const Test& passes) {
  std::vector<DatasetId> ids;
  for (auto entry = cluster.datasets.lower_bound(DatasetId{job});
       entry != cluster.datasets.end() && entry->first.job == job; ++entry)
    if (entry->first.kind == kind && find_committed(cluster, entry->first) != nullptr &&
        passes(entry->first, entry->second))
      ids.push_back(entry->first);
  std::ranges::stable_sort(ids, {}, &DatasetId::step);
  return ids;
}

// What a hold keeps.
struct Contents {
  std::optional<DatasetId> save;
  std::optional<DatasetId> start;  // a job that has not saved is packed with its start field
  std::vector<DatasetId> snapshots;
  std::vector<DatasetId> records;
  std::string edition;  // of the case, which each part of a pack carries

  std::uint64_t sum() const {
    return checksum(encode(Json{save, start, snapshots, records})) ^
           (edition.empty() ? 0 : checksum(bytes_of(edition)));
  }
};

// The job has gone on since, so results of that save must not pass for those of its end.
void set_back_to_its_save(Json& status) {
  status.update({{"state", "running"}, {"reason", ""}, {"ended", nullptr}});
  std::erase_if(status["snapshots"].get_ref<Json::array_t&>(),
                [&](const Json& step) { return step > status["saved_step"]; });
}

class Holding {
 public:
  Holding(Cluster& cluster, Job& job, const Request& request)
      : cluster_(cluster), job_(job), request_(request) {
    if (request.body.contains("parts")) part_.emplace(cluster, job, request);
  }

  Json case_only() const {
    require_nothing_lost(cluster_, job_);
    return case_view();
  }

  Json make() {
    const auto mark = mark_by_id(request_);
    const std::string ending = mark ? fmt::format("{:016x}", *mark)
                                    : fmt::format("{}-{}", cluster_.term, ++cluster_.serial);
    if (part_ && part_->has_ended(ending))
      throw BadInput("this request has made a hold already, which has been released since");
    if (job_.loss.is_worth_waiting_for)
      throw Rejection(503, fmt::format("job {}: {}", job_.id, job_.loss.warning));
    if (job_.splitting_until > cluster_.now && !missing_records(cluster_, job_.id).empty())
      throw Rejection(503,
                      fmt::format("job {}: its planes and probes are being recovered", job_.id));
    require_nothing_lost(cluster_, job_);
    const Json records = is_set("pack") ? records_to_pack(job_) : Json();
    const Contents contents = contents_for_a_new_hold();
    const std::string name = prefix_of(contents.save) + ending;
    // An export by parts cannot be made before the first save.
    if (part_ && (contents.save || is_set("pack"))) {
      part_->refuse_if_apart(contents.save);
      part_->begin(name, contents.save, contents.sum());
      keep(contents, part_->name(), true);
    }
    keep(contents, own(name), true);
    return reply(name, contents, records);
  }

  Json renew(const std::string& name) {
    if (name.size() > kLongestId) fail<BadInput>("that is not a hold's id");
    const auto saves =
        stored(cluster_, job_.id, DatasetKind::save,
               [&](const DatasetId& id, const auto&) { return name.starts_with(prefix_of(id)); });
    const auto save = saves.empty() ? std::nullopt : std::optional(saves.back());
    const bool is_known = name.starts_with(prefix_of(save));
    const bool releases = is_set("release");
    const bool is_open_part = part_ && !part_->has_ended(name);
    // A part that is done must learn that the others may have been given another save.
    if (releases ? is_open_part && is_set("done") &&
                       !(is_known && part_->remembers(name, save, given_contents(save, name)))
                 : !is_known)
      throw Rejection(404, "that hold has expired, and its save has been replaced by a later one");
    const Contents contents = contents_at(save, own(name));
    keep(contents, own(name), !releases);
    if (save) keep_inherited(*save, own(name), !releases);
    if (is_open_part && is_known) {
      if (!releases) part_->renew(name, save);
      keep(contents, part_->name(), !releases || part_->release(name, save, is_set("done")));
    }
    return reply(name, contents, Json());
  }

 private:
  bool is_set(const char* name) const { return field<bool>(request_.body, name) == true; }

  // The sum of what a part was given. A client that does not repeat it may repeat the edition.
  std::optional<std::uint64_t> given_contents(const std::optional<DatasetId>& save,
                                              const std::string& hold) const {
    if (const auto sum = field<std::string>(request_.body, "contents"))
      return std::strtoull(sum->c_str(), nullptr, 16);
    const auto edition = field<std::string>(request_.body, "edition");
    if (!edition || !is_set("pack")) return std::nullopt;
    Contents contents = contents_at(save, own(hold));
    contents.edition = *edition;
    return contents.sum();
  }

  // Whatever id a user gives, it names no hold of another's.
  std::string own(const std::string& name) const {
    return fmt::format("{}: {}", request_.user, name);
  }

  bool is_listed_for(const std::string& holder, const DatasetId& id) const {
    const Dataset* const dataset = find_committed(cluster_, id);
    const double* const until = dataset ? find(dataset->holds, listing(holder)) : nullptr;
    return until != nullptr && *until >= cluster_.now;
  }

  // Records that have been joined since `holder` began to keep them stay as they were.
  std::vector<DatasetId> each_once(std::vector<DatasetId> ids, const std::string& holder) const {
    Step listed_to;
    for (const DatasetId& id : ids)
      if (is_listed_for(holder, id)) listed_to = id.step;
    std::erase_if(ids, [&](const DatasetId& id) {
      return term_that_joins(id) && id.step <= listed_to && !is_listed_for(holder, id);
    });
    return without_replaced(cluster_, std::move(ids));
  }

  // With the snapshots and records that have been archived since `holder` began to keep them.
  Contents contents_at(const std::optional<DatasetId>& save, const std::string& holder) const {
    const auto is_listed = [&](const DatasetId& id, const Dataset& dataset) {
      return save && id.step <= save->step && (dataset.durable->kept || is_listed_for(holder, id));
    };
    return {save, !save && is_set("pack") ? job_.spec().start : std::nullopt,
            stored(cluster_, job_.id, DatasetKind::save, is_listed),
            each_once(stored(cluster_, job_.id, DatasetKind::records, is_listed), holder),
            is_set("pack") ? edition_of(*job_.durable->spec) : ""};
  }

  Contents contents_for_a_new_hold() const {
    Contents latest = contents_at(job_.durable->progress.save, "");
    if (part_) part_->refuse_if_in_doubt(latest.sum());
    const SharedTransfer* const transfer = part_ ? part_->to_join() : nullptr;
    if (transfer == nullptr || transfer->contents == latest.sum()) return latest;
    Contents earlier = contents_at(transfer->save, part_->name());
    const std::optional<DatasetId>& first = earlier.save ? earlier.save : earlier.start;
    if (!transfer->lapsed && transfer->contents == earlier.sum() &&
        (!first || find_committed(cluster_, *first) != nullptr))
      return earlier;
    part_->refuse_if_late(*transfer);
    return latest;
  }

  // A new leader cannot know which archived snapshots and records an earlier hold had listed.
  void keep_inherited(const DatasetId& save, const std::string& holder, bool lasts) {
    const std::string name = "inherited by " + holder;
    const auto is_inherited = [&](const DatasetId& id, const Dataset& dataset) {
      return id.step <= save.step &&
             (dataset.holds.contains(kEarlierHold) || dataset.holds.contains(name));
    };
    for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records})
      for (const DatasetId& id : stored(cluster_, job_.id, kind, is_inherited))
        cluster_.datasets.at(id).holds[name] = lasts ? cluster_.now + kHoldSeconds : kLongAgo;
  }

  // The name under which snapshots and records are kept, which tells them from a plain save.
  static std::string listing(const std::string& holder) { return "listed for " + holder; }

  void keep(const Contents& contents, const std::string& holder, bool lasts) {
    const auto set = [&](const DatasetId& id, const std::string& name) {
      Dataset* const dataset = find_committed(cluster_, id);
      if (dataset == nullptr) return;
      std::erase_if(dataset->holds, [&](const auto& other) { return other.second < cluster_.now; });
      dataset->holds[name] = lasts ? cluster_.now + kHoldSeconds : kLongAgo;
    };
    for (const auto& first : {contents.save, contents.start})
      if (first) set(*first, holder);
    for (const auto* ids : {&contents.snapshots, &contents.records})
      for (const DatasetId& id : *ids) set(id, listing(holder));
  }

  Json case_view() const {
    return {{"status", status_view(cluster_, job_)},
            {"settings", job_.durable->spec->settings},
            {"edition", edition_of(*job_.durable->spec)}};
  }

  Json reply(const std::string& name, const Contents& contents, const Json& records) const {
    Json view = case_view();
    Json& status = view["status"];
    if (!contents.save) {
      status["saved_step"] = 0;
      status["saved_time"] = 0.0;
    } else if (const Dataset* const held = find_committed(cluster_, *contents.save)) {
      status["saved_step"] = contents.save->step;
      status["saved_time"] = held->durable->manifest.header.field.time;
    }
    if (contents.save != job_.durable->progress.save) set_back_to_its_save(status);
    view.update({{"hold", name},
                 {"contents", fmt::format("{:x}", contents.sum())},
                 {"start", contents.start},
                 {"job_records", records},
                 {"all_planes", job_.durable->spec->all_planes},
                 {"archived_probes", job_.durable->spec->archived_probes},
                 {"save", contents.save},
                 {"snapshots", contents.snapshots},
                 {"records", contents.records}});
    return view;
  }

  Cluster& cluster_;
  Job& job_;
  const Request& request_;
  std::optional<TransferPart> part_;
};

}  // namespace

Json hold(Cluster& cluster, Job& job, const Request& request) {
  Holding holding(cluster, job, request);
  if (field<bool>(request.body, "case_only") == true) return holding.case_only();
  if (!std::exchange(cluster.ledger.has_holds, true)) cluster.touch(Singleton::ledger);
  const auto renewed = field<std::string>(request.body, "hold");
  return renewed ? holding.renew(*renewed) : holding.make();
}

}  // namespace millrace::leader
