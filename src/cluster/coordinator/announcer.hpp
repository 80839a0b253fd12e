// Calls the administrator's hook for each job that has ended, failed or paused.
#pragma once

#include "cluster/coordinator/election.hpp"

namespace millrace::coordinator {

// An event stays in the leader's records until the hook has run, so a change of leader loses none.
// It repeats one only if the coordinator that made the call can no longer say so.
class Announcer {
 public:
  Announcer(const Site& site, const Election& election, Peers& peers);
  ~Announcer();

 private:
  Seconds announce_next();
  void run_hook(const leader::Announcement& announcement) const;

  Path hook_;
  const Election& election_;
  Peers& peers_;
  std::atomic<bool> stopping_ = false;
  Background thread_;
};

}  // namespace millrace::coordinator
