// Planes and probes, joined from all of a job's records into one series each. The records that a
// file has already are copied from it, for the cluster may have let them go.
#pragma once

#include <functional>

#include "analysis/records/records.hpp"
#include "files/export/export.hpp"
#include "files/hdf5.hpp"

namespace millrace::inline files {

inline constexpr Index kRecordedValuesAtOnce = Index{4} << 20;

struct Instant {
  Step step;
  double time, mean_pressure;
  Index plane = kAtAStep;
};

// One dataset's share of a plane or of the probes.
struct Stretch {
  DatasetId dataset;
  std::shared_ptr<const RecordsIndex> index;
  std::optional<Index> plane;  // its number in `index`; nothing for the probes
  Index first = 0;             // the place of `instants` among its records in the dataset
  std::vector<Instant> instants;

  // Whether it can have a record after that step.
  bool may_pass(Step step) const;
  // Takes its own of the dataset's instants.
  void choose(std::span<const Instant> all);
};

// How much of what both a file and the cluster have is compared.
enum class Scrutiny {
  history,  // every instant, and the latest record, since flows that have parted do not meet again
  values,   // every bit
};

// What is to be in one file.
struct Series {
  Path path;
  std::optional<hdf5::Reader> earlier;  // the file as it is in the folder
  std::pair<std::uintmax_t, std::filesystem::file_time_type> size_and_date;  // as it was opened
  std::vector<Instant> kept;                                                 // its records
  std::vector<Stretch> stretches;                                            // that follow them
  std::vector<Stretch> covered;  // that do not, and whose instants have not been read
  bool has_departed = false;     // the file has records that the job has since given up
  Scrutiny scrutiny = Scrutiny::history;
  std::optional<Index> first_compared;  // the first of `kept` whose values were

  // Reads the file's instants. False for one of version 0.1.0, all of whose records are still on
  // the cluster.
  bool begin_with(const Path& file);
  // Throws if the file has changed since. The library would still show it as it was.
  void require_unchanged() const;
  // `instants` gives those of the stretch's dataset, and is called only if any may be new.
  void add(Stretch stretch, const std::function<std::span<const Instant>()>& instants);

  // Whether those records of the stretch have the values of the file's, from number `kept` on.
  using Comparison = std::function<bool(ArraySource&, const Stretch&, Range records, Index kept)>;
  // A job that was put back to an earlier save may have gone another way since, and a file may have
  // been damaged. Sets `has_departed`.
  void compare(JobResults& job, const Comparison& is_same);
  // For a Comparison. `stored` is from the file, which may hold floats.
  bool matches(std::span<const double> values, std::span<const double> stored,
               bool is_single = false) const;
  // Gives up the file's records from that step on, whether or not the cluster has others.
  void depart_at(Step step);
  // Leaves in `stretches` what the file lacks, which after a departure is all that the cluster has.
  // Records up to step `after` are left out.
  void join(JobResults& job, std::optional<Step> after);

  bool has_changed() const { return has_departed || !stretches.empty(); }
  std::vector<DatasetId> datasets() const;
  std::vector<double> of_instants(const std::function<double(const Instant&)>& value) const;
};

std::vector<double> read_box(ArraySource& arrays, const std::string& name, const Box& box);
std::vector<Instant> instants_of(const RecordsIndex& index, ArraySource& arrays);
[[noreturn]] void refuse_to_add(const Path& file, std::string_view why);
hdf5::Dataset dataset_in(const hdf5::Reader& file, const std::string& name);

}  // namespace millrace::inline files
