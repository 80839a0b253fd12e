// Whether the records that this leader began with are the latest that any worker has seen. They are
// not if they come from a backup, or from a quorum that an old disk helped to make.
#pragma once

#include "cluster/leader/archived.hpp"
#include "cluster/leader/roll_call.hpp"
#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

class Timeline {
 public:
  enum class Standing {
    current,
    ahead,      // it has obeyed records that this leader lacks
    abandoned,  // it has yet to hear that a loss was accepted
  };

  explicit Timeline(Cluster& cluster) : cluster_(cluster) {}

  // After the cluster has been loaded.
  void load(const StoredState& stored, Records records);

  // Adds the batch's mark to it, in at most kEntries entries.
  void stamp(Batch& batch);
  static constexpr std::size_t kEntries = 2;
  void on_committed() { durable_ = written_; }
  const Mark& mark() const { return durable_; }

  Standing hear(const Heartbeat& heartbeat);
  // Not while it is behind.
  void give_up_archived() { archived_.give_up(cluster_); }
  // A new leader first listens for the workers. Until then, and while it is behind any of them, it
  // must not answer, order or commit.
  bool is_listening() const;
  // Records that may be a backup keep it listening for as long as it takes to hear their workers.
  bool lacks_witnesses() const { return !is_behind() && roll_call_.is_open(cluster_.now); }
  const RollCall& roll_call() const { return roll_call_; }
  // No time passes for a leader that can do nothing but wait for people or machines.
  bool stands_still() const { return is_behind() || roll_call_.needs_more(); }
  bool is_refuted() const { return !ahead_.empty(); }
  // The last commit of the lost records may have reached one worker alone. So while this holds, to
  // accept their loss would be too early.
  bool is_gathering_marks() const;
  // Of the workers, or of what the records were before they were damaged.
  bool is_behind() const { return is_refuted() || is_damaged_; }
  // A sentence for people, if it is behind.
  std::string complaint() const;
  // Another, if it lacks witnesses.
  std::string appeal() const { return roll_call_.appeal(); }

  // Why `accept_loss` would not now do what an order says, which `deletes` saves or keeps them.
  std::optional<std::string> objection(bool deletes) const;
  // On the administrator's word: goes on from these records, and gives up whatever is newer.
  // Returns false if nothing was amiss.
  bool accept_loss();
  // For an abandoned worker: to end its solver and delete all that the records do not name, but
  // for joined datasets that may hold what they do name. Nothing until the word is durable.
  std::optional<Errands> recall(std::span<const DatasetId> inventory) const;

 private:
  Standing take_testimony(const Heartbeat& heartbeat);
  bool has_passed(const Mark& mark) const;
  bool is_given_up(const Mark& mark) const;
  void skip_job_ids();

  Cluster& cluster_;
  bool is_damaged_ = false;
  Mark written_;
  Mark durable_;
  std::vector<Mark> past_;  // the last mark of each recent term that committed anything

  Index expected_ = 0;  // workers that were up under the last leader
  std::set<NodeName> heard_;
  RollCall roll_call_;
  std::set<NodeName> ahead_;
  Index latest_era_ = 0;   // among those
  double refuted_at_ = 0;  // a steady date
  Index latest_job_ = 0;
  Index latest_date_ = 0;
  Index given_up_to_ = 0;  // as in Mark
  Index skipped_to_ = 0;   // by this leader; once is enough while that id is unused
  std::map<JobId, Attempt> latest_attempts_;
  ArchivedSince archived_;
};

}  // namespace millrace::leader
