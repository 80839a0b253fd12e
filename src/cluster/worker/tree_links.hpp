// A worker's links to its relay, and to the workers for which it relays.
#pragma once

#include "base/inbox.hpp"
#include "cluster/worker/tree_node.hpp"
#include "messages/link.hpp"

namespace millrace::inline worker {

// For the inbox's thread, apart from `accept`.
class TreeLinks {
 public:
  using BulletinHandler = std::function<void(Bulletin)>;

  TreeLinks(TreeNode& node, Network& network, Inbox& inbox, BulletinHandler on_bulletin)
      : node_(node), network_(network), inbox_(inbox), on_bulletin_(std::move(on_bulletin)) {}

  // A link that another worker has opened.
  void accept(const std::shared_ptr<Link>& link);
  // To the node's parent, which must be a relay.
  void send(const Summary& summary);
  // Sends what is owed to those below, calls the node's next relay, and hangs up on former ones.
  void tend(double now);

 private:
  void call(const Address& relay);

  TreeNode& node_;
  Network& network_;
  Inbox& inbox_;
  BulletinHandler on_bulletin_;
  std::map<Address, std::shared_ptr<Link>> up_;  // to its relay, and to the next
  std::map<NodeName, std::shared_ptr<Link>> down_;
};

}  // namespace millrace::inline worker
