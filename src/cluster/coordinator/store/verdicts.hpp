// Which disks are doubted, once what all the coordinators know is put together.
#pragma once

#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

// Its own, and those of the others that answer.
Disks disks_after_verdicts(const Peers& peers);

// Whether others have a quorum with records that those `disks` do not doubt.
bool have_undoubted_quorum(const Peers& peers, const Disks& disks);

// Whether this coordinator's records must be set aside for another's.
bool must_give_way(const Site& site, const Peers& peers);

}  // namespace millrace::coordinator
