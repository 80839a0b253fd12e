#include "cluster/leader/runs/inquiry.hpp"

#include "base/json.hpp"
#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/convictions.hpp"
#include "cluster/leader/machines/strikes.hpp"
#include "cluster/leader/runs/departures.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostFindings = 8;
constexpr Index kMostBreaksFromOneSave = 3;
constexpr std::size_t kLongestFinding = 500;
// Each excuse is longer than the last, so a flow that keeps raising alarms pays for only a few. One
// that has been quiet for many times as long begins again with the shortest.
constexpr Index kShortestExcuseSteps = 50;
constexpr Index kExcuseGrowth = 4;
constexpr Index kQuietExcuses = 100;

Inquiry& inquiry_of(Job& job) { return job.progress().inquiry; }

std::uint64_t seating_of(const Job& job) {
  Json names;
  for (const Member& member : job.members()) names.push_back(member.name);
  return checksum(encode(names));
}

Finding finding_of(const Job& job, FindingKind kind, Step step, const std::string& reason,
                   std::uint64_t evidence, std::optional<Rank> suspect = {}) {
  Finding finding{
      kind,     job.progress().attempt, step,           reason.substr(0, kLongestFinding),
      evidence, recipe_of(job),         seating_of(job)};
  if (suspect && Range{0, std::ssize(job.members())}.contains(suspect->value)) {
    const NodeName& name = job.members()[suspect->value].name;
    finding.suspects = {name, name};
  } else {
    finding.suspects = whole_crew(job);
  }
  return finding;
}

// A blow-up's reason names its step.
bool are_alike(const Finding& one, const Finding& other) {
  return one.kind == other.kind && one.recipe == other.recipe && one.evidence == other.evidence &&
         (one.step == other.step || one.kind == FindingKind::blow_up);
}

bool is_repeat(const Job& job, const Finding& finding) {
  return std::ranges::any_of(job.progress().inquiry.findings,
                             [&](const Finding& earlier) { return are_alike(earlier, finding); });
}

// A flow has only one first alarm, so of two that differ and name one machine, that has made one.
void close_contradicted_findings(Cluster& cluster, Job& job, const Finding& latest) {
  close_findings(cluster, job, [&](const Finding& earlier) {
    if (are_alike(earlier, latest)) return false;
    return earlier.step + kLagSteps < latest.step ||
           (earlier.kind == FindingKind::inexact_alarm && latest.kind == earlier.kind &&
            !latest.suspects.name.empty() && latest.suspects == earlier.suspects);
  });
}

void forget_findings(Cluster& cluster, Job& job) {
  inquiry_of(job).findings.clear();
  cluster.touch(job.id);
}

void go_back(Cluster& cluster, Job& job, const Finding& finding, const std::string& cause) {
  fail_attempt(cluster, job, cause);
  std::vector<Finding>& findings = inquiry_of(job).findings;
  findings.push_back(finding);
  if (std::ssize(findings) < kMostFindings) return;
  forget_findings(cluster, job);
  halt(cluster, job, Phase::failed,
       fmt::format(
           "{} attempts in a row gave wrong numbers, and a replay explained none, so a machine may "
           "be faulty; in the last, {}",
           kMostFindings, cause));
}

// The same checksum cannot keep failing by chance at one step, on one machine after another.
bool acquits_all(Cluster& cluster, Job& job, const Finding& latest) {
  std::vector<Finding> alike;
  std::ranges::copy_if(inquiry_of(job).findings, std::back_inserter(alike),
                       [&](const Finding& earlier) { return are_alike(earlier, latest); });
  if (alike.size() < 2 || alike.front().suspects == alike.back().suspects) return false;
  for (const Finding& finding : alike)
    withdraw_strike(cluster, finding.suspects.name, {job.id, finding.attempt});
  return true;
}

void excuse(Cluster& cluster, Job& job, const Finding& alarm) {
  Inquiry& inquiry = inquiry_of(job);
  const bool was_quiet = alarm.step - inquiry.excused_until > kQuietExcuses * inquiry.excused_steps;
  inquiry.excused_steps =
      std::max(kShortestExcuseSteps, was_quiet ? 0 : kExcuseGrowth * inquiry.excused_steps);
  inquiry.excused_until = alarm.step + inquiry.excused_steps;
  std::erase_if(inquiry.findings, [&](const Finding& other) { return are_alike(other, alarm); });
  end_attempt(cluster, job,
              fmt::format("the alarm at step {} has repeated, so it is the flow's and no machine's",
                          alarm.step));
}

void judge_blow_up(Cluster& cluster, Job& job, Step step, const std::string& reason,
                   std::optional<Rank> suspect) {
  const Finding finding =
      finding_of(job, FindingKind::blow_up, step, reason, checksum(bytes_of(reason)), suspect);
  close_contradicted_findings(cluster, job, finding);
  if (!is_repeat(job, finding))
    return go_back(cluster, job, finding,
                   "it goes back to its save, to see whether this repeats: " + reason);
  forget_findings(cluster, job);
  halt(cluster, job, Phase::blown_up, reason);
}

// Steps that another layout or build showed, only a user may give up.
bool may_break_unasked(const Job& job, Step departed) {
  const Progress& progress = job.progress();
  return departed >= job.next.attempt->lineages.back().first_step &&
         std::ranges::count(progress.breaks, progress.saved(), &Break::saved_step) <
             kMostBreaksFromOneSave;
}

FirstShowing first_showing_of(const Job& job, Step step) {
  const std::vector<FirstShowing>& showings = job.progress().inquiry.showings;
  const auto found = std::ranges::lower_bound(showings, step, {}, &FirstShowing::last_step);
  FirstShowing showing =
      found != showings.end() ? *found : FirstShowing{.machines = {.text = "a machine"}};
  // The error may have grown until a check saw it, and told where.
  for (const Finding& finding : job.progress().inquiry.findings)
    if (finding.attempt == showing.attempt) showing.machines = finding.suspects;
  return showing;
}

// A machine that always errs the same way agrees with itself, so that counts only against rows that
// it alone has shown.
bool is_outvoted(const Job& job, const FirstShowing& showing, const Finding& repeat) {
  if (!repeat.suspects.name.empty() && repeat.suspects == showing.machines) return true;
  return std::ranges::any_of(job.progress().inquiry.findings, [&](const Finding& earlier) {
    return are_alike(earlier, repeat) && earlier.seating != repeat.seating;
  });
}

}  // namespace

void take_alarm(Cluster& cluster, Job& job, const SolverStatus& status) {
  const Alarm alarm = status.alarm.value();
  const Finding finding = finding_of(
      job, alarm.is_exact ? FindingKind::exact_alarm : FindingKind::inexact_alarm, alarm.step,
      status.reason, checksum(encode(Json::array({status.reason, alarm.measure}))), status.suspect);
  close_contradicted_findings(cluster, job, finding);
  const bool may_be_excused = !alarm.is_exact && alarm.step > inquiry_of(job).excused_until;
  if (may_be_excused && is_repeat(job, finding)) return excuse(cluster, job, finding);
  if (alarm.is_exact && acquits_all(cluster, job, finding)) {
    forget_findings(cluster, job);
    return halt(
        cluster, job, Phase::failed,
        fmt::format("a check fails at step {} whichever machine makes it, so the fault is in "
                    "millrace or in the save, and not in them: {}",
                    alarm.step, finding.reason));
  }
  if (alarm.is_exact)
    convict(cluster, job, finding.suspects, finding.attempt, alarm.step,
            fmt::format("a checksum differs at step {}", alarm.step));
  go_back(cluster, job, finding,
          fmt::format("a check of step {} failed on {}: {}", alarm.step, finding.suspects.text,
                      finding.reason));
}

void take_blow_up(Cluster& cluster, Job& job, const SolverStatus& status) {
  const Step reached = computed(job.next, job.log.end());
  // A step that was shown was sound, so the other layout or build does not give it.
  if (is_on_trial(job) && reached < job.log.end())
    return depart_from_log(cluster, job, reached + 1);
  judge_blow_up(cluster, job, std::max(status.step, reached) + 1, std::string(status.reason),
                status.suspect);
}

void take_blow_up(Cluster& cluster, Job& job, const Row& row) {
  judge_blow_up(cluster, job, row.step,
                fmt::format("the flow blew up at step {}: its diagnostics are not finite; try a "
                            "smaller dt or cfl, or a finer grid",
                            row.step),
                std::nullopt);
}

void take_departure(Cluster& cluster, Job& job, const Row& row) {
  if (is_on_trial(job) || job.progress().may_break) return depart_from_log(cluster, job, row.step);
  const Finding finding = finding_of(job, FindingKind::departure, row.step, "", row.hash());
  close_contradicted_findings(cluster, job, finding);
  if (!is_repeat(job, finding))
    return go_back(
        cluster, job, finding,
        fmt::format("step {} came out differently, and is computed once more", row.step));
  const FirstShowing showing = first_showing_of(job, row.step);
  if (is_outvoted(job, showing, finding) && may_break_unasked(job, row.step)) {
    convict(cluster, job, showing.machines, showing.attempt, row.step,
            fmt::format("step {} has twice come out the same, and not as it was shown", row.step));
    job.progress().may_break = true;
  }
  forget_findings(cluster, job);
  depart_from_log(cluster, job, row.step);
}

}  // namespace millrace::leader
