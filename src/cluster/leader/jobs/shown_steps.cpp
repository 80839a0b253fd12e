#include "cluster/leader/jobs/shown_steps.hpp"

#include <cmath>
#include "case/scales.hpp"

#include "cluster/leader/data/going_back.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/jobs/legs.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/staffing.hpp"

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

// A trial gives other bits. Steps that were saved are worth waiting for, while their own machines
// are only busy or their save may return. And one attempt cannot record what several did.
bool allows_no_trial(Cluster& cluster, Job& job) {
  if (leg_ahead(job) == nullptr) return false;
  const Progress& progress = job.progress();
  const auto is_awaited = [&](const SavePoint& point) {
    return point.row.step > progress.saved() && may_return(cluster, job, point);
  };
  return !can_be_tried(job, progress.saved()) || has_crew_of(author_of(job), cluster, job) ||
         (!progress.may_break && std::ranges::any_of(progress.fallbacks, is_awaited));
}

Author author_of(const Crew& crew) { return {crew.layout, crew.workers.front()->arithmetic()}; }

// Its last attempt departed from the log, and is not to be repeated for the steps that did agree.
bool is_at_dead_end(const Cluster& cluster, const Job& job) {
  return job.progress().departed && !last_step_to_keep(cluster, job, agreed_on_trial(job));
}

bool was_last_used(const Job& job, const Author& author) {
  return author == Author{job.next.attempt->layout, job.next.attempt->arithmetic};
}

// What is left to try, in order, for steps that cannot have their own author. Another build often
// has the same arithmetic, and another layout never does. So their own layout comes first, unless
// that has failed, or the one that is wanted is being tried. What is kept of lost saves depends on
// the last trial, so no other layout follows their own, which gets furthest.
std::vector<Author> authors_to_try(Cluster& cluster, Job& job, const Author& wanted) {
  if (allows_no_trial(cluster, job)) return {};
  const Author nearest{author_of(job).layout, wanted.arithmetic};
  const bool has_failed = is_at_dead_end(cluster, job);
  if (has_failed && was_last_used(job, nearest)) {
    if (nearest == wanted || has_lost_steps(job.progress())) return {};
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

// The saves of the steps that are given up lead nowhere, but their records stay if they join on.
void drop_later_saves(Progress& progress) {
  std::vector<SavePoint>& fallbacks = progress.fallbacks;
  const auto is_later = [&](const SavePoint& point) { return point.row.step > progress.saved(); };
  for (SavePoint point : fallbacks) {
    if (!is_later(point) || (progress.save && !point.goes_with(*progress.save))) continue;
    point.leave_out_attempts_to(progress.attempt);
    progress.detours = std::move(point.detours);
  }
  std::erase_if(fallbacks, is_later);
}

void make_break(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  const Row& last = job.log.last();
  close_leg(job);
  std::erase_if(progress.breaks, [&](auto& later) { return later.saved_step > progress.saved(); });
  progress.breaks.push_back({progress.saved(), progress.saved_row.time, last.step, last.time});
  progress.departed.reset();
  progress.may_break = false;
  drop_later_saves(progress);
  note_catching_up(job);
  progress.cause = fmt::format("it goes on as a new realisation after step {}", last.step);
  cluster.touch(job.id);
  cluster.reschedule = true;
}

// With its own author, and so bit for bit.
bool repeats_a_leg(const AttemptRecord& attempt) { return attempt.until && !attempt.shown_by; }

// Stands for the several layouts or builds that steps were computed with. No machine has it.
const Arithmetic kSeveral{.build = "several"};

}  // namespace

bool has_unsaved_steps(const Job& job) {
  return job.next.attempt && job.log.end() > job.progress().resumes_after();
}

Author author_of(const Job& job) {
  const AttemptRecord& attempt = *job.next.attempt;
  if (attempt.has_other_start && job.progress().saved() == Step(0))
    return {attempt.layout, kSeveral};
  if (const Leg* const leg = leg_ahead(job))
    return leg->after <= job.progress().resumes_after() ? leg->author
                                                        : Author{leg->author.layout, kSeveral};
  return is_on_trial(job) ? *attempt.shown_by : Author{attempt.layout, attempt.arithmetic};
}

bool is_on_trial(const Job& job) {
  const AttemptRecord* const attempt = job.next.attempt.get();
  return has_unsaved_steps(job) && attempt->shown_by && job.log.end() == attempt->replay_to &&
         job.progress().saved() == attempt->from;
}

bool is_in_doubt(const Job& job) {
  return is_on_trial(job) && job.next.attempt->agreed < end_of_trial(job);
}

Step agreed_on_trial(const Job& job) {
  if (!is_on_trial(job)) return {};
  const Progress& progress = job.progress();
  return progress.departed ? progress.verified
                           : std::max(progress.verified, job.next.attempt->agreed);
}

Step end_of_trial(const Job& job) { return job.next.attempt->until.value_or(job.log.end()); }

void watch_trial(Cluster& cluster, Job& job) {
  const Step reached = computed(job.next, job.log.end());
  if (!is_in_doubt(job) || reached >= end_of_trial(job)) return;
  std::map<Step, PendingSave>& saves = job.run->saves;
  const auto required = std::ranges::find_if(saves, [](const auto& entry) {
    return entry.second.notice && entry.second.notice->required();
  });
  if (required == saves.end() || required->first >= end_of_trial(job)) return;
  if (required->second.notice->last) {
    // A solver of an earlier release has found its statistics converged, and will go no further.
    if (reached >= required->first) depart_from_log(cluster, job, reached + 1);
    return;
  }
  job.progress().abandoned = required->first;
  saves.erase(saves.begin(), std::next(required));
  cluster.touch(job.id);
}

std::optional<Crew> crew_for_shown_steps(Cluster& cluster, Job& job, Crew wanted,
                                         const std::vector<Worker*>& candidates, const Room& room) {
  if (!has_unsaved_steps(job) || author_of(job) == author_of(wanted)) return wanted;
  std::optional<Crew> crew = crew_of(author_of(job), cluster, job, candidates, room);
  if (!crew)
    for (const Author& author : authors_to_try(cluster, job, author_of(wanted))) {
      if (author == author_of(wanted)) return wanted;
      if ((crew = crew_of(author, cluster, job, candidates, room))) break;
    }
  if (crew) crew->only_catches_up = true;
  return crew;
}

std::optional<std::string> why_stranded(Cluster& cluster, Job& job) {
  const bool is_dead_end = is_at_dead_end(cluster, job);
  if (!is_dead_end && !allows_no_trial(cluster, job)) return std::nullopt;
  const std::vector<Worker*> healthy = healthy_workers(cluster);
  const auto best = choose_crew(cluster, job, healthy, job.spec().fewest, true);
  const auto is_at_hand = [&](const Author& author) {
    return author == author_of(*best) || has_crew_of(author, cluster, job);
  };
  if (has_crew_of(author_of(job), cluster, job) ||
      (best ? std::ranges::any_of(authors_to_try(cluster, job, author_of(*best)), is_at_hand)
            : !is_dead_end))
    return std::nullopt;
  return what_shown_steps_need(job, healthy, "up");
}

std::string what_shown_steps_need(const Job& job, std::span<Worker* const> workers,
                                  std::string_view how) {
  const Progress& progress = job.progress();
  const Author author = author_of(job);
  if (!progress.departed)
    return fmt::format(
        "steps {} to {} were lost with a save, and can be computed again only with the layouts "
        "and builds that they had. `millrace resume {} --new-realisation` goes on from the earlier "
        "save, and marks the break",
        progress.resumes_after() + 1, job.log.end(), job.id);
  if (author.arithmetic == kSeveral)
    return fmt::format(
        "steps {} to {} were lost with a save, and step {} came out differently, since they were "
        "not all computed with one layout and build. `millrace resume {} --new-realisation` goes "
        "on from the earlier save, and marks the break",
        progress.resumes_after() + 1, job.log.end(), *progress.departed, job.id);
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

bool can_repeat_steps_after(Cluster& cluster, Job& job, Step save) {
  const auto authors = authors_after(job, save);
  return authors && std::ranges::all_of(*authors, [&](const Author& author) {
           return has_crew_of(author, cluster, job);
         });
}

void resume_from(Cluster& cluster, Job& job, SavePoint point) {
  AttemptRecord attempt = *job.next.attempt;
  if (is_on_trial(job)) attempt.lineages.pop_back();
  attempt.shown_by.reset();
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
  Progress& progress = job.progress();
  progress.go_on_from(std::move(point));
  progress.departed.reset();
  job.retry_at = kLongAgo;
  job.fruitless = 0;
  cluster.touch(job.id);
  cluster.reschedule = true;
}

ShownSizes sizes_to_repeat(const Job& job) {
  const JobRecord& record = *job.durable;
  if (record.attempt->lineages.empty() || repeats_a_leg(*record.attempt)) return {};
  const Step end = record.attempt->lineages.back().first_step;
  const Step first =
      std::max(record.progress.resumes_after() + 1, Step(end.value - kMostShownSizes));
  std::vector<double> sizes;
  for (Step step = first; step < end && step <= job.log.end(); ++step)
    sizes.push_back(job.log.at(step).dt);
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
  if (row.step >= attempt.lineages.back().first_step || repeats_a_leg(attempt))
    return row.hash() == shown.hash();
  return is_close(row, shown, job.spec().settings);
}

void depart_from_log(Cluster& cluster, Job& job, Step step) {
  Progress& progress = job.progress();
  progress.departed = step;
  if (is_on_trial(job)) {
    end_attempt(cluster, job,
                fmt::format("step {} came out differently with another layout or build", step));
  } else if (progress.may_break) {
    end_attempt(cluster, job, fmt::format("step {} came out differently", step));
  } else {
    halt(cluster, job, JobState::paused,
         fmt::format("step {} came out differently when it was computed again with the same "
                     "layout and build, so a machine's memory or processor may be faulty; resume "
                     "to try again from step {}, or resume with --new-realisation to give up the "
                     "steps since",
                     step, progress.saved()));
  }
  if (progress.may_break && is_at_dead_end(cluster, job)) make_break(cluster, job);
}

bool is_pausing(const Progress& progress) {
  return !progress.active &&
         (progress.state == JobState::running || progress.state == JobState::recovering);
}

bool is_to_catch_up(const Progress& progress) {
  return is_pausing(progress) ||
         (progress.awaits_replay && !progress.active && progress.state == JobState::paused);
}

void pause_once_saved(Cluster& cluster, Job& job) {
  if (!has_unsaved_steps(job)) return pause_at_once(cluster, job);
  job.retry_at = kLongAgo;
  job.progress().awaits_replay = has_lost_steps(job.progress());
  show(cluster, job, JobState::recovering, "it pauses once the steps that were shown are saved");
}

void pause_at_once(Cluster& cluster, Job& job) {
  std::string reason = "paused on request";
  if (has_unsaved_steps(job))
    reason += fmt::format(", with steps {} to {} shown but not saved",
                          job.progress().resumes_after() + 1, job.log.end());
  halt(cluster, job, JobState::paused, reason);
}

void allow_new_realisation(Cluster& cluster, Job& job) {
  // The steps of a save that is lost, as soon as the job has gone back to its fallback.
  if (job.unreadable_since && !job.run) {
    job.progress().may_break = true;
    cluster.touch(job.id);
  }
  if (job.progress().is_final() && !has_lost_steps(job.progress())) return;
  // An attempt that has gone beyond the steps that it began by repeating has none in doubt.
  if (!has_unsaved_steps(job) || (job.run && job.log.end() > job.next.attempt->replay_to)) return;
  job.progress().may_break = true;
  cluster.touch(job.id);
  cluster.reschedule = true;
  if (!is_at_dead_end(cluster, job) && job.progress().remembers_after(job.progress().saved()) &&
      (job.run || !why_stranded(cluster, job)))
    return;
  make_break(cluster, job);
  show(cluster, job, JobState::recovering, std::string(job.progress().cause));
}

}  // namespace millrace::leader
