#include "cluster/worker/holder_paths.hpp"

#include <algorithm>

namespace millrace::inline worker {
namespace {

// A keeper closes a link that has been idle for a minute.
constexpr double kRoundSeconds = 40;
constexpr double kGapSeconds = 0.2;
constexpr Seconds kConnectTimeout{20};

}  // namespace

OpenPath::OpenPath(Network& network, const Address& address)
    : link_(network.connect(address, kConnectTimeout)) {
  link_->start({.on_frame = [](const Bytes&) {}, .on_close = [](const std::string&) {}});
}

void HolderPaths::tend(const Placement& placement, const Directory& directory, double now) {
  if (now < due_) return;
  due_ = now + kGapSeconds;
  std::erase_if(paths_, [&](const auto& entry) {
    return std::ranges::count(placement.holders, entry.first) == 0;
  });
  for (const NodeName& holder : placement.holders) {
    const auto address = directory.find(holder);
    if (address == directory.end() || now < paths_[holder].due) continue;
    paths_[holder].path.emplace(network_, address->second);
    paths_[holder].due = now + kRoundSeconds;
    return;
  }
}

}  // namespace millrace::inline worker
