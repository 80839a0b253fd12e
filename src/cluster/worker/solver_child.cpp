#include "cluster/worker/solver_child.hpp"

#include <sys/socket.h>

#include <csignal>

#include "base/json.hpp"

namespace millrace::inline worker {

SolverChild::SolverChild(const SolverLaunch& launch, std::vector<int> mesh, Network& network,
                         Inbox& inbox, std::function<void(const SolverUpdate&)> on_update)
    : on_update_(std::make_shared<decltype(on_update)>(std::move(on_update))) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    fail_errno("cannot make a socket pair");
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  mesh.insert(mesh.begin(), theirs.get());
  // This path stays the worker's own build even if the file has since been replaced.
  process_.emplace(Launch{.program = "/proc/self/exe",
                          .name = own_program(),
                          .arguments = {"solver"},
                          .descriptors = std::move(mesh)});

  const std::weak_ptr alive = on_update_;
  link_ = network.adopt(std::move(ours));
  link_->start({.on_frame =
                    [&inbox, alive](const Bytes& frame) {
                      inbox.post([alive, update = decode<SolverUpdate>(frame)] {
                        if (const auto handler = alive.lock()) (*handler)(update);
                      });
                    },
                .on_close =
                    [this, &inbox, alive](const std::string& /*why*/) {
                      inbox.post([this, alive] {
                        if (!alive.expired()) on_closed();
                      });
                    }});
  link_->send(encode(launch));
}

SolverChild::~SolverChild() { link_->close(); }

void SolverChild::direct(const Directive& directive) {
  Bytes frame = encode(directive);
  if (frame == last_directive_) return;
  last_directive_ = frame;
  link_->send(std::move(frame));
}

void SolverChild::on_closed() {
  const int status = process_->end();
  SolverUpdate update;
  update.status.phase = SolverPhase::crashed;
  update.status.reason = status == 128 + SIGKILL ? "the solver was killed, or ran out of memory"
                         : status > 128 ? fmt::format("the solver died of signal {}", status - 128)
                                        : fmt::format("the solver ended with status {}", status);
  (*on_update_)(update);
}

}  // namespace millrace::inline worker
