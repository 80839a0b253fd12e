#include <charconv>
#include <cmath>
#include <regex>

#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/jobs/part_tries.hpp"
#include "cli/jobs/run_folder.hpp"
#include "cli/jobs/s3_output.hpp"
#include "cluster/client/held_job.hpp"
#include "cluster/client/row_stream.hpp"

namespace millrace::inline cli {
namespace {

struct ExportRequest {
  std::string job;
  Path cluster;
  Destination to;
  std::vector<std::string> box;
  std::vector<Index> stride;
  std::optional<double> from_time;
  std::optional<double> to_time;
  bool no_fields = false;
  bool aligned = false;
  std::string part;
  std::vector<std::string> variables;
  std::string precision = "double";
  bool chunked = false;
  bool compress = false;
};

// "BEGIN:END" as in Python, where either may be left out.
Range parse_range(std::string_view text, char axis, Index cells) {
  Range range{0, cells};
  const auto read = [](std::string_view digits, Index& into) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), into);
    return digits.empty() || (error == std::errc() && end == digits.end());
  };
  const auto colon = text.find(':');
  if (colon == std::string_view::npos || !read(text.substr(0, colon), range.begin) ||
      !read(text.substr(colon + 1), range.end) || range.begin < 0 || range.end > cells ||
      range.empty())
    fail<BadInput>("--box has \"{}\" for {}; write BEGIN:END within 0:{}", text, axis, cells);
  return range;
}

ExportOptions options_for(const ExportRequest& request, const Grid& grid) {
  ExportOptions options{.statistics_from = request.from_time,
                        .statistics_to = request.to_time,
                        .fields = !request.no_fields,
                        .variables = request.variables,
                        .single_precision = request.precision == "single"};
  if (!options.single_precision && request.precision != "double")
    throw BadInput("--precision must be single or double");
  if (request.chunked) options.storage = hdf5::Storage::chunked;
  if (request.compress) options.storage = hdf5::Storage::compressed;
  if (std::isnan(request.from_time.value_or(0)) || std::isnan(request.to_time.value_or(0)))
    throw BadInput("--from-time and --to-time must be numbers");
  if (request.from_time && request.to_time && *request.from_time >= *request.to_time)
    throw BadInput("--from-time must be before --to-time");
  if (const auto& box = request.box; !box.empty()) {
    if (box.size() != 3) throw BadInput("--box needs ranges in x, y and z, as in 0:64,:,32:");
    options.box = {.y = parse_range(box[1], 'y', grid.ny()),
                   .z = parse_range(box[2], 'z', grid.nz),
                   .x = parse_range(box[0], 'x', grid.nx)};
  }
  if (const auto& stride = request.stride; !stride.empty()) {
    if (stride.size() != 1 && stride.size() != 3)
      throw BadInput("--stride needs one number, or one each for x, y and z, as in 4,1,2");
    for (std::size_t axis = 0; axis < 3; ++axis) {
      options.stride[axis] = stride[axis % stride.size()];
      require_range("--stride", options.stride[axis], 1, std::max({grid.nx, grid.ny(), grid.nz}));
    }
  }
  return options;
}

void export_held(const ExportRequest& request, const Path& folder, HeldJob& job,
                 const FolderLock& lock, const std::optional<Part>& part,
                 bool fits_parts_of_0_4_0 = false) {
  ExportOptions options = options_for(request, job.settings().grid);
  options.part = part;
  options.fits_parts_of_0_4_0 = fits_parts_of_0_4_0;
  options.aligned = request.aligned;
  claim_output_folder(folder, job.status(), lock.user());
  export_results(job, lock, options);
}

std::optional<Part> part_in(const ExportRequest& request) {
  if (request.part.empty()) return std::nullopt;
  if (request.no_fields) throw BadInput("--part cuts the fields, so it rules out --no-fields");
  return Part::parse(request.part);
}

FolderUser exporter(Client& client, const std::string& id) {
  return folder_user(FolderUser::Command::transfer, id, [&client] { client.check(); });
}

void tell_of_export(const ExportRequest& request, const std::string& id, Index step) {
  fmt::print("Exported {}job {} as of step {}\n",
             request.part.empty() ? "" : fmt::format("part {} of ", request.part), id, step);
}

void export_to_folder(const ExportRequest& request, Client& client, const std::string& id) {
  const std::optional<Part> part = part_in(request);
  const Path folder = request.to.out;
  create_output_folder(folder);
  // Before the hold, so that an older save cannot follow a newer one into the folder.
  const FolderLock lock(folder, exporter(client, id), part);
  Index step = 0;
  try_part(folder, part.value_or(Part{}), [&](Try turn) {
    with_held_job(client, id, part, HeldFor::results, turn, [&](HeldJob& job) {
      export_held(request, folder, job, lock, part);
      step = job.status().at("saved_step");
    });
  });
  tell_of_export(request, id, step);
  point_to_results(folder);
}

// The prefix may since have got its user's own files, and other prefixes within it.
bool is_name_of_a_result(const std::string& name) {
  static const std::regex kResult(
      R"((final|series|diagnostics|breaks|walls|turbines|spectra_[xz]|averages_\d+|probes(_\d+)?|)"
      R"(statistics(_wall_units|_folded)?|snapshots/step_\d+|planes/[xyz]_\d+|boxes/box_\d+))"
      R"((\.parts/\d+-of-\d+)?\.(h5|xdmf|csv))");
  return std::regex_match(name, kResult);
}

// What an interrupted export sent, and this one will not replace, must not pass for this one's.
// Of an export by parts that can only be the final field, as in a folder.
void set_stale_files_aside(S3Output& s3, const std::optional<Part>& part) {
  const auto is_staged = [&](const Path& name) {
    return std::filesystem::exists(s3.folder() / name);
  };
  if (part && (part->number > 1 || is_staged("final.h5"))) return;
  for (const auto& [name, size] : FileSizes(s3.found())) {
    if (!is_name_of_a_result(name) || is_staged(name) || (part && !name.starts_with("final.")))
      continue;
    s3.keep_in_earlier(name);
    s3.remove(name);
  }
}

// A series in S3 cannot be added to. So a prefix takes one export, though that may have to be run
// again, as may its parts.
void export_to_s3(const ExportRequest& request, Client& client, const std::string& id) {
  const std::optional<Part> part = part_in(request);
  const std::string name = part.value_or(Part{}).name();
  const Json status = client.get(brief_status_path(id));
  S3Output s3(request.to.out, request.to.staging, status, part.value_or(Part{}));
  const FileSizes& found = s3.found();
  if (!part && found.contains("summary.json")) refuse_a_used_prefix(s3.address());

  const FolderLock lock(s3.folder(), exporter(client, id), part);
  const Try turn{.is_repeat = found.contains(".tried-" + name),
                 .finds_files = !found.empty() && !found.rbegin()->first.starts_with('.'),
                 .folder = checksum(bytes_of(s3.address()))};
  Index step = 0;
  with_held_job(client, id, part, HeldFor::results, part ? turn : Try{}, [&](HeldJob& job) {
    require_same_job(id, status.at("submitted"), job.status());
    s3.note(job.status().at("saved_step"), job.status());
    s3.place().write_whole(".tried-" + name, {});
    export_held(request, s3.folder(), job, lock, part, part && s3.was_begun_by_0_4_0(*part));
    s3.declare_export(Json::array({request.box, request.stride, request.from_time, request.to_time,
                                   request.no_fields, request.aligned, request.variables,
                                   request.precision, request.chunked, request.compress}));
    set_stale_files_aside(s3, part);
    s3.send(s3.folder());
    step = job.status().at("saved_step");
  });
  tell_of_export(request, id, step);
  fmt::print("The results are in {}\n", s3.address());
}

}  // namespace

Command export_command() {
  const auto request = std::make_shared<ExportRequest>();
  return {
      "export",
      "Write a job's results as of its latest saved step",
      {{"JOB", &request->job, "The id that submit printed, or the folder of a run", kRequired},
       {"--out", &request->to.out, "The folder to write into, or s3://BUCKET/PREFIX", kRequired},
       request->to.staging_option(),
       {"--box", &request->box, "Only these cells of each field: x, y, z ranges, as in 0:64,:,32:"},
       {"--stride", &request->stride, "Every Nth cell of each field: N, or NX,NY,NZ"},
       {"--variables", &request->variables, "Only these variables of each field, as in u,p"},
       {"--precision", &request->precision, "Of the fields: single or double"},
       {"--chunked", &request->chunked, "Store fields in cubes, so that any plane reads quickly"},
       {"--compress", &request->compress, "Store fields in cubes, and compress those without loss"},
       {"--part", &request->part, "K/N: only part K of N of each field, and an index of them all"},
       {"--aligned", &request->aligned,
        "Write fields on the walls' grid, as a series for ParaView"},
       {"--no-fields", &request->no_fields, "Leave out fields, planes, boxes and probes"},
       {"--from-time", &request->from_time, "Average only the statistics windows after this time"},
       {"--to-time", &request->to_time, "Average only the statistics windows before this time"},
       cluster_option(request->cluster)},
      [request] {
        const auto write = request->to.is_in_s3() ? export_to_s3 : export_to_folder;
        reach_job(request->job, request->cluster, std::bind_front(write, *request));
      }};
}

}  // namespace millrace::inline cli
