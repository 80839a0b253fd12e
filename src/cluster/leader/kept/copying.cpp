#include "cluster/leader/kept/copying.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/kept/tries.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/requests/job_orders.hpp"
#include "cluster/leader/requests/packed_job.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kMostBeginners = 16;
constexpr std::size_t kMostLandmarks = 16;
// A place is read back once in this many intervals, and has a new generation at least as often.
constexpr double kIntervalsBetweenLooks = 24;
// The workers' disks hold a further save for as long as its copy takes.
constexpr double kLongestSpreadSeconds = 120;
constexpr double kSpreadOfInterval = 0.25;
constexpr const char* kHold = "for the kept copy";

// A scrub follows a copy, and does not outlast its leader.
bool awaits_scrub(const Job& job) {
  return job.progress().kept.owes_scrub && job.keeping.scrub == Keeping::Scrub::none;
}

std::set<DatasetId> in_doubt(const Keeping& keeping) {
  std::set<DatasetId> ids;
  for (const auto& [place, id] : keeping.unsound) ids.insert(id);
  for (const auto& [kept, why] : keeping.unread) ids.insert(kept.second);
  return ids;
}

void settle_scrub(Cluster& cluster, Job& job) {
  if (job.keeping.scrub != Keeping::Scrub::done || !in_doubt(job.keeping).empty()) return;
  job.keeping.scrub = Keeping::Scrub::none;
  job.progress().kept.owes_scrub = false;
  cluster.touch(job.id);
}

bool is_due(const Cluster& cluster, const Job& job) {
  const KeepTarget& target = *cluster.ledger.keep;
  const Progress& progress = job.durable->progress;
  const std::vector<Generation>& generations = job.progress().kept.generations;
  // A try that a change of leader cut short has left no count of failures.
  const bool is_unfinished = job.keeping.copies.failures > 0 || job.progress().kept.begun_step;
  if (generations.empty() || is_unfinished || job.keeping.owes_look ||
      can_be_mended(cluster, job) || awaits_scrub(job))
    return true;
  const Generation& last = generations.back();
  if (last.place != job.progress().kept.place) return true;
  const double age = cluster.steady_date() - last.began;
  const bool is_outdated = last.save != progress.save || last.edition != kept_edition(*job.durable);
  if (last.began < target.named || (is_outdated && !progress.life.has_workers())) return true;
  if (is_outdated && uncopied_records(cluster, job) >= kMostUncopiedRecords) return true;
  const bool is_wanting = is_outdated || last.lacks_output || !job.keeping.unread.empty();
  return age >= target.every * (is_wanting ? 1 : kIntervalsBetweenLooks);
}

bool can_be_copied(Cluster& cluster, const Job& job) {
  if (!job.durable || job.deleted || job.is_rebuild() || job.durable->spec->is_placeholder() ||
      !job.durable->progress.save || !job.durable->attempt)
    return false;
  const Dataset* const save = find_committed(cluster, *job.durable->progress.save);
  return save != nullptr && !is_unreadable(*save) && !cluster.copying.contains(job.id) &&
         cluster.now >= job.keeping.copies.next_at;
}

// Joined records that are committed, and have yet to replace their parts durably. It may be null.
Dataset* pending_join(Cluster& cluster, const Job& job) {
  if (const Join* const join = find(cluster.joins, job.id))
    return find_committed(cluster, join->id());
  const std::optional<DatasetId>& written = job.keeping.written_join;
  Dataset* const adopted = written ? find_committed(cluster, *written) : nullptr;
  return adopted != nullptr && adopted->next.kept && !adopted->durable->kept ? adopted : nullptr;
}

bool has_join_to_write(Cluster& cluster, const Job& job) {
  const Dataset* const joined = pending_join(cluster, job);
  return joined != nullptr && !is_unreadable(*joined) && job.keeping.written_join != joined->id();
}

bool is_only_of_a_join(const RunningCopy& copy) { return copy.task().items.front().is_pending; }

CopyErrand::Item hold(Dataset& dataset, bool is_pending = false) {
  dataset.holds[kHold] = std::numeric_limits<double>::infinity();
  return {dataset.id(), dataset.id().kind == DatasetKind::save && dataset.durable->kept,
          is_unreadable(dataset), is_pending};
}

std::vector<CopyErrand::Item> hold_items(Cluster& cluster, const Job& job, const DatasetId& save) {
  std::vector<CopyErrand::Item> items{hold(cluster.datasets.at(save))};
  for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records})
    for (const DatasetId& id : kept_datasets(cluster, job.id, kind))
      if (id != save && id.step <= save.step) items.push_back(hold(cluster.datasets.at(id)));
  if (Dataset* const joined = pending_join(cluster, job)) items.push_back(hold(*joined, true));
  return items;
}

double seconds_to_spread(const KeepTarget& target, const Job& job) {
  return job.keeping.hurries ? 0
                             : std::min(kSpreadOfInterval * target.every, kLongestSpreadSeconds);
}

void note_beginning(Cluster& cluster, Job& job, Step step) {
  const std::string& target = cluster.ledger.keep->place.address;
  KeptRecord& record = job.progress().kept;
  if (!is_entry_of(record.place, target))
    record.place =
        fmt::format("{}/job-{}-{}-{}", target, job.id, job.spec().user, cluster.unique_name());
  ++record.begun;
  record.begun_step = step;
  std::erase_if(record.beginners, [&](const auto& each) { return each.first == cluster.author; });
  record.beginners.emplace_back(cluster.author, record.begun);
  if (record.beginners.size() > kMostBeginners) record.beginners.erase(record.beginners.begin());
  cluster.touch(job.id);
}

// An earlier release left no mark in the folder that it was given.
std::vector<Generation> landmarks_of(const Cluster& cluster, const KeepTarget& target) {
  std::vector<Generation> landmarks;
  if (target.is_marked) return landmarks;
  for (const auto& [id, job] : cluster.jobs)
    for (const Generation& each : job.progress().kept.generations)
      if (each.began >= target.named && is_entry_of(each.place, target.place.address) &&
          landmarks.size() < kMostLandmarks)
        landmarks.push_back(each);
  return landmarks;
}

void begin_copy(Cluster& cluster, Job& job) {
  const KeepTarget& target = *cluster.ledger.keep;
  const auto& [spec, attempt, progress] = *job.durable;
  note_beginning(cluster, job, progress.saved());
  const KeptRecord& record = job.progress().kept;
  const std::vector<Generation> landmarks = landmarks_of(cluster, target);
  CopyErrand task{.job = job.id,
                  .user = spec->user,
                  .submitted = spec->submitted,
                  .edition = edition_of(*spec),
                  .records = records_to_pack(job),
                  .items = hold_items(cluster, job, *progress.save),
                  .record = record,
                  .author = cluster.author,
                  .needs_mark = target.is_marked || !landmarks.empty(),
                  .landmarks = landmarks,
                  .lost = lost_manifests(cluster, job),
                  .unsound = in_doubt(job.keeping),
                  .seconds = seconds_to_spread(target, job)};
  Errand errand{cluster.unique_name(), {record.place, target.place.secrets}, std::move(task)};
  cluster.copying[job.id] = {std::make_shared<const Errand>(std::move(errand)),
                             {.number = record.begun,
                              .place = record.place,
                              .save = *progress.save,
                              .time = progress.saved_row.time,
                              .edition = kept_edition(*job.durable),
                              .saved_date = progress.saved_date,
                              .began = cluster.steady_date()},
                             cluster.now};
}

// It makes no generation. The next one lists the files, and until then the last has the parts.
void begin_copy_of_join(Cluster& cluster, Job& job) {
  const KeepTarget& target = *cluster.ledger.keep;
  const KeptRecord& record = job.progress().kept;
  Dataset& joined = *pending_join(cluster, job);
  Errand errand{
      cluster.unique_name(),
      {record.place, target.place.secrets},
      CopyErrand{
          .job = job.id, .items = {hold(joined, true)}, .seconds = seconds_to_spread(target, job)}};
  cluster.copying[job.id] = {std::make_shared<const Errand>(std::move(errand)),
                             {.number = record.begun, .save = joined.id()},
                             cluster.now};
}

// A save that is under way has taken its room already, unless it is in trouble.
std::set<NodeName> lacking_room_to_save(Cluster& cluster) {
  std::set<NodeName> names;
  for (const auto& [id, job] : cluster.jobs) {
    const bool is_to_save = job.run ? job.run->saves.empty() || !job.run->save_trouble.empty()
                                    : job.life().is_active() && cluster.copying.contains(id);
    if (!is_to_save || !job.next.attempt) continue;
    const Index bytes = disk_bytes_of_a_save(cluster, job);
    for (const Member& member : job.members())
      if (const Worker* const worker = find(cluster.workers, member.name);
          worker != nullptr && worker->up() && room_on(*worker, WriteClass::save) < bytes)
        names.insert(member.name);
  }
  return names;
}

// Only a copy whose save has been replaced takes any room, and only where that save lies.
void give_way_to_saves(Cluster& cluster) {
  std::vector<Job*> pinning;
  for (const auto& [id, copy] : cluster.copying)
    if (Job& job = cluster.jobs.at(id);
        !is_only_of_a_join(copy) && job.progress().save != copy.generation.save)
      pinning.push_back(&job);
  if (pinning.empty()) return;
  const std::set<NodeName> cramped = lacking_room_to_save(cluster);
  if (cramped.empty()) return;
  for (Job* const job : pinning) {
    const Dataset* const save = find(cluster.datasets, cluster.copying.at(job->id).generation.save);
    if (save == nullptr ||
        std::ranges::none_of(holders_of(cluster, *save),
                             [&](const NodeName& name) { return cramped.contains(name); }))
      continue;
    end_copy(cluster, job->id);
    job->keeping.hurries = true;
    note_failure(cluster, *job, job->keeping.copies,
                 "the target is so slow that later saves needed the room of the one being copied");
  }
}

// Two stay, of different steps. So does the last that has all the job's output, if those lack some.
void add_generation(std::vector<Generation>& generations, Generation made) {
  std::erase_if(generations, [&](const Generation& each) {
    return each.save == made.save && (each.lacks_output || !made.lacks_output);
  });
  generations.push_back(std::move(made));
  Index last_whole = 0;
  for (const Generation& each : generations)
    if (!each.lacks_output) last_whole = each.number;
  const Index second =
      generations[generations.size() - std::min<std::size_t>(generations.size(), 2)].number;
  std::erase_if(generations, [&](const Generation& each) {
    return each.number < second && each.number != last_whole;
  });
}

bool mends(const CopyErrand& task, const DatasetId& id) {
  const auto item = std::ranges::find(task.items, id, &CopyErrand::Item::dataset);
  return task.unsound.contains(id) && item != task.items.end() && !item->is_unreadable;
}

bool is_scrub_due(const KeepTarget& target, const KeptRecord& record, const Generation& made) {
  const auto round_of = [&](const Generation& each) {
    return std::floor(each.began / (target.every * kIntervalsBetweenLooks));
  };
  return !record.generations.empty() && record.generations.back().place == made.place &&
         round_of(record.generations.back()) != round_of(made);
}

void commit(Cluster& cluster, Job& job, const RunningCopy& copy, const Json& report) {
  if (!std::exchange(cluster.ledger.keep->is_marked, true)) cluster.touch(Singleton::ledger);
  KeptRecord& record = job.progress().kept;
  Generation made = copy.generation;
  made.index = report.at("index");
  made.lacks_output = report.value("lacks_output", false);
  made.date = cluster.date;
  const auto damaged = report.value("damaged", std::map<std::string, std::string>());
  for (const auto& [index, what] : damaged)
    tell(cluster, job, "data", "its kept copy was damaged, and has been replaced: " + what);
  if (const std::string what = report.value("mended", ""); !what.empty())
    tell(cluster, job, "data", "its kept copy was damaged, and has been mended: " + what);
  std::erase_if(record.generations, [&](const Generation& each) {
    const bool is_mended = each.place == made.place && mends(copy.task(), each.save);
    return damaged.contains(each.index) ||
           (job.keeping.unsound.contains({each.place, each.save}) && !is_mended);
  });
  if (record.generations.empty() || record.generations.back().place != made.place ||
      job.keeping.copies.failures > 0)
    tell(cluster, job, "save", fmt::format("step {} is kept in {}", made.save.step, made.place));
  add_generation(record.generations, std::move(made));
  record.begun_step.reset();
  record.beginners.clear();
  job.keeping.owes_look = false;
  cluster.touch(job.id);
  job.keeping.copies = {.next_at = cluster.now};
  job.keeping.hurries = false;
}

// What was found while the copy was under way is left for the next.
void forget_mended(Keeping& keeping, const RunningCopy& copy) {
  std::set<DatasetId> mended = copy.task().unsound;
  for (const CopyErrand::Item& item : copy.task().items)
    if (item.is_unreadable) mended.erase(item.dataset);
  std::erase_if(keeping.unsound, [&](const auto& each) { return mended.contains(each.second); });
  if (keeping.damage_at <= copy.began) keeping.damage.clear();
}

// Returns what the copy has left unread in its place, to be tried again.
std::vector<DatasetId> settle_unread(Cluster& cluster, Job& job, const CopyErrand& task,
                                     const Json& report) {
  const KeptRecord& record = job.progress().kept;
  std::erase_if(job.keeping.unread, [&](const auto& each) {
    const auto& [place, id] = each.first;
    return place != record.place || mends(task, id) || generation_with(cluster, job, id) == nullptr;
  });
  job.keeping.tried_in_vain.clear();
  for (const Json unread = report.value("unread", Json::object());
       const Generation& each : record.generations) {
    if (!unread.contains(each.index)) continue;
    note_unread(cluster, job, {each.place, each.save}, unread[each.index]);
    if (mends(task, each.save)) job.keeping.tried_in_vain.emplace(each.place, each.save);
  }
  std::vector<DatasetId> left;
  left.reserve(job.keeping.unread.size());
  for (const auto& [kept, why] : job.keeping.unread) left.push_back(kept.second);
  return left;
}

}  // namespace

void doubt_places(Cluster& cluster, Records records) {
  if (records == Records::current) return;
  for (auto& [id, job] : cluster.jobs) {
    job.keeping.owes_look = true;
    KeptRecord& record = job.progress().kept;
    if (std::exchange(record.inherited, record.begun) != record.begun) cluster.touch(id);
    if (records == Records::copied && !std::exchange(record.place, "").empty()) cluster.touch(id);
  }
}

// Datasets are read one at a time, and all should have had their turn in half of a round.
double seconds_to_read_back(const Cluster& cluster, const Job& job) {
  const KeepTarget& target = *cluster.ledger.keep;
  const auto datasets = static_cast<double>(cluster.datasets.size() + cluster.jobs.size());
  return std::min(seconds_to_spread(target, job),
                  target.every * kIntervalsBetweenLooks / 2 / datasets);
}

void tend_copying(Cluster& cluster) {
  std::vector<JobId> void_copies;
  for (const auto& [id, copy] : cluster.copying)
    if (const Job* const job = find(cluster.jobs, id);
        job == nullptr || job->deleted || job->progress().kept.begun != copy.generation.number)
      void_copies.push_back(id);
  for (const JobId& id : void_copies) end_copy(cluster, id);
  if (!cluster.ledger.keep) return;
  give_way_to_saves(cluster);
  for (auto& [id, job] : cluster.jobs) settle_scrub(cluster, job);

  std::vector<Job*> due;
  for (auto& [id, job] : cluster.jobs)
    if (can_be_copied(cluster, job) && (is_due(cluster, job) || has_join_to_write(cluster, job)))
      due.push_back(&job);
  std::ranges::stable_sort(due, {}, [](const Job* job) {
    return std::pair(job->keeping.copies.next_at, !job->life().has_workers());
  });
  for (Job* const job : due) {
    if (cluster.copying.size() >= kMostCopies) return;
    if (is_due(cluster, *job))
      begin_copy(cluster, *job);
    else
      begin_copy_of_join(cluster, *job);
  }
}

void end_copy(Cluster& cluster, const JobId& job) {
  const auto copy = cluster.copying.extract(job);
  for (const CopyErrand::Item& item : copy.mapped().task().items)
    if (Dataset* const dataset = find(cluster.datasets, item.dataset)) dataset->holds.erase(kHold);
}

Json take_copy_report(Cluster& cluster, Job& job, const Json& report) {
  const RunningCopy copy = cluster.copying.at(job.id);
  end_copy(cluster, job.id);
  KeptRecord& record = job.progress().kept;
  if (report.value("is_taken", false)) {
    tell(cluster, job, "data",
         fmt::format("{} has later copies that these records do not know, so it is left as it is",
                     std::exchange(record.place, "")));
    cluster.touch(job.id);
  }
  if (report.contains("error")) {
    note_failure(cluster, job, job.keeping.copies, report.at("error"));
    return Json::object();
  }
  if (const CopyErrand::Item& last = copy.task().items.back();
      last.is_pending && !last.is_unreadable)
    job.keeping.written_join = last.dataset;
  if (is_only_of_a_join(copy)) return Json::object();
  const bool scrubs =
      is_scrub_due(*cluster.ledger.keep, record, copy.generation) || awaits_scrub(job);
  if (scrubs) {
    record.owes_scrub = true;
    job.keeping.scrub = Keeping::Scrub::begun;
  }
  commit(cluster, job, copy, report);
  forget_mended(job.keeping, copy);
  for (const DatasetId& id : report.value("absent", std::vector<DatasetId>()))
    job.keeping.unsound.emplace(record.place, id);
  std::vector<DatasetId> to_read = settle_unread(cluster, job, copy.task(), report);
  std::vector<std::string> staying;
  for (const Generation& each : record.generations) {
    if (each.place != record.place) continue;
    staying.push_back(each.index);
    if (scrubs) to_read.push_back(each.save);
  }
  for (const CopyErrand::Item& item : copy.task().items)
    if (scrubs && !item.is_unreadable) to_read.push_back(item.dataset);
  return {{"staying", staying}, {"scrubs", scrubs}, {"to_read", to_read}};
}

}  // namespace millrace::leader
