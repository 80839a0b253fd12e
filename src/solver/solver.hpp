// The solver process: one rank of a job, as protocol/attempt.hpp describes.
#pragma once

#include "base/file.hpp"

namespace millrace::inline solver {

// Runs each attempt that the worker sends, reports how it ends, and returns once the worker hangs
// up.
void run_solver(Descriptor worker, Descriptor mesh_listener);

}  // namespace millrace::inline solver
