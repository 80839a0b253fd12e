// Commands that work through a cluster's API.
#pragma once

#include "cli/command.hpp"
#include "cluster/client/client.hpp"

namespace millrace::inline cli {

// That of $MILLRACE_CLUSTER, which may be empty.
Path inherited_cluster();
// `given`, or else $MILLRACE_CLUSTER. Throws BadInput if there is neither.
ClusterFolder cluster_folder(const Path& given);

Option cluster_option(Path& target);
Option job_option(std::string& target);
Option workers_option(std::optional<Index>& target);

// Adds --cluster to `options`. `run` owns the other options' targets.
Command client_command(std::string name, std::string summary, std::vector<Option> options,
                       std::function<void(Client&)> run);

}  // namespace millrace::inline cli
