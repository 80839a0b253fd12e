// The solver process of one attempt, as its worker sees it.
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
  // `on_update` runs from `inbox`, and not after this object has gone.
  // `mesh` is the descriptors from 4 on, as SolverLaunch describes them.
  SolverChild(const SolverLaunch& launch, std::vector<int> mesh, Network& network, Inbox& inbox,
              std::function<void(const SolverUpdate&)> on_update);
  SolverChild(const SolverChild&) = delete;
  SolverChild& operator=(const SolverChild&) = delete;
  ~SolverChild();

  void direct(const Directive& directive);

 private:
  void on_closed();

  std::shared_ptr<std::function<void(const SolverUpdate&)>> on_update_;
  std::optional<Child> process_;
  std::shared_ptr<Link> link_;
  Bytes last_directive_;
};

}  // namespace millrace::inline worker
