#include "cluster/protocol/heartbeat.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {
namespace {

// Earlier builds know a worker's first rank by a name of its own, and the rest as its guests.
template <class T>
void write_list(Json& json, const char* first, const std::vector<T>& list) {
  Json& guests = json["guests"] = Json::array();
  for (const T& entry : list) (&entry == list.data() ? json[first] : guests.emplace_back()) = entry;
}

template <class T>
void read_list(const Json& json, const char* first, std::vector<T>& list) {
  std::optional<T> own;
  read_member(json, first, own);
  read_member(json, "guests", list);
  if (own) list.insert(list.begin(), std::move(*own));
}

}  // namespace

#define JSON_WITH_LIST(Type, list, first, ...)                                  \
  void to_json(Json& json, const Type& value) {                                 \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(MILLRACE_JSON_WRITE, __VA_ARGS__)) \
    write_list(json, first, value.list);                                        \
  }                                                                             \
  void from_json(const Json& json, Type& value) {                               \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(MILLRACE_JSON_READ, __VA_ARGS__))  \
    read_list(json, first, value.list);                                         \
  }

MILLRACE_JSON(WorkerInfo, rebuilds, gives_verdicts, name, rack, boot_id, disk_id, storage, mesh,
              pid, data_dir, build, fingerprint, threads, memory_bytes, solver_memory_bytes,
              disk_bytes, moves_ranks, assignment_version, is_ephemeral)
MILLRACE_JSON(AttemptReport, id, rank, seconds, status, rows, notices, shards, joined)
MILLRACE_JSON(Repair, id, task)
MILLRACE_JSON(RepairReport, id, result)
MILLRACE_JSON(RightsReport, era, clock)
JSON_WITH_LIST(Heartbeat, ranks, "attempt", rights, info, term, free_disk_bytes, leaving, repairs,
               inventory, testimony, sound_pace, pace, stored_disk_bytes, is_unwritable, is_hung,
               listings, losses)
MILLRACE_JSON(Duty, id, assignment, directive, placement, directory, joined, rank)
JSON_WITH_LIST(Orders, duties, "duty", era, rights_until, term, repairs, dead, mark, keeps_solver,
               measures_speed, rehearsal, heartbeat_seconds, to_list, settled_losses,
               stays_for_saves, tries_disk, is_released, hurries)
MILLRACE_JSON(CoordinatorReply, orders, refusal, ages, backlog)

}  // namespace millrace::inline protocol
