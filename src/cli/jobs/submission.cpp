#include "cli/jobs/submission.hpp"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <set>

#include "base/build.hpp"
#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/conversion.hpp"
#include "case/snapshot_times.hpp"
#include "cli/jobs/foreseen_start.hpp"
#include "cli/text.hpp"
#include "cluster/client/upload.hpp"
#include "files/import/start_checks.hpp"

namespace millrace::inline cli {
namespace {

std::vector<struct stat> facts_of_start(const CaseInput& input) {
  std::set<Path> files{input.initial_file()};
  std::error_code not_a_folder;
  for (const auto& entry : std::filesystem::directory_iterator(input.initial_file(), not_a_folder))
    files.insert(entry.path());
  std::vector<struct stat> all;
  for (const Path& file : files)
    if (struct stat status{}; ::stat(file.c_str(), &status) == 0) all.push_back(status);
  return all;
}

// Tells which interrupted upload is worth going on with. Any write to a file changes its ctime.
std::uint64_t start_fingerprint(const CaseInput& input) {
  std::string facts = build_id() + input.text;
  for (const struct stat& file : facts_of_start(input))
    facts += fmt::format("{} {} {} {} {}\n", file.st_dev, file.st_ino, file.st_size,
                         file.st_ctim.tv_sec, file.st_ctim.tv_nsec);
  return checksum(bytes_of(facts));
}

// Tells which parts belong together. It is the same on every machine that shares the files.
std::uint64_t fingerprint_of_parts(const CaseInput& input, const std::string& request_id) {
  std::string facts = fmt::format("{} {} {}", build_id(), request_id, input.text);
  for (const struct stat& file : facts_of_start(input))
    if (S_ISREG(file.st_mode)) facts += fmt::format("{} {}\n", file.st_size, file.st_mtim.tv_sec);
  return checksum(bytes_of(facts));
}

void remark_absent(const ScalarSettings& scalar) {
  remark(fmt::format("Warning: The start has no scalar \"{}\", so that begins from its {}",
                     scalar.name, scalar.initial ? "initial profile" : "steady profile"));
}

// Without a scale, a job's field is brought to the case's units.
void check_parent(const Case& parent, const Case& settings) {
  const InitialSettings& initial = settings.initial;
  for (const ScalarSettings& scalar : settings.scalars)
    if (!stored_name_of(scalar, settings, scalar_names(parent))) remark_absent(scalar);
  if (!initial.scale) return;
  try {
    require_right_units(parent.flow.expected_bulk_velocity, settings);
  } catch (const std::runtime_error& error) {
    fail<BadInput>("cannot start from job {}: {}", initial.job, error.what());
  }
}

}  // namespace

std::string new_request_id() { return to_hex(random_bytes(12)); }

Json case_request(const CaseInput& input) {
  Json request{{"case", input.text}, {"file_name", input.path.filename()}};
  if (input.workers) request["workers"] = *input.workers;
  return request;
}

void tell_of_passed_snapshots(const Json& before, const Json& after) {
  const auto times_in = [](const Json& status) {
    try {
      return parse_case(status.at("case").get<std::string>(), "case").output.snapshot_times;
    } catch (const BadInput&) {
      return std::vector<double>();  // another release took it, and it must stay open to amendment
    }
  };
  const std::vector<double> known = times_in(before);
  const double now = before.at("time");
  for (const double time : times_in(after))
    if (now > 0 && time <= now && std::ranges::count(known, time) == 0)
      remark(fmt::format(
          "Warning: The job is already at time {:g}, so it takes no snapshot at time {:g}", now,
          time));
}

Submitter::Submitter(Client& client, StartFiles files, std::string after)
    : client_(client), files_(std::move(files)), after_(std::move(after)) {}

Json Submitter::request_for(const CaseInput& input, const std::string& request_id) {
  Json request = case_request(input);
  request["request_id"] = request_id;
  if (!after_.empty()) request["after"] = after_;
  if (part_)
    request["field_sum"] = fmt::format("in parts {:016x}", fingerprint_of_parts(input, request_id));
  else if (compares_fields_ && input.settings.initial.kind == StartKind::file)
    request["field_sum"] = files_.sum(input);
  return request;
}

void Submitter::tell(const StartReport& report) {
  if (report.changes.empty()) return;
  const std::string line =
      (report.is_converted ? "Warning: The start is converted: " : "The start: ") + text_of(report);
  if (warned_.insert(line).second) remark(line);
}

// The cheapest checks come first: a large field takes a while to read, and hours to upload.
bool Submitter::try_out(const CaseInput& input, const std::string& request_id, Index behind) {
  Json request = request_for(input, request_id);
  request["dry_run"] = true;
  request["behind"] = behind;
  const Json answer = client_.post("/v1/jobs", request);
  if (answer.contains("job")) return false;
  if (input.settings.initial.kind == StartKind::job) {
    const Case parent = parent_of(client_, input.settings);
    check_parent(parent, input.settings);
    tell(answer.contains("conversion") ? answer["conversion"].get<StartReport>()
                                       : foresee_branch(parent, input.settings));
  }
  if (input.settings.initial.kind != StartKind::file) return true;
  if (!part_) files_.check(input);
  tell(files_.report(input));
  for (const ScalarSettings& scalar : input.settings.scalars)
    if (std::ranges::count(files_.open(input).scalars, scalar.array_name()) == 0)
      remark_absent(scalar);
  return true;
}

std::string Submitter::submit(const CaseInput& input, const std::string& request_id) {
  const InitialSettings& initial = input.settings.initial;
  const Json request = request_for(input, request_id);
  const bool is_new = initial.is_stored() && try_out(input, request_id);
  if (is_sweep_ && initial.kind == StartKind::job && !initial.step &&
      !time_in_parent(input.settings) && initial.job != after_)
    return send_with_shared_save(initial.job, request, is_new);
  return is_new && initial.kind == StartKind::file ? send_with_field(input, request)
                                                   : send(request);
}

// The first member decides, even if an interrupted command has submitted it.
std::string Submitter::send_with_shared_save(const JobId& parent, Json request, bool is_new) {
  auto& [hold, step] = shared_[parent];
  if (is_new && !hold) {
    hold.emplace(client_, parent);
    if (!step) step = hold->status().at("saved_step").get<Index>();
  }
  request.update({{"parent_step", step}, {"or_latest", true}});
  std::string job = send(request);
  const Index taken = client_.get(job_path(job)).at("parent").at("step");
  if (step && taken != *step)
    remark(fmt::format(
        "Warning: job {} starts from step {} of job {}, and earlier members from step {}", job,
        taken, parent, *step));
  step = taken;
  return job;
}

std::string Submitter::send_with_field(const CaseInput& input, Json request) {
  std::string unshared;
  std::string& upload = is_sweep_ ? files_.upload(input) : unshared;
  request["conversion"] = files_.report(input);
  try {
    request["upload"] = upload;
    if (!upload.empty()) return send(request);
  } catch (const NotFound&) {
    // The cluster drops an upload once every job that starts from it has saved.
  }
  UploadOptions options{
      part_ ? fingerprint_of_parts(input, request.at("request_id")) : start_fingerprint(input),
      part_};
  options.check = [&] {
    files_.check(input);
    tell(files_.report(input));
    request["conversion"] = files_.report(input);
  };
  options.open_again = [&] { files_.open_again(input); };
  const Uploaded sent = upload_field(client_, files_.open(input), options);
  if (!sent.missing_parts.empty()) {
    remark(fmt::format("The field waits for its other parts: {}",
                       fmt::join(sent.missing_parts, ", ")));
    return "";
  }
  request["upload"] = upload = sent.id;
  return send(request);
}

std::string Submitter::send(const Json& request) {
  const Json answer = client_.post("/v1/jobs", request);
  Json fresh = Json::array();
  for (const Json& warning : answer.at("warnings"))
    if (warned_.insert(warning.dump()).second) fresh.push_back(warning);
  remark_warnings(fresh);
  return answer.at("job");
}

}  // namespace millrace::inline cli
