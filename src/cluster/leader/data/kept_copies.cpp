#include "cluster/leader/data/kept_copies.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/save_points.hpp"

namespace millrace::leader {
namespace {

constexpr double kLeastSlowSeconds = 10;
constexpr const char* kLacksOutput =
    "its kept copy lacks snapshots or records that could not be read";

Index failures_at(const Job& job, const Generation& generation, const DatasetId& id) {
  const Index* const count = find(job.keeping.failed_fetches, Keeping::Kept(generation.place, id));
  return count != nullptr ? *count : 0;
}

// Of its latest place, and not known to be damaged. The oldest is first.
std::vector<const Generation*> shown_generations(const Job& job) {
  std::vector<const Generation*> shown;
  for (const Generation& each : job.durable->progress.kept.generations) {
    if (job.keeping.unsound.contains({each.place, each.save})) continue;
    if (!shown.empty() && shown.back()->place != each.place) shown.clear();
    shown.push_back(&each);
  }
  return shown;
}

bool has_lost_its_save(const Cluster& cluster, const Job& job) {
  const std::optional<DatasetId>& id = job.durable->progress.save;
  const Dataset* const save = id ? find(cluster.datasets, *id) : nullptr;
  return save != nullptr && is_unreadable(*save);
}

std::optional<std::string> why_not_fetched(const Cluster& cluster, const Job& job) {
  const std::vector<const Generation*> shown = shown_generations(job);
  if (shown.empty() || way_to(cluster, shown.back()->place) || !has_lost_its_save(cluster, job))
    return std::nullopt;
  return fmt::format(
      "the cluster no longer reads its kept copy; name that target again, or make a new job with "
      "`millrace unpack {}`",
      shown.back()->place);
}

bool is_slow(const Cluster& cluster, const RunningCopy& copy) {
  return cluster.now - copy.began > std::max(cluster.ledger.keep->every / 2, kLeastSlowSeconds);
}

// Its own copy is slow, or all those are whose turn comes first.
bool is_held_up(const Cluster& cluster, const Job& job) {
  if (const RunningCopy* const copy = find(cluster.copying, job.id)) return is_slow(cluster, *copy);
  return cluster.copying.size() >= kMostCopies &&
         std::ranges::all_of(cluster.copying,
                             [&](const auto& each) { return is_slow(cluster, each.second); });
}

// What any new generation would put right.
std::optional<std::string> why_outdated(const KeepTarget& target, const Job& job) {
  const std::vector<const Generation*> shown = shown_generations(job);
  if (shown.empty()) return "it has no kept copy";
  const Generation& last = *shown.back();
  if (last.save != job.progress().save)
    return fmt::format("its kept copy ends at step {}, and not {}", last.save.step,
                       job.progress().saved());
  if (last.place != job.progress().kept.place || last.began < target.named)
    return fmt::format("its kept copy in {} was still to be checked or made anew", last.place);
  if (last.edition != kept_edition(job.next))
    return "its kept copy was made before its last change";
  return std::nullopt;
}

// Whether the copy under way has output that the last generation could not get.
bool is_being_completed(const Cluster& cluster, const Job& job) {
  const RunningCopy* const copy = find(cluster.copying, job.id);
  return copy != nullptr && shown_generations(job).back()->lacks_output &&
         copy->task().lost.empty() &&
         std::ranges::none_of(copy->task().items, &CopyErrand::Item::is_unreadable);
}

}  // namespace

std::optional<KeptPlace> way_to(const Cluster& cluster, const std::string& place) {
  const std::optional<KeepTarget>& target = cluster.ledger.keep;
  if (!target) return std::nullopt;
  if (!is_in_s3(place)) return KeptPlace{place};
  if (is_entry_of(place, target->place.address)) return KeptPlace{place, target->place.secrets};
  for (const KeptPlace& former : target->former)
    if (is_entry_of(place, former.address)) return KeptPlace{place, former.secrets};
  return std::nullopt;
}

std::vector<const Generation*> generations_in_reach(const Cluster& cluster, const Job& job) {
  std::vector<const Generation*> generations;
  for (const Generation& generation : job.progress().kept.generations)
    if (way_to(cluster, generation.place)) generations.push_back(&generation);
  return generations;
}

std::vector<const Generation*> generations_with(const Cluster& cluster, const Job& job,
                                                const DatasetId& id) {
  const Dataset* const dataset = find(cluster.datasets, id);
  const bool is_output = dataset != nullptr && dataset->next.kept;
  std::vector<const Generation*> generations = generations_in_reach(cluster, job);
  std::erase_if(generations, [&](const Generation* each) {
    const bool should_have_it = each->save == id || (is_output && id.step <= each->save.step);
    return !should_have_it || job.keeping.unsound.contains({each->place, id});
  });
  return generations;
}

const Generation* generation_with(const Cluster& cluster, const Job& job, const DatasetId& id) {
  const Generation* latest = nullptr;
  for (const Generation* each : generations_with(cluster, job, id))
    if (latest == nullptr || failures_at(job, *each, id) <= failures_at(job, *latest, id))
      latest = each;
  return latest;
}

std::optional<Index> failed_fetches(const Cluster& cluster, const Job& job, const DatasetId& id) {
  const Generation* const generation = generation_with(cluster, job, id);
  if (generation == nullptr) return std::nullopt;
  return failures_at(job, *generation, id);
}

std::vector<DatasetId> lost_manifests(const Cluster& cluster, const Job& job) {
  std::vector<DatasetId> ids;
  for (const auto& [id, is_given_up] : cluster.lost_datasets)
    if (id.job == job.id && !is_given_up) ids.push_back(id);
  return ids;
}

Step earliest_source(const Cluster& cluster, const Job& job) {
  Step earliest = job.progress().earliest();
  for (const Generation* each : generations_in_reach(cluster, job))
    earliest = std::min(earliest, each->save.step);
  return earliest;
}

Step earliest_future_source(const Progress& progress) {
  const KeptRecord& kept = progress.kept;
  return std::min(progress.earliest(), kept.generations.empty()
                                           ? kept.begun_step.value_or(progress.saved())
                                           : kept.generations.front().save.step);
}

Index uncopied_records(const Cluster& cluster, const Job& job) {
  const std::vector<const Generation*> generations = generations_in_reach(cluster, job);
  const Step copied = generations.empty() ? Step(0) : generations.back()->save.step;
  return std::ranges::count_if(kept_datasets(cluster, job.id, DatasetKind::records),
                               [&](const DatasetId& id) { return id.step > copied; });
}

bool joins_wait_for_target(const Cluster& cluster, const Job& job) {
  return cluster.ledger.keep && uncopied_records(cluster, job) <= 2 * kMostUncopiedRecords;
}

std::string kept_edition(const JobRecord& record) {
  const JobSpec& spec = *record.spec;
  return fmt::format("{} {} {:x}{}", spec.revision, spec.wanted, checksum(bytes_of(spec.case_text)),
                     record.progress.life.is(Phase::finished) ? " finished" : "");
}

bool can_be_mended(const Cluster& cluster, const Job& job) {
  const Keeping& keeping = job.keeping;
  const auto can_be_written = [&](const Keeping::Kept& kept) {
    const Dataset* const dataset = find(cluster.datasets, kept.second);
    return dataset != nullptr && !is_unreadable(*dataset) &&
           (dataset->next.kept || job.progress().save == kept.second);
  };
  for (const auto& [kept, why] : keeping.unread)
    if (can_be_written(kept) && !keeping.tried_in_vain.contains(kept)) return true;
  return std::ranges::any_of(keeping.unsound, can_be_written) ||
         std::ranges::any_of(job.progress().kept.generations, [&](const Generation& each) {
           return keeping.unsound.contains({each.place, each.save});
         });
}

std::optional<std::string> lack_of_last_copy(const Cluster& cluster, const Job& job) {
  if (!cluster.ledger.keep || job.life().is_active() || !job.progress().save) return std::nullopt;
  if (auto why = why_outdated(*cluster.ledger.keep, job)) return why;
  if (shown_generations(job).back()->lacks_output) return kLacksOutput;
  if (auto trouble = kept_trouble(cluster, job)) return trouble;
  if (can_be_mended(cluster, job)) return "its kept copy was still to be mended";
  return std::nullopt;
}

bool awaits_last_copy(const Cluster& cluster, const Job& job) {
  if (!lack_of_last_copy(cluster, job) || job.spec().is_placeholder() || !job.next.attempt)
    return false;
  const Dataset* const save = find(cluster.datasets, *job.progress().save);
  if (save == nullptr || is_unreadable(*save) || job.keeping.copies.failures > 0 ||
      is_held_up(cluster, job))
    return false;
  return why_outdated(*cluster.ledger.keep, job) || can_be_mended(cluster, job) ||
         is_being_completed(cluster, job);
}

Json kept_view(const Cluster& cluster, const Job& job) {
  const std::vector<const Generation*> shown = shown_generations(job);
  if (shown.empty()) return {};
  const Generation* const latest = shown.back();
  Json steps = Json::array();
  for (const Generation* each : shown) steps.push_back(each->save.step);
  return {{"step", latest->save.step},
          {"time", latest->time},
          {"place", latest->place},
          {"date", latest->date},
          {"age_seconds", std::max(cluster.date - latest->saved_date, 0.0)},
          {"generations", steps}};
}

std::optional<std::string> kept_trouble(const Cluster& cluster, const Job& job) {
  if (auto why = why_not_fetched(cluster, job); why || !cluster.ledger.keep) return why;
  const Keeping& keeping = job.keeping;
  if (!keeping.fetches.trouble.empty())
    return "its kept copy cannot be read: " + keeping.fetches.trouble;
  if (!keeping.damage.empty()) return "its kept copy is damaged: " + keeping.damage;
  // No copy is tried without a save, so the target may long since have come back.
  if (!keeping.copies.trouble.empty() && !has_lost_its_save(cluster, job))
    return "its kept copy cannot be written: " + keeping.copies.trouble;
  if (!keeping.unread.empty())
    return "its kept copy could not be read back: " + keeping.unread.begin()->second;
  if (const RunningCopy* const copy = find(cluster.copying, job.id);
      copy && is_slow(cluster, *copy))
    return fmt::format("its kept copy is slow to write: that of step {} has taken {:.0f} s so far",
                       copy->generation.save.step, cluster.now - copy->began);
  const std::vector<Generation>& generations = job.durable->progress.kept.generations;
  if (!generations.empty() && generations.back().lacks_output) return kLacksOutput;
  return std::nullopt;
}

}  // namespace millrace::leader
