#include "cluster/worker/leader_line.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "cluster/protocol/flat.hpp"
#include "cluster/protocol/hello.hpp"

namespace millrace::inline worker {
namespace {

constexpr double kReconnectAfterSeconds = 12;  // TCP's own retries have become slow by then
constexpr Seconds kConnectTimeout{8};
// Thousands of calls may be ahead of its own. If all gave up and called again, a coordinator would
// only ever reach calls that had been given up.
constexpr double kQueueSeconds = 60;
constexpr double kLongestStandbyDelaySeconds = 30;
constexpr double kInventorySeconds = 30;
// For a leader to read every worker's inventory at its ease. The period follows their number.
constexpr double kPeriodsForEachDataset = 0.04;
constexpr double kLeastGapSeconds = 0.002;
constexpr double kSearchGapSeconds = 0.05;  // grows with each try, up to half a heartbeat

}  // namespace

LeaderLine::LeaderLine(const WorkerInfo& info, const ClusterSettings& cluster, const Parts& parts,
                       OrdersHandler on_orders)
    : network_(parts.network),
      inbox_(parts.inbox),
      witness_(parts.witness),
      on_orders_(std::move(on_orders)),
      node_(info, parts.shelf),
      links_(node_, network_, inbox_, std::bind_front(&LeaderLine::on_bulletin, this)) {
  for (const auto& coordinator : cluster.coordinators) coordinators_.push_back({coordinator.nodes});
}

double LeaderLine::seconds_without_quorum() const {
  std::vector<double> answers;
  for (const Coordinator& coordinator : coordinators_) answers.push_back(coordinator.answered_at);
  std::ranges::sort(answers, std::greater());
  return monotonic_seconds() - std::max(ordered_at_, answers[answers.size() / 2]);
}

void LeaderLine::tend() {
  const double now = monotonic_seconds();
  node_.tend(now);
  if (node_.take_lost_inventory())
    for (Coordinator& coordinator : coordinators_) coordinator.inventory.reset();
  if (node_.take_doubt()) lose_leader();
  // The leader does not answer a heartbeat that a relayed one has overtaken.
  if (leader_ != nullptr && node_.parent()) leader_->unanswered_since.reset();
  if (leader_ != nullptr && now >= node_.reports_due()) {
    const Summary summary = node_.pass_up(now);
    node_.parent() ? links_.send(summary) : leader_->link->send(flatten(summary));
  }
  links_.tend(now);
}

double LeaderLine::rest() const {
  return std::min(node_.reports_due() - monotonic_seconds(), kRelayPatienceSeconds / 4);
}

double LeaderLine::delay(bool has_news) const {
  if (!node_.may_beat()) return period();
  double gap = period();
  if (leader_ == nullptr) {
    // A search costs every coordinator as much as a heartbeat costs the leader.
    const double restraint = searches_ > 0 ? period() - kHeartbeatSeconds : 0;
    gap = restraint + std::min(kSearchGapSeconds * searches_, kHeartbeatSeconds / 2);
  } else if (node_.needs_heartbeat() || (has_news && !leader_->unanswered_since)) {
    gap = kLeastGapSeconds;
  }
  return std::max(sent_at_ + gap, node_.beats_no_sooner()) - monotonic_seconds();
}

void LeaderLine::lose_leader() {
  if (std::exchange(leader_, nullptr) != nullptr) node_.begin_search();
}

void LeaderLine::send(Heartbeat heartbeat) {
  const double now = monotonic_seconds();
  if (leader_ != nullptr && leader_->silence(now) > kSearchAfterPeriods * period()) lose_leader();
  if (leader_ == nullptr && heartbeat.ranks.empty()) require_same_protocol();
  searches_ = leader_ == nullptr ? searches_ + 1 : 0;
  heartbeat.testimony = witness_.testimony();
  if (leader_ == nullptr) {
    heartbeat.receipts = witness_.receipts();
  } else {
    heartbeat.testimony->ages.clear();
    heartbeat.testimony->revoked.clear();
  }
  for (Coordinator& coordinator : coordinators_)
    if (!coordinator.link && now >= coordinator.standby_at) connect(coordinator);
  if (node_.parent())
    send_by_relay(now, std::move(heartbeat));
  else
    send_directly(now, std::move(heartbeat));
  sent_at_ = now;
}

void LeaderLine::send_by_relay(double now, Heartbeat heartbeat) {
  if (has_inventory(*leader_, heartbeat)) {
    heartbeat.inventory.reset();
  } else {
    leader_->inventory = heartbeat.inventory;
    leader_->inventory_at = now;
  }
  links_.send(node_.beat(now, heartbeat, now < sent_at_ + period()));
}

void LeaderLine::send_directly(double now, Heartbeat heartbeat) {
  for (Coordinator& coordinator : coordinators_) {
    if (leader_ != nullptr && leader_ != &coordinator) continue;
    if (now < coordinator.shunned_until) continue;
    const double delay = std::max(2 * backlog_, coordinator.has_said_hello ? 0 : kQueueSeconds);
    if (coordinator.silence(now) > kReconnectAfterSeconds + delay) disconnect(coordinator);
    if (!coordinator.link) connect(coordinator);
    if (coordinator.unanswered_since &&
        (now < coordinator.repeat_at || !coordinator.has_said_hello) &&
        coordinator.session == node_.session())
      continue;
    coordinator.session = node_.session();
    coordinator.repeat_at = now + std::max(period(), coordinator.silence(now));
    if (!coordinator.unanswered_since) coordinator.unanswered_since = now;
    if (has_inventory(coordinator, heartbeat)) {
      auto inventory = std::exchange(heartbeat.inventory, std::nullopt);
      coordinator.link->send(flatten(node_.beat(now, heartbeat, true)));
      heartbeat.inventory = std::move(inventory);
      continue;
    }
    coordinator.link->send(flatten(node_.beat(now, heartbeat, true)));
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
         std::max(kPeriodsForEachDataset * datasets * period(),
                  leader_ != nullptr ? kInventorySeconds : 0);
}

void LeaderLine::connect(Coordinator& coordinator) {
  coordinator.link = network_.connect(coordinator.address, kConnectTimeout, Seconds(kQueueSeconds));
  coordinator.has_said_hello = false;
  const auto if_current = [&inbox = inbox_, &coordinator,
                           link = std::weak_ptr(coordinator.link)](std::function<void()> work) {
    inbox.post([&coordinator, link, work = std::move(work)] {
      if (coordinator.link && coordinator.link == link.lock()) work();
    });
  };
  auto on_frame = [=, this, &coordinator, is_first = true](const Bytes& frame) mutable {
    if (std::exchange(is_first, false))
      return if_current(
          [this, &coordinator, mismatch = refusal_in(frame)] { on_hello(coordinator, mismatch); });
    if (is_echo(frame)) return if_current([&coordinator] { coordinator.link->send(echo_frame()); });
    if_current([this, &coordinator, reply = unflatten<CoordinatorReply>(frame)]() mutable {
      on_reply(coordinator, std::move(reply));
    });
  };
  const auto on_close = [=, this, &coordinator](const std::string& why) {
    if_current([this, &coordinator, why] {
      if (leader_ == &coordinator) spdlog::warn("lost the leader: {}", why);
      if (coordinator.link->has_met_another_key() &&
          !std::exchange(coordinator.has_refused_key, true))
        spdlog::error(
            "{} refuses this worker's node.key; copy it from a node that works, and start again",
            coordinator.address.text());
      disconnect(coordinator);
    });
  };
  coordinator.link->start({on_frame, on_close});
  coordinator.link->send(workers_hello());
}

void LeaderLine::disconnect(Coordinator& coordinator) {
  coordinator.link->close();
  coordinator.link.reset();
  coordinator.standby_at =
      monotonic_seconds() + kLongestStandbyDelaySeconds * random_bytes(1)[0] / 255;
  coordinator.unanswered_since.reset();
  coordinator.inventory.reset();
  if (leader_ == &coordinator) lose_leader();
}

void LeaderLine::on_hello(Coordinator& coordinator, const std::optional<std::string>& mismatch) {
  const bool is_news = std::exchange(coordinator.mismatch, mismatch) != mismatch;
  if (mismatch) {
    if (is_news) spdlog::warn("passing over {}: {}", coordinator.address.text(), *mismatch);
    coordinator.shunned_until = monotonic_seconds() + kHeartbeatSeconds;
    return disconnect(coordinator);
  }
  coordinator.has_said_hello = true;
  if (coordinator.unanswered_since) coordinator.unanswered_since = monotonic_seconds();
}

void LeaderLine::require_same_protocol() const {
  std::size_t refusals = 0;
  for (const Coordinator& coordinator : coordinators_)
    if (coordinator.mismatch && ++refusals > coordinators_.size() / 2)
      fail<BadInput>("{}", *coordinator.mismatch);
}

void LeaderLine::on_reply(Coordinator& coordinator, CoordinatorReply reply) {
  if (!reply.refusal.empty()) fail<BadInput>("{}", reply.refusal);
  coordinator.unanswered_since.reset();
  coordinator.answered_at = monotonic_seconds();
  backlog_ = reply.backlog;
  node_.expect_delay(backlog_);
  const std::pair obeyed(witness_.testimony().mark.era, term_);
  const Common* const common = reply.bulletin ? &reply.bulletin->common : nullptr;
  // Only a leader keeps an inventory, and only from a worker that is in its era.
  if (common == nullptr || common->mark.era != obeyed.first) coordinator.inventory.reset();
  if (common == nullptr || std::pair(common->mark.era, common->term) < obeyed) {
    if (leader_ == &coordinator) lose_leader();
    return;
  }
  if (leader_ != &coordinator || common->term != term_) {
    lose_leader();
    leader_ = &coordinator;
    term_ = common->term;
    is_fresh_ = true;
    spdlog::info("following {} in term {}", coordinator.address.text(), term_);
  }
  on_bulletin(std::move(*reply.bulletin));
}

void LeaderLine::on_bulletin(Bulletin bulletin) {
  const double now = monotonic_seconds();
  const std::optional<Orders> orders = node_.on_bulletin(now, std::move(bulletin));
  if (!orders) return;
  ordered_at_ = now;
  backlog_ = node_.common().backlog;
  witness_.note(orders->mark, node_.common().ages, node_.common().revoked);
  links_.tend(now);  // those below should not wait while it starts a solver
  on_orders_(*orders, std::exchange(is_fresh_, false));
}

}  // namespace millrace::inline worker
