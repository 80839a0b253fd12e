#include "cluster/worker/tree_node.hpp"

#include <algorithm>

#include "cluster/protocol/flat.hpp"

namespace millrace::inline worker {
namespace {

// Doubled each time that the same relay fails again soon.
constexpr double kLeastShunSeconds = 10;
constexpr double kLongestShunSeconds = 40;
constexpr double kGreetingSeconds = 0.5;
constexpr std::size_t kMostUnanswered = 64;

std::pair<Index, Index> leader_of(const Common& common) { return {common.mark.era, common.term}; }

}  // namespace

TreeNode::TreeNode(const WorkerInfo& info, SheetShelf& shelf)
    : name_(info.name), process_(process_of(info)), own_(info.mesh, shelf) {}

void TreeNode::restart(std::optional<Address> parent) {
  // A link to a coordinator loses nothing while it is open, unless a relayed report overtakes it.
  if ((parent_ || parent) && std::ranges::any_of(unanswered_, &Sent::has_inventory))
    has_lost_inventory_ = true;
  if (!std::exchange(unanswered_, {}).empty()) known_state_.reset();
  parent_ = std::move(parent);
  ++session_;
  has_begun_ = false;
  last_in_session_ = 0;
  silent_since_.reset();
  // It has passed nothing on in a session that was never answered.
  if (std::exchange(bulletins_, 0) > 0) relay_.restart();
}

void TreeNode::shun(double now, const Address& relay) {
  const bool fails_again = shunned_ == relay && now < shunned_until_ + kLongestShunSeconds;
  shunned_seconds_ =
      fails_again ? std::min(2 * shunned_seconds_, kLongestShunSeconds) : kLeastShunSeconds;
  shunned_ = relay;
  shunned_until_ = now + shunned_seconds_;
}

void TreeNode::leave_relay(double now) {
  if (!parent_) return;
  shun(now, *parent_);
  restart(std::nullopt);
}

void TreeNode::approach(std::optional<Address> relay) {
  if (relay != next_relay_) is_greeted_ = false;
  next_relay_ = std::move(relay);
}

void TreeNode::on_link_closed(double now, const Address& relay) {
  if (relay == parent_) return leave_relay(now);
  if (relay != next_relay_) return;
  shun(now, relay);
  approach(std::nullopt);
}

void TreeNode::begin_search() {
  approach(std::nullopt);
  restart(std::nullopt);
}

void TreeNode::expect_delay(double backlog) {
  common_.backlog = std::max(common_.backlog, backlog);
  relay_.set_backlog(common_.backlog);
}

void TreeNode::tend(double now) {
  if (parent_) {
    const double longest = kSearchAfterPeriods * common_.heartbeat_seconds +
                           kRelayPatienceSeconds / 2 + 2 * common_.backlog;
    if (!unanswered_.empty() && now - unanswered_.front().at > longest) doubts_leader_ = true;
    // In a large cluster, the leader could not take all who leave relays that are merely busy.
    const double patience = std::max(kRelayPatienceSeconds, common_.heartbeat_seconds / 2);
    if (doubts_leader_ || now - silent_since_.value_or(now) > patience) return leave_relay(now);
  }
  if (bulletins_ == 0) return;
  const std::optional<Address>& named = own_.letter().relay;
  const bool wants_leader = !named || (named == shunned_ && now < shunned_until_);
  if (!next_relay_) greeting_due_ = now + kGreetingSeconds;
  approach(wants_leader || named == parent_ ? std::nullopt : named);
  // It does not wait for the leader's answers: one that all call directly may always owe it one.
  if (!may_beat() || !(wants_leader ? parent_.has_value() : is_greeted_)) return;
  restart(next_relay_);
  approach(std::nullopt);
}

Summary TreeNode::next_summary(double now) {
  silent_since_ = silent_since_.value_or(now);
  Summary summary{name_, process_, session_, ++summaries_};
  if (bulletins_ == 0)
    summary.held = own_.held();
  else
    summary.after = std::exchange(last_in_session_, summary.number);
  return summary;
}

Summary TreeNode::beat(double now, const Heartbeat& heartbeat, bool is_news) {
  Summary summary = next_summary(now);
  const std::optional<Digest> state = parent_ ? steady_state_of(heartbeat) : std::nullopt;
  const bool is_lease = state && state == known_state_ && !heartbeat.inventory;
  summary.reports.push_back({.worker = name_,
                             .process = process_,
                             .number = summary.number,
                             .job = own_.letter().job,
                             .letter = own_.letter_digest(),
                             .post = own_.post_digest(),
                             .is_urgent = is_news || !has_begun_,
                             .is_lease = is_lease,
                             .body = is_lease ? flatten(lease_of(heartbeat)) : flatten(heartbeat)});
  has_begun_ = true;
  if (unanswered_.size() == kMostUnanswered) unanswered_.pop_front();
  unanswered_.push_back({summary.number, now, state, heartbeat.inventory.has_value()});
  if (bulletins_ > 0) relay_.pass_up(now, summary);
  return summary;
}

double TreeNode::reports_due() const {
  return bulletins_ > 0 ? relay_.reports_due() : std::numeric_limits<double>::infinity();
}

Summary TreeNode::pass_up(double now) {
  Summary summary = next_summary(now);
  relay_.pass_up(now, summary);
  return summary;
}

bool TreeNode::is_own(const Envelope& envelope) const {
  return envelope.process == process_ && envelope.worker == name_;
}

// A worker follows a leader only once it has spoken to it directly.
bool TreeNode::must_call_leader(const Bulletin& bulletin) const {
  return leader_of(bulletin.common) != leader_of(common_) ||
         std::ranges::any_of(bulletin.envelopes, [&](const Envelope& envelope) {
           return envelope.is_summons && is_own(envelope);
         });
}

std::optional<Orders> TreeNode::on_bulletin(double now, Bulletin bulletin) {
  if (bulletin.kind == BulletinKind::summons) leave_relay(now);
  if (bulletin.session != session_) return std::nullopt;
  if (bulletin.kind == BulletinKind::wait) {
    if (silent_since_) silent_since_ = now;
    expect_delay(bulletin.common.backlog);
  } else if (bulletin.kind == BulletinKind::orders && parent_ && must_call_leader(bulletin)) {
    doubts_leader_ = leader_of(bulletin.common) > leader_of(common_);
    leave_relay(now);
  } else if (bulletin.number == bulletins_ + 1 && own_.take_sheets(bulletin.sheets)) {
    return take_orders(now, std::move(bulletin));
  } else {
    restart(parent_);
  }
  return std::nullopt;
}

std::optional<Orders> TreeNode::take_orders(double now, Bulletin bulletin) {
  ++bulletins_;
  silent_since_ = bulletin.heard < summaries_ ? std::optional(now) : std::nullopt;
  bool concerns_it = bulletins_ == 1 || bulletin.common.is_news_after(common_);
  if (leader_of(bulletin.common) != leader_of(common_)) shunned_.reset();
  common_ = bulletin.common;
  for (; !unanswered_.empty() && unanswered_.front().number <= bulletin.heard;
       unanswered_.pop_front()) {
    known_state_ = unanswered_.front().steady_state;
    rights_until_ = unanswered_.front().at + kRightsLeaseSeconds;
    concerns_it = true;
  }
  for (const Envelope& envelope : bulletin.envelopes)
    if (is_own(envelope)) own_.take(envelope);
  relay_.pass_down(now, std::move(bulletin), own_.sheets());
  if (!concerns_it && !own_.has_changed()) return std::nullopt;
  Orders orders = own_.derive(common_);
  orders.rights_until = rights_until_;
  return orders;
}

}  // namespace millrace::inline worker
