// The cluster that `run` keeps in its output folder.
#pragma once

#include <functional>

#include "cli/jobs/doorway.hpp"
#include "cluster/client/client.hpp"
#include "cluster/local/local_cluster.hpp"

namespace millrace::inline cli {

// One command's use of a run's cluster. If any of its users has started it, the last of them to end
// stops it, however it ends. From now on, interrupts are only counted.
class RunCluster {
 public:
  enum class Use { run, read };

  // For a run, throws BadInput if another command is using it, or if no run has made it.
  RunCluster(LocalCluster& cluster, Use use);
  RunCluster(const RunCluster&) = delete;
  RunCluster& operator=(const RunCluster&) = delete;
  ~RunCluster();

  static Path folder_in(const Path& out) { return out / "cluster"; }
  static Path record_in(const Path& cluster_folder) { return cluster_folder / kRunRecordFile; }

  // No other command gets in until one of these has returned. The first starts every node, and
  // pauses `job`, unless it is empty, before that can take a step.
  void start(const std::string& job);
  void start_if_down(const std::string& job);

  // Where the cluster's folder is now, for it may have been moved.
  Path place() const;
  // As a move to another file system leaves it, too.
  bool is_removed() const;

 private:
  LocalCluster& cluster_;
  File folder_;
  File users_;  // not empty if the last must stop the cluster
  std::unique_ptr<Doorway> doorway_;
  bool is_first_ = false;
  bool has_started_ = false;
};

// Calls `use` with a client and a job's id. `job` is an id on `cluster`, or the folder of a run. A
// run's cluster is started for the call if it is down, whichever way it is named.
void reach_job(const std::string& job, const Path& cluster,
               const std::function<void(Client&, const std::string&)>& use);

}  // namespace millrace::inline cli
