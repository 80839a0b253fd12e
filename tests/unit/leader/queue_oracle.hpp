// Holds a simulated cluster to the rules of docs/research/queue.md, by what its users can see.
#pragma once

#include "leader/world.hpp"

namespace millrace::model {

class QueueOracle {
 public:
  // From now on it checks, at each tick, the rules that must hold at all times.
  explicit QueueOracle(World& world);
  QueueOracle(const QueueOracle&) = delete;
  QueueOracle& operator=(const QueueOracle&) = delete;

  // The rest is for a cluster that has been left alone for a while.
  void check_turns();
  // The workers that such a job would get if every healthy one were free, or 0.
  Index capacity(const Case& settings, Index fewest, Index wanted) const;

  Index yields = 0;         // how often a job made way
  double doubts_until = 0;  // no job need grow onto machines that have been failing

 private:
  struct Known {
    Json status;
    Case settings;
    Index attempt = 0;
    bool is_live = false;
    bool is_queued = true;  // it waits for a turn, and not because it has lost machines
    bool may_be_overtaken = false;
    double asked = 0;
    Index turns = 0;
    Index last_workers = 0;
    Index most_workers = 0;  // since it was last queued
    // The waiting jobs that it surely went past, may have gone past, and grew past, each with the
    // turns that it had had.
    std::map<JobId, Index> passed, maybe_passed, outgrew;
    std::map<JobId, Index> grew_from;  // the workers that it had then
    std::vector<NodeName> nodes;       // by rank
    std::set<NodeName> machines;

    bool waits() const;
    bool is_displaced() const;
    Index number(const char* field) const { return status.at(field); }
  };
  using Jobs = std::map<JobId, Known>;

  void watch();
  bool has_news() const;
  void refresh();
  void on_start(const JobId& id, Known& job, const Jobs& before);
  void on_yield(const JobId& id, const Known& job, const std::string& cause);
  bool is_surely_ahead(const Known& one, const Known& other, const Jobs& before) const;
  std::pair<double, double> score_bounds(const Known& job, const Jobs& before) const;
  bool still_waits(const std::map<JobId, Index>& passed, const JobId& id) const;
  Index memory_each(const Case& settings, Index workers) const;
  bool fits(const Case& settings, Index count, const std::vector<NodeName>& workers,
            const std::set<JobId>& beside) const;
  bool could_start(const Known& job, const std::vector<NodeName>& workers,
                   const std::set<JobId>& beside) const;
  std::vector<NodeName> workers_in(const std::set<std::string>& states) const;
  std::set<JobId> live_jobs() const;
  void check_shares() const;
  void check_order() const;
  void check_head(const JobId& id, const Known& head) const;

  World& world_;
  Index batches_ = 0;
  Jobs jobs_;
  std::map<JobId, std::string> stamps_;
};

}  // namespace millrace::model
