#include "cluster/leader/requests/unpacking.hpp"

#include "case/packed_rows.hpp"
#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/incoming.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/losses.hpp"
#include "cluster/leader/requests/packed_job.hpp"
#include "cluster/leader/requests/submissions.hpp"
#include "cluster/leader/requests/transfers.hpp"
#include "cluster/leader/requests/uploads.hpp"

namespace millrace::leader {
namespace {

constexpr const char* kEdition = "edition";

std::vector<std::string> weigh_room(Cluster& cluster, const JobRecord& record) {
  if (record.progress.life.is(Phase::finished)) return {};
  require_place_in_queue(cluster, record.spec->user);
  Job trial{.next = record};
  const Index ranks = capacity_for(cluster, trial);
  if (ranks == 0)
    fail<Refused>("the job cannot be placed: {}; --workers gives it another count",
                  shortfall(cluster, trial));
  if (!record.attempt || ranks == record.attempt->layout.ranks()) return {};
  return {fmt::format(
      "it had {} workers and will have {}, so its later steps will differ from an unbroken run's, "
      "at first by round-off",
      record.attempt->layout.ranks(), ranks)};
}

// Less what an earlier try has sent.
double bytes_to_unpack(const Cluster& cluster, const Request& request, const Job* earlier) {
  double bytes = 0;
  for (const Json& listed : request.body.at("datasets")) {
    bytes += listed.at("bytes").get<double>();
    DatasetId id = listed.at("id");
    id.job = earlier != nullptr ? earlier->id : "";
    if (const Dataset* const dataset = find(cluster.datasets, id))
      for (const ShardRecord& shard : dataset->next.manifest.shards)
        bytes -= static_cast<double>(shard.bytes);
  }
  return bytes;
}

// An earlier release's packs give no edition, which then agrees with any.
const Job* job_made_by(const Cluster& cluster, const std::string& user,
                       const std::string& request_id, const std::string& edition) {
  for (const auto& [id, job] : cluster.jobs) {
    if (job.spec().request_id != request_id || job.spec().user != user || job.deleted ||
        job.life().is_cancelled())
      continue;
    const std::string* const first = find(job.spec().request_terms, std::string(kEdition));
    if (first == nullptr || first->empty() || edition.empty() || *first == edition) return &job;
    if (is_being_unpacked(job))
      fail<BadInput>(
          "job {} is being unpacked from the same save, but the case was changed between that pack "
          "and this one; give it the parts of its own, or delete it",
          id);
  }
  return nullptr;
}

Json begin(Cluster& cluster, const Request& request) {
  const JobRecord record = record_in_pack(cluster, request);
  const std::string request_id =
      fmt::format("{}{:.64}", kRequestPrefix, request.body.at("pack").get<std::string>());
  const std::string edition = fmt::format("{:.64}", request.body.value(kEdition, ""));
  const Job* const earlier = job_made_by(cluster, request.user, request_id, edition);
  if (earlier != nullptr && !is_being_unpacked(*earlier)) {
    const std::string warning =
        fmt::format("this pack has already made job {}, which is left as it is", earlier->id);
    return {{"job", earlier->id}, {"warnings", std::vector{warning}}};
  }
  const std::vector<std::string> warnings = weigh_room(cluster, record);
  require_room_for(cluster, bytes_to_unpack(cluster, request, earlier), "the pack",
                   earlier != nullptr ? earlier->id : "");
  if (earlier != nullptr) return {{"job", earlier->id}, {"warnings", warnings}};

  JobSpec spec = *record.spec;
  spec.request_id = request_id;
  spec.request_terms[kEdition] = edition;
  spec.wanted = spec.fewest = spec.left_over = 0;
  const JobId id = std::to_string(cluster.ledger.next_job++);
  Job& job = cluster.jobs[id];
  job.id = id;
  job.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  cluster.touch(Singleton::ledger);
  halt(cluster, job, Phase::halted,
       "it is being unpacked; if that was interrupted, run `unpack` again, or delete it");
  return {{"job", id}, {"warnings", warnings}};
}

DatasetId id_in(const Job& job, DatasetId id) {
  id.job = job.id;
  if (term_that_joins(id)) id.attempt = Attempt(1);  // that term was another cluster's
  if (id.kind == DatasetKind::upload || id.attempt < Attempt(1) || id.step < Step(0))
    fail<BadInput>("a pack holds only saves and records");
  return id;
}

void add_rows(Cluster& cluster, Job& job, const Json& body) {
  const ByteView packed = body.at("rows").get_binary();
  std::vector<Row> rows;
  unpack_rows(packed, rows);
  // Only now, when they have their seals.
  if (const auto sum = field<std::uint64_t>(body, "checksum"); sum && *sum != checksum(packed))
    fail<BadInput>("the rows got wrong bits on their way; run this again");
  for (Step last = job.log.end(); const Row& row : rows)
    if (!is_finite(row) || (row.step > last && row.step != ++last))
      fail<BadInput>("the row of step {} is out of order, or not finite", row.step);
  for (const Row& row : rows)
    if (row.step > job.log.end()) job.log.append(row);
  job.progress().saved_row = job.log.last();  // so that the leader lets go of them
  cluster.touch(job.id);
}

// The parts, from 1, that have shards or rows to send, or to send again.
std::set<Index> missing_parts(Cluster& cluster, const Job& job, const Request& request) {
  const Index parts =
      request.body.contains("parts") ? count_field(request.body, "parts", kMostParts) : 1;
  std::set<Index> missing;
  if (job.log.end() != request.body.at("step").get<Step>()) missing.insert(1);
  for (const Json& listed : request.body.at("datasets")) {
    const DatasetId id = id_in(job, listed.at("id"));
    const Range shards{0, count_field(listed, "shards", kMostSlabs)};
    record_slabs(cluster, id);
    const Dataset* const dataset = find(cluster.datasets, id);
    for (Index part = 1; part <= parts; ++part) {
      const Range share = shards.part(part - 1, parts);
      for (Rank rank(share.begin); rank.value < share.end && !missing.contains(part); ++rank)
        if (!has_slab(cluster, dataset, rank)) missing.insert(part);
    }
  }
  return missing;
}

// A client leaves out output that proves to be damaged, perhaps after some of its shards have
// arrived. Returns whether those are durably gone.
bool drop_unlisted(Cluster& cluster, const Job& job, const Request& request) {
  std::set<DatasetId> unlisted;
  for (const auto& [id, dataset] : cluster.datasets)
    if (id.job == job.id && (dataset.next.kept || (dataset.durable && dataset.durable->kept)))
      unlisted.insert(id);
  for (const Json& listed : request.body.at("datasets"))
    unlisted.erase(id_in(job, listed.at("id")));
  for (const DatasetId& id : unlisted) {
    close_upload(cluster, id.text());
    stop_keeping(cluster, id);
  }
  return unlisted.empty();
}

// For a job that misses no part. Returns false if some have yet to be durable.
bool finish(Cluster& cluster, Job& job, const Request& request) {
  JobRecord record = record_in_pack(cluster, request);
  std::vector<std::pair<Dataset*, bool>> datasets;  // and whether each is kept
  for (const Json& listed : request.body.at("datasets")) {
    const DatasetId id = id_in(job, listed.at("id"));
    Dataset* const dataset = find_committed(cluster, id);
    if (dataset == nullptr || listed.at("shards") != dataset->durable->manifest.shards.size())
      return false;
    datasets.emplace_back(dataset, id.kind == DatasetKind::records || listed.at("is_snapshot"));
  }

  Progress& progress = record.progress;
  JobSpec spec = *record.spec;
  if (job.log.end() > Step(0)) {
    const Manifest* const save = datasets.empty() ? nullptr : &datasets[0].first->next.manifest;
    if (save == nullptr || save->id.kind != DatasetKind::save || save->id.step != job.log.end() ||
        save->id.attempt > progress.attempt || save->header.field.grid != spec.settings.grid)
      fail<BadInput>("the pack's save is not that of its job");
    progress.save = save->id;
    progress.saved_row = job.log.last();
  } else if (!datasets.empty()) {
    spec.start = datasets[0].first->next.manifest.id;
  }
  if (!drop_unlisted(cluster, job, request)) return false;
  spec.request_id = job.spec().request_id;
  spec.request_terms = job.spec().request_terms;
  record.spec = std::make_shared<const JobSpec>(std::move(spec));
  // These are of this cluster's dealings with the job, and not the pack's.
  progress.unannounced = std::move(job.progress().unannounced);
  progress.orders = std::move(job.progress().orders);
  job.next = std::move(record);
  if (is_complete(cluster, job)) halt(cluster, job, Phase::finished, reason_for_finish(job));
  cluster.touch(job.id);
  for (const auto& [dataset, kept] : datasets) {
    if (std::exchange(dataset->next.kept, kept) == kept) continue;
    // Between two batches, a new leader would take the job's save for a snapshot.
    if (dataset == datasets[0].first)
      job.new_datasets.push_back(dataset->id());
    else
      cluster.touch(dataset->id());
  }
  return true;
}

void close(Cluster& cluster, Job& job) {
  if (!job.spec().request_id.starts_with(kRequestPrefix)) return;
  JobSpec spec = job.spec();
  cluster.submissions.erase({spec.user, std::exchange(spec.request_id, "")});
  job.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  cluster.touch(job.id);
}

// Returns whether it is whole, and so stays.
bool abandon(Cluster& cluster, Job& job) {
  if (is_being_unpacked(job)) {
    job.deleted = true;
    cluster.touch(job.id);
  }
  return !job.deleted && !job.spec().is_placeholder();
}

Json carry_out(Cluster& cluster, const Request& request) {
  const std::string& stage = request.target;
  if (stage == "begin") return begin(cluster, request);
  const JobId id = request.body.at("job");
  Job* const job = find(cluster.jobs, id);
  const bool is_own = job != nullptr && job->spec().user == request.user;
  if (stage == "abandon") return {{"is_whole", is_own && abandon(cluster, *job)}};
  if (!is_own || job->deleted || (job->spec().is_placeholder() && !is_being_unpacked(*job)))
    fail<BadInput>("job {} has been cancelled or deleted, or is not yours", id);

  // Another part's client may have finished it.
  const bool is_open = is_being_unpacked(*job);
  if (stage == "finish") {
    const std::set<Index> missing =
        is_open ? missing_parts(cluster, *job, request) : std::set<Index>();
    return {{"is_whole", !is_open || (missing.empty() && finish(cluster, *job, request))},
            {"missing", missing}};
  }
  if (stage == "close") {
    if (!is_open) close(cluster, *job);
    return Json::object();
  }
  if (!is_open) return {{"upload", ""}, {"missing", Json::array()}};
  if (stage == "dataset") {
    Manifest plan = request.body.at("manifest");
    plan.id = id_in(*job, plan.id);
    if (plan.header.field.grid != job->spec().settings.grid && plan.id.step > Step(0))
      fail<BadInput>("the pack's dataset of step {} is not on its job's grid", plan.id.step);
    return open_packed_dataset(cluster, request.user, std::move(plan));
  }
  if (stage != "rows") throw Rejection(404, fmt::format("unpacking has no stage {}", stage));
  add_rows(cluster, *job, request.body);
  return Json::object();
}

}  // namespace

Json unpack_stage(Cluster& cluster, const Request& request) {
  try {
    return carry_out(cluster, request);
  } catch (const Rejection&) {
    throw;
  } catch (const Refused&) {
    throw;
  } catch (const std::exception& error) {
    // The readers of stored formats expect no client to have written them.
    throw BadInput(error.what());
  }
}

}  // namespace millrace::leader
