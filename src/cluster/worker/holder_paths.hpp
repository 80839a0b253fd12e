// Keeps the network's paths to a worker's holders in use between saves. On a large virtual network
// a path that has lain idle for half a minute can take seconds to wake, and at a save every machine
// would wake ten at once.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "messages/link.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline worker {

// An idle link to the keeper at `address`, whose TCP keep-alive probes are all the traffic.
class OpenPath {
 public:
  OpenPath(Network& network, const Address& address);
  OpenPath(const OpenPath&) = delete;
  OpenPath& operator=(const OpenPath&) = delete;
  ~OpenPath() { link_->close(); }

 private:
  std::shared_ptr<Link> link_;
};

class HolderPaths {
 public:
  explicit HolderPaths(Network& network) : network_(network) {}

  // Calls one holder that is new, or whose link is about to be closed.
  void tend(const Placement& placement, const Directory& directory, double now);

 private:
  struct Held {
    std::optional<OpenPath> path;
    double due = 0;
  };

  Network& network_;
  std::map<NodeName, Held> paths_;
  double due_ = 0;
};

}  // namespace millrace::inline worker
