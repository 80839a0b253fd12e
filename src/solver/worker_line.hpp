// The solver's end of the link to its worker.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "cluster/protocol/attempt.hpp"
#include "messages/link.hpp"
#include "solver/waiting_rows.hpp"

namespace millrace::inline solver {

// For the stepping thread. Its waits throw LinkError if the worker ends the attempt.
class WorkerLine {
 public:
  explicit WorkerLine(Descriptor socket);

  // The next attempt; nothing once the worker has hung up.
  std::optional<SolverLaunch> await_launch();
  Directive directive() const;
  // Sends what is pending before it waits, since the leader may need that to go on.
  void await_directive(const std::function<bool(const Directive&)>& satisfies);
  void await_fetch();  // if the launch says that one is under way
  void sleep_for(Seconds delay);

  // The next update. Its status lasts; the rest is cleared once sent.
  SolverUpdate& pending() { return pending_; }
  // Those that have been released go with it.
  WaitingRows& rows() { return rows_; }
  // True if it is time for another routine update.
  bool due() const;
  void send();  // throws WrongBits, once, if a row has changed

  // For any thread.
  void tell_quiet_peers(Attempt attempt, const QuietPeers& peers);

  std::stop_token ended() const { return ended_.get_token(); }
  void await_end();

 private:
  void on_frame(const Bytes& frame);
  void require_worker() const;

  SolverUpdate pending_;
  WaitingRows rows_;
  double sent_at_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<SolverLaunch> launch_;
  Directive directive_;
  std::atomic<bool> awaits_fetch_ = false;
  bool has_hung_up_ = false;
  std::stop_source ended_;  // the present attempt; only the stepping thread replaces it

  ClusterKey key_;  // every launch's
  Network network_{key_};
  std::shared_ptr<Link> link_;
};

}  // namespace millrace::inline solver
