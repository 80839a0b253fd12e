// Which waiting job runs next.
#pragma once

#include "cluster/leader/queue/round.hpp"

namespace millrace::leader {

// The first job that does not fit is the head. Later ones may overtake it, but give their workers
// back, at a save, as soon as that lets it start. The same holds for a job that could not have
// started when they did, and is the head only later.
void serve_queue(Round& round);

}  // namespace millrace::leader
