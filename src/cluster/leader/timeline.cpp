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
  if (heartbeat.inventory)
    for (const DatasetId& id : *heartbeat.inventory)
      latest_job_ = std::max(latest_job_, number_of(id.job));
  return Standing::ahead;
}

bool Timeline::is_listening() const {
  return cluster_.now < kListeningSeconds && 2 * std::ssize(heard_) < expected_;
}

std::string Timeline::complaint() const {
  return fmt::format(
      "the coordinators' records are older than those that {} has seen, so nothing is shown, "
      "started or deleted. Bring back the coordinators' newest data folders; if they are gone, "
      "`millrace cluster accept-loss` goes on from the older records and deletes all newer saves",
      list_of(ahead_));
}

void Timeline::accept_loss() {
  cluster_.notes.emplace_back("the administrator has accepted the loss of the newer records");
  era_ = ++latest_era_;
  ahead_.clear();
  // A forgotten job's id must not come to mean another job.
  cluster_.ledger.next_job = std::max(cluster_.ledger.next_job, latest_job_ + 1);
  for (auto& [id, job] : cluster_.jobs)
    if (job.run) fail_attempt(cluster_, job, "the cluster went back to older records");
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
