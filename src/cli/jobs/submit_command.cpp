#include "base/error.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/case_variants.hpp"
#include "cli/jobs/submission.hpp"
#include "cli/text.hpp"

namespace millrace::inline cli {
namespace {

struct SubmitOptions {
  Path case_file;
  Path cluster;
  std::optional<Index> workers;
  std::string request_id;
  std::string part;
  Repeated sets, sweeps, after;
};

// An empty id is what `--after $(millrace submit ...)` gives when that command has failed.
std::string predecessor_in(const Repeated& after) {
  if (after.words.empty()) return "";
  const std::string& job = after.words.front();
  if (after.words.size() > 1 || job.empty()) throw BadInput("--after needs the id of one job");
  return job;
}

void submit(const SubmitOptions& options) {
  const std::vector<CaseInput> cases =
      sweep_cases(options.case_file, options.workers, options.sets, options.sweeps);
  Client client(cluster_folder(options.cluster));
  client.set_announcer(remark);
  Submitter submitter(client, {}, predecessor_in(options.after));
  if (!options.request_id.empty()) submitter.compare_fields();
  const std::string id = options.request_id.empty() ? new_request_id() : options.request_id;
  const bool is_sweep = !options.sweeps.words.empty();
  if (!options.part.empty()) {
    if (options.request_id.empty() || is_sweep || cases[0].settings.initial.kind != StartKind::file)
      throw BadInput(
          "--part needs one case that starts from a file, and a --request-id that all the parts "
          "share");
    submitter.send_only(Part::parse(options.part));
  }
  if (is_sweep) submitter.share_starts();
  const auto id_of = [&](Index index) {
    return is_sweep ? fmt::format("{}/{}", id, index + 1) : id;
  };
  try {
    // So that a member that is refused does not leave half a sweep in the queue.
    for (Index index = 0, fresh = 0; is_sweep && index < std::ssize(cases); ++index)
      if (submitter.try_out(cases[index], id_of(index), fresh)) ++fresh;
    for (Index index = 0; index < std::ssize(cases); ++index) {
      const std::string job = submitter.submit(cases[index], id_of(index));
      if (!job.empty()) fmt::print("{}\n", job);
      std::fflush(stdout);
    }
  } catch (const Unreachable& error) {
    fail(
        "{}\nThe job may have been accepted. To try again without running it twice, add "
        "--request-id {}",
        error.what(), id);
  }
}

}  // namespace

Command submit_command() {
  const auto options = std::make_shared<SubmitOptions>();
  return {"submit",
          "Queue a case, and print its job's id",
          {{"CASE", &options->case_file, "The case file", kRequired},
           workers_option(options->workers),
           set_option(options->sets),
           sweep_option(options->sweeps),
           {"--after", &options->after, "Wait until this job has finished"},
           {"--request-id", &options->request_id, "Submissions with the same id make one job"},
           {"--part", &options->part, "K/N: upload only part K of N of the start field"},
           cluster_option(options->cluster)},
          [options] { submit(*options); }};
}

}  // namespace millrace::inline cli
