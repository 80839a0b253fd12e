// The leader's logic, as a state machine without I/O, threads or a clock of its own.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.hpp"
#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/kept.hpp"
#include "cluster/leader/state/selection.hpp"
#include "cluster/protocol/cluster_settings.hpp"
#include "cluster/protocol/tree.hpp"
#include "planning/planner.hpp"

namespace millrace::leader {

inline constexpr double kOverrunSeconds = 1;

// Times are seconds on a monotonic clock. Nothing leaves it, as an order, a reply or a view,
// before the state that it rests on is durable.
class Leader {
 public:
  struct Output {
    std::optional<Batch> batch;  // never while an earlier one awaits `on_committed`
    Bulletins bulletins;
    std::vector<std::pair<Index, Reply>> replies;
    std::vector<std::string> notes;              // for the log: decisions, with their evidence
    std::vector<std::string> broken_invariants;  // each has halted a job, as `notes` says
  };

  // `term` exceeds every earlier leader's. `unix_offset` plus a time gives the date.
  Leader(Index term, const StoredState& stored, const MachineFigures& machine, double now,
         double unix_offset, Records records = Records::current, Index branches = kUsualBranches);
  ~Leader();

  // From the link of its sender. False if that will get no orders until it brings its inventory
  // again. Throws if a report is malformed.
  bool on_summary(double now, const Summary& summary);
  // The worker's process is gone: its link and its port are closed, which a pause does not cause.
  void on_link_closed(double now, const NodeName& worker);
  void on_request(double now, Index request_id, const Request& request);
  // There is no "failed": when a batch cannot be committed, this object is discarded.
  void on_committed(double now);
  // The system's clock may be set at any time.
  void set_unix_offset(double unix_offset);
  // How long a heartbeat now waits to be read. Beyond kOverrunSeconds, all the leader's limits of
  // time stretch in proportion, so that its own delay is nobody's silence.
  void set_backlog(double seconds);
  // The free bytes of a coordinator without which nothing could be committed.
  void set_room_for_records(const std::string& coordinator, Index bytes);
  // About ten times a second.
  void on_tick(double now);
  // Call after any run of the above.
  Output take_output(double now);

  // A new leader listens for a moment to the workers, who may have seen later records than it has.
  bool is_listening() const;
  // While it listens on for records that may be old, a sentence that names the workers it awaits.
  std::optional<std::string> missing_witnesses() const;
  // Whether all of those have called with other disks, so that it waits for an administrator.
  bool waits_in_vain() const;
  // If any has seen later records, or these are damaged beyond repair, a sentence that says so. It
  // then takes only the request "accept-loss". In none of these states may its views be shown.
  std::optional<std::string> complaint() const;
  // Whether it complains for the first of those reasons.
  bool is_refuted() const;
  // It was refuted just now, so not every running worker can have said what it has seen.
  bool is_gathering_marks() const;

  // Views of durable state, as the HTTP API gives them.
  std::optional<Json> status(const JobId& job, Detail detail = Detail::whole) const;
  std::optional<Json> position(const JobId& job) const;  // only state, step and saved_step
  std::optional<Json> logs(const JobId& job) const;
  Selected<Json> list_jobs(const Selection& selection) const;
  Selected<WorkerEntry> list_workers(const Selection& selection) const;
  Json queue() const { return list_jobs({}).entries; }
  Json workers() const { return list_workers({}).entries; }
  Json usage() const;
  Json keeping() const;
  Json turn() const;  // which an order that is made now should name
  // Whether a worker may still honour a right that was given before that era.
  bool honours_rights_before(Index era) const;
  Index era() const;  // of the rights that clients are given now
  std::optional<Announcement> next_announcement() const;
  std::vector<std::shared_ptr<const Errand>> errands() const;
  // While there is one, a heartbeat with `info` counts only as testimony.
  std::optional<Namesake> namesake(const WorkerInfo& info) const;
  // Whether that is a worker which is taken to be up.
  bool has_process(const NodeName& name, const std::string& boot_id) const;
  Index count_workers_up() const;
  // Workers that were up under the last leader, and have yet to find this one. Worth a probe.
  Directory unheard() const;
  // Whether a client that finds too few copies of it does well to wait.
  bool may_be_made_again(const DatasetId& id) const;
  std::string way_to_do_without(const DatasetId& id) const;
  std::optional<DatasetAccess> dataset(const DatasetId& id) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace millrace::leader
