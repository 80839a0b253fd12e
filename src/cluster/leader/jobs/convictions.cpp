#include "cluster/leader/jobs/convictions.hpp"

#include <algorithm>

#include "base/json.hpp"
#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/strikes.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostShowings = 8;

}  // namespace

std::uint64_t recipe_of(const Job& job) {
  const AttemptRecord& attempt = *job.next.attempt;
  return checksum(encode(
      Json::array({attempt.layout.id(), attempt.arithmetic.build, attempt.arithmetic.fingerprint,
                   attempt.lineages.back().lineage, attempt.revision, job.progress().breaks})));
}

Suspects whole_crew(const Job& job) {
  std::set<NodeName> names;
  for (const Member& member : job.members()) names.insert(member.name);
  for (const TakeoverSummary& takeover : job.next.attempt->past_takeovers)
    if (takeover.attempt == job.progress().attempt && takeover.step >= job.progress().saved())
      names.insert(takeover.went.begin(), takeover.went.end());
  if (names.size() == 1) return {*names.begin(), *names.begin()};
  return {.text = "one of " + list_of(names)};
}

void convict(Cluster& cluster, Job& job, const Suspects& suspects, Attempt attempt, Step step,
             const std::string& proof) {
  tell(cluster, job, "machine", fmt::format("{} gave wrong bits: {}", suspects.text, proof));
  add_strike(cluster, suspects.name, {{job.id, attempt}, step});
}

void close_findings(Cluster& cluster, Job& job,
                    const std::function<bool(const Finding&)>& are_over) {
  const auto closed = std::erase_if(job.progress().inquiry.findings, [&](const Finding& finding) {
    if (!are_over(finding)) return false;
    if (finding.kind != FindingKind::exact_alarm && finding.recipe == recipe_of(job))
      convict(cluster, job, finding.suspects, finding.attempt, finding.step,
              fmt::format("what attempt {} found at step {} did not repeat", finding.attempt,
                          finding.step));
    return true;
  });
  if (closed > 0) cluster.touch(job.id);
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
  std::vector<FirstShowing>& showings = job.progress().inquiry.showings;
  if (job.log.end() > job.next.attempt->replay_to && std::ssize(showings) < kMostShowings)
    showings.push_back({job.progress().attempt, job.log.end(), whole_crew(job)});
  std::erase_if(showings, [&](const FirstShowing& showing) {
    return showing.last_step <= job.progress().resumes_after();
  });
}

}  // namespace millrace::leader
