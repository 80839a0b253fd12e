// Checks the entries of one of several coordinators, and says when it should fetch them again.
#pragma once

#include <atomic>

#include "cluster/coordinator/store/etcd_client.hpp"
#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

// It puts what it finds in the coordinator's greeting.
class DamageWatch {
 public:
  DamageWatch(const Site& site, EtcdClient& etcd, Peers& peers);

  void stop();
  // For when the entries that it has checked are set aside.
  void begin_again();
  bool should_rejoin() const;

 private:
  Seconds check_entries();

  const Site& site_;
  EtcdClient& etcd_;
  Peers& peers_;
  std::atomic<Index> joins_ = 0;
  std::atomic<Index> failed_checks_ = 0;  // in a row
  std::atomic<bool> is_stopping_ = false;
  Background checker_;
};

}  // namespace millrace::coordinator
