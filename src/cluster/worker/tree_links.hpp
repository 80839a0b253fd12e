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
  // Sends what is owed to those below, and closes a link to a former relay.
  void tend(double now);

 private:
  void close_if_former();

  TreeNode& node_;
  Network& network_;
  Inbox& inbox_;
  BulletinHandler on_bulletin_;
  std::shared_ptr<Link> up_;
  Address up_to_;  // valid with `up_`
  std::map<NodeName, std::shared_ptr<Link>> down_;
};

}  // namespace millrace::inline worker
