#include <charconv>
#include <cmath>

#include "base/build.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/jobs/part_tries.hpp"
#include "cli/jobs/run_folder.hpp"
#include "cli/jobs/s3_output.hpp"
#include "cluster/client/held_job.hpp"
#include "cluster/client/row_stream.hpp"
#include "files/export/field_arrays.hpp"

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
                 const FolderLock& lock, const std::optional<Part>& part) {
  ExportOptions options = options_for(request, job.settings().grid);
  options.part = part;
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

// Throws BadInput for options that the job rules out.
Binding binding_of(const ExportRequest& request, HeldJob& job) {
  const ExportOptions options = options_for(request, job.settings().grid);
  const bool has_final_field = job.settings().output.final_field;  // `amend` changes it at once
  Json cells;
  if (const auto& box = options.box) cells = *box;
  return {{version(), job.contents(), part_in(request).value_or(Part{0, 0}).count, cells,
           options.stride, options.statistics_from, options.statistics_to, options.fields,
           request.aligned, chosen_variables(options.variables, job.settings()),
           options.single_precision, static_cast<Index>(options.storage), has_final_field},
          fmt::format("step_{:09}", job.status().at("saved_step").get<Index>())};
}

// A whole export binds the prefix only once its files are made, and its summary then tells what was
// said of the job. Parts cannot compare theirs, so all say what the first of them was told.
void stage(const ExportRequest& request, Client& client, HeldJob& job, S3Output& s3) {
  const std::optional<Part> part = part_in(request);
  Binding binding = binding_of(request, job);
  if (part && job.save()) {
    binding.notes = job.description();
    job.describe_as(s3.bind(binding));
  }
  s3.empty_folder();
  export_held(request, s3.folder(), job,
              FolderLock(s3.folder(), exporter(client, job.status().at("job")), part), part);
  if (part) return;
  binding.contents.push_back(read_file(s3.folder() / "summary.json"));
  s3.bind(binding);
}

void export_to_s3(const ExportRequest& request, Client& client, const std::string& id) {
  constexpr Seconds kOutage{600};
  const std::optional<Part> part = part_in(request);
  const std::string name = part.value_or(Part{}).name();
  const Json status = client.get(brief_status_path(id));
  S3Output s3(request.to.out, request.to.staging, status, name, kOutage);
  const std::unique_ptr<Place> prefix = s3.open_within("");
  const FileSizes& found = s3.found();
  const Try turn{.is_repeat = found.contains(".tried-" + name),
                 .finds_files = !found.empty() && !found.rbegin()->first.starts_with('.'),
                 .folder = checksum(bytes_of(s3.address()))};
  Index step = 0;
  with_held_job(client, id, part, HeldFor::results, part ? turn : Try{}, [&](HeldJob& job) {
    require_same_job(id, status.at("submitted"), job.status());
    if (part) prefix->write_whole(".tried-" + name, {});
    stage(request, client, job, s3);
    s3.send(s3.folder());
    step = job.status().at("saved_step");
  });
  tell_of_export(request, id, step);
  s3.tell_of_address();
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
