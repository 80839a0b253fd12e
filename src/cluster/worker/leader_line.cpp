#include "cluster/worker/leader_line.hpp"

#include <spdlog/spdlog.h>

#include "base/json.hpp"

namespace millrace::inline worker {
namespace {

constexpr double kSearchAfterPeriods = 1.5;
constexpr double kReconnectAfterSeconds = 12;  // TCP's own retries have become slow by then
constexpr Seconds kConnectTimeout{8};          // thousands of handshakes may be waiting
constexpr double kLongestStandbyDelaySeconds = 30;
constexpr double kInventorySeconds = 30;
// For a leader to read every worker's inventory at its ease. The period follows their number.
constexpr double kPeriodsForEachDataset = 0.04;
constexpr double kLeastGapSeconds = 0.002;
constexpr double kSearchGapSeconds = 0.05;  // grows with each try, up to half a heartbeat

}  // namespace

LeaderLine::LeaderLine(const ClusterSettings& cluster, Network& network, Inbox& inbox,
                       Witness& witness, OrdersHandler on_orders)
    : network_(network), inbox_(inbox), witness_(witness), on_orders_(std::move(on_orders)) {
  for (const auto& coordinator : cluster.coordinators) coordinators_.push_back({coordinator.nodes});
}

double LeaderLine::seconds_without_quorum() const {
  std::vector<double> answers;
  for (const Coordinator& coordinator : coordinators_) answers.push_back(coordinator.answered_at);
  std::ranges::sort(answers, std::greater());
  return monotonic_seconds() - std::max(ordered_at_, answers[answers.size() / 2]);
}

double LeaderLine::delay(bool has_news) const {
  double gap = period_;
  if (leader_ == nullptr) {
    // A search costs every coordinator as much as a heartbeat costs the leader.
    const double restraint = searches_ > 0 ? period_ - kHeartbeatSeconds : 0;
    gap = restraint + std::min(kSearchGapSeconds * searches_, kHeartbeatSeconds / 2);
  } else if (has_news && !leader_->unanswered_since) {
    gap = kLeastGapSeconds;
  }
  return sent_at_ + gap - monotonic_seconds();
}

void LeaderLine::send(Heartbeat heartbeat) {
  const double now = monotonic_seconds();
  const auto silence = [&](const Coordinator& other) {
    return now - other.unanswered_since.value_or(now);
  };
  if (leader_ != nullptr && silence(*leader_) > kSearchAfterPeriods * period_) leader_ = nullptr;
  searches_ = leader_ == nullptr ? searches_ + 1 : 0;
  sent_at_ = now;

  heartbeat.testimony = witness_.testimony();
  if (leader_ != nullptr) heartbeat.testimony->ages.clear();
  std::optional<Bytes> whole;
  for (Coordinator& coordinator : coordinators_) {
    if (leader_ != nullptr && leader_ != &coordinator) {
      if (!coordinator.link && now >= coordinator.standby_at) connect(coordinator);
      continue;
    }
    if (silence(coordinator) > kReconnectAfterSeconds + 2 * backlog_) disconnect(coordinator);
    if (!coordinator.link) connect(coordinator);
    if (coordinator.unanswered_since && now < coordinator.repeat_at) continue;
    coordinator.repeat_at = now + std::max(period_, silence(coordinator));
    if (!coordinator.unanswered_since) coordinator.unanswered_since = now;
    if (has_inventory(coordinator, heartbeat)) {
      auto inventory = std::exchange(heartbeat.inventory, std::nullopt);
      coordinator.link->send(encode(heartbeat));
      heartbeat.inventory = std::move(inventory);
      continue;
    }
    if (!whole) whole = encode(heartbeat);
    coordinator.link->send(*whole);
    coordinator.inventory = heartbeat.inventory;
    coordinator.inventory_at = now;
  }
}

// A leader that does not answer may have ignored it. But it may also be behind, and would then fall
// further behind for every repeat.
bool LeaderLine::has_inventory(const Coordinator& coordinator, const Heartbeat& heartbeat) const {
  if (!heartbeat.inventory || coordinator.inventory != heartbeat.inventory) return false;
  const auto datasets = static_cast<double>(heartbeat.inventory->size());
  const double stretch = std::max(backlog_ / kHeartbeatSeconds, 1.0);
  return (monotonic_seconds() - coordinator.inventory_at) / stretch <
         std::max(kPeriodsForEachDataset * datasets * period_,
                  leader_ != nullptr ? kInventorySeconds : 0);
}

void LeaderLine::connect(Coordinator& coordinator) {
  coordinator.link = network_.connect(coordinator.address, kConnectTimeout);
  const auto if_current = [this, &coordinator,
                           link = std::weak_ptr(coordinator.link)](std::function<void()> work) {
    inbox_.post([&coordinator, link, work = std::move(work)] {
      if (coordinator.link && coordinator.link == link.lock()) work();
    });
  };
  coordinator.link->start({.on_frame =
                               [=, this, &coordinator](const Bytes& frame) {
                                 if_current(
                                     [this, &coordinator, reply = decode<CoordinatorReply>(frame)] {
                                       on_reply(coordinator, reply);
                                     });
                               },
                           .on_close =
                               [=, this, &coordinator](const std::string& why) {
                                 if_current([this, &coordinator, why] {
                                   if (leader_ == &coordinator)
                                     spdlog::warn("lost the leader: {}", why);
                                   disconnect(coordinator);
                                 });
                               }});
}

void LeaderLine::disconnect(Coordinator& coordinator) {
  coordinator.link->close();
  coordinator.link.reset();
  coordinator.standby_at =
      monotonic_seconds() + kLongestStandbyDelaySeconds * random_bytes(1)[0] / 255;
  coordinator.unanswered_since.reset();
  coordinator.inventory.reset();
  if (leader_ == &coordinator) leader_ = nullptr;
}

void LeaderLine::on_reply(Coordinator& coordinator, const CoordinatorReply& reply) {
  if (!reply.refusal.empty()) fail<BadInput>("{}", reply.refusal);
  coordinator.unanswered_since.reset();
  coordinator.answered_at = monotonic_seconds();
  backlog_ = reply.backlog;
  const std::pair obeyed(witness_.testimony().mark.era, term_);
  // Only a leader keeps an inventory, and only from a worker that is in its era.
  if (!reply.orders || reply.orders->mark.era != obeyed.first) coordinator.inventory.reset();
  if (!reply.orders || std::pair(reply.orders->mark.era, reply.orders->term) < obeyed) {
    if (leader_ == &coordinator) leader_ = nullptr;
    return;
  }
  const bool fresh = leader_ != &coordinator || reply.orders->term != term_;
  leader_ = &coordinator;
  term_ = reply.orders->term;
  period_ = reply.orders->heartbeat_seconds;
  ordered_at_ = coordinator.answered_at;
  witness_.note(reply.orders->mark, reply.ages);
  if (fresh) spdlog::info("following {} in term {}", coordinator.address.text(), term_);
  on_orders_(*reply.orders, fresh);
}

}  // namespace millrace::inline worker
