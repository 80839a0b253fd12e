// What becomes of a job when every copy of one of its records is damaged. Nothing of it is deleted,
// whatever needs that record says why it fails, and other jobs go on.
#pragma once

#include <functional>

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

bool has_lost_case(const Job& job);

// For a job whose Progress is lost, once the datasets are loaded: it has failed, at its last save.
Progress salvaged_progress(const Cluster& cluster, const JobId& job);

// A sentence, if something of the job is lost that its results need.
std::optional<std::string> loss_of(const Cluster& cluster, const Job& job);
// Throws Rejection with that sentence, since results must not be handed over without it.
void require_nothing_lost(const Cluster& cluster, const Job& job);

// Throws BadInput if its case, or the manifest of that field, is lost.
void require_parent_whole(const Cluster& cluster, const Job& parent, const DatasetId& field);

// Lets the workers delete those of the job's datasets without a manifest that are meant.
void give_up_lost(Cluster& cluster, const JobId& job,
                  const std::function<bool(const DatasetId&)>& is_meant);

// Of the request id of a job that is unpacked.
inline constexpr std::string_view kRequestPrefix = "unpack ";

// Whether its unpacking has begun and not finished. It may have been cancelled since.
bool lacks_parts(const JobSpec& spec);
bool is_being_unpacked(const Job& job);

}  // namespace millrace::leader
