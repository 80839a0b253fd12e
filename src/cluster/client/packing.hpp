// Taking a job out of one cluster, and making it a job of another.
#pragma once

#include "cluster/client/held_job.hpp"
#include "cluster/client/pack_source.hpp"
#include "files/pack/pack_index.hpp"

namespace millrace::inline client {

// Writes that part of the job as of its latest save, and returns the save's step. It goes on with
// what an interrupted call left. Throws BadInput if that would spoil another pack in the folder.
Step pack_job(const Client& client, const std::string& job, const Path& folder, const Part& part,
              Try turn);

struct Unpacked {
  JobId job;
  std::vector<Index> missing;  // the other parts that it waits for
  bool is_whole = false;
  Json warnings;
};

// Sends these parts of the pack, and makes the job go on if they were the last.
// If the source throws a KeptFault for what it cannot lack, the job is deleted, unless it is whole.
Unpacked unpack_job(const Client& client, const PackSource& source, std::optional<Index> workers);

// The same for a folder that `pack_job` wrote: all its parts, or only that one.
Unpacked unpack_folder(const Client& client, const Path& folder, const std::optional<Part>& only,
                       std::optional<Index> workers);

// Whether a cluster wrote that place, as far as its names tell.
bool is_kept_copy(const std::string& address);
// The same for the latest generation there that proves to be sound, or for the one whose index the
// address names. Damaged output that no generation can compute again is left out, with a warning.
Unpacked unpack_kept_copy(const Client& client, const std::string& address,
                          std::optional<Index> workers);

// Until this is called, unpacking the job's pack gives that job again, and no other.
void close_unpacking(const Client& client, const JobId& job);

}  // namespace millrace::inline client
