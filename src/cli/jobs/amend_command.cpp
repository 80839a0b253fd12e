#include "base/json.hpp"
#include "case/case_file.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/case_variants.hpp"
#include "cli/jobs/status_text.hpp"
#include "cli/jobs/submission.hpp"

namespace millrace::inline cli {
namespace {

struct AmendOptions {
  std::string job;
  Path case_file;
  Repeated sets;
};

// `resize`, --workers and an earlier release's `extend` change a job but not its text, and must not
// be undone.
std::string present_text(const Json& job, const std::string& name) {
  std::string text = job.at("status").at("case");
  const Case written = parse_case(text, name);
  const auto carry = [&](const char* key, const auto& now, const auto& then) {
    if (now && now != then) text = with_key(text, name, key, Json(*now).dump());
  };
  const auto present = job.at("settings").get<Case>();
  carry("time.steps", present.time.steps, written.time.steps);
  carry("time.end_time", present.time.end_time, written.time.end_time);
  if (!present.time.until_converged) text = without_key(text, name, "time", "until_converged");
  if (present.resources.layout) return text;
  carry("resources.workers", present.resources.workers, written.resources.workers);
  carry("resources.min_workers", present.resources.min_workers, written.resources.min_workers);
  return text;
}

Json amendment(const Client& client, const AmendOptions& options, const std::string& begun) {
  if (!options.case_file.empty())
    return case_request(
        case_with(options.case_file, read_case_text(options.case_file), {}, options.sets, begun));
  if (options.sets.words.empty())
    throw BadInput("say what to change, with --set KEY=VALUE or a case file");
  const Json job = client.another().post(job_path(options.job) + "/hold", {{"case_only", true}});
  const std::string name = job.at("status").at("file_name");
  Json request = case_request(case_with(name, present_text(job, name), {}, options.sets));
  request["edition"] = job.value("edition", "");
  return request;
}

}  // namespace

Command amend_command() {
  const auto options = std::make_shared<AmendOptions>();
  return client_command(
      "amend", "Change a job's end, [checkpoint], [output] or [resources]",
      {job_option(options->job),
       {"CASE", &options->case_file, "The changed case file; by default the job's own case"},
       set_option(options->sets)},
      [options](Client& client) {
        const Json before = client.get(brief_status_path(options->job));
        const Json status = client.order_with(job_path(options->job) + "/amend", [&] {
          return amendment(client, *options, before.at("case"));
        });
        tell_of_passed_snapshots(before, client.get(brief_status_path(options->job)));
        fmt::print("Job {} is amended, and is {}\n", options->job, state_text(status));
      });
}

}  // namespace millrace::inline cli
