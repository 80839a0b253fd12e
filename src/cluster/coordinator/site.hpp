// Who a coordinator is, and where its things are.
#pragma once

#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::coordinator {

struct Site {
  ClusterFolder cluster;
  ClusterSettings settings;
  CoordinatorSettings own;
  Path data_folder;
  std::string job_to_pause;  // as in CoordinatorOptions
  ClusterKey key;

  bool alone() const { return settings.coordinators.size() == 1; }
  Index majority() const { return std::ssize(settings.coordinators) / 2 + 1; }
  std::vector<CoordinatorSettings> others() const;
  // Nothing if the settings have no coordinator of that name.
  std::optional<CoordinatorSettings> find(const std::string& name) const;
};

// A machine often knows its own name as a loopback address, while the others reach it by that name.
bool is_name_of_a_machine(const std::string& host);
// What to bind so as to be reached at `advertised`. Such a name stands for every interface.
Address listening_address(const Address& advertised);

}  // namespace millrace::coordinator
