// Whether a coordinator's node.key is the one that the cluster uses.
#pragma once

#include <span>

#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

// Fills in the members of `own` that concern the key, given the greetings of those that answer.
void describe_key(Greeting& own, const Site& site, std::span<const Greeting* const> others);

// Marks the keys that have been replaced in the data folder, where no copy of an old cluster folder
// undoes it.
void remember_dropped_keys(const Site& site);
// Throws BadInput if its key is one of those.
void require_undropped_key(const Site& site);

}  // namespace millrace::coordinator
