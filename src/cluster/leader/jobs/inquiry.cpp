#include "cluster/leader/jobs/inquiry.hpp"

#include "base/json.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/events.hpp"
#include "cluster/leader/jobs/shown_steps.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/strikes.hpp"

namespace millrace::leader {
namespace {

// A row lags its step, so one cause may show a little earlier or later from one attempt to the
// next.
constexpr Index kLagSteps = 2;
constexpr Index kMostFindings = 8;
constexpr Index kMostShowings = 8;
constexpr Index kMostBreaksFromOneSave = 3;
constexpr std::size_t kLongestReason = 500;
// Each excuse is longer than the last, so a flow that keeps raising alarms pays for only a few. One
// that has been quiet for many times as long begins again with the shortest.
constexpr Index kShortestExcuseSteps = 50;
constexpr Index kExcuseGrowth = 4;
constexpr Index kQuietExcuses = 100;

Inquiry& inquiry_of(Job& job) { return job.progress().inquiry; }

std::uint64_t recipe_of(const Job& job) {
  const AttemptRecord& attempt = *job.next.attempt;
  return checksum(encode(
      Json::array({attempt.layout.id(), attempt.arithmetic.build, attempt.arithmetic.fingerprint,
                   attempt.lineages.back().lineage, attempt.revision, job.progress().breaks})));
}

std::uint64_t seating_of(const Job& job) {
  Json names;
  for (const Member& member : job.members()) names.push_back(member.name);
  return checksum(encode(names));
}

// With those that have given their ranks away since the last save.
Suspects whole_crew(const Job& job) {
  std::set<NodeName> names;
  for (const Member& member : job.members()) names.insert(member.name);
  for (const TakeoverSummary& takeover : job.next.attempt->past_takeovers)
    if (takeover.attempt == job.progress().attempt && takeover.step >= job.progress().saved())
      names.insert(takeover.went.begin(), takeover.went.end());
  if (names.size() == 1) return {*names.begin(), *names.begin()};
  return {.text = "one of " + list_of(names)};
}

Finding finding_of(const Job& job, FindingKind kind, Step step, const std::string& reason,
                   std::uint64_t evidence, std::optional<Rank> suspect = {}) {
  Finding finding{
      kind,     job.progress().attempt, step,           reason.substr(0, kLongestReason),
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

void convict(Cluster& cluster, Job& job, const Suspects& suspects, Attempt attempt, Step step,
             const std::string& proof) {
  tell(cluster, job, "machine", fmt::format("{} gave wrong bits: {}", suspects.text, proof));
  add_strike(cluster, job, suspects.name, {{job.id, attempt}, step});
}

// Those that `are_over` did not repeat. With another recipe, they need not have.
void close_findings(Cluster& cluster, Job& job,
                    const std::function<bool(const Finding&)>& are_over) {
  const auto closed = std::erase_if(inquiry_of(job).findings, [&](const Finding& finding) {
    if (!are_over(finding)) return false;
    if (finding.kind != FindingKind::exact_alarm && finding.recipe == recipe_of(job))
      convict(cluster, job, finding.suspects, finding.attempt, finding.step,
              fmt::format("what attempt {} found at step {} did not repeat", finding.attempt,
                          finding.step));
    return true;
  });
  if (closed > 0) cluster.touch(job.id);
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
  halt(cluster, job, JobState::failed,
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
  job.progress().blown_up = true;
  halt(cluster, job, JobState::failed, reason);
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

// Of the job's last attempt, while it has no other.
const Finding* last_finding(const Job& job) {
  const Progress& progress = job.progress();
  const std::vector<Finding>& findings = progress.inquiry.findings;
  return !findings.empty() && findings.back().attempt == progress.attempt ? &findings.back()
                                                                          : nullptr;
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
        cluster, job, JobState::failed,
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

void close_passed_findings(Cluster& cluster, Job& job) {
  // An alarm may be about the very state that an attempt begins from.
  if (!job.run || !job.run->first_row_at) return;
  const Step reached = computed(job.next, job.log.end());
  const Step saved = job.progress().saved();
  close_findings(cluster, job, [&](const Finding& finding) {
    return reached > finding.step + kLagSteps || saved >= finding.step;
  });
}

void note_end_of_attempt(Cluster& cluster, Job& job) {
  close_passed_findings(cluster, job);
  std::vector<FirstShowing>& showings = inquiry_of(job).showings;
  if (job.log.end() > job.next.attempt->replay_to && std::ssize(showings) < kMostShowings)
    showings.push_back({job.progress().attempt, job.log.end(), whole_crew(job)});
  std::erase_if(showings, [&](const FirstShowing& showing) {
    return showing.last_step <= job.progress().resumes_after();
  });
}

bool is_suspect(const Job& job, const NodeName& name, bool was_in_last_attempt) {
  const Finding* const last = last_finding(job);
  if (last != nullptr && last->suspects.name.empty() && was_in_last_attempt) return true;
  return std::ranges::any_of(job.progress().inquiry.findings,
                             [&](const Finding& finding) { return finding.suspects.name == name; });
}

void move_suspect_pencils(const Job& job, std::vector<Worker*>& ranked) {
  const Finding* const last = last_finding(job);
  if (last == nullptr || ranked.size() != job.members().size()) return;
  std::vector<Worker**> places;
  for (std::size_t rank = 0; rank < ranked.size(); ++rank)
    if (const NodeName& name = job.members()[rank].name;
        ranked[rank]->name() == name &&
        (last->suspects.name.empty() || last->suspects.name == name))
      places.push_back(&ranked[rank]);
  if (places.empty()) return;
  const Worker* const first = *places.front();
  const auto other =
      std::ranges::find_if(ranked, [&](const Worker* each) { return each != first; });
  if (other != ranked.end() && std::ranges::count(places, &*other) == 0) places.push_back(&*other);
  for (std::size_t turn = 1; turn < places.size(); ++turn)
    std::swap(*places[turn - 1], *places[turn]);
}

}  // namespace millrace::leader
