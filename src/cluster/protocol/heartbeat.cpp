#include "cluster/protocol/heartbeat.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {

MILLRACE_JSON(WorkerInfo, name, rack, boot_id, disk_id, storage, mesh, pid, data_dir, build,
              fingerprint, threads, memory_bytes, solver_memory_bytes, disk_bytes,
              assignment_version, is_ephemeral)

}  // namespace millrace::inline protocol
