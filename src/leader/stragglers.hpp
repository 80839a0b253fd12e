// Finding the machines that hold a job back.
#pragma once

#include "leader/cluster.hpp"

namespace millrace::leader {

// Compares the ranks of a live job. Call it about once a second.
void measure_speeds(Cluster& cluster, Job& job);

// Looks for a disk that most of a committed save's shards had to wait for.
void measure_disks(Cluster& cluster, Job& job, const PendingSave& save);

// Those that have been slow for long enough to name, the worst first.
std::vector<Straggler> stragglers_of(const Cluster& cluster, const Job& job);

// Machines that share their hardware wander in speed by a half for a minute at a time. So a job is
// moved only for one that is severely slow for a while, or slow through two periods of this length.
inline constexpr double kPeriodSeconds = 150;
bool is_severe(const Cluster& cluster, const Straggler& straggler, double seconds);
bool is_worth_replacing(const Cluster& cluster, const Straggler& straggler);

// Whether it held a job back, not so long ago that it deserves another try.
bool is_slow(const Cluster& cluster, const Worker& worker);

// The work of a block in a step, relative to the mean block of a job's present layout. Part of it
// goes with the block's volume, and part with the faces that it sends.
class Workload {
 public:
  Workload(const Cluster& cluster, const Job& job);
  double of(const Layout& layout, std::size_t rank) const;
  // Each present rank's seconds for a unit of work.
  std::vector<double> costs(std::vector<double> busy) const;

 private:
  const Layout& present_;
  double per_line_ = 0;
  double per_face_line_ = 0;
};

// A step's seconds, with the delays that its median hides.
double mean_step_seconds(const Job& job);

// The lower one, so that of two machines the slower stands out.
double median(std::vector<double> values);

}  // namespace millrace::leader
