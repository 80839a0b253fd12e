#include "cluster/worker/solver_child.hpp"

#include <sys/socket.h>

#include <csignal>

#include "base/json.hpp"

namespace millrace::inline worker {

SolverChild::SolverChild(std::vector<int> mesh, Network& network, Inbox& inbox) {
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
                    [this, &inbox, alive](const Bytes& frame) {
                      inbox.post([this, alive, update = decode<SolverUpdate>(frame)] {
                        if (!alive.expired()) on_frame(update);
                      });
                    },
                .on_close =
                    [this, &inbox, alive](const std::string& /*why*/) {
                      inbox.post([this, alive] {
                        if (!alive.expired()) on_closed();
                      });
                    }});
}

SolverChild::~SolverChild() { link_->close(); }

void SolverChild::launch(const SolverLaunch& launch, OnUpdate on_update) {
  *on_update_ = std::move(on_update);
  id_ = launch.assignment.id;
  rank_ = launch.assignment.rank;
  layout_ = launch.assignment.layout;
  is_alone_ = !launch.is_guest && launch.guests.empty();
  has_answered_ = false;
  last_directive_.clear();
  link_->send(encode(launch));
}

void SolverChild::park() {
  *on_update_ = nullptr;
  direct({.is_over = true});
}

bool SolverChild::suits(const SolverLaunch& next) const {
  const Assignment& wanted = next.assignment;
  return !has_ended_ && is_alone_ && next.guests.empty() && wanted.id.job == id_.job &&
         wanted.id.attempt > id_.attempt && wanted.rank == rank_ && wanted.layout == layout_;
}

void SolverChild::direct(const Directive& directive) {
  Bytes frame = encode(directive);
  if (frame == last_directive_) return;
  last_directive_ = frame;
  link_->send(std::move(frame));
}

void SolverChild::on_frame(const SolverUpdate& update) {
  if (update.attempt != id_.attempt || !*on_update_) return;
  has_answered_ = true;
  (*on_update_)(update);
}

void SolverChild::on_closed() {
  has_ended_ = true;
  const int status = process_->end();
  SolverUpdate update;
  update.status.phase = SolverPhase::crashed;
  update.status.reason = status == 128 + SIGKILL ? "the solver was killed, or ran out of memory"
                         : status > 128 ? fmt::format("the solver died of signal {}", status - 128)
                                        : fmt::format("the solver ended with status {}", status);
  if (*on_update_) (*on_update_)(update);
}

}  // namespace millrace::inline worker
