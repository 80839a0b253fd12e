// How long a save in the background is given, so that it holds up no step by much.
#pragma once

namespace millrace::inline planning {

// The seconds over which a shard's `moved_bytes` of fragments are sent, beside steps of this
// length.
double save_spread_seconds(double shard_bytes, double moved_bytes, double step_seconds);

}  // namespace millrace::inline planning
