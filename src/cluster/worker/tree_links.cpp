#include "cluster/worker/tree_links.hpp"

#include <spdlog/spdlog.h>

#include "cluster/protocol/flat.hpp"

namespace millrace::inline worker {
namespace {

// Nothing waits for it, and a relay that has just started may have many handshakes to make.
constexpr Seconds kConnectTimeout{8};

}  // namespace

void TreeLinks::accept(const std::shared_ptr<Link>& link) {
  // The inbox outlives the network, and so may own no link.
  const std::weak_ptr<Link> known = link;
  const auto on_frame = [this, &inbox = inbox_, link, known](const Bytes& frame) {
    inbox.post([this, known, summary = unflatten<Summary>(frame)]() mutable {
      const std::shared_ptr<Link> open = known.lock();
      if (!open) return;
      if (down_.insert_or_assign(summary.sender, open).second)
        spdlog::info("relaying for {}", summary.sender);
      node_.relay().on_summary(monotonic_seconds(), std::move(summary));
    });
  };
  const auto on_close = [this, &inbox = inbox_, known](const std::string& /*why*/) {
    inbox.post([this, known] {
      std::erase_if(down_, [&, closed = known.lock()](const auto& entry) {
        if (entry.second != closed) return false;
        spdlog::info("no longer relaying for {}", entry.first);
        node_.relay().forget(entry.first);
        return true;
      });
    });
  };
  link->start({on_frame, on_close});
  // The greeting is an empty frame. It shows that the thread which relays is at work.
  inbox_.post([known] {
    if (const std::shared_ptr<Link> open = known.lock()) open->send({});
  });
}

void TreeLinks::call(const Address& relay) {
  const std::shared_ptr<Link>& link = up_[relay] = network_.connect(relay, kConnectTimeout);
  const auto if_current = [this, &inbox = inbox_, relay,
                           known = std::weak_ptr(link)](std::function<void()> work) {
    inbox.post([this, relay, known, work = std::move(work)] {
      if (up_.contains(relay) && up_.at(relay) == known.lock()) work();
    });
  };
  const auto on_frame = [=, this](const Bytes& frame) {
    if (frame.empty()) return if_current([=, this] { node_.on_greeting(relay); });
    if_current([this, bulletin = unflatten<Bulletin>(frame)]() mutable {
      on_bulletin_(std::move(bulletin));
    });
  };
  const auto on_close = [=, this](const std::string& /*why*/) {
    if_current([=, this] {
      up_.erase(relay);
      node_.on_link_closed(monotonic_seconds(), relay);
    });
  };
  link->start({on_frame, on_close});
}

void TreeLinks::send(const Summary& summary) {
  up_.at(node_.parent().value())->send(flatten(summary));
}

void TreeLinks::tend(double now) {
  const std::optional<Address>& next = node_.next_relay();
  std::erase_if(up_, [&](const auto& entry) {
    const bool is_former = entry.first != node_.parent() && entry.first != next;
    if (is_former) entry.second->close();
    return is_former;
  });
  if (next && !up_.contains(*next)) call(*next);
  for (const auto& [child, bulletin] : node_.relay().take_bulletins(now)) {
    const auto found = down_.find(child);
    if (found == down_.end()) continue;
    Link& link = *found->second;
    link.backlog() > kLargestFrame ? link.close() : link.send(flatten(bulletin));
  }
}

}  // namespace millrace::inline worker
