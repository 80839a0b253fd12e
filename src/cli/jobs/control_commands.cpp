#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "base/lanes.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/status_text.hpp"
#include "cli/jobs/submission.hpp"
#include "cli/text.hpp"
#include "files/export/breaks.hpp"

namespace millrace::inline cli {
namespace {

struct ControlOptions {
  std::string target;
  std::optional<double> end_time;
  std::optional<Index> steps;
  std::optional<Index> workers;
  std::optional<Index> min_workers;
  bool undo = false;
  bool no_wait = false;
  bool new_realisation = false;
  bool json = false;
  Path out;
};

using Options = std::shared_ptr<ControlOptions>;

std::string state_line(const std::string& job, const Json& status) {
  return fmt::format("Job {} is {}\n", job, state_text(status));
}

void print_state(const std::string& job, const Json& status) {
  fmt::print("{}", state_line(job, status));
}

// Gives a line that tells the outcome.
using JobOrder = std::string (*)(Client&, const std::string& job);

// As `rm` does, it goes on past a job that is unknown or another's, and fails in the end.
void order_all(const Client& client, const std::vector<std::string>& jobs, JobOrder order) {
  constexpr Index kAtOnce = 32;  // they share commits
  const Index count = std::ssize(jobs);
  std::vector<Client> clients;
  while (std::ssize(clients) < std::min(count, kAtOnce)) clients.push_back(client.another());
  std::vector<std::string> lines(count), refusals(count);
  for (Index first = 0; first < count; first += kAtOnce) {
    const Index end = std::min(first + kAtOnce, count);
    for_each_in_lanes(first, end, kAtOnce, [&](Index number) {
      try {
        lines[number] = order(clients[number - first], jobs[number]);
      } catch (const BadInput& error) {
        refusals[number] = error.what();
      }
    });
    for (Index number = first; number < end; ++number) fmt::print("{}", lines[number]);
  }
  std::erase(refusals, "");
  refusals.erase(std::unique(refusals.begin(), refusals.end()), refusals.end());
  if (!refusals.empty()) fail<BadInput>("{}", fmt::join(refusals, "; "));
}

Command for_each_job(std::string name, std::string summary, JobOrder order) {
  const auto jobs = std::make_shared<Repeated>();
  const auto run = [jobs, order](Client& client) {
    std::set<std::string> seen;
    std::erase_if(jobs->words, [&](const std::string& job) { return !seen.insert(job).second; });
    order_all(client, jobs->words, order);
  };
  return client_command(std::move(name), std::move(summary),
                        {{"JOB", jobs.get(), "One or more ids that submit printed", kRequired}},
                        run);
}

std::string cancel(Client& client, const std::string& job) {
  return state_line(job, client.order(job_path(job) + "/cancel"));
}

std::string delete_job(Client& client, const std::string& job) {
  const Json request{{"request_id", new_request_id()}};
  for (bool has_waited = false;; has_waited = true) {
    try {
      const std::string warning =
          client.order(job_path(job) + "/delete", request).value("warning", "");
      if (!warning.empty()) remark(fmt::format("Warning: job {} is deleted, but {}", job, warning));
      return fmt::format("Job {} is deleted\n", job);
    } catch (const Postponed& copy) {
      if (!has_waited) client.announce(fmt::format("Waiting: {}", copy.what()));
    }
  }
}

bool has_saved_every_step(const Json& status) { return status.at("unsaved_steps") == 0; }
bool is_pausing(const Json& status) { return status.at("pausing"); }

// It waits, so that an export or a `cluster down` that follows finds the save.
Command pause(const Options& options) {
  return client_command(
      "pause", "Save a job and free its workers",
      {job_option(options->target), {"--no-wait", &options->no_wait, "Do not wait for the save"}},
      [options](Client& client) {
        Json status = client.order(job_path(options->target) + "/pause");
        while (is_pausing(status)) {
          if (options->no_wait)
            return fmt::print("Job {} will pause once it has saved\n", options->target);
          std::this_thread::sleep_for(Seconds(0.05));
          status = client.get(brief_status_path(options->target));
        }
        if (status.at("ended").is_null() &&
            (status.at("state") != "paused" || status.value("waits", false)))
          fail("job {} was resumed before it had paused", options->target);
        if (status.at("state") == "paused" && !has_saved_every_step(status))
          fail("job {} is {}. Once its machines are back and can save, pause it again",
               options->target, state_text(status));
        print_state(options->target, status);
      });
}

Command resume(const Options& options) {
  return client_command(
      "resume", "Continue a paused job",
      {job_option(options->target),
       {"--new-realisation", &options->new_realisation,
        "If the steps since its save cannot be computed again, go on without them"}},
      [options](Client& client) {
        print_state(options->target, client.order(job_path(options->target) + "/resume",
                                                  {{"new_realisation", options->new_realisation}}));
      });
}

Command extend(const Options& options) {
  return client_command("extend", "Give a job another end, even after it has finished",
                        {job_option(options->target),
                         {"--end-time", &options->end_time, "The new end, in simulated time"},
                         {"--steps", &options->steps, "The new end, as a total of steps"}},
                        [options](Client& client) {
                          if (options->end_time.has_value() == options->steps.has_value())
                            throw BadInput("give the new end with either --end-time or --steps");
                          const Json end = options->steps ? Json{{"steps", *options->steps}}
                                                          : Json{{"end_time", *options->end_time}};
                          print_state(options->target,
                                      client.order(job_path(options->target) + "/extend", end));
                        });
}

Command resize(const Options& options) {
  return client_command(
      "resize", "Move a job to another number of workers, by way of a save",
      {job_option(options->target),
       {"--workers", &options->workers, "How many workers to compute on", kRequired},
       {"--min-workers", &options->min_workers, "Pause rather than run on fewer than this"}},
      [options](Client& client) {
        Json size{{"workers", options->workers}};
        if (options->min_workers) size["min_workers"] = *options->min_workers;
        print_state(options->target, client.order(job_path(options->target) + "/resize", size));
      });
}

Command drain(const Options& options) {
  return client_command(
      "drain", "Move jobs and data off a worker, so that it can be turned off",
      {{"NODE", &options->target, "The worker's name", kRequired},
       {"--undo", &options->undo, "Put it back into service, and clear its strikes"}},
      [options](Client& client) {
        const Json node =
            client.order(node_path(options->target) + "/drain", {{"undo", options->undo}});
        fmt::print("{} is {}\n", options->target,
                   node.at("drained") == true ? "draining; `millrace nodes` says when it is drained"
                                              : "back in service");
      });
}

// All but the token. It comes first, since making a token revokes the user's earlier one.
void prepare_user_folder(const ClusterFolder& own, const ClusterFolder& user) {
  create_folders(user.path);
  write_file_durably(user.authority_file(), bytes_of(read_file(own.authority_file())));
  user.write_settings(own.settings());
}

Command add_user(const Options& options) {
  return client_command(
      "user add", "Make a user's token, and print it or put it in a cluster folder for them",
      {{"NAME", &options->target, "The user's name", kRequired},
       {"--out", &options->out, "A new folder, for the user to give as --cluster"}},
      [options](Client& client) {
        const ClusterFolder folder{options->out};
        if (!folder.path.empty()) {
          if (std::filesystem::exists(folder.token_file()))
            fail<BadInput>("{} already holds a token; name a new folder", folder.path.string());
          prepare_user_folder(client.folder(), folder);
        }
        const std::string token =
            client.order("/v1/users", {{"name", options->target}}).at("token");
        if (folder.path.empty()) return fmt::print("{}\n", token);
        try {
          write_file_durably(folder.token_file(), bytes_of(token + "\n"), 0600);
        } catch (const std::system_error& error) {
          fail("{}; any earlier token of {} has been revoked, so add them again", error.what(),
               options->target);
        }
        fmt::print("Give {} the folder {}\n", options->target, folder.path.string());
      });
}

Command list_users(const Options& options) {
  return client_command("user list", "List the users who have a token",
                        {{"--json", &options->json, "Print a JSON list"}},
                        [options](Client& client) {
                          const Json names = client.get("/v1/users");
                          if (options->json) return print_json(names);
                          for (const Json& name : names) fmt::print("{}\n", plain_text(name));
                        });
}

// A request that is sent again after its answer was lost finds the thing gone, which is a success.
void remove(Client& client, const std::string& path) {
  try {
    client.order(path + "/remove");
  } catch (const NotFound&) {
    if (!client.may_have_repeated()) throw;
  }
}

Command remove_user(const Options& options) {
  return client_command("user remove", "Revoke a user's token; their jobs stay",
                        {{"NAME", &options->target, "The user's name", kRequired}},
                        [options](Client& client) {
                          remove(client, user_path(options->target));
                          fmt::print("{} is removed\n", options->target);
                        });
}

Command remove_node(const Options& options) {
  return client_command("node remove", "Forget a worker that is gone for good",
                        {{"NODE", &options->target, "The worker's name", kRequired}},
                        [options](Client& client) {
                          remove(client, node_path(options->target));
                          fmt::print("{} is removed\n", options->target);
                        });
}

}  // namespace

std::vector<Command> control_commands() {
  const auto options = std::make_shared<ControlOptions>();
  return {pause(options),
          resume(options),
          extend(options),
          resize(options),
          for_each_job("cancel", "Stop jobs for good, keeping their results", cancel),
          for_each_job("delete", "Remove jobs and all their data", delete_job),
          drain(options),
          {"node", "Manage workers"},
          remove_node(options),
          {"user", "Manage users"},
          add_user(options),
          list_users(options),
          remove_user(options)};
}

}  // namespace millrace::inline cli
