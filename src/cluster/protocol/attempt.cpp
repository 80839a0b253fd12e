#include "cluster/protocol/attempt.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {

MILLRACE_JSON(AttemptId, job, attempt)
MILLRACE_JSON(Break, saved_step, saved_time, step, time)
MILLRACE_JSON(LostShard, dataset, checksum)
MILLRACE_JSON(Assignment, lost_shards, id, rank, settings, layout, peers, save, start, directory,
              gap, shown, on_trial, shown_sizes, joined, predecessor, conversion, excused_until,
              needs_new_solver, records_lagging_p)
MILLRACE_JSON(Takeover, number, successors, then_saves)
MILLRACE_JSON(Rehearsal, job, settings, layout)
MILLRACE_JSON(SaveTiming, to_commit, lost, step)
MILLRACE_JSON(Directive, logged, saved, abandoned, save_and_stop, takeover, is_over, save_interval,
              hurries_saves)
MILLRACE_JSON(WrittenShard, dataset, record)
MILLRACE_JSON(SaveNotice, step, header, records, snapshot, last, finished, converged,
              ranks_without_records)
MILLRACE_JSON_ENUM(SolverPhase, {SolverPhase::starting, "starting"},
                   {SolverPhase::stepping, "stepping"}, {SolverPhase::done, "done"},
                   {SolverPhase::blown_up, "blown_up"}, {SolverPhase::wrong_bits, "wrong_bits"},
                   {SolverPhase::unreadable, "unreadable"}, {SolverPhase::broken, "broken"},
                   {SolverPhase::crashed, "crashed"})
MILLRACE_JSON(PauseTimes, settling, set_up, reading, peers, first_step, copying, shadowed, slowed)
MILLRACE_JSON(CalledOff, number, lost)
MILLRACE_JSON(Alarm, step, is_exact, measure)
MILLRACE_JSON(SolverStatus, phase, reason, suspect, by_damage, alarm, step, seconds_per_step,
              busy_seconds_per_step, send_seconds_per_step, save_error, save_error_step, damage,
              is_ready, first_step, phases, takeover, called_off, pause, awaits_save, timed_save)
MILLRACE_JSON(SolverLaunch, assignment, node, storage_folder, key, threads, mesh, is_rehearsal,
              awaits_fetch, known_answer)

// A row's own JSON is what users see, and has no seal.
void to_json(Json& json, const SolverUpdate& value) {
  json = {{"status", value.status}, {"rows", value.rows},       {"shards", value.shards},
          {"notice", value.notice}, {"attempt", value.attempt}, {"seals", Json::array()}};
  json["quiet_peers"] = value.quiet_peers;
  for (Json& seals = json["seals"]; const Row& row : value.rows) seals.push_back(row.seal);
}

void from_json(const Json& json, SolverUpdate& value) {
  value = {json.at("status"), json.at("rows"), json.at("shards"),
           json.at("notice").get<std::optional<SaveNotice>>(), json.at("attempt")};
  read_member(json, "quiet_peers", value.quiet_peers);
  const Json& seals = json.at("seals");
  for (std::size_t number = 0; Row & row : value.rows) seals.at(number++).get_to(row.seal);
}

}  // namespace millrace::inline protocol
