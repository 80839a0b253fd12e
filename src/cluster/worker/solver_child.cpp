#include "cluster/worker/solver_child.hpp"

#include <sys/socket.h>

#include <csignal>

#include "base/json.hpp"

namespace millrace::inline worker {

SolverChild::SolverChild(SharedPort& port, Network& network, Inbox& inbox) : port_(port) {
  auto [ours, theirs] = socket_pair(SOCK_STREAM);
  auto [near_end, far_end] = make_passage();
  passage_ = std::make_shared<const Descriptor>(std::move(near_end));
  // This path stays the worker's own build even if the file has since been replaced.
  process_.emplace(Launch{.program = "/proc/self/exe",
                          .name = own_program(),
                          .arguments = {"solver"},
                          .descriptors = {theirs.get(), far_end.get()}});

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
  if (!launch.is_rehearsal) port_.direct(rank_.emplace(launch.assignment.rank), passage_);
  layout_ = launch.assignment.layout;
  has_answered_ = false;
  awaits_fetch_ = launch.awaits_fetch;
  last_directive_.clear();
  key_ = launch.key;
  told_stage_ = key_.ring().stage;
  link_->send(encode(launch));
}

void SolverChild::pass_on_key() {
  if (const Index stage = key_.ring().stage; std::exchange(told_stage_, stage) != stage)
    link_->send(encode(Json{{"key", key_}}));
}

void SolverChild::tell_fetched() {
  if (std::exchange(awaits_fetch_, false)) link_->send(encode(Json{{"fetched", true}}));
}

void SolverChild::park() {
  *on_update_ = nullptr;
  direct({.is_over = true});
}

bool SolverChild::suits(const Assignment& next) const {
  return !has_ended_ && next.id.job == id_.job && next.id.attempt > id_.attempt &&
         next.layout == layout_ && next.rank == rank_.value_or(next.rank);
}

bool SolverChild::has_only_rehearsed(const JobId& job, const Layout& layout) const {
  return !rank_ && job == id_.job && layout == layout_;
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
