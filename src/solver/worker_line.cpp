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
                .on_close =
                    [this](const std::string& /*why*/) {
                      const std::lock_guard lock(mutex_);
                      has_hung_up_ = true;
                      ended_.request_stop();
                      changed_.notify_all();
                    }});
}

void WorkerLine::on_frame(const Bytes& frame) {
  const Json order = parse_cbor(frame);
  const std::lock_guard lock(mutex_);
  if (order.contains("fetched")) {
    awaits_fetch_ = false;
    return changed_.notify_all();
  }
  const bool is_launch = order.contains("assignment");
  if (order.contains("key")) {
    key_.advance_to(order["key"].get<ClusterKey>().ring());
    if (!is_launch) return;
    launch_ = order.get<SolverLaunch>();
    launch_->key = key_;
    awaits_fetch_ = launch_->awaits_fetch;
  }
  directive_ = is_launch ? Directive{} : order.get<Directive>();
  if (is_launch || directive_.is_over) ended_.request_stop();
  changed_.notify_all();
}

std::optional<SolverLaunch> WorkerLine::await_launch() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return has_hung_up_ || (launch_ && !directive_.is_over); });
  if (has_hung_up_) return std::nullopt;
  ended_ = {};
  std::optional<SolverLaunch> launch = std::exchange(launch_, std::nullopt);
  lock.unlock();
  pending_ = {.attempt = launch->assignment.id.attempt};
  rows_ = {};
  send();
  return launch;
}

Directive WorkerLine::directive() const {
  const std::lock_guard lock(mutex_);
  return directive_;
}

void WorkerLine::await_directive(const std::function<bool(const Directive&)>& satisfies) {
  if (satisfies(directive())) return;
  send();
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, ended(), [&] { return satisfies(directive_); })) require_worker();
}

void WorkerLine::await_fetch() {
  await_directive([this](const Directive& /*directive*/) { return !awaits_fetch_; });
}

void WorkerLine::sleep_for(Seconds delay) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, ended(), delay, [] { return false; });
  require_worker();
}

bool WorkerLine::due() const {
  return monotonic_seconds() - sent_at_ >=
         (rows_.any_released() ? kRowsEverySeconds : kStatusEverySeconds);
}

void WorkerLine::send() {
  pending_.rows = rows_.take_released();
  link_->send(encode(pending_));
  sent_at_ = monotonic_seconds();
  pending_.shards.clear();
  pending_.notice.reset();
}

void WorkerLine::tell_quiet_peers(Attempt attempt, const QuietPeers& peers) {
  link_->send(encode(SolverUpdate{.attempt = attempt, .quiet_peers = peers}));
}

void WorkerLine::await_end() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, ended(), [] { return false; });
}

void WorkerLine::require_worker() const {
  if (ended_.stop_requested()) throw LinkError("its worker has ended it");
}

}  // namespace millrace::inline solver
