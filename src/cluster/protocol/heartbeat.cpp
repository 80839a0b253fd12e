#include "cluster/protocol/heartbeat.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {

MILLRACE_JSON(MemoryLimit, group, bytes)
MILLRACE_JSON(Surroundings, kernel, network, file_system, is_folder_in_memory, memory_limits)
MILLRACE_JSON(WorkerInfo, name, rack, boot_id, disk_id, storage, mesh, pid, data_dir, build,
              fingerprint, threads, memory_bytes, solver_memory_bytes, disk_bytes,
              assignment_version, is_ephemeral, surroundings)

}  // namespace millrace::inline protocol
