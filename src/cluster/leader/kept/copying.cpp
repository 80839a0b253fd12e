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

constexpr std::size_t kMostCopies = 8;  // at once
constexpr std::size_t kMostAuthors = 16;
// A place is read back once in this many intervals, and has a new generation at least as often.
constexpr double kIntervalsBetweenLooks = 24;
// The workers' disks hold a further save for as long as its copy takes.
constexpr double kLongestSpreadSeconds = 120;
constexpr double kSpreadOfInterval = 0.25;
constexpr const char* kHold = "for the kept copy";

// Cheaper than edition_of, since it is asked of every job each second.
std::string kept_edition(const JobRecord& record) {
  const JobSpec& spec = *record.spec;
  return fmt::format("{} {} {:x}{}", spec.revision, spec.wanted, checksum(bytes_of(spec.case_text)),
                     record.progress.life.is(Phase::finished) ? " finished" : "");
}

// A scrub follows a copy, and does not outlast its leader.
bool awaits_scrub(const Job& job) {
  return job.progress().kept.owes_scrub && job.keeping.scrub == Keeping::Scrub::none;
}

void settle_scrub(Cluster& cluster, Job& job) {
  if (job.keeping.scrub != Keeping::Scrub::done || !job.keeping.unsound.empty()) return;
  job.keeping.scrub = Keeping::Scrub::none;
  job.progress().kept.owes_scrub = false;
  cluster.touch(job.id);
}

bool is_due(const Cluster& cluster, const Job& job) {
  const KeepTarget& target = *cluster.ledger.keep;
  const Progress& progress = job.durable->progress;
  const std::vector<Generation>& generations = job.progress().kept.generations;
  const bool can_be_mended = std::ranges::any_of(job.keeping.unsound, [&](const auto& entry) {
    const Dataset* const dataset = find(cluster.datasets, entry.second);
    return dataset != nullptr && !is_unreadable(*dataset);
  });
  // A try that a change of leader cut short has left no count of failures.
  const bool is_unfinished = job.keeping.copies.failures > 0 || job.progress().kept.begun_step;
  if (generations.empty() || is_unfinished || can_be_mended || awaits_scrub(job)) return true;
  const Generation& last = generations.back();
  const double age = cluster.steady_date() - last.began;
  const bool is_outdated = last.save != progress.save || last.edition != kept_edition(*job.durable);
  if (last.began < target.named || (is_outdated && !progress.life.has_workers())) return true;
  if (is_outdated && uncopied_records(cluster, job) >= kMostUncopiedRecords) return true;
  return age >= target.every * (is_outdated || last.lacks_output ? 1 : kIntervalsBetweenLooks);
}

bool can_be_copied(Cluster& cluster, const Job& job) {
  if (!job.durable || job.deleted || job.is_rebuild() || job.durable->spec->is_placeholder() ||
      !job.durable->progress.save)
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
  if (std::ranges::count(record.authors, cluster.author) == 0)
    record.authors.push_back(cluster.author);
  if (record.authors.size() > kMostAuthors) record.authors.erase(record.authors.begin());
  cluster.touch(job.id);
}

void begin_copy(Cluster& cluster, Job& job) {
  const KeepTarget& target = *cluster.ledger.keep;
  const auto& [spec, attempt, progress] = *job.durable;
  note_beginning(cluster, job, progress.saved());
  const KeptRecord& record = job.progress().kept;
  CopyErrand task{.job = job.id,
                  .user = spec->user,
                  .submitted = spec->submitted,
                  .edition = edition_of(*spec),
                  .records = records_to_pack(job),
                  .items = hold_items(cluster, job, *progress.save),
                  .record = record,
                  .author = cluster.author,
                  .seconds = seconds_to_spread(target, job)};
  for (const auto& [place, dataset] : job.keeping.unsound) task.unsound.insert(dataset);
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
bool lacks_room_to_save(Cluster& cluster, const Job& job) {
  if ((!job.run && !job.life().is_active()) || !job.next.attempt) return false;
  if (job.run && !job.run->saves.empty() && job.run->save_trouble.empty()) return false;
  const Index bytes = disk_bytes_of_a_save(cluster, job);
  return std::ranges::any_of(job.members(), [&](const Member& member) {
    const Worker* const worker = find(cluster.workers, member.name);
    return worker != nullptr && worker->up() && usable_bytes(*worker) < bytes;
  });
}

// Only a copy whose save has been replaced takes any room.
void give_way_to_saves(Cluster& cluster) {
  std::vector<Job*> pinning;
  for (const auto& [id, copy] : cluster.copying)
    if (Job& job = cluster.jobs.at(id);
        !is_only_of_a_join(copy) && job.progress().save != copy.generation.save)
      pinning.push_back(&job);
  if (pinning.empty() || std::ranges::none_of(cluster.jobs, [&](const auto& entry) {
        const Job& job = entry.second;
        return (job.run || cluster.copying.contains(job.id)) && lacks_room_to_save(cluster, job);
      }))
    return;
  for (Job* const job : pinning) {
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
  KeptRecord& record = job.progress().kept;
  Generation made = copy.generation;
  made.index = report.at("index");
  made.lacks_output = report.value("lacks_output", false);
  made.date = cluster.date;
  const auto damaged = report.value("damaged", std::map<std::string, std::string>());
  for (const auto& [index, what] : damaged)
    tell(cluster, job, "save", "its kept copy was damaged, and has been replaced: " + what);
  if (const std::string what = report.value("mended", ""); !what.empty())
    tell(cluster, job, "save", "its kept copy was damaged, and has been mended: " + what);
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
  record.authors.clear();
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

}  // namespace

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
    tell(cluster, job, "save",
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
  std::vector<std::string> staying;
  for (const Generation& each : record.generations)
    if (each.place == record.place) staying.push_back(each.index);
  return {{"staying", staying}, {"scrubs", scrubs}};
}

}  // namespace millrace::leader
