// etcd's list of members, and this coordinator's dealings with the other members.
#pragma once

#include "cluster/coordinator/store/etcd_client.hpp"
#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

bool has_taken_part(const std::pair<const std::string, Greeting>& other);

// The coordinators whose votes would just elect the survivor. It sends its database only to an
// address that it has stored, so there are none if it or too many others have moved. One of the
// lost may also have been removed, or have had no vote yet.
std::optional<std::vector<std::string>> voters_for(const Site& site,
                                                   const CoordinatorSettings& survivor,
                                                   const std::vector<EtcdMemberInfo>& listed,
                                                   const std::map<std::string, Greeting>& others);

class Membership {
 public:
  Membership(const Site& site, EtcdClient& etcd, const Peers& peers);

  // The etcd member of another coordinator that has a quorum.
  EtcdClient& helper();
  bool has_helper() const;
  // Whether a helper shows that this coordinator is no member of its quorum.
  bool is_dropped();
  // Why the installed etcd must not run beside the others'.
  std::optional<std::string> reason_to_hold_back();

  // Through any `etcd` that has a quorum.
  void remove_predecessor(EtcdClient& etcd) const;
  void store_own_address(EtcdClient& etcd) const;
  // Has a helper, if there is one, list this member as a voter at its present address.
  void ask_for_vote();
  void remove_absent_members();
  void mend_stored_members();
  void hand_over_etcd();

 private:
  const Site& site_;
  EtcdClient& etcd_;
  const Peers& peers_;
  std::map<std::string, EtcdClient> others_;
};

}  // namespace millrace::coordinator
