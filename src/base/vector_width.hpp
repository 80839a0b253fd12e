// Which of Highway's builds of each kernel runs. Results are the same for all of them.
#pragma once

namespace millrace::inline base {

// Uses vectors of at most `bits`: 64 (scalar code), 128, 256 or 512. Call it while no kernel runs.
void limit_vector_width(int bits);

}  // namespace millrace::inline base
