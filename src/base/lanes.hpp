// Tasks that mostly wait, for a network or a disk, done several at a time.
#pragma once

#include <functional>

#include "base/numbers.hpp"

namespace millrace::inline base {

// Calls `body` for each task in [first_task, end_task), begun in order, on at most `lanes` threads,
// of which the caller's is one. After an error no task begins, and the first error is thrown.
void for_each_in_lanes(Index first_task, Index end_task, Index lanes,
                       const std::function<void(Index task)>& body);

}  // namespace millrace::inline base
