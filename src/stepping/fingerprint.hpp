// A check that this build on this processor computes the same bits as the others of a job.
#pragma once

#include <string>

namespace millrace::inline stepping {

// A hash of a tiny run through every method. It takes some tens of milliseconds.
std::string arithmetic_fingerprint();

}  // namespace millrace::inline stepping
