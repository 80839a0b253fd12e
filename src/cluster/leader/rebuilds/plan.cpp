#include "cluster/leader/rebuilds/plan.hpp"

#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/repair.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/jobs/recipes.hpp"
#include "cluster/leader/rebuilds/rejoining.hpp"

namespace millrace::leader {
namespace {

// With one arithmetic. A second try starts afresh, in case a wrong bit went into a checkpoint. The
// last is only for the latest of what is lost, since the fault may lie in the output on the way.
constexpr Index kTriesOfAll = 2;
constexpr Index kMostTries = 3;

bool can_be_read(const Cluster& cluster, const Job& job, const SavePoint& point) {
  const Dataset* const dataset = dataset_of(cluster, job, point);
  return dataset != nullptr ? dataset->durable && !is_unreadable(*dataset)
                            : !point.save && !job.spec().start;
}

// Quick, since every job that has a kept copy is asked each second.
bool is_all_readable(const Cluster& cluster, const Job& job) {
  for (auto entry = cluster.datasets.lower_bound(DatasetId{job.id});
       entry != cluster.datasets.end() && entry->first.job == job.id; ++entry)
    if (!entry->second.protection || is_unreadable(entry->second)) return false;
  return true;
}

bool is_worth_fetching(const Cluster& cluster, const Job& job, const DatasetId& id,
                       Index most_failures) {
  const std::optional<Index> failures = failed_fetches(cluster, job, id);
  return failures && *failures <= most_failures;
}

// A save that has been fetched goes by its upload's id.
std::vector<SavePoint> kept_saves(const Cluster& cluster, const Job& job, Index most_failures) {
  std::vector<SavePoint> points;
  if (const auto& fetched = job.keeping.fetched)
    if (const SavePoint point{fetched->upload, {.step = fetched->save.step}};
        can_be_read(cluster, job, point))
      points.push_back(point);
  for (const Generation* each : generations_in_reach(cluster, job))
    if (is_worth_fetching(cluster, job, each->save, most_failures))
      points.push_back({each->save, {.step = each->save.step}});
  return points;
}

// What the latest fallback up to that step lacks, to add to a sentence.
std::string absent_source(const Cluster& cluster, const Job& job, Step step) {
  std::string text;
  for (const SavePoint& point : job.progress().fallbacks) {
    const Dataset* const dataset = dataset_of(cluster, job, point);
    if (point.row.step > step || dataset == nullptr || !dataset->durable) continue;
    if (const auto why = why_unreadable(cluster, *dataset))
      text = fmt::format(" ({} {})", name_of(point), *why);
  }
  return text;
}

class Planner {
 public:
  Planner(const Cluster& cluster, const Job& job, std::span<const Dataset* const> lost,
          const std::optional<SavePoint>& checkpoint, Index most_failures)
      : cluster_(cluster), job_(job), checkpoint_(checkpoint), most_failures_(most_failures) {
    for (const Dataset* each : lost)
      (is_worth_fetching(cluster, job, each->id(), most_failures) ? kept_ : lost_).push_back(each);
    for (const auto& [name, worker] : cluster.workers) {
      if (!worker.is_healthy()) continue;
      ++healthy_;
      ++able_[worker.arithmetic()];
    }
  }

  std::variant<Plan, std::string> plan() {
    for (const Dataset* target : lost_) {
      if (std::optional<Plan> plan = plan_for(*target)) return std::move(*plan);
      if (++misses_ == kMostMisses) break;
    }
    if (misses_ < std::ssize(lost_))
      if (std::optional<Plan> plan = plan_for(*lost_.back())) return std::move(*plan);
    if (!kept_.empty()) return Plan{.source = {kept_.back()->id()}, .awaits_fetch = true};
    return obstacle_;
  }

 private:
  // Each takes time in proportion to the job's output.
  static constexpr Index kMostMisses = 16;

  // Records hold all that was recorded since the save before them, so there must be a save there.
  Step latest_beginning(const Dataset& target) const {
    if (target.id().kind == DatasetKind::save) return target.id().step - 1;
    if (term_that_joins(target.id())) return pieces_reach(cluster_, target);
    Step before = earliest_source(cluster_, job_);
    if (target.next.follows) return std::max(before, *target.next.follows);
    for (const Dataset* other : output_of(cluster_, job_))
      if (other->id().step < target.id().step) before = std::max(before, other->id().step);
    return before;
  }

  std::optional<SavePoint> source_by(Step step) const {
    const std::optional<SavePoint> source = latest_source(cluster_, job_, step + 1, most_failures_);
    const bool is_nearer =
        checkpoint_ && checkpoint_->row.step <= step &&
        (!source || checkpoint_->row.step > source->row.step ||
         (checkpoint_->row.step == source->row.step && !can_be_read(cluster_, job_, *source))) &&
        can_be_read(cluster_, job_, *checkpoint_);
    return is_nearer ? checkpoint_ : source;
  }

  // Another build with the same fingerprint most likely gives the same bits, and the checksums
  // will tell. While too few workers are there to judge by, the recipe's own is awaited.
  std::optional<Arithmetic> arithmetic_for(const Recipe& recipe, Index most_tries) {
    const Arithmetic& own = recipe.author.arithmetic;
    const Index fewest = std::min(job_.spec().fewest, recipe.author.layout.ranks());
    const auto is_untried = [&](const Arithmetic& kind) {
      return std::ranges::count(job_.progress().failed_rebuilds, kind) < most_tries;
    };
    const Index* const alike = find(able_, own);
    if ((healthy_ < fewest || (alike != nullptr && *alike >= fewest)) && is_untried(own))
      return own;
    for (const auto& [kind, count] : able_)
      if (kind.fingerprint == own.fingerprint && count >= fewest && is_untried(kind)) return kind;
    if (!is_untried(own))
      obstacle_ = fmt::format(
          "every try has failed or given other bits; `millrace resume {}` tries again", job_.id);
    else
      obstacle_ = fmt::format("that takes {} worker{} with the arithmetic of build {}", fewest,
                              fewest == 1 ? "" : "s", own.build);
    return std::nullopt;
  }

  std::optional<Plan> plan_for(const Dataset& target) {
    const DatasetId& id = target.id();
    const Step begin_by = latest_beginning(target);
    if (term_that_joins(id) && begin_by == id.step) {
      obstacle_ = "their pieces are being joined";
      return std::nullopt;
    }
    const std::optional<SavePoint> source = source_by(begin_by);
    if (!source) {
      obstacle_ = "no earlier save can be read either" + absent_source(cluster_, job_, begin_by);
      return std::nullopt;
    }
    std::optional<Plan> plan;
    for (Step from = source->row.step; from < id.step;) {
      const std::optional<Stretch> stretch = stretch_after(job_, from);
      if (!stretch || stretch->until <= from) {
        obstacle_ = "the leader no longer knows how those steps were computed";
        return std::nullopt;
      }
      const std::optional<Arithmetic> arithmetic =
          arithmetic_for(*stretch->recipe, &target == lost_.back() ? kMostTries : kTriesOfAll);
      if (!arithmetic) return std::nullopt;
      const bool cuts_records = id.kind == DatasetKind::records && from < begin_by;
      if (!plan)
        plan = attempt_of(*source, std::min(stretch->until, cuts_records ? begin_by : id.step),
                          *stretch->recipe, *arithmetic, target);
      from = stretch->until;
    }
    return plan;
  }

  Plan attempt_of(const SavePoint& source, Step until, const Recipe& recipe,
                  const Arithmetic& arithmetic, const Dataset& target) const {
    Plan plan{source, recipe.settings, {job_.id, {recipe.author.layout, arithmetic}, recipe.sizes}};
    plan.awaits_fetch = !can_be_read(cluster_, job_, source);
    plan.settings.time.steps = until;
    plan.settings.time.end_time.reset();
    plan.settings.time.until_converged.reset();
    plan.settings.resources = {};
    const bool is_joined = term_that_joins(target.id()).has_value();
    if (is_joined && until > joined_after(cluster_, target))
      plan.settings.checkpoint = {.every_steps = until.value};  // for as few pieces as fit
    if (until != target.id().step) return plan;
    for (const Dataset* each : lost_)
      if ((each == &target && !is_joined) ||
          (each->id().step == until && each->id().kind == DatasetKind::save &&
           target.id().kind == DatasetKind::records))
        plan.task.datasets.push_back(each->id());
    if (target.id().kind == DatasetKind::records)
      plan.settings.checkpoint = {.every_steps = until.value};
    return plan;
  }

  const Cluster& cluster_;
  const Job& job_;
  std::vector<const Dataset*> kept_;  // lost, and to be fetched
  std::vector<const Dataset*> lost_;  // the others
  const std::optional<SavePoint>& checkpoint_;
  Index most_failures_;
  Index healthy_ = 0;
  std::map<Arithmetic, Index> able_;  // the healthy workers that can take a rebuild
  Index misses_ = 0;
  std::string obstacle_;  // of the last dataset that had no plan
};

}  // namespace

std::vector<const Dataset*> recoverable_datasets_of(const Cluster& cluster, const Job& job) {
  const Progress& progress = job.progress();
  const Step earliest = earliest_source(cluster, job);
  std::vector<const Dataset*> needed = output_of(cluster, job);
  // A job that is stepping will soon have another.
  const Dataset* const last = dataset_of(cluster, job, progress.last_save());
  if (last != nullptr && !(job.run && job.run->first_row_at) &&
      std::ranges::count(needed, last) == 0)
    needed.push_back(last);
  std::erase_if(needed, [&](const Dataset* dataset) {
    const DatasetId& id = dataset->id();
    return id.step > progress.saved() ||
           (id.step <= earliest && generation_with(cluster, job, id) == nullptr);
  });
  return needed;
}

std::optional<std::vector<const Dataset*>> lost_datasets_of(const Cluster& cluster,
                                                            const Job& job) {
  const Progress& progress = job.progress();
  std::vector<const Dataset*> lost;
  if (job.deleted || (progress.fallbacks.empty() &&
                      (progress.kept.generations.empty() || is_all_readable(cluster, job))))
    return lost;
  for (const Dataset* dataset : recoverable_datasets_of(cluster, job)) {
    if (dataset->durable && !dataset->protection) return std::nullopt;
    if (is_unreadable(*dataset)) lost.push_back(dataset);
  }
  return lost;
}

std::optional<SavePoint> latest_source(const Cluster& cluster, const Job& job, Step step,
                                       Index most_failures) {
  std::vector<SavePoint> points = job.progress().fallbacks;
  for (const Dataset* output : output_of(cluster, job))
    if (const DatasetId& id = output->id();
        id.kind == DatasetKind::save && id.step > earliest_source(cluster, job))
      points.push_back({id, {.step = id.step}});
  std::erase_if(points, [&](const SavePoint& point) {
    return point.row.step >= step || !can_be_read(cluster, job, point);
  });
  for (const SavePoint& point : kept_saves(cluster, job, most_failures))
    if (point.row.step < step) points.push_back(point);
  if (points.empty()) return std::nullopt;
  return *std::ranges::max_element(points, {}, [](const SavePoint& each) { return each.row.step; });
}

std::variant<Plan, std::string> plan_rebuild(const Cluster& cluster, const Job& job,
                                             std::span<const Dataset* const> lost,
                                             const std::optional<SavePoint>& checkpoint) {
  // What could not be fetched gives way to any source that has failed less often.
  std::set<Index> counts{0};
  for (const Generation* each : generations_in_reach(cluster, job))
    counts.insert(failed_fetches(cluster, job, each->save).value_or(0));
  if (!job.keeping.failed_fetches.empty())
    for (const Index count : counts)
      if (auto plan = Planner(cluster, job, lost, checkpoint, count).plan();
          std::holds_alternative<Plan>(plan))
        return plan;
  return Planner(cluster, job, lost, checkpoint, kAnyFailures).plan();
}

}  // namespace millrace::leader
