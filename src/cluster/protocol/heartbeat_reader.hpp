// Reads a heartbeat at a cost that a leader can bear, however many datasets its worker holds.
#pragma once

#include "cluster/protocol/heartbeat.hpp"

namespace millrace::inline protocol {

// As decode<Heartbeat>, but it makes no tree of the inventory. A leader reads every worker's
// whenever a save comes or goes.
Heartbeat decode_heartbeat(ByteView frame);

}  // namespace millrace::inline protocol
