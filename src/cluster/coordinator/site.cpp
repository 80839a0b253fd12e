#include "cluster/coordinator/site.hpp"

#include "cluster/coordinator/credentials.hpp"

namespace millrace::coordinator {

std::vector<CoordinatorSettings> Site::others() const {
  auto found = settings.coordinators;
  std::erase_if(found, [&](const auto& coordinator) { return coordinator.name == own.name; });
  return found;
}

std::optional<CoordinatorSettings> Site::find(const std::string& name) const {
  for (const auto& coordinator : settings.coordinators)
    if (coordinator.name == name) return coordinator;
  return std::nullopt;
}

bool is_name_of_a_machine(const std::string& host) {
  return !is_numeric_host(host) && host != "localhost";
}

Address listening_address(const Address& advertised) {
  if (is_name_of_a_machine(advertised.host)) return {"0.0.0.0", advertised.port};
  return {advertised.host == "localhost" ? "127.0.0.1" : advertised.host, advertised.port};
}

}  // namespace millrace::coordinator
