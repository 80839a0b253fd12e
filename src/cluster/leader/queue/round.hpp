// One look at the whole cluster: which jobs want workers, and which workers can be had.
#pragma once

#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// For the survivors of an attempt to say that they are ready, before spares take their ranks.
inline constexpr double kRegroupSeconds = 2.5;

using Workers = std::vector<Worker*>;

// The fewest that a running job is stopped to grow to.
Index ranks_worth_a_restart(const Job& job);

// Whether a job that waits has lost workers that it was running on, by a fault or an orderly stop.
bool is_displaced(const Job& job);

// Whether `job` went past `other`, which has been waiting ever since.
bool has_passed(const Job& job, const Job& other);

// Tells whether a running job must give its workers to `waiter`. A rebuild is owed those of any job
// that had its turn after the loss, and whatever is owed to the jobs that wait for its data.
std::function<bool(const Job&)> debtors_of(const Cluster& cluster, const Job& waiter);

// Whether `job` runs on workers that would otherwise be spares of `owner`.
bool has_borrowed(const Job& job, const Job& owner);
// How many of its spares a job does not lend: a quarter, or one for each slow member if that is
// more, and besides one for each rank that must move or shares a worker.
Index spares_in_reserve(const Job& job);
// Of those, the ones that it has a use for now.
Index spares_needed(const Job& job);

class Round {
 public:
  explicit Round(Cluster& whole);

  bool still_searching() const;
  // Of the jobs that run now. It is counted again only after one has started or stopped.
  const std::shared_ptr<const MemoryHeld>& memory();
  // Whether it is reserved for a job other than `asker` that is about to start again.
  bool is_held_from(const Job* asker, const Worker& worker) const;
  Workers open_to(const Job& job, Workers workers) const;
  // Each once, and not those that were drained.
  Workers members_of(const Job& job) const;
  Workers all_idle() const;
  Workers all_but_reserves() const;  // of the idle ones
  bool is_fit(const Worker& worker) const;
  Workers only_sound(Workers workers) const;
  // Those of `idle` that `job` may add to the machines that it has, without going past the queue.
  Workers to_grow_on(const Job& job, Workers idle) const;
  // `ahead` are the jobs that come before it in the queue, and still wait.
  void start(Job& job, const Crew& crew, std::span<Job* const> ahead = {});
  // A job that may have lost machines has first call on the spares, though it cannot yet say so: a
  // new leader has not heard from all its members, or the attempt's end is not yet settled.
  void hold_back_spares();
  // What a running job has grown onto is its own once no other waits.
  void settle_growth(Job& job);
  // Large jobs keep some idle workers from the queue. Any job may use them to replace a machine.
  void keep_spares();

  Cluster& cluster;
  Workers free;
  Workers kept;      // as spares that may be lent, and so not in `free`
  Workers reserves;  // as spares that may not
  Workers coming;    // their attempts have ended, but they have not yet said that they are idle
  // The good ones of `reserves`, by job. No job from the queue may take their hosts' memory for a
  // rank.
  std::map<const Job*, Workers> good_reserves;
  std::vector<Job*> running;
  std::vector<Job*> waiting;
  std::set<const Job*> unready;       // of those: they keep their standing, but cannot start now
  std::set<Job*> catching_up;         // on their old workers, before they go on waiting for more
  std::map<std::string, Index> held;  // workers, by user
  Index not_full = 0;                 // of the healthy workers, busy or not
  Index starts = 0;

 private:
  bool others_wait(const Job& job) const;
  std::set<JobId> losers_for(const Job& job, bool goes_on);
  Index own_workers_of(const Job& job, const Crew& crew) const;
  void keep_spares_for(Job& job, Index wanted, const Workers& candidates, Workers& into);
  void drop_busy_workers();

  std::optional<std::set<JobId>> losers_;  // the jobs that have lost data, once that is needed
  std::shared_ptr<const MemoryHeld> memory_;
  std::pair<Index, Index> memory_as_of_;  // `starts`, and how many jobs ran
};

// A restart is no way past the queue: it takes more workers only where the job could grow.
Crew without_others_workers(Round& round, Job& job, Crew crew);

}  // namespace millrace::leader
