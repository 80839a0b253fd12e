// A worker's line to whichever coordinator leads.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/inbox.hpp"
#include "cluster/protocol/cluster_settings.hpp"
#include "cluster/protocol/hello.hpp"
#include "cluster/worker/tree_links.hpp"
#include "cluster/worker/witness.hpp"
#include "messages/link.hpp"

namespace millrace::inline worker {

// Heartbeats go to the leader, directly or by a relay, while it answers, and otherwise to every
// coordinator. A silent link stays open for a long while, because the leader takes a closed one for
// a crash. Links to the others are kept open too, so that a search does not begin with handshakes.
// A worker that has a relay opens them at its leisure.
//
// A coordinator may be slow to answer because it has too many heartbeats, so one that owes an
// answer is sent ever fewer. Nor is a link given up for a delay that the leader's backlog explains.
class LeaderLine {
 public:
  // `fresh`: these are the first orders over this link, or of this term.
  using OrdersHandler = std::function<void(const Orders& orders, bool fresh)>;

  struct Parts {
    Network& network;
    Inbox& inbox;
    Witness& witness;
    SheetShelf& shelf;
    std::optional<TreePlace> place;  // of its last process
  };

  // `on_orders` runs from the inbox, and never for a term lower than an earlier one.
  LeaderLine(const WorkerInfo& info, const ClusterSettings& cluster, const Parts& parts,
             OrdersHandler on_orders);

  // From any thread: a link from a worker for which this one is to relay.
  void accept(const std::shared_ptr<Link>& link) { links_.accept(link); }
  // To be called after the inbox has run, and at the latest after `rest` seconds.
  void tend();
  double rest() const;

  Index term() const { return node_.term(); }  // of the last orders
  bool has_leader() const { return node_.parent() ? node_.is_introduced() : leader_ != nullptr; }
  const std::optional<TreePlace>& place() const { return node_.place(); }
  // Since it last heard from a leader, or from enough coordinators to elect one.
  double seconds_without_quorum() const;

  // Seconds until the next heartbeat should go.
  double delay(bool has_news) const;
  // Adds the testimony, and leaves out an inventory that the leader has. Throws BadInput if most
  // coordinators speak another protocol, unless the worker has a job's unsaved steps to lose.
  void send(Heartbeat heartbeat);

 private:
  struct SentInventory {
    std::optional<std::vector<DatasetId>> datasets;  // nothing if that was in vain
    double at = 0;
  };
  struct Coordinator {
    Address address;
    std::shared_ptr<Link> link;
    bool has_said_hello = false;  // on that link
    std::optional<double> unanswered_since;
    double repeat_at = 0;  // while it has not answered
    double answered_at = 0;
    double rests_until = 0;  // it has asked not to be searched before
    bool knows_a_leader = false;
    double standby_at = 0;  // when to open a link to it again, if another leads
    SentInventory inventory;
    Index session = 0;  // of the last heartbeat that it was sent
    bool has_refused_key = false;
    std::optional<std::string> mismatch;  // of protocols, by its last hello
    double shunned_until = 0;             // for that reason

    double silence(double now) const { return now - unanswered_since.value_or(now); }
  };

  bool is_searching() const { return leader_ == nullptr && !node_.parent(); }
  bool has_inventory(const SentInventory& sent, const Heartbeat& heartbeat) const;
  void forget_inventories();
  double standby_delay(double least_spread) const;
  void ask_who_leads(double now);
  void connect(Coordinator& coordinator);
  void disconnect(Coordinator& coordinator);
  void send_by_relay(double now, Heartbeat heartbeat);
  void send_directly(double now, Heartbeat heartbeat);
  void lose_leader();
  void on_hello(Coordinator& coordinator, const std::optional<std::string>& mismatch);
  void require_same_protocol() const;
  void on_claim(Coordinator& coordinator, Index leads_in);
  void on_reply(Coordinator& coordinator, CoordinatorReply reply);
  void on_bulletin(Bulletin bulletin);
  double period() const { return node_.common().heartbeat_seconds; }

  Network& network_;
  Inbox& inbox_;
  Witness& witness_;
  OrdersHandler on_orders_;
  TreeNode node_;
  TreeLinks links_;
  std::vector<Coordinator> coordinators_;
  Caller caller_;
  Coordinator* leader_ = nullptr;    // one that has a relay need not know
  Index leaders_term_ = 0;           // of that one
  SentInventory relayed_inventory_;  // to a leader that it does not know
  double asked_at_ = 0;              // who leads
  bool is_fresh_ = false;            // it has found a leader, and has yet to obey it
  double backlog_ = 0;               // of the leader, as any coordinator last gave it
  double sent_at_ = 0;
  double ordered_at_ = 0;
  int searches_ = 0;  // heartbeats since there was last a leader
};

}  // namespace millrace::inline worker
