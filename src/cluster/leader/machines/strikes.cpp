#include "cluster/leader/machines/strikes.hpp"

#include "cluster/leader/machines/drain_causes.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

constexpr Index kStrikesToDrain = 2;

std::string way_back(const Worker& worker) {
  return fmt::format("test its memory and processor, and then `millrace drain {} --undo` clears it",
                     worker.name());
}

// Returns whether that drains it.
bool record_strike(Cluster& cluster, Worker& worker, const Strike& strike) {
  worker.record.strikes.push_back(strike);
  cluster.touch(Singleton::roster);
  if (std::ssize(worker.record.strikes) < kStrikesToDrain) return false;
  begin_drain(cluster, worker, DrainCause::wrong_bits);
  return true;
}

void tell_of_drain(Cluster& cluster, Job& job, const Worker& worker) {
  tell(cluster, job, "machine",
       fmt::format("{} is drained, since it has given wrong bits before; {}", worker.name(),
                   way_back(worker)));
}

}  // namespace

void add_strike(Cluster& cluster, Job& job, const NodeName& name, const Strike& strike) {
  Worker* const worker = find(cluster.workers, name);
  if (worker == nullptr) return;
  if (std::ranges::count(worker->record.strikes, strike.attempt, &Strike::attempt) > 0) return;
  if (record_strike(cluster, *worker, strike)) tell_of_drain(cluster, job, *worker);
}

void take_slip(Cluster& cluster, Worker& worker, const ProtectResult& result) {
  if (!result.has_slipped) return;
  // It names no attempt, so a solver's strike neither hides it nor takes it along when withdrawn.
  const Strike strike{{result.dataset.job, Attempt(0)}, result.dataset.step};
  const auto is_same = [&](const Strike& earlier) {
    return earlier.attempt == strike.attempt && earlier.step == strike.step;
  };
  if (std::ranges::any_of(worker.record.strikes, is_same)) return;
  const bool is_drained = record_strike(cluster, worker, strike);
  Job* const job = find(cluster.jobs, result.dataset.job);
  if (job == nullptr) return;
  tell(cluster, *job, "machine",
       fmt::format("{} gave wrong bits: it computed a wrong fragment of {}, which was not stored",
                   worker.name(), result.dataset.text()));
  if (is_drained) tell_of_drain(cluster, *job, worker);
}

void withdraw_strike(Cluster& cluster, const NodeName& name, const AttemptId& attempt) {
  Worker* const worker = find(cluster.workers, name);
  if (worker == nullptr) return;
  std::vector<Strike>& strikes = worker->record.strikes;
  std::erase_if(strikes, [&](const Strike& strike) { return strike.attempt == attempt; });
  cluster.touch(Singleton::roster);
  if (std::ssize(strikes) < kStrikesToDrain) end_drain(cluster, *worker, DrainCause::wrong_bits);
}

void clear_for_work(Cluster& cluster, Worker& worker) {
  const auto names_it = [&](const Finding& finding) {
    return finding.suspects.name == worker.name();
  };
  for (auto& [id, job] : cluster.jobs)
    if (std::erase_if(job.progress().inquiry.findings, names_it) > 0) cluster.touch(id);
  worker.record.strikes.clear();
  cluster.touch(Singleton::roster);
  for (const DrainCause cause : {DrainCause::administrator, DrainCause::wrong_bits})
    end_drain(cluster, worker, cause);
}

std::string strikes_note(const Worker& worker) {
  const std::vector<Strike>& strikes = worker.record.strikes;
  if (strikes.empty()) return "";
  const std::string last =
      fmt::format("at step {} of job {}", strikes.back().step, strikes.back().attempt.job);
  if (strikes.size() == 1) return fmt::format("it gave wrong bits once, {}", last);
  return fmt::format("it gave wrong bits {} times, last {}; {}", strikes.size(), last,
                     way_back(worker));
}

}  // namespace millrace::leader
