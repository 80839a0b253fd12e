#include "cli/submission.hpp"

#include "base/json.hpp"
#include "cli/text.hpp"
#include "client/transfer.hpp"
#include "results/start_field.hpp"

namespace millrace {
namespace {

constexpr int kMostUploads = 4;

// An upload may take hours. This throws if the job would be refused after it, and is false if the
// request has already made its job.
bool needs_upload(Client& client, Json request) {
  request["dry_run"] = true;
  return !client.post("/v1/jobs", request).contains("job");
}

}  // namespace

std::string new_request_id() { return to_hex(random_bytes(12)); }

Json case_request(const CaseInput& input) {
  Json request{{"case", input.text}, {"file_name", input.path.filename()}};
  if (input.workers) request["workers"] = *input.workers;
  return request;
}

void check_initial_file(const CaseInput& input) {
  if (input.settings.initial.kind == StartKind::file)
    open_start_field(input.initial_file(), input.settings);
}

std::string submit_case(Client& client, const CaseInput& input, const std::string& request_id) {
  Json request = case_request(input);
  request["request_id"] = request_id;
  for (int tries = 1;; ++tries) {
    try {
      if (input.settings.initial.kind == StartKind::file) {
        const StartField field = open_start_field(input.initial_file(), input.settings);
        if (needs_upload(client, request))
          request["upload"] = upload_velocity(client, field.grid, *field.arrays);
      }
      const Json answer = client.post("/v1/jobs", request);
      remark_warnings(answer.at("warnings"));
      return answer.at("job");
    } catch (const NotFound& lost) {
      // A new leader does not know of an upload that was under way.
      if (tries == kMostUploads) fail("the initial field could not be sent: {}", lost.what());
    }
  }
}

}  // namespace millrace
