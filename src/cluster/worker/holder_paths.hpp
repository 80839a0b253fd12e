// Keeps the network's paths to a worker's holders in use between saves. On a large virtual network
// a path that has lain idle for half a minute can take seconds to wake, and at a save every machine
// would wake ten at once.
#pragma once

#include <map>
#include <memory>

#include "messages/link.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline worker {

// It holds an idle link to each holder, whose TCP keep-alive probes are all the traffic.
class HolderPaths {
 public:
  explicit HolderPaths(Network& network) : network_(network) {}
  HolderPaths(const HolderPaths&) = delete;
  HolderPaths& operator=(const HolderPaths&) = delete;
  ~HolderPaths();

  // Calls the next holder, if one's turn has come.
  void tend(const Placement& placement, const Directory& directory, double now);

 private:
  Network& network_;
  std::map<std::size_t, std::shared_ptr<Link>> links_;  // by fragment
  std::size_t turn_ = 0;
  double due_ = 0;
};

}  // namespace millrace::inline worker
