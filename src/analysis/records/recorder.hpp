// Records planes, boxes and probes between saves.
//
// Probes, boxes and planes across x stand still while the blocks move with the frame. So each has
// keepers that never change, and whichever blocks are passing send them their parts. A plane's
// keepers are all the ranks in line along x, each with some heights. Parts are collected a step
// later.
#pragma once

#include <optional>
#include <vector>

#include "analysis/records/lattice_readings.hpp"
#include "analysis/records/readings.hpp"
#include "analysis/statistics/pressure_mean.hpp"
#include "base/bit_sum.hpp"
#include "messages/reduction.hpp"

namespace millrace::inline analysis {

class Recorder {
 public:
  Recorder(const Case& settings, Team& team);

  // With the flow before the first step. An aligned plane records the job's start field.
  void begin(const Flow& flow, double recorded_until);
  void observe(const Flow& flow);

  // These three are the same on every rank.
  bool full() const;
  const RecordsIndex& index() const { return index_; }
  // Runs of the ranks that have no part in them.
  std::vector<Range> ranks_without_records() const;

  // This rank's part of a dataset. Every rank calls it, once, and then `clear` before it goes on.
  std::vector<NamedArray> finish();
  // Forgets what it has recorded.
  void clear();

  // What another process needs to go on with this rank's records.
  std::vector<NamedArray> arrays();
  std::vector<Index> counts();
  void restore(std::span<const Index> counts, ArraySource& arrays);

  // Of the few numbers that change from step to step. All else has a sum of its own.
  std::uint64_t checksum() const;
  // Throws WrongBits.
  void verify_records();

 private:
  // What a rank may hold before the records force a save.
  static constexpr Index kMostValues = Index{8} << 20;
  static constexpr Index kMostInstants = Index{1} << 17;

  // This rank's part of an array that grows by `layers` in y with each record. It may be empty.
  struct Series {
    std::string name;
    Index layers = 1;
    Range z, x;
    bool single_precision = false;
    Index capacity = kMostInstants;  // the records that it expects at most between two saves
    Index count = 0;
    std::vector<double> values;
    BitSum<double> bits = 0;  // of `values`, as they were appended

    std::uint64_t checksum() const;
    Box box() const { return {{0, count * layers}, z, x}; }
    // `record` has a layer for each variable.
    void append(std::span<const double> record);
    void clear();
  };

  // A plane's values from the step before one of its even times.
  struct Earlier {
    Index number = 0;  // of the even time, or -1 if it is not in use
    std::vector<double> values;
    double time = 0;  // of that step
    double pressure_part = 0;
    std::uint64_t written = 0;  // its `sum`, then

    std::uint64_t sum(BitSum<double> of_values) const;
    std::uint64_t checksum() const { return number; }
  };

  // A plane, a box, or the probes in this block's range of z.
  struct Track {
    const PlaneSettings* plane = nullptr;
    std::vector<Variable> variables;
    std::optional<LatticeReadings> lattice;
    Box block;                  // the record that this block has parts in; empty if it never has
    std::vector<double> still;  // its places in x, if it stands still and has no lattice
    std::vector<Box>
        shares;  // if it stands still, the part of `block` that each rank along x keeps
    // By place. A rank keeps the product of its two, in values of each record.
    std::vector<Index> kept_at_z, kept_at_x;
    Index most_kept_at_x = 0;
    Series series;
    std::vector<Earlier> earlier;

    std::uint64_t checksum() const;
  };

  struct InFlight {
    Track* track;
    double time;
  };

  std::vector<Series*> all_series();
  void add_probes();
  void add_plane(const PlaneSettings& plane);
  void add_lattice(const PlaneSettings& plane);
  Index capacity_for(const Track& track) const;
  void sum_pressure();
  // Of what is to be recorded, and where.
  std::uint64_t sum_of_plan() const;

  RecordParts parts_of(const Track& track, Index x_place, double time) const;
  // Leaves `into` empty if this block has no part. Returns the sum of its bits.
  BitSum<double> read(const Track& track, const Flow& flow, double time,
                      std::vector<double>& into) const;
  void record(Track& track, double time, std::span<const double> values);
  void record_even_times(Index number, const Flow& flow);
  void read_ahead(const Flow& flow);
  void add_instant(Step step, double time, Index plane, double pressure_part);
  double pressure_part(const Flow& flow);
  void collect();

  const Case& settings_;
  Team& team_;
  Tag tag_ = team_.mesh.new_tag();
  RecordsIndex index_;
  PressureMean pressure_mean_;
  Reduction pressure_sum_;

  std::vector<RecordedProbe> probes_;  // in this block's range of z
  std::vector<Track> tracks_;          // each plane, and then any probes
  std::uint64_t planned_ = 0;
  Series instants_, pressure_parts_;
  std::vector<InFlight> in_flight_;
  std::vector<double> values_;

  double recorded_until_ = 0;            // of the even times
  std::optional<double> pressure_part_;  // of the step that is being observed
};

}  // namespace millrace::inline analysis
