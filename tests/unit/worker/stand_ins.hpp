// What a worker talks to, in a form that a test can steer.
#pragma once

#include <atomic>
#include <mutex>

#include "base/inbox.hpp"
#include "base/json.hpp"
#include "cluster/protocol/feed.hpp"
#include "cluster/protocol/flat.hpp"
#include "cluster/protocol/hello.hpp"
#include "messages/link.hpp"

namespace millrace {

inline const ClusterKey kKey{"a key for tests"};

// Calls `work` until `condition` holds.
inline bool eventually(const std::function<void()>& work, const std::function<bool()>& condition) {
  const double deadline = monotonic_seconds() + 60;
  while (!condition()) {
    if (monotonic_seconds() > deadline) return false;
    work();
  }
  return true;
}

// Answers each heartbeat with the reply that it was last given, or stays silent.
class StandInCoordinator {
 public:
  StandInCoordinator() {
    Descriptor listener = listen_on(address);
    address.port = port_of(listener);
    network_.accept(std::move(listener), [this](const std::shared_ptr<Link>& link) {
      ++opened_links;
      link->start({.on_frame =
                       [this, link, feed = Feed(), is_first = true](const Bytes& frame) mutable {
                         if (std::exchange(is_first, false))
                           return link->send(is_outdated ? encode(Json{{"protocol", 1}})
                                                         : answer_hello(frame).frame);
                         if (is_outdated) return;
                         hear(*link, feed, unflatten<Summary>(frame));
                       },
                   .on_close = [this](const std::string& /*why*/) { ++closed_links; }});
    });
  }

  void answer(std::optional<CoordinatorReply> reply) {
    const std::lock_guard lock(mutex_);
    reply_ = std::move(reply);
  }
  void lead(Index term) {
    answer(CoordinatorReply{.bulletin = Bulletin{.common = {.term = term}}});
  }

  Address address{"127.0.0.1", 0};
  std::atomic<bool> is_outdated = false;
  std::atomic<int> opened_links = 0;
  std::atomic<int> closed_links = 0;
  std::atomic<int> heartbeats = 0;
  std::atomic<int> inventories = 0;

 private:
  void hear(Link& link, Feed& feed, const Summary& summary) {
    const std::lock_guard lock(mutex_);
    if (unflatten<Heartbeat>(summary.own_report()->body).inventory) ++inventories;
    feed.hear(0, summary);
    feed.acknowledge(summary.number);
    if (std::optional<CoordinatorReply> reply = reply_) {
      if (reply->bulletin) reply->bulletin = feed.next(0, reply_->bulletin->common, {});
      link.send(flatten(*reply));
    }
    ++heartbeats;
  }

  std::mutex mutex_;
  std::optional<CoordinatorReply> reply_ = CoordinatorReply{};
  Network network_{kKey};
};

}  // namespace millrace
