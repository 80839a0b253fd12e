// A worker's place in the tree: its session with its parent, its own orders, and its relay for
// those below. It does no I/O and has no clock of its own, so simulated workers run it too.
//
// The tree only hastens. At any doubt a worker turns to the leader, and takes those below with it.
// Doubt begins at the top, so that a failure there does not send thousands to the coordinators.
#pragma once

#include "cluster/worker/own_orders.hpp"
#include "cluster/worker/relay.hpp"

namespace millrace::inline worker {

// A worker looks for another leader if its own owes it an answer for this many heartbeats.
inline constexpr double kSearchAfterPeriods = 1.5;

// What the next process of a worker needs, to return to the tree without calling a coordinator.
struct TreePlace {
  Address relay;
  double heartbeat_seconds = kHeartbeatSeconds;
  bool operator==(const TreePlace&) const = default;
};

class TreeNode {
 public:
  TreeNode(const WorkerInfo& info, SheetShelf& shelf, std::optional<TreePlace> place = {});

  // Nothing if the leader wants to hear it directly.
  const std::optional<TreePlace>& place() const { return place_; }

  // Where its summaries go. Nothing stands for the leader, or for all coordinators in a search.
  const std::optional<Address>& parent() const { return parent_; }
  // The relay to which it will move once that has greeted it. So neither a slow handshake nor a
  // relay that is out of reach keeps a report from the leader.
  const std::optional<Address>& next_relay() const { return next_relay_; }
  const Common& common() const { return common_; }
  Index term() const { return obeyed_.second; }  // of its last orders
  // Whether the leader of which it has last heard has answered it.
  bool is_introduced() const { return is_introduced_; }
  // For which its parent has owed it an answer, and has given no orders.
  double seconds_unanswered(double now) const { return now - unanswered_since_.value_or(now); }
  Index session() const { return session_; }
  Relay& relay() { return relay_; }

  // A new session waits for its first heartbeat.
  bool needs_heartbeat() const { return !has_begun_; }
  // A relay is given one at a time.
  bool may_beat() const { return !is_returning_ && (!parent_ || unanswered_.empty()); }
  // A heartbeat waits briefly for the first relay's greeting. Otherwise a new leader's orders would
  // bring it a second one from every worker.
  double beats_no_sooner() const {
    return has_begun_ && next_relay_ && !parent_ ? greeting_due_ : 0;
  }
  // True once after a heartbeat with an inventory may have been lost.
  bool take_lost_inventory() { return std::exchange(has_lost_inventory_, false); }
  // True once after it has left a relay for want of the leader itself.
  bool take_doubt() { return std::exchange(doubts_leader_, false); }

  // Sends a lease in its place, if that says as much.
  Summary beat(double now, const Heartbeat& heartbeat, bool is_news);
  // When `pass_up` should be called. Infinite if it has nothing to pass.
  double reports_due() const;
  Summary pass_up(double now);

  // From any parent, past or present. Gives its orders if they may have changed.
  std::optional<Orders> on_bulletin(double now, Bulletin bulletin);
  // A few times a second, and after a bulletin. It may change its parent.
  void tend(double now);
  // These two are of a link to any relay.
  void on_greeting(const Address& relay) { is_greeted_ = is_greeted_ || relay == next_relay_; }
  void on_link_closed(double now, const Address& relay);
  void begin_search();
  // Whether it searches, and no coordinator has told it of a leader.
  void set_leaderless(bool is_leaderless) { is_leaderless_ = is_leaderless; }
  // Word of the leader's backlog, which it passes down. The longest holds until its next orders,
  // since its reports may have waited through that one.
  void expect_delay(double backlog);

 private:
  struct Sent {
    Index number = 0;
    double at = 0;
    std::optional<Digest> steady_state;
    bool has_inventory = false;
  };

  void restart(std::optional<Address> parent);
  void shun(double now, const Address& relay);
  void leave_relay(double now);
  void approach(std::optional<Address> relay);
  void try_to_return(double now);
  void follow(const Common& common);
  void on_wait(double now, const Bulletin& bulletin);
  Summary next_summary(double now);
  void add_relayed(double now, Summary& summary);
  bool is_own(const Envelope& envelope) const;
  bool must_call_leader(const Bulletin& bulletin) const;
  std::optional<Orders> take_orders(double now, Bulletin bulletin);

  NodeName name_;
  Digest process_;
  OwnOrders own_;
  Relay relay_;
  Common common_;
  LeaderId obeyed_;
  bool is_introduced_ = false;
  std::optional<TreePlace> place_;
  bool is_returning_;  // to the relay of an earlier process, which has yet to greet it
  std::optional<double> returning_since_;
  double recall_at_ = 0;  // when to call that relay again
  double rights_until_ = 0;
  Index summaries_ = 0;
  double tended_at_ = 0;

  // Of the present session.
  std::optional<Address> parent_;
  Index session_ = 1;
  bool has_begun_ = false;
  Index bulletins_ = 0;
  Index last_in_session_ = 0;    // the number of its last summary, if it sent that after an answer
  std::deque<Sent> unanswered_;  // its own reports
  // When its parent last spoke or was first owed a word. Nothing if every summary is answered.
  std::optional<double> silent_since_;
  std::optional<double> unanswered_since_;  // likewise, but a wait is no answer
  Index relays_above_ = 0;                  // its parent, as that last said
  double spared_until_ = 0;                 // when it last heard that others would doubt first

  std::optional<Digest> known_state_;  // the steady state that the leader has, if it has one
  bool has_lost_inventory_ = false;
  bool doubts_leader_ = false;
  bool has_doubted_ = false;  // since its last answer
  bool is_leaderless_ = false;
  std::optional<Address> next_relay_;
  bool is_greeted_ = false;         // by `next_relay_`
  double greeting_due_ = 0;         // valid while there is a `next_relay_`
  std::optional<Address> shunned_;  // the last relay that failed it
  double shunned_until_ = 0;
  double shunned_seconds_ = 0;
};

}  // namespace millrace::inline worker
