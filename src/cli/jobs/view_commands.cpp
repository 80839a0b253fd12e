#include "base/json.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/logs_text.hpp"
#include "cli/jobs/status_text.hpp"

namespace millrace::inline cli {
namespace {

struct ViewOptions {
  std::string job;
  bool json = false;
};

// With an empty `path` it shows a job.
Command view(std::string name, std::string summary, const std::string& path,
             TextTable (*tabulate)(const Json&)) {
  const auto options = std::make_shared<ViewOptions>();
  std::vector<Option> accepted{{"--json", &options->json, "Print JSON in place of a table"}};
  if (path.empty()) accepted.push_back(job_option(options->job));
  return client_command(std::move(name), std::move(summary), accepted, [=](Client& client) {
    const Json answer = client.get(path.empty() ? job_path(options->job) : path);
    options->json ? print_json(answer) : print_table(tabulate(answer));
  });
}

Command logs_command() {
  const auto options = std::make_shared<ViewOptions>();
  return client_command(
      "logs", "Show what has happened to a job, and where its step goes",
      {job_option(options->job), {"--json", &options->json, "Print JSON in place of the tables"}},
      [=](Client& client) {
        const Json logs = client.get(job_path(options->job) + "/logs");
        options->json ? print_json(logs) : print_logs(logs);
      });
}

}  // namespace

std::vector<Command> view_commands() {
  return {view("status", "Show a job's state, progress and last save", "", status_table),
          logs_command(), view("queue", "List the jobs", "/v1/jobs", queue_table),
          view("nodes", "List the workers and coordinators", "/v1/nodes", nodes_table),
          view("usage", "Show each user's machine-hours", "/v1/usage", usage_table)};
}

}  // namespace millrace::inline cli
