// Keeps an etcd that has run on through a restore away from the restored ones.
//
// A coordinator compares its disk with the others' only before it starts etcd. One that was frozen
// or cut off during a restore would skip that, and its log would meet one that contradicts it. So
// etcds talk only within a *circle*, which has certificates of its own. The first to start after a
// restore begin a new circle, and any other must be started again to enter it.
#pragma once

#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

// The one that this coordinator's etcd belongs in. It is that of a running etcd with the same
// history, or else is named after the restores that are known.
Index choose_circle(const std::string& name, const Greetings& all);

// For one thread.
class Circle {
 public:
  Circle(const Site& site, Peers& peers) : site_(site), peers_(peers), folder_(site.cluster) {}

  // Has the certificates for the peer ports of the circle that it belongs in.
  const ClusterFolder& folder();
  // The same, for its etcd to start with.
  const ClusterFolder& enter();
  void leave() { peers_.set(&Greeting::circle, std::nullopt); }
  // Whether its etcd runs in another than it belongs in.
  bool is_wrong() const { return peers_.own().circle != chosen(); }

 private:
  Index chosen() const { return choose_circle(site_.own.name, peers_.answering_and_own()); }

  const Site& site_;
  Peers& peers_;
  ClusterFolder folder_;
  std::optional<Index> certified_;  // the circle that `folder_` is for
};

}  // namespace millrace::coordinator
