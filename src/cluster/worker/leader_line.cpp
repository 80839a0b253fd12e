#include "cluster/worker/leader_line.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "cluster/protocol/flat.hpp"

namespace millrace::inline worker {
namespace {

constexpr double kReconnectAfterSeconds = 12;  // TCP's own retries have become slow by then
constexpr Seconds kConnectTimeout{8};
// Thousands of calls may be ahead of its own. If all gave up and called again, a coordinator would
// only ever reach calls that had been given up.
constexpr double kQueueSeconds = 60;
// Thousands must not call a coordinator at once, nor while it is busy with a start. These are for
// each second by which the period is long.
constexpr double kStandbyDelaySeconds = 15;
constexpr double kStandbySpreadSeconds = 50;
constexpr double kLeastReturnSpreadSeconds = 30;  // of the calls to one that has closed its links
// Unanswered for this long, a worker at the top of the tree asks the others whether they lead.
constexpr double kSuspicionSeconds = 1;
constexpr double kAskingGapSeconds = 0.25;
constexpr double kPeriodsToTrustARelay = 10;  // which says that no coordinator answers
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
      node_(info, parts.shelf, parts.place),
      links_(node_, network_, inbox_, std::bind_front(&LeaderLine::on_bulletin, this)),
      caller_{info.name, info.boot_id, info.storage} {
  for (const auto& coordinator : cluster.coordinators)
    coordinators_.push_back(
        {.address = coordinator.nodes, .standby_at = monotonic_seconds() + standby_delay(0)});
}

double LeaderLine::standby_delay(double least_spread) const {
  const double excess = node_.place() ? period() - kHeartbeatSeconds : 0;
  const double share = std::ldexp(static_cast<double>(checksum(random_bytes(8))), -64);
  return kStandbyDelaySeconds * excess + share * (least_spread + kStandbySpreadSeconds * excess);
}

double LeaderLine::seconds_without_quorum() const {
  const double now = monotonic_seconds();
  std::vector<double> answers;
  for (const Coordinator& coordinator : coordinators_)
    answers.push_back(std::max(coordinator.answered_at, std::min(coordinator.rests_until, now)));
  std::ranges::sort(answers, std::greater());
  return now - std::max(ordered_at_, answers[answers.size() / 2]);
}

void LeaderLine::tend() {
  const double now = monotonic_seconds();
  node_.set_leaderless(is_searching() &&
                       std::ranges::none_of(coordinators_, &Coordinator::knows_a_leader));
  node_.tend(now);
  if (node_.take_lost_inventory()) forget_inventories();
  if (node_.take_doubt()) lose_leader();
  // The leader does not answer a heartbeat that a relayed one has overtaken.
  if (leader_ != nullptr && node_.parent()) leader_->unanswered_since.reset();
  for (Coordinator& coordinator : coordinators_)
    if (!is_searching() && !coordinator.link && now >= coordinator.standby_at) connect(coordinator);
  ask_who_leads(now);
  if (!is_searching() && now >= node_.reports_due()) {
    const Summary summary = node_.pass_up(now);
    node_.parent() ? links_.send(summary) : leader_->link->send(flatten(summary));
  }
  links_.tend(now);
}

// Unlike a search, this ends no session, so it costs nothing if the leader was only slow.
void LeaderLine::ask_who_leads(double now) {
  const bool is_at_the_top = !node_.parent() && !node_.place();
  const double patience = is_at_the_top ? kSuspicionSeconds : kPeriodsToTrustARelay * period();
  if (is_searching() || node_.seconds_unanswered(now) < patience ||
      now < asked_at_ + (is_at_the_top ? kAskingGapSeconds : patience))
    return;
  asked_at_ = now;
  for (Coordinator& other : coordinators_) {
    if (&other == leader_ && !node_.parent()) continue;
    if (!other.link && is_at_the_top && now >= other.shunned_until) connect(other);
    if (other.link && other.has_said_hello) other.link->send(who_leads_frame());
  }
}

void LeaderLine::forget_inventories() {
  for (Coordinator& coordinator : coordinators_) coordinator.inventory = {};
  relayed_inventory_ = {};
}

double LeaderLine::rest() const {
  return std::min(node_.reports_due() - monotonic_seconds(), kRelayPatienceSeconds / 4);
}

double LeaderLine::delay(bool has_news) const {
  if (!node_.may_beat()) return period();
  double gap = period();
  if (is_searching()) {
    // A search costs every coordinator as much as a heartbeat costs the leader. But the few at the
    // top of the tree search for all.
    const double restraint = searches_ > 0 && node_.place() ? period() - kHeartbeatSeconds : 0;
    gap = restraint + std::min(kSearchGapSeconds * searches_, kHeartbeatSeconds / 2);
  } else if (node_.needs_heartbeat() ||
             (has_news && (node_.parent() || !leader_->unanswered_since))) {
    gap = kLeastGapSeconds;
  }
  return std::max(sent_at_ + gap, node_.beats_no_sooner()) - monotonic_seconds();
}

void LeaderLine::lose_leader() {
  if (std::exchange(leader_, nullptr) != nullptr && !node_.parent()) node_.begin_search();
}

void LeaderLine::send(Heartbeat heartbeat) {
  const double now = monotonic_seconds();
  if (leader_ != nullptr && leader_->silence(now) > kSearchAfterPeriods * period()) lose_leader();
  if (is_searching() && heartbeat.ranks.empty()) require_same_protocol();
  searches_ = is_searching() ? searches_ + 1 : 0;
  heartbeat.testimony = witness_.testimony();
  if (!has_leader()) {
    heartbeat.receipts = witness_.receipts();
  } else {
    heartbeat.testimony->ages.clear();
    heartbeat.testimony->revoked.clear();
  }
  if (node_.parent())
    send_by_relay(now, std::move(heartbeat));
  else
    send_directly(now, std::move(heartbeat));
  sent_at_ = now;
}

void LeaderLine::send_by_relay(double now, Heartbeat heartbeat) {
  SentInventory& sent = leader_ != nullptr ? leader_->inventory : relayed_inventory_;
  if (has_inventory(sent, heartbeat)) heartbeat.inventory.reset();
  if (heartbeat.inventory) {
    forget_inventories();
    sent = {heartbeat.inventory, now};
  }
  links_.send(node_.beat(now, heartbeat, now < sent_at_ + period()));
}

void LeaderLine::send_directly(double now, Heartbeat heartbeat) {
  for (Coordinator& coordinator : coordinators_) {
    if (leader_ != nullptr && leader_ != &coordinator) continue;
    if (now < std::max(coordinator.shunned_until, coordinator.rests_until)) continue;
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
    if (has_inventory(coordinator.inventory, heartbeat)) {
      auto inventory = std::exchange(heartbeat.inventory, std::nullopt);
      coordinator.link->send(flatten(node_.beat(now, heartbeat, true)));
      heartbeat.inventory = std::move(inventory);
      continue;
    }
    coordinator.link->send(flatten(node_.beat(now, heartbeat, true)));
    coordinator.inventory = {heartbeat.inventory, now};
    relayed_inventory_ = {};
  }
}

// A leader that does not answer may have ignored it. But it may also be behind, and would then fall
// further behind for every repeat.
bool LeaderLine::has_inventory(const SentInventory& sent, const Heartbeat& heartbeat) const {
  if (!heartbeat.inventory || sent.datasets != heartbeat.inventory) return false;
  const auto datasets = static_cast<double>(heartbeat.inventory->size());
  const double stretch = std::max(backlog_ / kHeartbeatSeconds, 1.0);
  return (monotonic_seconds() - sent.at) / stretch <
         std::max(kPeriodsForEachDataset * datasets * period(),
                  has_leader() ? kInventorySeconds : 0);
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
  coordinator.link->send(workers_hello(caller_));
}

void LeaderLine::disconnect(Coordinator& coordinator) {
  coordinator.link->close();
  coordinator.link.reset();
  coordinator.standby_at = monotonic_seconds() + standby_delay(kLeastReturnSpreadSeconds);
  coordinator.unanswered_since.reset();
  coordinator.rests_until = 0;
  coordinator.knows_a_leader = false;
  coordinator.inventory = {};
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

void LeaderLine::on_claim(Coordinator& coordinator, Index leads_in) {
  coordinator.rests_until = 0;
  // One that has a relay may have searched a moment ago, but has not asked.
  const bool has_waited =
      node_.seconds_unanswered(monotonic_seconds()) >= kPeriodsToTrustARelay * period();
  if (is_searching()) {
    searches_ = 0;
  } else if (node_.parent() ? has_waited : leads_in > node_.common().term) {
    leader_ = nullptr;
    node_.begin_search();
  }
}

void LeaderLine::on_reply(Coordinator& coordinator, CoordinatorReply reply) {
  if (!reply.refusal.empty()) fail<BadInput>("{}", reply.refusal);
  if (reply.leads_in > 0) return on_claim(coordinator, reply.leads_in);
  coordinator.unanswered_since.reset();
  coordinator.answered_at = monotonic_seconds();
  backlog_ = reply.backlog;
  node_.expect_delay(backlog_);
  coordinator.rests_until = coordinator.answered_at + reply.search_gap;
  coordinator.knows_a_leader = reply.knows_a_leader;
  const LeaderId obeyed(witness_.testimony().mark.era, term());
  const Common* const common = reply.bulletin ? &reply.bulletin->common : nullptr;
  // Only a leader keeps an inventory, and only from a worker that is in its era.
  if (common == nullptr || common->mark.era != obeyed.first) coordinator.inventory = {};
  if (common == nullptr || common->leader() < obeyed) {
    if (leader_ == &coordinator) lose_leader();
    return;
  }
  if (leader_ != &coordinator || common->term != leaders_term_) {
    lose_leader();
    leader_ = &coordinator;
    leaders_term_ = common->term;
    for (Coordinator& each : coordinators_) each.knows_a_leader = false;
    is_fresh_ = true;
    spdlog::info("following {} in term {}", coordinator.address.text(), leaders_term_);
  }
  on_bulletin(std::move(*reply.bulletin));
}

void LeaderLine::on_bulletin(Bulletin bulletin) {
  const double now = monotonic_seconds();
  const Index term_before = term();
  const std::optional<Orders> orders = node_.on_bulletin(now, std::move(bulletin));
  if (node_.parent() && node_.common().term != leaders_term_) leader_ = nullptr;
  if (!orders) return;
  ordered_at_ = now;
  backlog_ = node_.common().backlog;
  witness_.note(orders->mark, node_.common().ages, node_.common().revoked);
  links_.tend(now);  // those below should not wait while it starts a solver
  on_orders_(*orders, std::exchange(is_fresh_, false) || term() != term_before);
}

}  // namespace millrace::inline worker
