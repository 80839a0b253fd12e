// Has the workers read kept copies back, so that damage is found while the cluster can mend it.
#pragma once

#include <deque>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/kept/errand_run.hpp"

namespace millrace::coordinator {

// Thread-safe. It reads one dataset at a time, and holds none, so no copy or save waits for it.
class Scrubber {
 public:
  explicit Scrubber(ClusterKey key);
  ~Scrubber();

  // For a copy that has committed. It shares the turn of any that waits with the same place.
  void add(std::shared_ptr<Leadership> leadership, std::shared_ptr<const leader::Errand> copy,
           ReadBack due);

 private:
  struct Turn {
    std::shared_ptr<Leadership> leadership;
    std::shared_ptr<const leader::Errand> copy;
    ReadBack due;
  };

  Seconds scrub_next();

  ClusterKey key_;
  std::stop_source stop_;
  std::mutex mutex_;
  std::deque<Turn> turns_;
  Background thread_;
};

}  // namespace millrace::coordinator
