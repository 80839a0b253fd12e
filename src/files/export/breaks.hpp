// How results show that a job went on as a new realisation of its flow.
#pragma once

#include <span>
#include <vector>

#include "cluster/protocol/attempt.hpp"
#include "files/hdf5.hpp"

namespace millrace::inline files {

std::vector<Break> breaks_in(const Json& status);

// From 1.
Index realisation_at(std::span<const Break> breaks, Step step);

// Neither writes anything for a job without breaks.
void mark_breaks(const hdf5::Writer& file, std::span<const Break> breaks);
// Whether it was marked with just those.
bool has_breaks(const hdf5::Reader& file, std::span<const Break> breaks);
void write_breaks_csv(std::span<const Break> breaks, const Path& folder);

}  // namespace millrace::inline files
