#include "cluster/worker/tree_node.hpp"

#include <algorithm>

#include "cluster/protocol/flat.hpp"

namespace millrace::inline worker {
namespace {

// Doubled each time that the same relay fails again soon. One that was only silent shows by its
// greeting that it is back. One that is cut off from the leader greets all the same.
constexpr double kLeastShunSeconds = 1;
constexpr double kLeastShunAfterDoubtSeconds = 10;
constexpr double kLongestShunSeconds = 40;
constexpr double kGreetingSeconds = 0.5;
constexpr std::size_t kMostUnanswered = 64;
// A relay that starts with it may be this much later, for each second by which the period is long.
constexpr double kReturnPeriods = 3;
// Workers that return to the relays of different times may form a ring, which counts up to this.
constexpr Index kMostRelaysAbove = 8;
// From one level's doubt to the next's. Waits come twice as often as the shortest period.
constexpr double kSparedPeriods = 0.75;

}  // namespace

// The coordinators of a cluster with the shortest period can take all its calls, and answer sooner.
TreeNode::TreeNode(const WorkerInfo& info, SheetShelf& shelf, std::optional<TreePlace> place)
    : name_(info.name),
      process_(process_of(info)),
      own_(info.mesh, shelf),
      place_(std::move(place)),
      is_returning_(place_ && place_->heartbeat_seconds > kHeartbeatSeconds) {
  if (place_) common_.heartbeat_seconds = place_->heartbeat_seconds;
}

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
  unanswered_since_.reset();
  relays_above_ = 0;
  // It has passed nothing on in a session that was never answered.
  if (std::exchange(bulletins_, 0) > 0) relay_.restart();
}

void TreeNode::shun(double now, const Address& relay) {
  const bool fails_again = shunned_ == relay && now < shunned_until_ + kLongestShunSeconds;
  shunned_seconds_ =
      fails_again ? std::min(2 * shunned_seconds_, kLongestShunSeconds) : kLeastShunSeconds;
  if (has_doubted_) shunned_seconds_ = std::max(shunned_seconds_, kLeastShunAfterDoubtSeconds);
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

void TreeNode::try_to_return(double now) {
  const bool is_first_try = !returning_since_;
  returning_since_ = returning_since_.value_or(now);
  const double patience = kReturnPeriods * (common_.heartbeat_seconds - kHeartbeatSeconds) +
                          (next_relay_ ? kGreetingSeconds : 0);
  is_returning_ = !is_greeted_ && (is_first_try || now < *returning_since_ + patience);
  if (is_greeted_) restart(next_relay_);
  if (!is_returning_) return approach(std::nullopt);
  if (next_relay_ || now < recall_at_) return;
  recall_at_ = now + kGreetingSeconds;
  approach(place_->relay);
}

void TreeNode::tend(double now) {
  // While it stood still itself, its relay's word may have waited unread.
  if (now - std::exchange(tended_at_, now) > kRelayPatienceSeconds && silent_since_)
    silent_since_ = now;
  if (is_returning_) try_to_return(now);
  // If neither it nor its former relay finds a leader, those below would hardly do better.
  const bool spares_those_below = is_returning_ || (has_doubted_ && is_leaderless_);
  relay_.set_relays_above(parent_ ? relays_above_ + 1 : Index{spares_those_below});
  relay_.set_at_the_top(!parent_);
  if (parent_) {
    const double longest = kSearchAfterPeriods * common_.heartbeat_seconds +
                           kRelayPatienceSeconds / 2 + 2 * common_.backlog;
    if (!unanswered_.empty() && now - unanswered_.front().at > longest && now > spared_until_)
      doubts_leader_ = has_doubted_ = true;
    // In a large cluster, the leader could not take all who leave relays that are merely busy.
    const double patience =
        std::max(kRelayPatienceSeconds, common_.heartbeat_seconds / 2) + common_.backlog;
    if (doubts_leader_ || now - silent_since_.value_or(now) > patience) return leave_relay(now);
  }
  if (bulletins_ == 0 || common_.is_listening) return;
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
  unanswered_since_ = unanswered_since_.value_or(now);
  Summary summary{name_, process_, session_, ++summaries_};
  summary.leader = common_.leader();
  if (bulletins_ == 0)
    summary.held = own_.held();
  else
    summary.after = std::exchange(last_in_session_, summary.number);
  return summary;
}

void TreeNode::add_relayed(double now, Summary& summary) {
  relay_.pass_up(now, summary);
  for (Report& report : summary.reports)
    if (!report.is_lease && report.relay.empty() && report.worker != name_) report.relay = name_;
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
  if (bulletins_ > 0) add_relayed(now, summary);
  return summary;
}

double TreeNode::reports_due() const {
  return bulletins_ > 0 ? relay_.reports_due() : std::numeric_limits<double>::infinity();
}

Summary TreeNode::pass_up(double now) {
  Summary summary = next_summary(now);
  add_relayed(now, summary);
  return summary;
}

bool TreeNode::is_own(const Envelope& envelope) const {
  return envelope.process == process_ && envelope.worker == name_;
}

// A worker follows a leader only once it has introduced itself.
bool TreeNode::must_call_leader(const Bulletin& bulletin) const {
  return bulletin.common.leader() != common_.leader() ||
         std::ranges::any_of(bulletin.envelopes, [&](const Envelope& envelope) {
           return envelope.is_summons && is_own(envelope);
         });
}

void TreeNode::follow(const Common& common) {
  common_ = common;
  is_introduced_ = false;
  known_state_.reset();
  shunned_.reset();
  relay_.follow(common);
}

void TreeNode::on_wait(double now, const Bulletin& bulletin) {
  if (silent_since_) silent_since_ = now;
  expect_delay(bulletin.common.backlog);
  relays_above_ = bulletin.relays_above;
  if (relays_above_ > 0 && relays_above_ < kMostRelaysAbove)
    spared_until_ = now + kSparedPeriods * common_.heartbeat_seconds;
}

std::optional<Orders> TreeNode::on_bulletin(double now, Bulletin bulletin) {
  if (bulletin.kind == BulletinKind::summons) leave_relay(now);
  if (bulletin.session != session_) return std::nullopt;
  const LeaderId leader = bulletin.common.leader();
  if (bulletin.kind == BulletinKind::wait) {
    on_wait(now, bulletin);
  } else if (parent_ && leader < obeyed_) {
    leave_relay(now);
  } else if (bulletin.kind == BulletinKind::restart && parent_ && leader != common_.leader()) {
    follow(bulletin.common);
    has_lost_inventory_ = true;
    restart(parent_);
  } else if (bulletin.kind == BulletinKind::orders && parent_ && must_call_leader(bulletin)) {
    doubts_leader_ = leader > common_.leader();
    leave_relay(now);
  } else if (bulletin.number == bulletins_ + 1 &&
             (bulletin.common.is_listening || own_.take_sheets(bulletin.sheets))) {
    return take_orders(now, std::move(bulletin));
  } else {
    restart(parent_);
  }
  return std::nullopt;
}

std::optional<Orders> TreeNode::take_orders(double now, Bulletin bulletin) {
  ++bulletins_;
  silent_since_ = bulletin.heard < summaries_ ? std::optional(now) : std::nullopt;
  unanswered_since_ = silent_since_;
  bool concerns_it = bulletins_ == 1 || bulletin.common.is_news_after(common_);
  if (bulletin.common.leader() != common_.leader()) follow(bulletin.common);
  common_ = bulletin.common;
  is_introduced_ = true;
  has_doubted_ = false;
  for (; !unanswered_.empty() && unanswered_.front().number <= bulletin.heard;
       unanswered_.pop_front()) {
    known_state_ = unanswered_.front().steady_state;
    if (!common_.is_listening) rights_until_ = unanswered_.front().at + kRightsLeaseSeconds;
    concerns_it = true;
  }
  for (const Envelope& envelope : bulletin.envelopes)
    if (is_own(envelope)) own_.take(envelope);
  relay_.pass_down(now, std::move(bulletin), own_.sheets());
  if (common_.is_listening || (!concerns_it && !own_.has_changed())) return std::nullopt;
  obeyed_ = common_.leader();
  const std::optional<Address>& named = own_.letter().relay;
  place_ = named ? std::optional(TreePlace{*named, common_.heartbeat_seconds}) : std::nullopt;
  Orders orders = own_.derive(common_);
  orders.rights_until = rights_until_;
  return orders;
}

}  // namespace millrace::inline worker
