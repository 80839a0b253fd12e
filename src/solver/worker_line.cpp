#include "solver/worker_line.hpp"

#include "base/json.hpp"

namespace millrace::inline solver {
namespace {

// Quick steps share an update, so that reporting costs them little.
constexpr double kRowsEverySeconds = 0.05;
constexpr double kStatusEverySeconds = 0.5;

}  // namespace

WorkerLine::WorkerLine(Descriptor socket) : link_(network_.adopt(std::move(socket))) {
  link_->start({.on_frame = [this](const Bytes& frame) { on_frame(frame); },
                .on_close = [this](const std::string& /*why*/) { hung_up_.request_stop(); }});
}

void WorkerLine::on_frame(const Bytes& frame) {
  const std::lock_guard lock(mutex_);
  if (launch_) {
    directive_ = decode<Directive>(frame);
  } else {
    launch_ = decode<SolverLaunch>(frame);
  }
  changed_.notify_all();
}

SolverLaunch WorkerLine::await_launch() {
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, hung_up(), [&] { return launch_.has_value(); })) require_worker();
  return std::move(*launch_);
}

Directive WorkerLine::directive() const {
  const std::lock_guard lock(mutex_);
  return directive_;
}

void WorkerLine::await_directive(const std::function<bool(const Directive&)>& satisfies) {
  if (satisfies(directive())) return;
  send();
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, hung_up(), [&] { return satisfies(directive_); })) require_worker();
}

void WorkerLine::sleep_for(Seconds delay) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, hung_up(), delay, [] { return false; });
  require_worker();
}

bool WorkerLine::due() const {
  return monotonic_seconds() - sent_at_ >=
         (pending_.rows.empty() ? kStatusEverySeconds : kRowsEverySeconds);
}

void WorkerLine::send() {
  link_->send(encode(pending_));
  sent_at_ = monotonic_seconds();
  pending_.rows.clear();
  pending_.shards.clear();
  pending_.notice.reset();
}

void WorkerLine::await_hang_up() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, hung_up(), [] { return false; });
}

void WorkerLine::require_worker() const {
  if (hung_up_.stop_requested()) throw LinkError("the worker has gone");
}

}  // namespace millrace::inline solver
