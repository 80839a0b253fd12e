// A solver process, as its worker sees it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/inbox.hpp"
#include "base/process.hpp"
#include "cluster/protocol/attempt.hpp"
#include "messages/link.hpp"
#include "messages/shared_port.hpp"

namespace millrace::inline worker {

// Destroying it kills the process. If the process ends by itself, `on_update` hears of a crash.
class SolverChild {
 public:
  using OnUpdate = std::function<void(const SolverUpdate&)>;

  SolverChild(SharedPort& port, Network& network, Inbox& inbox);
  SolverChild(const SolverChild&) = delete;
  SolverChild& operator=(const SolverChild&) = delete;
  ~SolverChild();

  // `on_update` runs from the inbox, and not after `park`, or after this object has gone.
  void launch(const SolverLaunch& launch, OnUpdate on_update);
  void direct(const Directive& directive);
  // Tells it if the key of its launch has advanced.
  void pass_on_key();
  // Lets it read its save, if its launch had it wait.
  void tell_fetched();
  // Ends the attempt, but keeps the process with its connections and tables.
  void park();
  // Whether a process that is parked, or has rehearsed, could take `next`, and gain by it.
  bool suits(const Assignment& next) const;
  bool has_only_rehearsed(const JobId& job, const Layout& layout) const;
  // Whether it has answered its last launch.
  bool has_answered() const { return has_answered_; }

 private:
  void on_frame(const SolverUpdate& update);
  void on_closed();

  std::shared_ptr<OnUpdate> on_update_ = std::make_shared<OnUpdate>();
  SharedPort& port_;
  std::shared_ptr<const Descriptor> passage_;
  std::optional<Child> process_;
  std::shared_ptr<Link> link_;
  AttemptId id_;
  std::optional<Rank> rank_;  // once it has had one
  Layout layout_;
  ClusterKey key_;
  Index told_stage_ = 0;  // of the key
  bool has_answered_ = false;
  bool awaits_fetch_ = false;
  bool has_ended_ = false;
  Bytes last_directive_;
};

}  // namespace millrace::inline worker
