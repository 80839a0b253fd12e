// The parts of an export.
#pragma once

#include <functional>
#include <vector>

#include "analysis/statistics/statistics.hpp"
#include "analysis/statistics/summary.hpp"
#include "files/export/additions.hpp"
#include "files/export/export.hpp"
#include "files/export/resumable_file.hpp"
#include "files/export/two_passes.hpp"
#include "files/hdf5.hpp"

namespace millrace::inline files {

// Of every HDF5 file that millrace exports.
inline constexpr Index kFileFormat = 1;

// The attributes that say what made a file: the format, the case, the build and the precision.
// The flow's variables and coordinates then get their names and units as they are made.
void describe(hdf5::Writer& file, const JobResults& job);
// Those of them that can change as the job goes on: the case and the build.
void name_origin(const hdf5::Object& file, const JobResults& job);

ObservedSummary observed_in(const StoredDataset& save);

// Position n is at origin + (first + n stride) spacing.
std::vector<double> evenly_spaced(double origin, double spacing, Range cells, Index stride = 1);
std::vector<double> centre_heights(const Grid& grid, Range cells, Index stride = 1);

// Writes `path`, and an XDMF file beside it.
void write_field(const JobResults& job, const StoredDataset& save, const Path& path,
                 const ExportOptions& options, const FolderLock& lock, const Additions& additions);
// Nothing if the file cannot be read.
std::optional<double> attribute_of(const Path& field, const char* name);
// Whether the file holds every value of a field by itself, with all its digits.
bool is_whole_field(const Path& path);
// Whether it does, and they are known not to be those of that save.
bool is_another_whole_field(JobResults& job, const DatasetId& save, const Path& path);
// The first of the paths for 1, 2, ... at which nothing exists.
Path first_vacant_path(const std::function<Path(Index)>& path_of);
// Moves a final field into `earlier`, where it cannot pass for the latest, unless it is of `step`.
void set_final_field_aside(const Path& folder, std::optional<Step> step);
// Moves into `earlier` the snapshots of a flow that the job has given up, as after a restore.
void set_lost_snapshots_aside(JobResults& job, const Path& folder);
void write_statistics(const JobResults& job, const Statistics& statistics, TwoPasses& passes);
// Throws BadInput as export_records would.
void require_readable_records(const Path& folder, const Case& settings);
// Where those across one axis go, and which a folder has.
Path plane_path(const Path& folder, const std::string& normal, Index number);
std::vector<Path> plane_files(const Path& folder, const std::string& normal);

// `save` and `statistics` are null before the first save.
Json plots_of(JobResults& job, const StoredDataset* save, const Statistics* statistics);
std::string report_page(std::string_view title, const std::vector<Json>& summaries,
                        const Json& plots);

}  // namespace millrace::inline files
