#include "cli/jobs/submission.hpp"

#include <sys/stat.h>

#include <set>

#include "base/build.hpp"
#include "base/json.hpp"
#include "case/case_file.hpp"
#include "cli/text.hpp"
#include "cluster/client/upload.hpp"
#include "files/import/start_checks.hpp"

namespace millrace::inline cli {
namespace {

// It changes with anything that decides the uploaded values. Any write to a file changes its ctime.
std::uint64_t start_fingerprint(const CaseInput& input) {
  std::set<Path> files{input.initial_file()};
  std::error_code not_a_folder;
  for (const auto& entry : std::filesystem::directory_iterator(input.initial_file(), not_a_folder))
    files.insert(entry.path());
  std::string facts = build_id() + input.text;
  for (const Path& file : files)
    if (struct stat status{}; ::stat(file.c_str(), &status) == 0)
      facts += fmt::format("{} {} {} {} {}\n", status.st_dev, status.st_ino, status.st_size,
                           status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  return checksum(bytes_of(facts));
}

// An upload may take hours. This throws if the job would be refused after it, and is false if the
// request has already made its job.
bool needs_upload(Client& client, Json request) {
  request["dry_run"] = true;
  return !client.post("/v1/jobs", request).contains("job");
}

// Without a scale, a job's field is brought to the case's units.
void check_scaled_parent(Client& client, const Case& settings) {
  const InitialSettings& initial = settings.initial;
  if (initial.kind != StartKind::job || !initial.scale) return;
  const std::string text = client.get(job_path(initial.job)).at("case");
  const Case parent = parse_case(text, "the case of job " + initial.job);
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

std::optional<StartField> open_initial_file(const CaseInput& input) {
  if (input.settings.initial.kind != StartKind::file) return std::nullopt;
  return open_start_field(input.initial_file(), input.settings);
}

std::string submit_case(Client& client, const CaseInput& input,
                        const std::optional<StartField>& field, const std::string& request_id) {
  Json request = case_request(input);
  request["request_id"] = request_id;
  check_scaled_parent(client, input.settings);
  if (field && needs_upload(client, request)) {
    const std::uint64_t fingerprint = start_fingerprint(input);
    field->check_values();
    request["upload"] = upload_velocity(client, field->grid, *field->arrays, fingerprint);
  }
  const Json answer = client.post("/v1/jobs", request);
  remark_warnings(answer.at("warnings"));
  return answer.at("job");
}

}  // namespace millrace::inline cli
