// A cluster on this machine: each node a detached process group on loopback, with its own folder.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/process.hpp"
#include "cluster/local/node_processes.hpp"
#include "cluster/local/ports.hpp"
#include "cluster/protocol/local_identity.hpp"

namespace millrace::inline local {

inline constexpr Index kMostLocalWorkers = 4096;
inline constexpr Index kMostThreads = 1024;
// In the folder of a cluster that `run` has made.
inline constexpr const char* kRunRecordFile = "run.json";

// local.json.
struct LocalShape {
  Index workers = 0;
  Index coordinators = 1;
  Index racks = 0;    // 0: each node is a rack of its own
  Index threads = 0;  // of each worker; 0: the cores divided among the workers
};

class LocalCluster {
 public:
  // `check` is called often during every wait, and may throw to give up.
  explicit LocalCluster(
      const Path& folder, std::function<void()> check = [] {});

  const ClusterFolder& folder() const { return folder_; }
  // Nothing if the cluster has not been made.
  std::optional<LocalShape> shape() const;
  bool is_running() const { return !running_nodes(nodes_folder()).empty(); }

  // Creates the folder, closed to other users.
  void create_folder() const;
  // Makes the cluster, or changes its threads and adds workers. It never loses a worker, since
  // their disks hold the saves. Throws BadInput if the coordinators or racks differ.
  void set_shape(LocalShape wanted) const;

  // The nodes that this object starts will ignore SIGTERM and its like, until `stop` ends them.
  void shelter_nodes() { sheltered_ = true; }
  // Starts the nodes that are down, and returns when they are ready. If all were down,
  // `job_to_pause` is paused before it can take a step.
  void start(const std::string& job_to_pause = "") const;
  // Returns when no process is left, with the number of nodes that there were.
  Index stop() const;

 private:
  struct Starting {
    std::string name;
    Launch launch;
    pid_t pid = 0;
  };

  Path nodes_folder() const { return folder_.path / kNodesFolder; }
  Path shape_file() const { return folder_.path / kShapeFile; }
  Path log_file(const std::string& node) const { return folder_.path / "logs" / (node + ".log"); }
  File lock() const;
  std::vector<Starting> launch_coordinators(PortClaims& claims,
                                            const std::string& job_to_pause) const;
  std::vector<Starting> launch_workers() const;
  void await_coordinators(std::vector<Starting> started) const;
  void await_workers(std::vector<Starting> started) const;
  Starting start_node(const std::string& role, const std::string& name,
                      const std::vector<std::string>& options) const;
  void await(std::vector<Starting>& started, const std::function<std::string()>& obstacle) const;

  ClusterFolder folder_;
  std::function<void()> check_;
  bool sheltered_ = false;
};

}  // namespace millrace::inline local
