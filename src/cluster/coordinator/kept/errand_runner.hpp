// Does the leader's errands, each in a thread of its own, so that no target can hold it up.
#pragma once

#include <future>
#include <map>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/election.hpp"
#include "cluster/coordinator/kept/scrubber.hpp"

namespace millrace::coordinator {

class ErrandRunner {
 public:
  ErrandRunner(const Site& site, const Election& election);
  ~ErrandRunner();

 private:
  struct Running {
    Index term = 0;
    RenewablePlace place;
    std::stop_source stop;
    std::stop_source term_end;
    std::future<void> thread;
  };

  Seconds follow_leader();

  ClusterKey key_;
  const Election& election_;
  Scrubber scrubber_;
  std::map<std::string, Running> running_;  // by id
  Background thread_;
};

}  // namespace millrace::coordinator
