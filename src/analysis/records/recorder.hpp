// Records planes and probes between saves. No rank talks to another.
#pragma once

#include <vector>

#include "analysis/records/records.hpp"
#include "analysis/statistics/pressure_mean.hpp"
#include "base/buffer.hpp"

namespace millrace::inline analysis {

class Recorder {
 public:
  Recorder(const Case& settings, Team& team);

  void observe(const Flow& flow);

  // These two are the same on every rank.
  bool full() const;
  const RecordsIndex& index() const { return index_; }

  std::vector<NamedArray> arrays() const;
  // Forgets what it has recorded.
  void clear();

 private:
  // This rank's part of an array that grows by `depth` in y with each record. It may be empty.
  struct Series {
    std::string name;
    Index depth;
    Range z, x;
    Index capacity;  // in records
    Index count = 0;
    Buffer values = Buffer(capacity * depth * z.size() * x.size());

    // The new record, whose y counts from 0.
    View append();
  };

  void record_plane(const Flow& flow, const RecordedPlane& plane, const View& into) const;
  void record_probes(const Flow& flow, const View& into) const;

  const Case& settings_;
  Rank rank_;
  RecordsIndex index_;
  PressureMean pressure_mean_;
  std::vector<Series> series_;  // instants, pressure parts, probes, then each plane
};

}  // namespace millrace::inline analysis
