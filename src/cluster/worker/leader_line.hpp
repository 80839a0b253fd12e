// A worker's line to whichever coordinator leads.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/inbox.hpp"
#include "cluster/protocol/cluster_settings.hpp"
#include "cluster/protocol/heartbeat.hpp"
#include "cluster/worker/witness.hpp"
#include "messages/link.hpp"

namespace millrace::inline worker {

// Heartbeats go to the leader while it answers, and otherwise to every coordinator. A silent link
// stays open for a long while, because the leader takes a closed one for a crash. Links to
// the others are kept open too, so that a new leader does not begin with thousands of handshakes.
//
// A coordinator may be slow to answer because it has too many heartbeats, so one that owes an
// answer is sent ever fewer. Nor is a link given up for a delay that the leader's backlog explains.
class LeaderLine {
 public:
  // `fresh`: these are the first orders over this link, or of this term.
  using OrdersHandler = std::function<void(const Orders& orders, bool fresh)>;

  // `on_orders` runs from `inbox`, and never for a term lower than an earlier one.
  LeaderLine(const ClusterSettings& cluster, Network& network, Inbox& inbox, Witness& witness,
             OrdersHandler on_orders);

  Index term() const { return term_; }
  bool has_leader() const { return leader_ != nullptr; }
  // Since it last heard from a leader, or from enough coordinators to elect one.
  double seconds_without_quorum() const;

  // Seconds until the next heartbeat should go.
  double delay(bool has_news) const;
  // Adds the testimony, and leaves out an inventory that the leader has.
  void send(Heartbeat heartbeat);

 private:
  struct Coordinator {
    Address address;
    std::shared_ptr<Link> link;
    std::optional<double> unanswered_since;
    double repeat_at = 0;  // while it has not answered
    double answered_at = 0;
    double standby_at = 0;  // when to open a link to it again, if another leads
    std::optional<std::vector<DatasetId>> inventory;  // as last sent, unless that was in vain
    double inventory_at = 0;
  };

  bool has_inventory(const Coordinator& coordinator, const Heartbeat& heartbeat) const;
  void connect(Coordinator& coordinator);
  void disconnect(Coordinator& coordinator);
  void on_reply(Coordinator& coordinator, const CoordinatorReply& reply);

  Network& network_;
  Inbox& inbox_;
  Witness& witness_;
  OrdersHandler on_orders_;
  std::vector<Coordinator> coordinators_;
  Coordinator* leader_ = nullptr;
  Index term_ = 0;
  double period_ = kHeartbeatSeconds;  // as the last leader asked
  double backlog_ = 0;                 // of the leader, as any coordinator last gave it
  double sent_at_ = 0;
  double ordered_at_ = 0;
  int searches_ = 0;  // heartbeats since there was last a leader
};

}  // namespace millrace::inline worker
