// etcd's list of members, and this coordinator's dealings with the other members.
#pragma once

#include "cluster/coordinator/store/etcd_client.hpp"
#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

class Membership {
 public:
  Membership(const Site& site, EtcdClient& etcd, const Peers& peers);

  EtcdClient& etcd_of(const std::string& name);
  // Whether another coordinator of its epoch has a quorum.
  bool has_helper() const;
  // Whether a helper shows that this coordinator is no member of its quorum.
  bool is_dropped();
  // Why the installed etcd must not run beside the others'.
  std::optional<std::string> reason_to_hold_back();

  // Through any `etcd` that has a quorum. Returns whether this coordinator can now be added.
  bool make_way(EtcdClient& etcd) const;
  void store_own_address(EtcdClient& etcd) const;
  // Has a helper, if there is one, list this member as a voter.
  void ask_for_vote();
  void mend_stored_members();
  void hand_over_etcd();

 private:
  std::optional<std::string> helper() const;

  const Site& site_;
  EtcdClient& etcd_;
  const Peers& peers_;
  std::map<std::string, EtcdClient> others_;
};

}  // namespace millrace::coordinator
