// A coordinator's descriptors. Its records need a few, which no number of callers may take.
#pragma once

#include <optional>
#include <string>

#include "base/numbers.hpp"

namespace millrace::coordinator {

// Of this process.
Index descriptor_limit();
Index most_worker_links();
Index most_client_connections();
// Whether a caller, at either port, may keep the descriptor that it has just been given.
bool can_spare_a_descriptor();

// For people, if a coordinator with that limit is nearly outgrown by the cluster.
std::optional<std::string> lack_of_descriptors(Index limit, Index workers);

}  // namespace millrace::coordinator
