#include "cli/client_command.hpp"

#include <cstdlib>

#include "base/error.hpp"
#include "cli/text.hpp"

namespace millrace::inline cli {

Path inherited_cluster() {
  const char* folder = std::getenv("MILLRACE_CLUSTER");
  return folder == nullptr ? "" : folder;
}

ClusterFolder cluster_folder(const Path& given) {
  if (!given.empty()) return {given};
  const Path inherited = inherited_cluster();
  if (inherited.empty())
    throw BadInput("name the cluster's folder with --cluster DIR, or in MILLRACE_CLUSTER");
  return {inherited};
}

Option cluster_option(Path& target) {
  return {"--cluster", &target, "The cluster's folder; by default $MILLRACE_CLUSTER"};
}

Option job_option(std::string& target) {
  return {"JOB", &target, "The id that submit printed", kRequired};
}

Option workers_option(std::optional<Index>& target) {
  return {"--workers", &target, "How many workers to compute on; overrides the case"};
}

Command client_command(std::string name, std::string summary, std::vector<Option> options,
                       std::function<void(Client&)> run) {
  const auto folder = std::make_shared<Path>();
  options.push_back(cluster_option(*folder));
  return {std::move(name), std::move(summary), std::move(options), [folder, run = std::move(run)] {
            Client client(cluster_folder(*folder));
            client.set_announcer(remark);
            run(client);
          }};
}

}  // namespace millrace::inline cli
