#include "cluster/protocol/heartbeat.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {

MILLRACE_JSON(WorkerInfo, name, rack, boot_id, disk_id, storage, mesh, pid, data_dir, build,
              fingerprint, threads, memory_bytes, disk_bytes, takes_guests)
MILLRACE_JSON(AttemptReport, id, rank, seconds, status, rows, notices, shards)
MILLRACE_JSON(Repair, id, task)
MILLRACE_JSON(RepairReport, id, result)
MILLRACE_JSON(Heartbeat, info, term, free_disk_bytes, leaving, attempt, guests, repairs, inventory,
              testimony)
MILLRACE_JSON(Duty, id, assignment, directive, placement, directory)
MILLRACE_JSON(Orders, term, duty, repairs, dead, mark, guests)
MILLRACE_JSON(CoordinatorReply, orders, refusal, ages)

}  // namespace millrace::inline protocol
