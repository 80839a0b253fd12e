#include "cluster/leader/crews/suspects.hpp"

#include <algorithm>

namespace millrace::leader {
namespace {

// Of the job's last attempt, while it has no other.
const Finding* last_finding(const Job& job) {
  const Progress& progress = job.progress();
  const std::vector<Finding>& findings = progress.inquiry.findings;
  return !findings.empty() && findings.back().attempt == progress.attempt ? &findings.back()
                                                                          : nullptr;
}

}  // namespace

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
