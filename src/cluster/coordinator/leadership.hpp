// One term of the leader's state machine, with the threads that give it time and commit its
// batches.
#pragma once

#include <functional>
#include <future>

#include "cluster/coordinator/store/peers.hpp"
#include "cluster/coordinator/store/store.hpp"

namespace millrace::coordinator {

using leader::DatasetAccess, leader::Leader, leader::Namesake, leader::Reply, leader::Request;

// Thread-safe. After any failure it is over, and a new term starts again from the store.
class Leadership {
 public:
  using SendBulletin = std::function<void(const NodeName&, Bulletin)>;

  // Returns at once, and loads the stored state in the background.
  Leadership(const Site& site, EtcdClient& etcd, FileStore& files, const Peers& peers,
             const Head& claimed, leader::Records records, SendBulletin send_bulletin);
  ~Leadership();

  Index term() const { return term_.number(); }
  Index epoch() const { return epoch_; }
  bool is_over() const { return term_.is_over(); }
  // The methods below need this to have been true.
  bool is_serving() const { return loaded_ && !is_over(); }
  // Whether it may have been cut off from the other coordinators.
  // So it is for a worker that called long after the last commit: this process may have been
  // frozen, and that worker restored with the other coordinators.
  bool is_in_doubt(double called_at) const;
  // Why it ended before it could serve, if it did.
  std::string failure() const;
  void set_slowness(double slowness) { term_.set_slowness(slowness); }
  void set_backlog(double seconds) { backlog_ = seconds; }
  void end();
  // Ends the term and waits for its threads.
  void stop();

  // As Leader's. A worker's first comes with the tokens that it has noted.
  bool on_summary(const Summary& summary, const RevokedTokens& noted = {});
  void on_crash(const NodeName& worker);

  // Throws Unavailable if the term ends first; the request may then have taken effect.
  Reply submit(const Request& request);

  // Returns `look(leader)`. Another leader may have moved on: `confirm` before showing it.
  template <class Look>
  auto view(const Look& look) const {
    const std::lock_guard lock(mutex_);
    return look(std::as_const(*leader_));
  }
  void confirm() { term_.confirm(); }

  // Returns nothing once the leader has listened to the workers, which as a rule takes a second at
  // most. If it must listen on, gives the reason.
  std::optional<std::string> await_workers() const;
  // Whether it has listened to them, and none has seen later records.
  bool is_vouched_for() const;
  // Whether one has. Nothing while that is open.
  std::optional<bool> is_refuted() const;
  std::optional<std::string> complaint() const { return view(std::mem_fn(&Leader::complaint)); }

  void set_user(const std::string& name, const std::optional<std::string>& token_digest);

  const RecordStore& store() const { return store_; }
  const RowLog& rows() const { return store_.rows(); }
  // Returns once `ready`, which is tried after each commit, or after `patience`.
  void await_commit(Seconds patience, const std::function<bool()>& ready);

  Index commits() const { return commits_; }
  double commit_seconds() const { return commit_seconds_; }

 private:
  // Runs `task`, and ends the term if it throws.
  Seconds guarded(Seconds (Leadership::*task)());
  Seconds decide();
  Seconds commit();
  void await_most_disks();
  void load();

  const Site& site_;
  const Peers& peers_;
  Index epoch_;
  leader::Records records_;
  SendBulletin send_bulletin_;
  Term term_;
  RecordStore store_;
  std::mutex store_mutex_;             // for changes
  std::atomic<bool> started_ = false;  // both threads exist
  std::atomic<bool> loaded_ = false;
  std::atomic<Index> commits_ = 0;
  std::atomic<double> commit_seconds_ = 0;
  std::atomic<double> backlog_ = 0;
  double ticked_ = 0;
  double pulsed_ = 0;

  mutable std::mutex mutex_;
  std::optional<Leader> leader_;
  std::string failure_;
  Index last_request_ = 0;
  std::map<Index, std::promise<Reply>> waiting_;

  std::mutex batch_mutex_;
  std::optional<Batch> batch_;
  std::condition_variable committed_;

  Background decider_;
  Background committer_;
};

}  // namespace millrace::coordinator
