#include "cluster/leader/crews/shown_steps.hpp"

#include <cmath>
#include "case/scales.hpp"

#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// A value below this share of the squared bulk velocity is held to the tolerance of that share.
constexpr double kSmallValue = 1e-3;
// So that an order fits its message.
constexpr Index kMostShownSizes = 250'000;

bool is_close(const Row& a, const Row& b, const Case& settings) {
  const double speed = usual_speed(settings);
  const double tolerance =
      settings.solver.precision == Precision::mixed ? kMixedRowTolerance : kRowTolerance;
  const auto close = [tolerance, floor = kSmallValue * speed * speed](double x, double y) {
    return std::abs(x - y) <= tolerance * std::max({std::abs(x), std::abs(y), floor});
  };
  for (const auto& [name, value] : a.extra)
    if (const double* const other = find(b.extra, name); other && !close(value, *other))
      return false;
  return std::ranges::all_of(kRowColumns, [&](const auto& column) {
    // These two are differences of nearly equal sums, in which round-off is magnified.
    return column.second == &Row::max_divergence || column.second == &Row::energy_residual ||
           close(a.*column.second, b.*column.second);
  });
}

std::optional<Crew> crew_of(const Author& author, Cluster& cluster, Job& job,
                            std::vector<Worker*> candidates, const Room& room) {
  std::erase_if(candidates, [&](const Worker* worker) { return !worker->has(author.arithmetic); });
  return crew_sharing(cluster, job, author.layout, std::move(candidates), room);
}

bool has_crew_of(const Author& author, Cluster& cluster, Job& job) {
  return crew_of(author, cluster, job, healthy_workers(cluster), Room(cluster, job, true))
      .has_value();
}

Author author_of(const Crew& crew) { return {crew.layout, crew.workers.front()->arithmetic()}; }

bool was_last_used(const Job& job, const Author& author) {
  return author == Author{job.next.attempt->layout, job.next.attempt->arithmetic};
}

// What is left to try, in order, for steps that cannot have their own author. Another build often
// has the same arithmetic, and another layout never does. So their own layout comes first, unless
// that has failed, or the one that is wanted is being tried.
std::vector<Author> authors_to_try(const Job& job, const Author& wanted) {
  const Author nearest{author_of(job).layout, wanted.arithmetic};
  const bool has_failed = job.progress().departed.has_value();
  if (has_failed && was_last_used(job, nearest)) {
    if (nearest == wanted) return {};
    return {wanted};
  }
  const bool was_wanted = was_last_used(job, wanted);
  const bool skips_nearest =
      was_wanted &&
      (has_failed ? job.next.attempt->refuted == wanted.arithmetic : is_on_trial(job));
  std::vector<Author> authors;
  if (nearest != wanted && nearest.layout.upright && !skips_nearest) authors.push_back(nearest);
  if (!has_failed || !was_wanted) authors.push_back(wanted);
  return authors;
}

}  // namespace

bool has_unsaved_steps(const Job& job) {
  return job.next.attempt && job.log.end() > job.progress().resumes_after();
}

Author author_of(const Job& job) {
  if (const Author* const fixed = job.fixed_author()) return *fixed;
  const AttemptRecord& attempt = *job.next.attempt;
  return is_on_trial(job) ? *attempt.shown_by : Author{attempt.layout, attempt.arithmetic};
}

bool is_on_trial(const Job& job) {
  const AttemptRecord* const attempt = job.next.attempt.get();
  return has_unsaved_steps(job) && attempt->shown_by && job.log.end() == attempt->replay_to &&
         job.progress().saved() == attempt->from;
}

bool is_in_doubt(const Job& job) {
  return is_on_trial(job) && job.next.attempt->agreed < job.log.end();
}

Step agreed_on_trial(const Job& job) {
  if (!is_on_trial(job)) return {};
  const Progress& progress = job.progress();
  return progress.departed ? progress.verified
                           : std::max(progress.verified, job.next.attempt->agreed);
}

std::optional<Crew> crew_for_shown_steps(Cluster& cluster, Job& job, Crew wanted,
                                         const std::vector<Worker*>& candidates, const Room& room) {
  if (job.fixed_author() != nullptr) return crew_of(author_of(job), cluster, job, candidates, room);
  if (!has_unsaved_steps(job) || author_of(job) == author_of(wanted)) return wanted;
  std::optional<Crew> crew = crew_of(author_of(job), cluster, job, candidates, room);
  if (!crew)
    for (const Author& author : authors_to_try(job, author_of(wanted))) {
      if (author == author_of(wanted)) return wanted;
      if ((crew = crew_of(author, cluster, job, candidates, room))) break;
    }
  if (crew) crew->only_catches_up = true;
  return crew;
}

std::optional<std::string> why_stranded(Cluster& cluster, Job& job) {
  if (job.fixed_author() != nullptr && !has_crew_of(author_of(job), cluster, job))
    return fmt::format("waiting for machines with the memory and disk for the layout {}",
                       author_of(job).layout.id());
  if (!job.progress().departed) return std::nullopt;
  const std::vector<Worker*> healthy = healthy_workers(cluster);
  const auto best = choose_crew(cluster, job, healthy, job.spec().fewest, true);
  const auto is_at_hand = [&](const Author& author) {
    return author == author_of(*best) || has_crew_of(author, cluster, job);
  };
  if (has_crew_of(author_of(job), cluster, job) ||
      (best && std::ranges::any_of(authors_to_try(job, author_of(*best)), is_at_hand)))
    return std::nullopt;
  return what_shown_steps_need(job, healthy, "up");
}

std::string what_shown_steps_need(const Job& job, std::span<Worker* const> workers,
                                  std::string_view how) {
  const Progress& progress = job.progress();
  const Author author = author_of(job);
  if (!author.layout.upright)
    return fmt::format(
        "steps {} to {} were shown by build {} but not saved, and this release cannot "
        "compute "
        "them again. `millrace resume {} --new-realisation` goes on from the save, and marks the "
        "break",
        progress.resumes_after() + 1, job.log.end(), author.arithmetic.build, job.id);
  const Index alike = std::ranges::count_if(
      workers, [&](const Worker* worker) { return worker->has(author.arithmetic); });
  const Index ranks = author.layout.ranks();
  return fmt::format(
      "steps {} to {} were shown but not saved, and step {} came out differently with another "
      "layout or build. It goes on by itself once {} of the old build, {}, {} {} ({} now). Or "
      "give up those steps: `millrace resume {} --new-realisation` goes on from the save, and "
      "marks the break",
      progress.resumes_after() + 1, job.log.end(), *progress.departed,
      ranks == 1 ? "1 machine" : fmt::format("{} machines", ranks), author.arithmetic.build,
      ranks == 1 ? "is" : "are", how, alike, job.id);
}

ShownSizes sizes_to_repeat(const AttemptRecord& attempt, const Progress& progress, const Log& log) {
  if (attempt.lineages.empty()) return {};
  const Step end = attempt.lineages.back().first_step;
  const Step first = std::max(progress.resumes_after() + 1, Step(end.value - kMostShownSizes));
  std::vector<double> sizes;
  for (Step step = first; step < end && step <= log.end(); ++step) sizes.push_back(log.at(step).dt);
  return {first, sizes};
}

void keep_output_for_shown_steps(Job& job) {
  if (!job.next.attempt || job.next.attempt->shown_with) return;
  AttemptRecord attempt = *job.next.attempt;
  attempt.shown_with = job.spec().settings;
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
}

bool agrees_with_log(const Job& job, const Row& row) {
  const Row& shown = job.log.at(row.step);
  const AttemptRecord& attempt = *job.next.attempt;
  if (row.step >= attempt.lineages.back().first_step) return row.hash() == shown.hash();
  return is_close(row, shown, job.spec().settings);
}

Step computed(const JobRecord& record, Step end) {
  return end > record.attempt->replay_to ? end : record.progress.verified;
}

}  // namespace millrace::leader
