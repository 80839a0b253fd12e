// What a case's stored start will be made into, before a cluster has chosen the save for it.
#pragma once

#include "case/start_report.hpp"
#include "cluster/client/client.hpp"

namespace millrace::inline cli {

// The case of the job that `child` starts from. Throws as the client does.
Case parent_of(Client& client, const Case& child);

// The field's time is not known yet. A factor that depends on it is that of the parent's end.
StartReport foresee_branch(const Case& parent, const Case& child);

}  // namespace millrace::inline cli
