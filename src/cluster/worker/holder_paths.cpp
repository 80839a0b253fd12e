#include "cluster/worker/holder_paths.hpp"

namespace millrace::inline worker {
namespace {

// A keeper closes a link that has been idle for a minute.
constexpr double kRoundSeconds = 40;
constexpr Seconds kConnectTimeout{20};

}  // namespace

HolderPaths::~HolderPaths() {
  for (const auto& [fragment, link] : links_) link->close();
}

void HolderPaths::tend(const Placement& placement, const Directory& directory, double now) {
  if (placement.holders.empty() || now < due_) return;
  due_ = now + kRoundSeconds / static_cast<double>(placement.holders.size());
  const std::size_t fragment = turn_++ % placement.holders.size();
  const auto holder = directory.find(placement.holders[fragment]);
  if (holder == directory.end()) return;

  std::shared_ptr<Link>& link = links_[fragment];
  if (link) link->close();
  link = network_.connect(holder->second, kConnectTimeout);
  link->start({.on_frame = [](const Bytes&) {}, .on_close = [](const std::string&) {}});
}

}  // namespace millrace::inline worker
