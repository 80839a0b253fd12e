#include "cluster/leader/timeline.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// Workers that have no leader call every coordinator twice a second.
constexpr double kListeningSeconds = 1.25;
constexpr std::size_t kMostTermsRemembered = 1000;

const std::string kMarkKey = "mark";
const std::string kPastKey = "past";

}  // namespace

void Timeline::load(const StoredState& stored) {
  if (const Bytes* mark = find(stored.records, kMarkKey)) written_ = unpack<Mark>(*mark);
  if (const Bytes* past = find(stored.records, kPastKey)) past_ = unpack<std::vector<Mark>>(*past);
  if (past_.size() == kMostTermsRemembered) past_.erase(past_.begin());
  past_.push_back(written_);
  durable_ = written_;
  era_ = latest_era_ = written_.era;
  author_ = static_cast<Index>(1e6 * cluster_.date);
  expected_ = std::ranges::count_if(cluster_.workers,
                                    [](const auto& entry) { return !entry.second.record.down; });
}

void Timeline::stamp(Batch& batch) {
  if (written_ == past_.back()) batch.records[kPastKey] = pack(past_);
  written_ = {era_, written_.commit + 1, author_};
  batch.records[kMarkKey] = pack(written_);
}

// Counts alone would not do: old records, once led, soon have as many commits as the lost ones.
bool Timeline::has_passed(const Mark& mark) const {
  const auto leads_to = [&](const Mark& last) {
    return mark.author == last.author && mark.commit <= last.commit;
  };
  return leads_to(written_) || std::ranges::any_of(past_, leads_to) ||
         mark.commit < past_.front().commit;
}

Timeline::Standing Timeline::hear(const Heartbeat& heartbeat) {
  if (is_listening()) heard_.insert(heartbeat.info.name);
  if (!heartbeat.testimony) return Standing::current;
  const Mark& mark = heartbeat.testimony->mark;
  if (mark.era < era_) return Standing::abandoned;
  if (mark.era == era_ && heartbeat.term <= cluster_.term && has_passed(mark))
    return Standing::current;

  if (ahead_.insert(heartbeat.info.name).second && ahead_.size() == 1)
    cluster_.notes.push_back(complaint());
  latest_era_ = std::max(latest_era_, mark.era);
  const auto note = [&](const auto& id) {
    latest_attempts_[id.job] = std::max(latest_attempts_[id.job], id.attempt);
  };
  if (heartbeat.inventory) std::ranges::for_each(*heartbeat.inventory, note);
  if (heartbeat.attempt) note(heartbeat.attempt->id);
  return Standing::ahead;
}

bool Timeline::is_listening() const {
  return !is_behind() && cluster_.now < kListeningSeconds && 2 * std::ssize(heard_) < expected_;
}

std::string Timeline::complaint() const {
  return fmt::format(
      "the coordinators' records are older than those seen by {}, so nothing is shown, "
      "started or deleted. Bring back the coordinators' newest data folders; if they are gone, "
      "`millrace cluster accept-loss` goes on from the older records and deletes all newer saves",
      list_of(ahead_));
}

void Timeline::accept_loss() {
  cluster_.notes.emplace_back("the administrator has accepted the loss of the newer records");
  era_ = ++latest_era_;
  ahead_.clear();
  for (auto& [id, job] : cluster_.jobs)
    if (job.run) fail_attempt(cluster_, job, "the cluster went back to older records");
  // Each worker is recalled before it is given anything.
  for (auto& [name, worker] : cluster_.workers) worker.claim.reset();
  // The number of a forgotten job or attempt must not come to mean another.
  for (const auto& [id, attempt] : std::exchange(latest_attempts_, {})) {
    cluster_.ledger.next_job = std::max(cluster_.ledger.next_job, number_of(id) + 1);
    if (Job* const job = find(cluster_.jobs, id)) {
      job->progress().attempt = std::max(job->progress().attempt, attempt);
      cluster_.touch(id);
    }
  }
  cluster_.touch(Singleton::ledger);
}

std::optional<Orders> Timeline::recall(const Heartbeat& heartbeat) const {
  if (is_behind() || durable_.era != era_ || !heartbeat.inventory) return std::nullopt;
  Orders orders{.term = cluster_.term, .mark = durable_};
  for (const DatasetId& id : *heartbeat.inventory)
    if (!cluster_.datasets.contains(id)) orders.dead.push_back(id);
  return orders;
}

}  // namespace millrace::leader
