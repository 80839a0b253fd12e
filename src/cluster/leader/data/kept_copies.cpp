#include "cluster/leader/data/kept_copies.hpp"

#include "cluster/leader/data/datasets.hpp"

namespace millrace::leader {
namespace {

constexpr double kLeastSlowSeconds = 10;

}  // namespace

std::vector<const Generation*> generations_in_reach(const Cluster& cluster, const Job& job) {
  std::vector<const Generation*> generations;
  if (const std::optional<KeepTarget>& target = cluster.ledger.keep)
    for (const Generation& generation : job.progress().kept.generations)
      if (is_entry_of(generation.place, target->place.address)) generations.push_back(&generation);
  return generations;
}

const Generation* generation_with(const Cluster& cluster, const Job& job, const DatasetId& id) {
  const Dataset* const dataset = find(cluster.datasets, id);
  const bool is_output = dataset != nullptr && dataset->next.kept;
  const Generation* latest = nullptr;
  for (const Generation* each : generations_in_reach(cluster, job))
    if ((each->save == id || (is_output && id.step <= each->save.step)) &&
        !job.keeping.unsound.contains({each->place, id}))
      latest = each;
  return latest;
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

Json kept_view(const Cluster& cluster, const Job& job) {
  const Generation* latest = nullptr;
  std::vector<Step> steps;
  for (const Generation& each : job.durable->progress.kept.generations) {
    if (job.keeping.unsound.contains({each.place, each.save})) continue;
    latest = &each;
    steps.push_back(each.save.step);
  }
  if (latest == nullptr) return {};
  return {{"step", latest->save.step},
          {"time", latest->time},
          {"place", latest->place},
          {"date", latest->date},
          {"age_seconds", std::max(cluster.date - latest->saved_date, 0.0)},
          {"generations", steps}};
}

std::optional<std::string> kept_trouble(const Cluster& cluster, const Job& job) {
  if (!cluster.ledger.keep) return std::nullopt;
  const Keeping& keeping = job.keeping;
  if (!keeping.fetches.trouble.empty())
    return "its kept copy cannot be read: " + keeping.fetches.trouble;
  if (!keeping.damage.empty()) return "its kept copy is damaged: " + keeping.damage;
  if (!keeping.copies.trouble.empty())
    return "its kept copy cannot be written: " + keeping.copies.trouble;
  if (const RunningCopy* const copy = find(cluster.copying, job.id);
      copy &&
      cluster.now - copy->began > std::max(cluster.ledger.keep->every / 2, kLeastSlowSeconds))
    return fmt::format("its kept copy is slow to write: that of step {} has taken {:.0f} s so far",
                       copy->generation.save.step, cluster.now - copy->began);
  const std::vector<Generation>& generations = job.durable->progress.kept.generations;
  if (!generations.empty() && generations.back().lacks_output)
    return "its kept copy lacks snapshots or records that could not be read";
  return std::nullopt;
}

}  // namespace millrace::leader
