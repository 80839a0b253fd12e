// Which shards of its beginning each rank of an attempt reads.
#pragma once

#include "cluster/protocol/job_sheet.hpp"

namespace millrace::leader {

// Shards are given by their places in the manifest, in order.
struct Sources {
  std::vector<Index> shared;               // that every rank needs
  std::vector<std::vector<Index>> others;  // by rank
  Index shards = 0;                        // how many the manifest had; another shifts the places
};

// The same as Manifest::part_for gives, without a pass over all shards for each rank.
Sources find_sources(const Manifest& beginning, const SheetTask& task, bool resumes);

}  // namespace millrace::leader
