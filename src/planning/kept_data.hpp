// What a job keeps until it is deleted, and so gathers as it runs.
#pragma once

#include "case/case.hpp"

namespace millrace::inline planning {

// That a rank records between two saves, at most.
inline constexpr double kRecordBufferBytes = 64 << 20;

// Of the room on a disk, a job's snapshots, planes and probes may take this part.
inline constexpr double kKeptShareOfDisk = 0.75;

// One copy of the records that a pencil the size of `cells` may keep: on average for a step of `dt`
// at `time`, and by the case's end.
double recorded_bytes_per_step(const Case& settings, const Box& cells, double time, double dt);
double recorded_bytes(const Case& settings, const Box& cells);

// What taking them costs such a pencil by the case's end.
struct RecordingWork {
  double seconds = 0;
  double memory_bytes = 0;
};
RecordingWork recording_work(const Case& settings, const Box& cells);

// Those that come before the case's end.
Index count_snapshots(const Case& settings);

// What all copies of a rank's snapshots, planes and probes take on the disks by the case's end.
double kept_bytes_of_rank(const Case& settings, const Layout& layout, double state_bytes,
                          double seconds_per_step);

// What all copies of a shard take, for each of its bytes, if the cluster has just these workers.
double copies_among(Index workers);

}  // namespace millrace::inline planning
