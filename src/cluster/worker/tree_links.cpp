#include "cluster/worker/tree_links.hpp"

#include <spdlog/spdlog.h>

#include "cluster/protocol/flat.hpp"

namespace millrace::inline worker {

void TreeLinks::accept(const std::shared_ptr<Link>& link) {
  // The inbox outlives the network, and so may own no link.
  const std::weak_ptr<Link> known = link;
  const auto on_frame = [this, link, known](const Bytes& frame) {
    inbox_.post([this, known, summary = unflatten<Summary>(frame)]() mutable {
      const std::shared_ptr<Link> open = known.lock();
      if (!open) return;
      if (down_.insert_or_assign(summary.sender, open).second)
        spdlog::info("relaying for {}", summary.sender);
      node_.relay().on_summary(monotonic_seconds(), std::move(summary));
    });
  };
  const auto on_close = [this, known](const std::string& /*why*/) {
    inbox_.post([this, known] {
      std::erase_if(down_, [&, closed = known.lock()](const auto& entry) {
        if (entry.second != closed) return false;
        spdlog::info("no longer relaying for {}", entry.first);
        node_.relay().forget(entry.first);
        return true;
      });
    });
  };
  link->start({on_frame, on_close});
}

void TreeLinks::close_if_former() {
  if (up_ && node_.parent() != up_to_) std::exchange(up_, nullptr)->close();
}

void TreeLinks::send(const Summary& summary) {
  close_if_former();
  if (!up_) {
    up_to_ = node_.parent().value();
    up_ = network_.connect(up_to_, Seconds(2 * kRelayPatienceSeconds));
    const auto is_current = [this, known = std::weak_ptr(up_)] {
      return up_ && up_ == known.lock();
    };
    const auto on_frame = [this, is_current](const Bytes& frame) {
      inbox_.post([this, is_current, bulletin = unflatten<Bulletin>(frame)]() mutable {
        if (is_current()) on_bulletin_(std::move(bulletin));
      });
    };
    const auto on_close = [this, is_current](const std::string& /*why*/) {
      inbox_.post([this, is_current] {
        if (!is_current()) return;
        up_.reset();
        if (node_.parent() == up_to_) node_.leave_relay(monotonic_seconds());
      });
    };
    up_->start({on_frame, on_close});
  }
  up_->send(flatten(summary));
}

void TreeLinks::tend(double now) {
  close_if_former();
  for (const auto& [child, bulletin] : node_.relay().take_bulletins(now)) {
    const auto found = down_.find(child);
    if (found == down_.end()) continue;
    Link& link = *found->second;
    link.backlog() > kLargestFrame ? link.close() : link.send(flatten(bulletin));
  }
}

}  // namespace millrace::inline worker
