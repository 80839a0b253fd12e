#include "cluster/leader/machines/strikes.hpp"

#include "cluster/leader/machines/drain_causes.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

constexpr Index kStrikesToDrain = 2;

std::string way_back(const Worker& worker) {
  return fmt::format("test its memory and processor, and then `millrace drain {} --undo` clears it",
                     worker.name());
}

// A slip names this in place of an attempt, so that a solver's strike neither hides it nor takes it
// along when withdrawn.
constexpr Attempt kSlip{0};

bool has_strike(const Worker& worker, const Strike& strike) {
  return std::ranges::any_of(worker.record.strikes, [&](const Strike& earlier) {
    return earlier.attempt == strike.attempt &&
           (strike.attempt.attempt != kSlip || earlier.step == strike.step);
  });
}

Index damaged_messages(const Worker& worker) {
  Index count = 0;
  for (const auto& [peer, damaged] : worker.record.garbled) count += damaged;
  return count;
}

std::string damage_note(const Worker& worker) {
  std::set<NodeName> peers;
  for (const auto& [peer, damaged] : worker.record.garbled) peers.insert(peer);
  if (peers.empty()) return "";
  const Index count = damaged_messages(worker);
  return count == 1
             ? fmt::format("a message between it and {} arrived damaged", list_of(peers))
             : fmt::format("{} messages between it and {} arrived damaged", count, list_of(peers));
}

std::string wrong_bits_note(const Worker& worker) {
  const std::vector<Strike>& strikes = worker.record.strikes;
  if (strikes.empty()) return "";
  const std::string last =
      fmt::format("at step {} of job {}", strikes.back().step, strikes.back().attempt.job);
  if (strikes.size() == 1) return fmt::format("it gave wrong bits once, {}", last);
  return fmt::format("it gave wrong bits {} times, last {}; {}", strikes.size(), last,
                     way_back(worker));
}

}  // namespace

void add_strike(Cluster& cluster, const NodeName& name, const Strike& strike) {
  Worker* const worker = find(cluster.workers, name);
  if (worker == nullptr || has_strike(*worker, strike)) return;
  worker->record.strikes.push_back(strike);
  cluster.touch(Singleton::roster);
  if (std::ssize(worker->record.strikes) < kStrikesToDrain) return;
  begin_drain(cluster, *worker, DrainCause::wrong_bits);
  if (Job* const job = find(cluster.jobs, strike.attempt.job))
    tell(cluster, *job, "machine",
         fmt::format("{} is drained, since it has given wrong bits before; {}", name,
                     way_back(*worker)));
}

void take_slip(Cluster& cluster, const Worker& worker, const ProtectResult& result) {
  const Strike strike{{result.dataset.job, kSlip}, result.dataset.step};
  if (!result.has_slipped || has_strike(worker, strike)) return;
  if (Job* const job = find(cluster.jobs, result.dataset.job))
    tell(cluster, *job, "machine",
         fmt::format("{} gave wrong bits: it computed a wrong copy of {}, which was not stored",
                     worker.name(), result.dataset.text()));
  add_strike(cluster, worker.name(), strike);
}

void withdraw_strike(Cluster& cluster, const NodeName& name, const AttemptId& attempt) {
  Worker* const worker = find(cluster.workers, name);
  if (worker == nullptr) return;
  std::vector<Strike>& strikes = worker->record.strikes;
  std::erase_if(strikes, [&](const Strike& strike) { return strike.attempt == attempt; });
  cluster.touch(Singleton::roster);
  if (std::ssize(strikes) < kStrikesToDrain) end_drain(cluster, *worker, DrainCause::wrong_bits);
}

void take_damaged_message(Cluster& cluster, Worker& sender, Worker& receiver) {
  receiver.record.garbled[sender.name()] = ++sender.record.garbled[receiver.name()];
  cluster.touch(Singleton::roster);
  blame(cluster, damaged_messages(receiver) > damaged_messages(sender) ? receiver : sender,
        "a message arrived damaged");
}

void clear_for_work(Cluster& cluster, Worker& worker) {
  const auto names_it = [&](const Finding& finding) {
    return finding.suspects.name == worker.name();
  };
  for (auto& [id, job] : cluster.jobs)
    if (std::erase_if(job.progress().inquiry.findings, names_it) > 0) cluster.touch(id);
  worker.record.strikes.clear();
  worker.record.garbled.clear();
  for (auto& [name, other] : cluster.workers) other.record.garbled.erase(worker.name());
  cluster.touch(Singleton::roster);
  for (const DrainCause cause : {DrainCause::administrator, DrainCause::wrong_bits})
    end_drain(cluster, worker, cause);
}

std::string strikes_note(const Worker& worker) {
  const std::string wrong_bits = wrong_bits_note(worker), damage = damage_note(worker);
  return wrong_bits + (wrong_bits.empty() || damage.empty() ? "" : "; ") + damage;
}

}  // namespace millrace::leader
