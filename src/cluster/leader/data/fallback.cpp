#include "cluster/leader/data/fallback.hpp"

#include "cluster/leader/data/cover.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/needs.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

// For so long a job lacks room to save, rather than give up the way to lost output.
constexpr double kLongestCrampedSeconds = 600;
constexpr double kJustStoredSeconds = 2;  // longer than the time between two rounds

// Weighs a job's fallbacks against what follows them.
class Scales {
 public:
  // Saves that lack room do not wait for the sake of a second rack.
  Scales(const Cluster& cluster, const Job& job, bool lacks_room = false)
      : cluster_(cluster),
        job_(job),
        output_(output_of(cluster, job)),
        needs_(cluster, lacks_room ? up_to_one_rack(goal_of(cluster, job)) : goal_of(cluster, job),
               up_nodes(cluster)) {}

  Protection wanted_of(const SavePoint& fallback) const {
    return needs_.wanted_for(dataset_of(cluster_, job_, fallback), fallback.protection);
  }

  bool is_as_safe(const Dataset* dataset, const SavePoint& fallback) const {
    return needs_.gives(dataset, wanted_of(fallback));
  }

  // A later save that makes it needless, if there is one.
  std::optional<DatasetId> heir_of(const SavePoint& fallback) const {
    const Protection wanted = wanted_of(fallback);
    const auto will_do = [&](const Dataset* dataset) { return needs_.gives(dataset, wanted); };
    for (const SavePoint& later : job_.progress().save_points())
      if (later.save && later.save != fallback.save && later.row.step >= fallback.row.step &&
          std::ranges::all_of(successors(later, fallback), will_do))
        return later.save;
    return std::nullopt;
  }

  // The workers whose copies of `fallback` this job can do without.
  Cover cover_of(const SavePoint& fallback, bool despite_lost_output = false) const {
    Cover cover(cluster_, wanted_of(fallback));
    for (const Dataset* dataset : successors(job_.progress().last_save(), fallback))
      if (!despite_lost_output || dataset == nullptr || !is_lost_and_only_output(*dataset))
        cover.add(dataset);
    return cover;
  }

 private:
  // What the job needs in place of `fallback`, if it keeps `later`.
  std::vector<const Dataset*> successors(const SavePoint& later, const SavePoint& fallback) const {
    std::vector<const Dataset*> needed = output_;
    std::erase_if(needed, [&](const Dataset* output) {
      return output->id().step <= fallback.row.step || output->id().step > later.row.step;
    });
    needed.push_back(dataset_of(cluster_, job_, later));
    return needed;
  }

  bool is_lost_and_only_output(const Dataset& dataset) const {
    return is_unreadable(dataset) && std::ranges::none_of(cluster_.jobs, [&](const auto& entry) {
             const JobRecord& record = entry.second.next;
             return beginning(record) == dataset.id() ||
                    (record.spec->start == dataset.id() && may_begin_at(record, dataset.id()));
           });
  }

  const Cluster& cluster_;
  const Job& job_;
  std::vector<const Dataset*> output_;
  Needs needs_;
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

// It may lose a holder before its protection is next noted, and must not then pass for a weak one.
void inherit(Progress& progress, const DatasetId& heir, const Protection& protection) {
  const auto raise = [&](const std::optional<DatasetId>& save, std::optional<Protection>& had) {
    if (save == heir && had) had = strongest(*had, protection);
  };
  raise(progress.save, progress.saved_protection);
  for (SavePoint& point : progress.fallbacks) raise(point.save, point.protection);
}

void drop_needless_fallbacks(Cluster& cluster, Job& job) {
  if (job.progress().fallbacks.empty()) return;
  const Scales scales(cluster, job);
  drop_fallbacks(cluster, job, [&](const SavePoint& each) {
    const std::optional<DatasetId> heir = scales.heir_of(each);
    if (heir) inherit(job.progress(), *heir, scales.wanted_of(each));
    return heir.has_value();
  });
}

void note_protection(Cluster& cluster, const Job& job, const std::optional<DatasetId>& save,
                     std::optional<Protection>& had) {
  const Dataset* const dataset = save ? find(cluster.datasets, *save) : nullptr;
  if (dataset == nullptr || !dataset->protection || !had) return;
  Protection most = *dataset->protection;
  // After a repair, as at its commit, its copies on workers that are off count too.
  if (cluster.now - dataset->changed_at < kJustStoredSeconds)
    most = strongest(most, protection_on(*dataset->durable, listed_nodes(cluster)));
  if (*had >= most) return;
  had = strongest(*had, most);
  cluster.touch(job.id);
}

bool may_be_read_again(const Cluster& cluster, const Job& job, const SavePoint& point) {
  const Dataset* const dataset = dataset_of(cluster, job, point);
  return dataset != nullptr ? may_return(cluster, *dataset) : !point.save && !job.spec().start;
}

// The last save then stands in for the fallback, on the workers that lose it. So it must stay until
// a later one is as safe as the fallback has been, or stands in for it in turn.
void stand_in(Cluster& cluster, Job& job, const SavePoint& fallback, bool lacks_room) {
  std::optional<Protection>& had = job.progress().saved_protection;
  if (had) had = strongest(*had, Scales(cluster, job, lacks_room).wanted_of(fallback));
  cluster.touch(job.id);
}

// Those that the dataset does not need may have been shown as drained, and must stay so.
void hold_up_drains(Cluster& cluster, Job& job, const SavePoint& point) {
  OwedRacks& owed = job.progress().owed;
  const Dataset* const dataset = dataset_of(cluster, job, point);
  if (owed.racks == 0 || dataset == nullptr) return;
  for (const auto& [name, worker] : cluster.workers)
    if (worker.record.drained && needs_worker(cluster, *dataset, worker) &&
        owed.draining.insert(name).second)
      cluster.touch(job.id);
}

void let_go_for_room(Cluster& cluster, Job& job, const SavePoint& fallback) {
  stand_in(cluster, job, fallback, true);
  if (const Index racks = Scales(cluster, job).wanted_of(fallback).racks; racks > 1) {
    job.progress().owed.racks = std::max(job.progress().owed.racks, racks);
    hold_up_drains(cluster, job, fallback);
  }
  tell(cluster, job, "save", fmt::format("{} is let go, since saves lack room", name_of(fallback)));
}

// A save that fills the disks loses holders, and may commit with none. So this is asked before it
// begins, when their reports may not yet count the one that has just been made.
bool may_lack_room_for_next_save(const Cluster& cluster, const Job& job) {
  if (!job.run) return false;
  const auto is_tight = [&](const NodeName& name) {
    const Worker* const worker = find(cluster.workers, name);
    return worker != nullptr && is_filled_by_copies(*worker, 2 * job.run->estimate.save_disk_bytes);
  };
  return std::ranges::any_of(job.placements, [&](const Placement& placement) {
    return std::ranges::any_of(nodes_of(placement), is_tight);
  });
}

bool has_long_been_cramped(const Cluster& cluster, const Job& job) {
  return job.cramped_since && cluster.now - *job.cramped_since > kLongestCrampedSeconds;
}

// Whether the job can do without every copy of its fallback.
bool is_covered_everywhere(const Cluster& cluster, const Job& job, const SavePoint& fallback,
                           bool lacks_room, bool despite_lost_output = false) {
  const Dataset* const dataset = fallback.save ? dataset_of(cluster, job, fallback) : nullptr;
  if (dataset == nullptr) return false;
  const Cover cover = Scales(cluster, job, lacks_room).cover_of(fallback, despite_lost_output);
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
  for (const auto& [job, point] : keepers) stand_in(cluster, *job, point, false);
  std::set<NodeName> freed;
  for (Worker* const worker : workers)
    if (set_aside(cluster, dataset, *worker)) freed.insert(worker->name());
  return freed;
}

std::vector<Worker*> cramped_by(Cluster& cluster, const Dataset& dataset, Index bytes) {
  std::vector<Worker*> cramped;
  for (auto& [name, worker] : cluster.workers)
    if (worker.up() && room_on(worker, WriteClass::save) < bytes &&
        std::ranges::binary_search(worker.inventory, dataset.id()))
      cramped.push_back(&worker);
  return cramped;
}

// Copies have filled a disk of its last attempt, and too few others have room to take its place.
bool is_cramped(Cluster& cluster, const Job& job) {
  if (!job.life().is_active() || job.progress().fallbacks.empty() || !job.next.attempt)
    return false;
  const AttemptRecord& attempt = *job.next.attempt;
  const Index bytes = disk_bytes_of_a_save(cluster, job);
  const auto is_filled = [&](const Member& member) {
    const Worker* const worker = find(cluster.workers, member.name);
    return worker != nullptr && worker->up() && is_filled_by_copies(*worker, bytes);
  };
  const auto has_room = [&](const Worker* worker) {
    return room_on(*worker, WriteClass::save) >= bytes;
  };
  return std::ranges::any_of(attempt.members, is_filled) &&
         std::ranges::count_if(healthy_workers(cluster), has_room) < attempt.machines();
}

// A job that cannot even start has no save that could fail.
void watch_room(Cluster& cluster, Job& job) {
  if (!is_cramped(cluster, job)) return job.cramped_since.reset();
  job.cramped_since = job.cramped_since.value_or(cluster.now);
  if (!job.run) make_room_for_saves(cluster, job);
}

}  // namespace

Index disk_bytes_of_a_save(Cluster& cluster, const Job& job) {
  if (job.run) return job.run->estimate.save_disk_bytes;
  return estimate(job.spec().settings, job.next.attempt->layout, cluster.machine).save_disk_bytes;
}

bool would_weaken(const Cluster& cluster, const Job& job) {
  if (!beginning(job.next) || job.is_rebuild()) return false;
  const auto present = nodes_where(cluster, [&](const Worker& worker) {
    return !worker.record.down || cluster.now - worker.down_at < kBriefWaitSeconds;
  });
  return !(saving::protection_of(job.placements, present) >=
           up_to_full(protection_of(cluster, job, job.progress().last_save(), present)));
}

void advance_save(Cluster& cluster, Job& job, const DatasetId& save, const Row& row) {
  Progress& progress = job.progress();
  hold_up_drains(cluster, job, progress.last_save());
  progress.fallbacks.push_back(progress.last_save());
  progress.save = save;
  progress.saved_row = row;
  progress.saved_protection =
      protection_of(cluster, job, progress.last_save(), listed_nodes(cluster));
  drop_needless_fallbacks(cluster, job);
  drop_fallbacks(cluster, job, [&](const SavePoint& fallback) {
    const bool goes = is_covered_everywhere(cluster, job, fallback, false);
    if (goes) stand_in(cluster, job, fallback, false);
    return goes;
  });
  drop_fallbacks(cluster, job, [&](const SavePoint& fallback) {
    const bool goes = may_lack_room_for_next_save(cluster, job) &&
                      is_covered_everywhere(cluster, job, fallback, true);
    if (goes) let_go_for_room(cluster, job, fallback);
    return goes;
  });
}

bool is_only_for_further_racks(const Cluster& cluster, const Job& job, const SavePoint& fallback) {
  return job.durable && job.durable->progress.save == job.progress().save &&
         is_covered_everywhere(cluster, job, fallback, true);
}

void give_up_for_room(Cluster& cluster, Job& job, const SavePoint& fallback) {
  let_go_for_room(cluster, job, fallback);
  std::erase(job.progress().fallbacks, fallback);
}

void make_room_for_saves(Cluster& cluster, Job& job) {
  const Index bytes = disk_bytes_of_a_save(cluster, job);
  drop_fallbacks(cluster, job, [&](const SavePoint& fallback) {
    Dataset* const dataset = fallback.save ? find_committed(cluster, *fallback.save) : nullptr;
    if (dataset == nullptr || dataset->next.kept || !is_only_in_reserve(cluster, *dataset))
      return false;
    const std::vector<Worker*> cramped = cramped_by(cluster, *dataset, bytes);
    if (cramped.empty()) return false;
    if (is_covered_everywhere(cluster, job, fallback, true, has_long_been_cramped(cluster, job))) {
      let_go_for_room(cluster, job, fallback);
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
  if (progress.owed.racks > 0 &&
      progress.saved_protection.value_or(Protection{}).racks >= progress.owed.racks) {
    progress.owed = {};
    cluster.touch(job.id);
  }
  hold_up_drains(cluster, job, progress.last_save());
  drop_needless_fallbacks(cluster, job);
  watch_room(cluster, job);
}

std::optional<JobId> relies_on_fallbacks_of(const Cluster& cluster, const Job& job) {
  const Scales scales(cluster, job);
  for (const Job* branch : users_jobs(cluster)) {
    const std::optional<DatasetId>& start = branch->spec().start;
    if (branch->deleted || branch == &job || !start || start->job != job.id ||
        !may_begin_at(branch->next, *start))
      continue;
    for (const SavePoint& fallback : job.progress().fallbacks)
      if (fallback.row.step < start->step && may_be_read_again(cluster, job, fallback) &&
          !scales.is_as_safe(find(cluster.datasets, *start), fallback))
        return branch->id;
  }
  return std::nullopt;
}

bool keeps_up_what_is_asked(const Cluster& cluster, const Worker& worker, const Protection& best) {
  const Protection rest = goal_of(cluster, 0, &worker);
  if (rest >= best) return false;
  for (const Job* job : users_jobs(cluster))
    for (const SavePoint& point : job->progress().save_points())
      if (dataset_of(cluster, *job, point) != nullptr &&
          !(rest >= weakest(point.protection.value_or(best), best)))
        return true;
  return false;
}

bool has_fallback(const Cluster& cluster, const DatasetId& id) {
  const Job* const job = find(cluster.jobs, id.job);
  return job != nullptr &&
         std::ranges::any_of(job->progress().fallbacks, [&](const SavePoint& point) {
           const std::optional<DatasetId>& start = job->spec().start;
           return point.row.step < id.step &&
                  (protection_of(cluster, *job, point, up_nodes(cluster)).workers >= 0 ||
                   (!point.save && start && start->job != id.job && has_fallback(cluster, *start)));
         });
}

}  // namespace millrace::leader
