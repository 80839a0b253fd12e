// The files of planes, boxes and probes, each of which holds one series along time.
#pragma once

#include "files/export/record_series.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {

template <class What>
struct SeriesOf : Series {
  What what;
};

// What a series' HDF5 file has besides `time` and `step`.
struct SeriesContents {
  std::vector<std::string> variables;
  hdf5::Shape shape;  // of one record of a variable
  hdf5::Writer::Numbers numbers = hdf5::Writer::Numbers::real;
  std::vector<double> shifts;  // `x_shift` at each instant; empty for what stays still
  // A smaller file is quickly written anew, and then its bytes do not depend on earlier exports.
  Index least_bytes_to_grow = 16 << 20;
  // Sets a new file's attributes. Returns each variable's axes after `time`.
  std::function<std::vector<std::vector<hdf5::Dataset>>(const hdf5::Writer&)> lay_out;
  // Writes the records that the file lacks. There is a dataset for each variable. It is called
  // again, for a new file, if the old one's growth was disturbed.
  std::function<void(const std::vector<hdf5::Dataset>&)> write_new_records;
};

// Adds any new records where the file lies if it can, and else in a new one.
void update_file(const JobResults& job, const Series& series, const SeriesContents& contents,
                 const FolderLock& lock);

// For each kind: what a file records, Series::compare, and bringing its files up to date.
PlaneSettings plane_in(const hdf5::Reader& file, const std::string& normal, const Case& settings);
void compare_plane(JobResults& job, SeriesOf<PlaneSettings>& series);
void update_plane(JobResults& job, const SeriesOf<PlaneSettings>& series, const FolderLock& lock);

using ProbePlaces = std::vector<std::array<double, 3>>;
ProbePlaces probes_in(const hdf5::Reader& file);
void compare_probes(JobResults& job, SeriesOf<ProbePlaces>& series);
void update_probes(JobResults& job, const SeriesOf<ProbePlaces>& series, const FolderLock& lock);

}  // namespace millrace::inline files
