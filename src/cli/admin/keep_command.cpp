#include "base/error.hpp"
#include "base/json.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/status_text.hpp"
#include "cli/text.hpp"
#include "places/access.hpp"

namespace millrace::inline cli {
namespace {

constexpr double kTrialSeconds = 120;

struct KeepOptions {
  Repeated target;
  std::optional<double> every;
  bool off = false;
  bool json = false;
};

Json change_in(const KeepOptions& options) {
  const std::vector<std::string>& targets = options.target.words;
  if (targets.size() > 1) throw BadInput("a cluster has only one target");
  if (options.off && (options.every || !targets.empty()))
    throw BadInput("--off takes neither a target nor --every");
  Json change = Json::object();
  if (options.off) change["off"] = true;
  if (options.every && !std::isfinite(*options.every)) throw BadInput("--every must be a number");
  if (options.every) change["every"] = *options.every;
  for (const std::string& target : targets) {
    if (target == "off" || target == "none")
      fail<BadInput>("write --off to stop keeping copies, or ./{0} for a folder named {0}", target);
    change["target"] = place_address(target);
    change["tried"] = true;
    if (is_in_s3(target)) change["s3"] = S3Settings::from_environment();
  }
  return change;
}

void keep(Client& client, const KeepOptions& options) {
  const Json change = change_in(options);
  if (change.contains("target"))
    client.send({.method = "POST",
                 .path = "/v1/keep/trial",
                 .body = change.dump(),
                 .work_seconds = kTrialSeconds});
  const Json keeping = change.empty() ? client.get("/v1/keep") : client.order("/v1/keep", change);
  if (options.json) return print_json(keeping);
  if (keeping.at("target").is_null())
    fmt::print(
        "The cluster makes no copies outside itself. Any that it has made stay where they are\n");
  else
    fmt::print("Each job is copied to {} every {}, and when it ends or pauses\n",
               plain_text(keeping.at("target")), duration_text(keeping.at("every")));
  if (change.empty() && !keeping.at("jobs").empty()) print_table(kept_table(keeping.at("jobs")));
}

}  // namespace

Command keep_command() {
  const auto options = std::make_shared<KeepOptions>();
  return client_command(
      "cluster keep", "Keep a copy of every job outside the cluster, or show those copies",
      {{"TARGET", &options->target, "A folder that all the nodes share, or s3://BUCKET/PREFIX"},
       {"--every", &options->every, "Seconds between a running job's copies; at first 3600"},
       {"--off", &options->off, "Make no more copies"},
       {"--json", &options->json, "Print JSON"}},
      [options](Client& client) { keep(client, *options); });
}

}  // namespace millrace::inline cli
