// A job that comes from another cluster. A client asks for these stages, and may repeat each:
//
//   begin     makes a paused job that cannot be resumed, or finds the one that this pack has made.
//             Copies are named after their job, so it needs its number before any data comes.
//   dataset   opens an upload for one of its datasets, and lists the shards that are missing.
//   rows      adds to its log.
//   finish    makes it the job that was packed, once everything is there. Else it lists the parts
//             that are missing. What has arrived is durable by then.
//   abandon   deletes it, unless it `is_whole`: another try may have finished it.
//   close     lets the pack make another job. Only a client that sent all of it can know that no
//             other is still to come, and it asks once its user has the job's id.
#pragma once

#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

// The request's target is the stage. Returns the reply's body.
Json unpack_stage(Cluster& cluster, const Request& request);

}  // namespace millrace::leader
