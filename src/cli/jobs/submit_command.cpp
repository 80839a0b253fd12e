#include "base/error.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/submission.hpp"

namespace millrace::inline cli {
namespace {

struct SubmitOptions {
  Path case_file;
  Path cluster;
  std::optional<Index> workers;
  std::string request_id;
};

void submit(const SubmitOptions& options) {
  const CaseInput input = read_case(options.case_file, options.workers);
  Client client(cluster_folder(options.cluster));
  const std::string id = options.request_id.empty() ? new_request_id() : options.request_id;
  try {
    fmt::print("{}\n", submit_case(client, input, open_initial_file(input), id));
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
           {"--request-id", &options->request_id, "Submissions with the same id make one job"},
           cluster_option(options->cluster)},
          [options] { submit(*options); }};
}

}  // namespace millrace::inline cli
