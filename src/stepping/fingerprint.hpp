// A check that this build on this processor computes the same bits as the others of a job.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "case/case.hpp"

namespace millrace::inline stepping {

struct FingerprintRun {
  Case settings;
  Layout layout;
};

// Tiny runs, through every method and every kind of block.
std::vector<FingerprintRun> fingerprint_runs();

// A hash of their results. It takes some tens of milliseconds.
std::string arithmetic_fingerprint();

// A hash of one tiny run in each precision, on the caller's thread.
std::uint64_t known_answer();
// It takes as long as one thread's step of about so many points.
inline constexpr double kPointsOfKnownAnswer = 1e6;

}  // namespace millrace::inline stepping
