#include "cluster/leader/data/fallback.hpp"

#include "cluster/leader/data/cover.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/going_back.hpp"
#include "cluster/leader/data/room.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/jobs/events.hpp"
#include "cluster/leader/jobs/legs.hpp"
#include "cluster/leader/jobs/shown_steps.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/staffing.hpp"

namespace millrace::leader {
namespace {

// For so long a job lacks room to save, rather than give up the way to lost output.
constexpr double kLongestCrampedSeconds = 600;

Protection best_without(const Cluster& cluster, const Worker* absent) {
  return best_protection(nodes_where(
      cluster, [&](const Worker& worker) { return !worker.record.drained && &worker != absent; }));
}

// A worker that is being drained still counts for a job whose last save it holds, while it is up.
Protection best_for(const Cluster& cluster, const Job& job) {
  const Dataset* const last = dataset_of(cluster, job, job.progress().last_save());
  return best_protection(nodes_where(cluster, [&](const Worker& worker) {
    return !worker.record.drained ||
           (!worker.record.down && last != nullptr && has_copy(last->next.manifest, worker.name()));
  }));
}

// Sets what is sure of the data that would stay against all that the other might still give.
class Scales {
 public:
  Scales(const Cluster& cluster, const Job& job)
      : cluster_(cluster),
        job_(job),
        up_(up_nodes(cluster)),
        listed_(listed_nodes(cluster)),
        best_(best_for(cluster, job)) {}

  // A repair leaves the copies of absent workers out of the manifest, and finds them again if they
  // are needed. So a dataset may be as safe as it ever was.
  Protection at_most(const Dataset* dataset, const std::optional<Protection>& had = {}) const {
    const Protection once = weakest(had.value_or(best_), best_);
    return dataset != nullptr ? strongest(once, protection_on(dataset->next, listed_)) : once;
  }

  // Copies on a worker that has restarted count once they are checked.
  bool gives(const Dataset* dataset, const Protection& wanted) const {
    return dataset != nullptr && dataset->protection.value_or(wanted) >= wanted &&
           protection_on(dataset->next, up_) >= wanted;
  }

  // What the job needs in place of `fallback`, if it goes on from `later`.
  std::vector<const Dataset*> successors(const SavePoint& later, const SavePoint& fallback) const {
    std::vector<const Dataset*> needed = output_with(cluster_, job_, later);
    std::erase_if(needed, [&](const Dataset* output) {
      const DatasetId& id = output->id();
      return id.kind == DatasetKind::save ? id.step <= fallback.row.step : fallback.goes_with(id);
    });
    needed.push_back(later.row.step >= fallback.row.step ? dataset_of(cluster_, job_, later)
                                                         : nullptr);
    return needed;
  }

  bool can_replace(const SavePoint& later, const SavePoint& fallback,
                   const Protection& wanted) const {
    return std::ranges::all_of(successors(later, fallback),
                               [&](const Dataset* dataset) { return gives(dataset, wanted); });
  }

  Protection wanted_of(const SavePoint& fallback) const {
    return at_most(dataset_of(cluster_, job_, fallback), fallback.protection);
  }

  // The workers whose copies of `fallback` this job can do without.
  Cover cover_of(const SavePoint& fallback, bool despite_losses = false) const {
    Cover cover(cluster_, wanted_of(fallback));
    const Dataset* const last = dataset_of(cluster_, job_, job_.progress().last_save());
    for (const Dataset* dataset : successors(job_.progress().last_save(), fallback))
      if (!despite_losses || dataset == nullptr || dataset == last ||
          !is_lost_and_only_its_own(*dataset))
        cover.add(dataset);
    if (is_awaited(fallback)) cover.add(nullptr);
    return cover;
  }

  bool is_needless(const SavePoint& fallback) const {
    const Progress& progress = job_.progress();
    const SavePoint last = progress.last_save();
    const bool leads_on = !fallback.save || last.goes_with(*fallback.save);
    // One that the job has left may have records of its own, which are safer than it is.
    const Protection wanted = at_most(dataset_of(cluster_, job_, fallback),
                                      leads_on ? fallback.protection : std::nullopt);
    const auto replaces_it = [&](const SavePoint& later) {
      return later.save && later.save != fallback.save && last.goes_with(*later.save) &&
             can_replace(later, fallback, wanted);
    };
    return std::ranges::any_of(progress.save_points(), replaces_it) && !is_awaited(fallback);
  }

 private:
  bool is_lost_and_only_its_own(const Dataset& output) const {
    return is_unreadable(output) &&
           std::ranges::count(starts_of_others(cluster_, job_), &output) == 0;
  }

  // By a job whose start it has been made to replace.
  bool is_awaited(const SavePoint& point) const {
    return std::ranges::any_of(starts_of_others(cluster_, job_), [&](const Dataset* start) {
      return is_unreadable(*start) && point.save && start->id() != *point.save &&
             start->id().step == point.row.step;
    });
  }

  const Cluster& cluster_;
  const Job& job_;
  std::vector<StorageNode> up_;
  std::vector<StorageNode> listed_;
  Protection best_;
};

// One at a time, since each may be the reason that another can go.
void drop_fallbacks(Cluster& cluster, Job& job, const std::function<bool(const SavePoint&)>& goes) {
  std::vector<SavePoint>& fallbacks = job.progress().fallbacks;
  for (auto fallback = fallbacks.begin(); fallback != fallbacks.end();) {
    if (!goes(*fallback)) {
      ++fallback;
      continue;
    }
    fallback = fallbacks.erase(fallback);
    cluster.touch(job.id);
  }
}

void drop_needless_fallbacks(Cluster& cluster, Job& job) {
  if (job.progress().fallbacks.empty()) return;
  const Scales scales(cluster, job);
  drop_fallbacks(cluster, job, [&](const SavePoint& each) { return scales.is_needless(each); });
}

bool has_a_use_for(const Progress& progress, const DatasetId& records) {
  return !is_on_a_detour(records, progress.detours) ||
         std::ranges::any_of(progress.fallbacks,
                             [&](const SavePoint& point) { return point.goes_with(records); });
}

// Another build, on trial, may have found the snapshot's time reached a step sooner.
const Dataset* stand_in_for(const Job& job, const Dataset& snapshot,
                            const std::map<Step, const Dataset*>& counted) {
  const DatasetId& id = snapshot.id();
  const Dataset* const own = counted.at(id.step);
  const Dataset* const* const before = find(counted, id.step - 1);
  if (own != &snapshot || before == nullptr || !is_unreadable(snapshot) || !job.next.attempt)
    return own;
  const Attempt trial = job.next.attempt->last_trial;
  const Progress& progress = job.durable->progress;
  const bool was_passed_over = id.attempt < trial && trial <= (*before)->id().attempt &&
                               progress.last_save().goes_with((*before)->id()) &&
                               id.step <= progress.saved();
  return was_passed_over ? *before : own;
}

// Returns whether the job has each of its snapshots and records only once, durably so.
bool drop_spare_output(Cluster& cluster, const Job& job) {
  const Progress& progress = job.progress();
  for (const Dataset* records : all_output(cluster, job, DatasetKind::records))
    if (!has_a_use_for(progress, records->id()) &&
        !has_a_use_for(job.durable->progress, records->id()))
      stop_keeping(cluster, records->id());

  const Scales scales(cluster, job);
  std::map<Step, const Dataset*> counted;
  for (const DatasetId& id : counted_output(cluster, job, DatasetKind::save))
    counted[id.step] = &cluster.datasets.at(id);
  const std::vector<DatasetId> snapshots = kept_datasets(cluster, job.id, DatasetKind::save);
  for (const DatasetId& id : snapshots)
    if (const Dataset* const twin = stand_in_for(job, cluster.datasets.at(id), counted);
        twin->id() != id && twin->next.kept &&
        scales.gives(twin, scales.at_most(&cluster.datasets.at(id))))
      stop_keeping(cluster, id);

  return snapshots.size() == counted.size() &&
         std::ranges::none_of(kept_datasets(cluster, job.id, DatasetKind::records),
                              [&](auto& id) { return is_on_a_detour(id, progress.detours); });
}

void note_protection(Cluster& cluster, const Job& job, const std::optional<DatasetId>& save,
                     std::optional<Protection>& had) {
  const Dataset* const dataset = save ? find(cluster.datasets, *save) : nullptr;
  if (dataset == nullptr || !dataset->protection || !had || *had >= *dataset->protection) return;
  had = strongest(*had, *dataset->protection);
  cluster.touch(job.id);
}

bool is_held(const Cluster& cluster, const Dataset& dataset) {
  return std::ranges::any_of(dataset.holds, [&](auto& hold) { return hold.second >= cluster.now; });
}

// A job that started from a save which is lost takes the one that has been made in its place. One
// with other bits will do only once its own cannot return, or on its user's word.
void renew_start(Cluster& cluster, Job& job) {
  const Dataset* const start = dataset_of(cluster, job, {});
  if (start == nullptr || !is_unreadable(*start) || (job.run && !job.progress().save)) return;
  const Job* const parent = find(cluster.jobs, start->id().job);
  if (parent == nullptr || parent == &job || parent->deleted || !parent->durable) return;
  const Dataset* const remade = replacement_for(cluster, *parent, *start);
  if (remade == nullptr || !remade->durable) return;
  const bool has_same_bits =
      parent->next.attempt && parent->next.attempt->last_trial <= start->id().attempt;
  const bool is_ordered = job.progress().may_break && job.unreadable_since;
  if (!has_same_bits && !is_ordered && may_return(cluster, job, {})) return;
  if (!has_same_bits && job.next.attempt && job.log.end() > Step(0)) {
    AttemptRecord attempt = *job.next.attempt;
    attempt.has_other_start = true;
    job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
  }
  JobSpec spec = job.spec();
  spec.start = remade->id();
  job.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  cluster.touch(job.id);
}

// For a job that has had an attempt.
Index disk_bytes_of_a_save(Cluster& cluster, const Job& job) {
  if (job.run) return job.run->estimate.save_disk_bytes;
  return estimate(job.spec().settings, job.next.attempt->layout, cluster.machine).save_disk_bytes;
}

// The last save then stands in for the fallback, on the workers that lose it. So it must stay until
// a later one is as safe as the fallback has been, or stands in for it in turn.
void stand_in(Cluster& cluster, Job& job, const SavePoint& fallback) {
  std::optional<Protection>& had = job.progress().saved_protection;
  if (had) had = strongest(*had, Scales(cluster, job).wanted_of(fallback));
  cluster.touch(job.id);
}

// Whether the job can do without every copy of its fallback.
bool is_covered_everywhere(const Cluster& cluster, const Job& job, const SavePoint& fallback,
                           bool despite_losses) {
  const Dataset* const dataset = fallback.save ? dataset_of(cluster, job, fallback) : nullptr;
  if (dataset == nullptr) return false;
  const Cover cover = Scales(cluster, job).cover_of(fallback, despite_losses);
  const std::set<NodeName> holders = holders_of(cluster, *dataset);
  return !holders.empty() && std::ranges::all_of(holders, [&](const NodeName& node) {
    return cover.includes(cluster.workers.at(node));
  });
}

// Deletes a fallback from those of `workers` on which no job that keeps it needs it. Returns those
// for which that is a new order.
std::set<NodeName> thin_out(Cluster& cluster, Dataset& dataset, std::vector<Worker*> workers) {
  std::vector<std::pair<Job*, SavePoint>> keepers;
  for (auto& [id, job] : cluster.jobs)
    for (const SavePoint& point : job.progress().fallbacks)
      if (dataset_of(cluster, job, point) == &dataset) keepers.emplace_back(&job, point);
  for (const auto& [job, point] : keepers) {
    if (!job->durable || job->durable->progress.save != job->progress().save) return {};
    const Cover cover = Scales(cluster, *job).cover_of(point);
    std::erase_if(workers, [&](const Worker* worker) { return !cover.includes(*worker); });
  }
  if (workers.empty()) return {};
  for (const auto& [job, point] : keepers) stand_in(cluster, *job, point);
  std::set<NodeName> freed;
  for (Worker* const worker : workers)
    if (set_aside(cluster, dataset, *worker)) freed.insert(worker->name());
  return freed;
}

std::vector<Worker*> cramped_by(Cluster& cluster, const Dataset& dataset, Index bytes) {
  std::vector<Worker*> cramped;
  for (auto& [name, worker] : cluster.workers)
    if (worker.up() && usable_bytes(worker) < bytes &&
        std::ranges::binary_search(worker.inventory, dataset.id()))
      cramped.push_back(&worker);
  return cramped;
}

// Copies have filled a disk of its last attempt, and too few others have room to take its place.
bool is_cramped(Cluster& cluster, const Job& job) {
  if (!job.progress().active || job.progress().fallbacks.empty() || !job.next.attempt) return false;
  const AttemptRecord& attempt = *job.next.attempt;
  const Index bytes = disk_bytes_of_a_save(cluster, job);
  const auto is_filled = [&](const Member& member) {
    const Worker* const worker = find(cluster.workers, member.name);
    return worker != nullptr && worker->up() && is_filled_by_copies(*worker, bytes);
  };
  const auto has_room = [&](const Worker* worker) { return usable_bytes(*worker) >= bytes; };
  return std::ranges::any_of(attempt.members, is_filled) &&
         std::ranges::count_if(healthy_workers(cluster), has_room) < attempt.machines();
}

bool has_long_been_cramped(const Cluster& cluster, const Job& job) {
  return job.cramped_since && cluster.now - *job.cramped_since > kLongestCrampedSeconds;
}

// A job that cannot even start has no save that could fail.
void watch_room(Cluster& cluster, Job& job) {
  if (!is_cramped(cluster, job)) return job.cramped_since.reset();
  job.cramped_since = job.cramped_since.value_or(cluster.now);
  if (!job.run && has_long_been_cramped(cluster, job)) make_room_for_saves(cluster, job);
}

// Whether a job's start is another's save, which that has made again or can.
bool can_renew_start(const Cluster& cluster, const Job& job) {
  const Dataset* const start = dataset_of(cluster, job, {});
  const Job* const parent = start != nullptr ? find(cluster.jobs, start->id().job) : nullptr;
  return parent != nullptr && parent != &job && !parent->deleted &&
         (replacement_for(cluster, *parent, *start) != nullptr ||
          has_fallback(cluster, start->id()));
}

// Nothing is made in the place of the output of steps that a user has given up.
void drop_what_was_given_up(Cluster& cluster, const Job& job) {
  for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records})
    for (const Dataset* output : all_output(cluster, job, kind))
      if (is_unreadable(*output) && output->id().step > job.progress().saved())
        stop_keeping(cluster, output->id());
}

}  // namespace

bool would_weaken(const Cluster& cluster, const Job& job) {
  if (!beginning(job.next)) return false;
  const auto present = nodes_where(cluster, [&](const Worker& worker) {
    return !worker.record.down || cluster.now - worker.down_at < kBriefWaitSeconds;
  });
  return !(saving::protection_of(job.placements, present) >=
           protection_of(cluster, job, job.progress().last_save(), present));
}

void advance_save(Cluster& cluster, Job& job, SavePoint save) {
  Progress& progress = job.progress();
  if (is_on_trial(job)) keep_trial(job);
  if (progress.lost && progress.lost->row.step == save.row.step)
    save.met_error = progress.lost->met_error;
  if (progress.lost && !has_lost_steps(progress)) drop_what_was_given_up(cluster, job);
  save.detours = progress.detours;
  save.protection = protection_of(cluster, job, save, listed_nodes(cluster));
  progress.go_on_from(std::move(save));
  note_catching_up(job);
  drop_needless_fallbacks(cluster, job);
  drop_fallbacks(cluster, job, [&](const SavePoint& fallback) {
    const bool goes = is_covered_everywhere(cluster, job, fallback, false);
    if (goes) stand_in(cluster, job, fallback);
    return goes;
  });
  job.held_up_since.reset();
}

void make_room_for_saves(Cluster& cluster, Job& job) {
  const Index bytes = disk_bytes_of_a_save(cluster, job);
  const bool despite_losses = !job.progress().lost && has_long_been_cramped(cluster, job);
  drop_fallbacks(cluster, job, [&](const SavePoint& fallback) {
    Dataset* const dataset = fallback.save ? find_committed(cluster, *fallback.save) : nullptr;
    if (dataset == nullptr || dataset->next.kept || !is_only_in_reserve(cluster, *dataset))
      return false;
    const std::vector<Worker*> cramped = cramped_by(cluster, *dataset, bytes);
    if (cramped.empty()) return false;
    if (is_covered_everywhere(cluster, job, fallback, despite_losses)) {
      stand_in(cluster, job, fallback);
      tell(cluster, job, "save",
           fmt::format("{} is let go, since saves lack room", name_of(fallback)));
      return true;
    }
    if (is_held(cluster, *dataset)) return false;
    if (const std::set<NodeName> freed = thin_out(cluster, *dataset, cramped); !freed.empty())
      tell(cluster, job, "save",
           fmt::format("{} is deleted from {}, since saves lack room and it adds no safety there",
                       name_of(fallback), list_of(freed)));
    return false;
  });
}

void tend_fallbacks(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (job.deleted || !job.durable || !job.new_datasets.empty()) return;
  note_protection(cluster, job, progress.save, progress.saved_protection);
  for (SavePoint& point : progress.fallbacks)
    note_protection(cluster, job, point.save, point.protection);
  renew_start(cluster, job);
  if (progress.lost && !awaits_lost_save(progress)) drop_what_was_given_up(cluster, job);
  drop_needless_fallbacks(cluster, job);
  move_horizon(cluster, job);
  watch_room(cluster, job);
  if (progress.detours.empty() || !drop_spare_output(cluster, job) || !progress.fallbacks.empty() ||
      progress.lost)
    return;
  progress.detours.clear();
  cluster.touch(job.id);
}

Protection most_that_is_asked(const Cluster& cluster) { return best_without(cluster, nullptr); }

bool keeps_up_what_is_asked(const Cluster& cluster, const Worker& worker, const Protection& best) {
  const Protection rest = best_without(cluster, &worker);
  if (rest >= best) return false;
  for (const auto& [id, job] : cluster.jobs)
    for (const SavePoint& point : job.progress().save_points())
      if (dataset_of(cluster, job, point) != nullptr &&
          !(rest >= weakest(point.protection.value_or(best), best)))
        return true;
  return false;
}

bool has_fallback(const Cluster& cluster, const DatasetId& id) {
  const Job* const job = find(cluster.jobs, id.job);
  return job != nullptr &&
         std::ranges::any_of(job->progress().save_points(), [&](const SavePoint& point) {
           return ((point.row.step < id.step && job->progress().remembers_after(point.row.step)) ||
                   (point.row.step == id.step && id.kind == DatasetKind::save)) &&
                  (is_readable_on(cluster, *job, point, up_nodes(cluster)) ||
                   (!point.save && can_renew_start(cluster, *job)));
         });
}

}  // namespace millrace::leader
