#include "files/export/export.hpp"

#include <fcntl.h>

#include "base/json.hpp"
#include "case/drives.hpp"
#include "case/phases.hpp"
#include "case/units.hpp"
#include "case/walls/wall_facts.hpp"
#include "files/export/average_files.hpp"
#include "files/export/breaks.hpp"
#include "files/export/dataset_sequence.hpp"
#include "files/export/diagnostics_file.hpp"
#include "files/export/field_arrays.hpp"
#include "files/export/labels.hpp"
#include "files/export/turbine_file.hpp"
#include "files/export/writers.hpp"
#include "files/export/xdmf.hpp"

namespace millrace::inline files {
namespace {

void check(const ExportOptions& options, const Case& settings) {
  const Grid& grid = settings.grid;
  chosen_variables(options.variables, settings);
  if (const auto& box = options.box; box && (box->empty() || box->intersect(grid.cells()) != *box))
    fail<BadInput>("the box must hold at least one cell, and lie within the {} x {} x {} cells",
                   grid.nx, grid.ny(), grid.nz);
  for (const Index stride : options.stride)
    if (stride < 1 || stride > Index{1} << 30)
      fail<BadInput>("a stride must be from 1 to {}, but is {}", Index{1} << 30, stride);
  if (options.statistics_from && options.statistics_to &&
      *options.statistics_from > *options.statistics_to)
    fail<BadInput>("the statistics cannot run from time {} to the earlier {}",
                   *options.statistics_from, *options.statistics_to);
}

void require_samples(const Statistics& statistics, const Windows& stored) {
  const Window all = stored.total();
  if (statistics.total().samples == 0 && all.samples > 0)
    fail<BadInput>(
        "that span holds no whole window of the statistics; they run from {:g} to {:g}, in windows "
        "of {:g} time units from time {:g}",
        all.first_time, all.last_time, stored.length, stored.start_time);
}

void tell_of_span(const Window& span, const ExportOptions& options) {
  if (span.samples > 0 && (options.statistics_from || options.statistics_to))
    fmt::print(stderr,
               "The statistics cover the whole windows in that span, from time {:g} to {:g}\n",
               span.first_time, span.last_time);
}

bool has_every_value(const ExportOptions& options) {
  return !options.box && options.stride == ExportOptions().stride && !options.part &&
         options.variables.empty() && !options.single_precision;
}

Path snapshot_path(const Path& folder, const DatasetId& snapshot) {
  return folder / "snapshots" / fmt::format("step_{:09}.h5", snapshot.step.value);
}

Json summary_of(const JobResults& job, const StoredDataset* save, const Statistics* statistics) {
  Json summary{{"format", kFileFormat},
               {"name", job.settings().name},
               {"steps", save != nullptr ? save->header.field.step : Step()},
               {"time", save != nullptr ? save->header.field.time : 0.0},
               {"settings", job.settings()},
               {"precision", job.settings().solver.precision},
               {"units", units_of(job.settings())}};
  for (const char* key : {"job", "state", "reason", "layout", "layout_id", "pressure", "scheme",
                          "seconds_per_step", "case", "build", "history", "lineages", "breaks",
                          "parent", "conversion", "snapshots", "warnings"})
    summary[key] = job.status().value(key, Json());
  if (statistics == nullptr) return summary;
  summary["statistics"] = statistics->convergence();
  summary["statistics"]["bulk_velocity"] = statistics->bulk_velocity();
  summary["statistics"]["bulk_velocity_error"] = statistics->bulk_velocity_error();
  for (const Quantity& quantity : statistics->quantities())
    if (quantity.abscissae.front() == Abscissa::boundary_y) {
      summary[Json::json_pointer("/" + quantity.name)] = quantity.values;
      summary[Json::json_pointer("/" + quantity.name + "_error")] = quantity.errors;
    }
  return summary;
}

void write_overview(JobResults& job, const StoredDataset* save, const Statistics* statistics,
                    TwoPasses& passes, const OverviewParts& parts = {}) {
  const auto write = [&](const char* name, const std::string& text) {
    PendingFile file(passes.folder() / name);
    File(file.temporary(), O_WRONLY | O_CREAT).write_at(0, bytes_of(text));
    passes.commit(file);
  };
  Json summary = summary_of(job, save, statistics);
  summary.update(parts.summary);
  Json plots = plots_of(job, save, statistics);
  for (const Json& figure : parts.figures) plots["figures"].push_back(figure);
  if (!passes.is_trial()) write_breaks_csv(breaks_in(job.status()), passes.folder());
  write("report.html", report_page(job.settings().name, std::vector<Json>(1, summary), plots));
  write("summary.json", summary.dump(2) + "\n");
}

}  // namespace

void name_origin(const hdf5::Object& file, const JobResults& job) {
  for (const char* key : {"case", "build"}) file.set(key, job.status().value(key, std::string()));
}

void describe(hdf5::Writer& file, const JobResults& job) {
  const Case& settings = job.settings();
  file.set("millrace_format", kFileFormat);
  name_origin(file, job);
  file.set("precision", Json(settings.solver.precision).get<std::string>());
  mark_breaks(file, breaks_in(job.status()));
  file.set("lx", settings.grid.lx);
  file.set("lz", settings.grid.lz);
  file.set("viscosity", settings.flow.viscosity);
  file.set("expected_bulk_velocity", settings.flow.expected_bulk_velocity);
  if (drives_of(settings).pulsation) file.set("pulsation_phase", pulsation_phase(settings));
  if (sine_on_walls(settings)) file.set("oscillation_phase", oscillation_phase(settings));
  if (const double first_x = first_x_at(settings, 0); first_x != 0) file.set("first_x", first_x);
  file.label_with([&settings](const hdf5::Dataset& dataset, const std::string& path) {
    label_flow(dataset, path, settings);
  });
}

ObservedSummary observed_in(const StoredDataset& save) {
  return ObservedSummary::decoded(save.header.scalars.at("observers"));
}

std::vector<double> evenly_spaced(double origin, double spacing, Range cells, Index stride) {
  std::vector<double> positions;
  for (Index cell = cells.begin; cell < cells.end; cell += stride)
    positions.push_back(origin + static_cast<double>(cell) * spacing);
  return positions;
}

std::vector<double> centre_heights(const Grid& grid, Range cells, Index stride) {
  std::vector<double> heights;
  for (Index j = cells.begin; j < cells.end; j += stride) heights.push_back(grid.y(j));
  return heights;
}

void export_snapshots(JobResults& job, const std::vector<DatasetId>& snapshots, const Path& folder,
                      const FolderUser& user, const ExportOptions& options,
                      const std::function<void(Step)>& written) {
  if (snapshots.empty() && !std::filesystem::exists(folder / "snapshots")) return;
  check(options, job.settings());
  // One of their own, as their folder may be a link to another file system.
  const FolderLock lock(folder / "snapshots", user, options.part);
  if (options.has_all_files()) set_lost_snapshots_aside(job, folder);
  // The cluster may let go of what an archive has written at any moment, or has done so since.
  const Path mark = lock.results() / ".archived";
  const bool is_archived = std::filesystem::exists(mark);
  const bool archives = user.command == FolderUser::Command::archive;
  if (archives && !is_archived) write_file_durably(mark, {});
  DatasetSequence stored(job, snapshots);
  for (Index number = 0; number < std::ssize(snapshots); ++number) {
    const Path path = snapshot_path(folder, snapshots[number]);
    const bool is_guarded = !archives && is_archived && is_whole_field(path);
    // An aligned field lacks a little of the shortest wave.
    const bool is_realigned = is_guarded && options.aligned && has_every_value(options) &&
                              attribute_of(path, "aligned") != 1.0;
    if (is_realigned) keep_in_earlier(path, folder);
    if (!is_guarded || is_realigned)
      write_field(job, stored.open(number), path, options, lock, Additions(folder));
    written(snapshots[number].step);
  }
}

void export_results(JobResults& job, const FolderLock& lock, const ExportOptions& options) {
  const Case& settings = job.settings();
  const Path& folder = lock.results();
  check(options, settings);
  const std::optional<DatasetId> id = job.save();
  if (!id && options.part)
    fail<BadInput>("the job has not saved yet, so it has no field to export by parts");
  const auto begin_writing = [&](TwoPasses& passes) {
    if (!is_followed_by_a_run(folder)) write_diagnostics(job, passes);
    if (passes.is_trial()) return;
    const bool has_field = id && settings.output.final_field;
    if (!has_field || !options.fields)
      set_final_field_aside(folder, has_field ? std::optional(id->step) : std::nullopt);
  };
  if (!id)
    return TwoPasses::make(folder, [&](TwoPasses& passes) {
      begin_writing(passes);
      write_overview(job, nullptr, nullptr, passes);
    });

  const StoredDataset save = job.open(*id);
  const auto write_fields = [&] {
    if (!options.fields) return;
    if (settings.output.final_field)
      write_field(job, save, folder / "final.h5", options, lock, Additions(folder));
    export_snapshots(job, job.snapshots(), folder, lock.user(), options, [](Step /*written*/) {});
  };
  if (!options.has_all_files()) return write_fields();

  TwoPasses::make(folder, [&](TwoPasses& passes) {
    const Windows windows = observed_in(save).windows;
    Statistics statistics(settings, windows, *save.arrays,
                          {options.statistics_from, options.statistics_to});
    require_samples(statistics, windows);
    if (options.fields) require_readable_records(folder, settings);
    statistics.add_bulky(*save.arrays);
    begin_writing(passes);
    OverviewParts parts;
    write_averages(job, save, statistics, passes, parts);
    write_statistics(job, statistics, passes);
    write_turbines(job, id->step, statistics.convergence(), passes, parts);
    if (!passes.is_trial()) {
      tell_of_span(statistics.total(), options);
      write_fields();
      write_series(folder);
      if (options.fields) export_records(job, lock);
    }
    lock.require_held();
    write_overview(job, &save, &statistics, passes, parts);
  });
}

}  // namespace millrace::inline files
