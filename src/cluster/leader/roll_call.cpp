#include "cluster/leader/roll_call.hpp"

#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// The first witness may have failed just after a backup was made. The rest get this long.
constexpr double kPatienceSeconds = 10;
// Workers that went down within this time of each other were stopped together.
constexpr double kStoppingSeconds = 60;

bool has_a_note(const Heartbeat& heartbeat) {
  const std::optional<Testimony>& note = heartbeat.testimony;
  return note && (note->mark != Mark{} || !note->ages.empty());
}

// Earlier workers kept no note, or could leave without having written their first.
bool may_never_have_had_a_note(const WorkerInfo& known, const Heartbeat& heartbeat) {
  constexpr Index kFirstStrictVersion = 4;
  const std::optional<Testimony>& note = heartbeat.testimony;
  return !note || (!note->is_lost && known.assignment_version < kFirstStrictVersion);
}

}  // namespace

RollCall::RollCall(const Cluster& cluster, Records records) : records_(records) {
  if (records == Records::current) return;
  bool were_all_down = true;
  double last_down = 0;
  for (const auto& [name, worker] : cluster.workers) {
    were_all_down = were_all_down && worker.record.down;
    last_down = std::max(last_down, worker.record.down_since);
  }
  for (const auto& [name, worker] : cluster.workers) {
    // If the workers were stopped before the coordinators, the last to go count as having been up.
    const bool was_up = were_all_down ? worker.record.down_since >= last_down - kStoppingSeconds
                                      : !worker.record.down;
    if (worker.info().disk_id.empty()) continue;
    absent_[name] = {worker.info(), was_up};
    if (was_up) ++expected_;
  }
}

void RollCall::hear(const Heartbeat& heartbeat) {
  const WorkerInfo& info = heartbeat.info;
  const auto entry = absent_.find(info.name);
  if (entry == absent_.end()) return;
  Witness& witness = entry->second;
  const WorkerInfo& known = witness.info;
  const bool has_its_disk = known.disk_id == info.disk_id;
  // An upgrade in place must not need the administrator, but a copy is shown on nobody's silence.
  const bool can_tell =
      has_a_note(heartbeat) || (!is_of_a_copy() && may_never_have_had_a_note(known, heartbeat));
  if (!has_its_disk || !can_tell) {
    witness.is_supplanted = true;
    const bool has_its_folder =
        known.data_dir == info.data_dir && known.storage.host == info.storage.host;
    if (!is_of_a_copy() && (has_its_disk || has_its_folder)) absent_.erase(entry);
    return;
  }
  // One that these records have as down may have been so ever since, and would know of no later.
  if (witness.is_expected) {
    ++present_;
    present_racks_.insert(known.rack);
    if (known.boot_id == info.boot_id) has_running_witness_ = true;
  }
  absent_.erase(entry);
}

// Jobs must outlive the loss of a rack, however large. A worker with no label is a rack by itself.
bool RollCall::lacks_only_a_rack() const {
  std::optional<std::string_view> missing;
  for (const auto& [name, witness] : absent_) {
    if (!witness.is_expected) continue;
    const std::string& rack = witness.info.rack;
    if (rack == name || present_racks_.contains(rack) || missing.value_or(rack) != rack)
      return false;
    missing = rack;
  }
  return true;
}

// A snapshot of a volume is not known for a copy. But a worker that has run ever since would have
// met any later leader, and so would one of a majority, on whose word that leader had to begin.
// Where several coordinators agree, any one will do, for jobs must outlive three workers of four.
bool RollCall::are_enough() const {
  return present_ > 0 && (has_running_witness_ || 2 * present_ > expected_ ||
                          records_ == Records::agreed || lacks_only_a_rack());
}

bool RollCall::needs_more() const {
  return (is_of_a_copy() || !are_enough()) &&
         std::ranges::any_of(absent_, [](const auto& entry) { return entry.second.is_expected; });
}

bool RollCall::is_in_vain() const {
  return needs_more() && std::ranges::all_of(absent_, [](const auto& entry) {
           return !entry.second.is_expected || entry.second.is_supplanted;
         });
}

bool RollCall::is_open(double now) const {
  return needs_more() || (!absent_.empty() && 2 * present_ < expected_ && now < kPatienceSeconds);
}

std::string RollCall::appeal() const {
  const bool names_all = !needs_more();
  std::set<NodeName> names, supplanted;
  for (const auto& [name, witness] : absent_) {
    if (!witness.is_expected && !names_all) continue;
    names.insert(name);
    if (witness.is_supplanted) supplanted.insert(name);
  }
  return fmt::format(
      "the coordinators have started again{}, and only the workers can tell whether their records "
      "are the newest. It waits to hear from {}. {}If they are gone for good, `millrace cluster "
      "accept-loss --keep-saves` goes on without them",
      is_of_a_copy() ? " from a copy of their data" : "", list_of(names),
      supplanted.empty()
          ? ""
          : fmt::format("What calls as {} has another disk or lacks its note, and cannot tell. ",
                        list_of(supplanted)));
}

}  // namespace millrace::leader
