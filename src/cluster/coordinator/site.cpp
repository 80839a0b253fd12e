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

Address listening_address(const Address& advertised) {
  if (is_numeric_host(advertised.host)) return advertised;
  return {advertised.host == "localhost" ? "127.0.0.1" : "0.0.0.0", advertised.port};
}

}  // namespace millrace::coordinator
