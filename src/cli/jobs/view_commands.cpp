#include <fmt/ranges.h>

#include "base/json.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/logs_text.hpp"
#include "cli/jobs/status_text.hpp"
#include "cluster/protocol/percent_coding.hpp"

namespace millrace::inline cli {
namespace {

struct ViewOptions {
  std::string job;
  bool json = false;
  bool all = false;
  bool mine = false;
  std::map<std::string, Repeated> filters;  // by the API's names

  Option json_option() { return {"--json", &json, "Print JSON in place of a table"}; }
  Option filter(const std::string& name, std::string help) {
    return {"--" + name, &filters[name], std::move(help)};
  }
  std::string filtered(const std::string& path) const {
    std::map<std::string, std::string> given;
    for (const auto& [name, filter] : filters) {
      // A script's unset variable must not choose every job for `delete`.
      if (std::ranges::count(filter.words, "") > 0) fail<BadInput>("--{} cannot be empty", name);
      if (filter.words.size() > 1) fail<BadInput>("give --{} only once", name);
      if (!filter.words.empty()) given[name] = filter.words.front();
    }
    return with_query(path, given);
  }
  void print(const Json& answer, TextTable (*tabulate)(const Json&)) const {
    json ? print_json(answer) : print_table(tabulate(answer));
  }
};

// The leader alone cannot judge an earlier release's save. Its plots read that from the workers.
void renew_verdict(const Client& client, Json& status) {
  if (!status.contains(Json::json_pointer("/statistics/outdated"))) return;
  try {
    const Json plots = client.another(0).get(job_path(status.at("job")) + "/plots");
    if (plots.at("statistics").is_object()) status["statistics"] = plots.at("statistics");
  } catch (const std::exception&) {
    client.check();  // The status says that it has not been judged.
  }
}

Command status_command() {
  const auto options = std::make_shared<ViewOptions>();
  return client_command("status", "Show a job's state, progress and last save",
                        {job_option(options->job), options->json_option()}, [=](Client& client) {
                          const auto path = options->json ? job_path : brief_status_path;
                          Json status = client.get(path(options->job));
                          renew_verdict(client, status);
                          options->print(status, status_table);
                        });
}

Command queue_command() {
  const auto options = std::make_shared<ViewOptions>();
  const auto only_ids = std::make_shared<bool>();
  return client_command(
      "queue", "List the jobs",
      {options->filter("state", "Only jobs in these states, such as queued,running"),
       options->filter("user", "Only this user's jobs"),
       {"--mine", &options->mine, "Only your own jobs"},
       options->filter("search", "Only jobs with all these words in their name, user or reason"),
       {"--ids", only_ids.get(), "Print only their ids, as for cancel or delete"},
       options->json_option()},
      [=](Client& client) {
        std::vector<std::string>& user = options->filters["user"].words;
        if (options->mine && !user.empty()) throw BadInput("give either --mine or --user");
        if (*only_ids && options->json) throw BadInput("give either --ids or --json");
        if (options->mine) user.push_back(client.get("/v1/user").at("name"));
        const Json jobs = client.get(options->filtered("/v1/jobs"));
        if (!*only_ids) return options->print(jobs, queue_table);
        for (const Json& job : jobs) fmt::print("{}\n", plain_text(job.at("job")));
      });
}

void print_page_of_nodes(const Json& page) {
  print_table(nodes_table(page.at("nodes")));
  const auto shown = std::ranges::count(
      page.at("nodes"), "worker", [](const Json& node) { return plain_text(node.at("role")); });
  if (page.at("matching") == shown) return;
  std::vector<std::string> counts;
  for (const auto& [state, count] : page.at("counts").items())
    counts.push_back(fmt::format("{} {}", plain_text(count), state));
  fmt::print(
      "\nThese are {} of {} workers, with any in trouble first; --all lists the rest.\n"
      "The cluster has {}.\n",
      shown, plain_text(page.at("matching")), fmt::join(counts, ", "));
}

Command nodes_command() {
  const auto options = std::make_shared<ViewOptions>();
  return client_command(
      "nodes", "List the workers and coordinators",
      {options->filter("state", "Only nodes in these states, such as down,slow"),
       options->filter("job", "Only this job's workers"),
       options->filter("rack", "Only this rack's nodes"),
       options->filter("search", "Only nodes with all these words in their name, rack or note"),
       {"--all", &options->all, "List every worker, and not only the first hundred"},
       options->json_option()},
      [=](Client& client) {
        if (options->json || options->all)
          return options->print(client.get(options->filtered("/v1/nodes")), nodes_table);
        print_page_of_nodes(client.get(options->filtered("/v1/machines")));
      });
}

Command usage_command() {
  const auto options = std::make_shared<ViewOptions>();
  return client_command(
      "usage", "Show each user's machine-hours", {options->json_option()},
      [=](Client& client) { options->print(client.get("/v1/usage"), usage_table); });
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
  return {status_command(), logs_command(), queue_command(), nodes_command(), usage_command()};
}

}  // namespace millrace::inline cli
