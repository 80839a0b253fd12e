// A solver process, as its worker sees it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/inbox.hpp"
#include "base/process.hpp"
#include "cluster/protocol/attempt.hpp"
#include "messages/link.hpp"

namespace millrace::inline worker {

// Destroying it kills the process. If the process ends by itself, `on_update` hears of a crash.
class SolverChild {
 public:
  using OnUpdate = std::function<void(const SolverUpdate&)>;

  // `mesh` is the descriptors from 4 on, as SolverLaunch describes them.
  SolverChild(std::vector<int> mesh, Network& network, Inbox& inbox);
  SolverChild(const SolverChild&) = delete;
  SolverChild& operator=(const SolverChild&) = delete;
  ~SolverChild();

  // `on_update` runs from the inbox, and not after `park`, or after this object has gone.
  void launch(const SolverLaunch& launch, OnUpdate on_update);
  void direct(const Directive& directive);
  // Ends the attempt, but keeps the process with its connections and tables.
  void park();
  // Whether a parked process could take `next`, and gain by it.
  bool suits(const SolverLaunch& next) const;
  // Whether it has answered its last launch.
  bool has_answered() const { return has_answered_; }

 private:
  void on_frame(const SolverUpdate& update);
  void on_closed();

  std::shared_ptr<OnUpdate> on_update_ = std::make_shared<OnUpdate>();
  std::optional<Child> process_;
  std::shared_ptr<Link> link_;
  AttemptId id_;
  Rank rank_;
  Layout layout_;
  bool is_alone_ = false;  // on its machine
  bool has_answered_ = false;
  bool has_ended_ = false;
  Bytes last_directive_;
};

}  // namespace millrace::inline worker
