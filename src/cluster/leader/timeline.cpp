#include "cluster/leader/timeline.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/splits.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/roster.hpp"

namespace millrace::leader {
namespace {

// Workers that have no leader call every coordinator twice a second. In a large cluster they call
// every two seconds, which is still most of them in this time.
constexpr double kListeningSeconds = 1.25;
constexpr double kGatheringSeconds = 3;  // in which all that are running call
constexpr std::size_t kMostTermsRemembered = 1000;
constexpr Index kJobsInAnEra = 100'000;
constexpr Index kBlocksToChooseFrom = 9973;  // a prime, so that no round interval repeats a choice

const std::string kMarkKey = "mark";
const std::string kPastKey = "past";

// Marks of 0.4.0 have no date, but this too rises with each commit.
Index date_of(const Mark& mark) { return mark.date != 0 ? mark.date : mark.author + mark.commit; }

}  // namespace

void Timeline::load(const StoredState& stored, Records records) {
  if (const Bytes* mark = find(stored.records, kMarkKey)) written_ = unpack<Mark>(*mark);
  if (const Bytes* past = find(stored.records, kPastKey)) past_ = unpack<std::vector<Mark>>(*past);
  if (past_.size() == kMostTermsRemembered) past_.erase(past_.begin());
  past_.push_back(written_);
  durable_ = written_;
  cluster_.era = latest_era_ = written_.era;
  given_up_to_ = written_.given_up_to;
  is_damaged_ = !stored.is_complete;
  for (const std::string& key : {kMarkKey, kPastKey, std::string(kLedgerKey),
                                 std::string(kRosterKey), std::string(kRosterChangesKey)})
    if (stored.lost.contains(key)) is_damaged_ = true;
  if (is_damaged_) cluster_.notes.push_back(complaint());
  expected_ = std::ranges::count_if(cluster_.workers,
                                    [](const auto& entry) { return !entry.second.record.down; });
  if (records == Records::current) return;
  roll_call_ = RollCall(cluster_, records);
  // The workers' folders may have gone back with it, and then none knows of the later jobs.
  if (records == Records::copied) skip_job_ids();
  // A backup may have been made just now. Each witness must get a mark that shows it to be old.
  cluster_.touch(Singleton::ledger);
  // Even records that name no worker may have been copied before the first one joined.
  expected_ = std::max<Index>(expected_, 1);
}

void Timeline::stamp(Batch& batch) {
  if (written_ == past_.back()) batch.records[kPastKey] = pack(past_);
  written_ = {.era = cluster_.era,
              .commit = written_.commit + 1,
              .author = cluster_.author,
              .next_job = cluster_.ledger.next_job,
              .term = cluster_.term,
              .date = std::max(written_.date + 1, static_cast<Index>(1e6 * cluster_.date)),
              .given_up_to = given_up_to_};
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

// The lost records may have gone on elsewhere, as when a restore was only a drill. So an order
// covers only the marks that had been heard, unless 0.4.0 took it and did not note them.
bool Timeline::is_given_up(const Mark& mark) const {
  return mark.era < cluster_.era && (has_passed(mark) || date_of(mark) <= given_up_to_ ||
                                     (given_up_to_ == 0 && mark.date == 0));
}

Timeline::Standing Timeline::hear(const Heartbeat& heartbeat) {
  if (is_listening()) heard_.insert(heartbeat.info.name);
  roll_call_.hear(heartbeat);
  const Standing standing = take_testimony(heartbeat);
  archived_.hear(cluster_, heartbeat, standing == Standing::current && !is_behind());
  return standing;
}

Timeline::Standing Timeline::take_testimony(const Heartbeat& heartbeat) {
  if (!heartbeat.testimony) return Standing::current;
  const Mark& mark = heartbeat.testimony->mark;
  if (is_given_up(mark)) {
    expect_back(cluster_, heartbeat.info);
    return Standing::abandoned;
  }
  if (mark.era == cluster_.era && heartbeat.term <= cluster_.term && has_passed(mark)) {
    if (is_behind()) expect_back(cluster_, heartbeat.info);
    return Standing::current;
  }

  if (ahead_.empty()) refuted_at_ = cluster_.steady_date();
  if (ahead_.insert(heartbeat.info.name).second && ahead_.size() == 1 && !is_damaged_)
    cluster_.notes.push_back(complaint());
  expect_back(cluster_, heartbeat.info);
  latest_era_ = std::max(latest_era_, mark.era);
  latest_job_ = std::max(latest_job_, mark.next_job);
  latest_date_ = std::max(latest_date_, date_of(mark));
  const auto note = [&](const auto& id) {
    latest_attempts_[id.job] = std::max(latest_attempts_[id.job], id.attempt);
  };
  if (heartbeat.inventory)
    for (const DatasetId& id : *heartbeat.inventory)
      if (!term_that_joins(id)) note(id);
  for (const AttemptReport& report : heartbeat.ranks) note(report.id);
  return Standing::ahead;
}

bool Timeline::is_listening() const {
  return lacks_witnesses() ||
         (!is_behind() && cluster_.now < kListeningSeconds && 2 * std::ssize(heard_) < expected_);
}

bool Timeline::is_gathering_marks() const {
  return is_refuted() && cluster_.steady_date() - refuted_at_ < kGatheringSeconds;
}

std::string Timeline::complaint() const {
  if (is_damaged_)
    return "every copy of some of the coordinators' records is damaged, so nothing is shown, "
           "started or deleted. Start any coordinator that is down, or restore a backup; failing "
           "that, `millrace cluster accept-loss --delete-saves` goes on from the records that are "
           "left, and deletes all saves that they do not name";
  return fmt::format(
      "the coordinators' records are older than those seen by {}, so nothing is shown, "
      "started or deleted. Bring back the coordinators' newest data folders; if they are gone, "
      "`millrace cluster accept-loss --delete-saves` goes on from the older records and deletes "
      "all newer saves",
      list_of(ahead_));
}

std::optional<std::string> Timeline::objection(bool deletes) const {
  if (is_behind() && !deletes)
    return "nothing was done, because going on would now delete saves: " + complaint();
  if (lacks_witnesses() && deletes)
    return "nothing was done, because no newer saves are known of: " + appeal();
  return std::nullopt;
}

// No worker need have heard of a job that was only queued, so each era has ids of its own, well
// beyond all that are known. Nothing may remember an earlier leap from the same records, so the
// microsecond at which this leader began chooses how far beyond.
void Timeline::skip_job_ids() {
  Index& next = cluster_.ledger.next_job;
  const Index known = std::max(latest_job_, next == skipped_to_ ? 0 : next);
  const Index block = std::max(cluster_.era, (known + kJobsInAnEra / 2) / kJobsInAnEra + 1) +
                      cluster_.author % kBlocksToChooseFrom;
  next = skipped_to_ = std::max(next, block * kJobsInAnEra + 1);
  cluster_.touch(Singleton::ledger);
}

bool Timeline::accept_loss() {
  // Nothing newer is known of, so nothing is given up: a witness that calls later is still heeded.
  const bool was_waiting = lacks_witnesses();
  roll_call_ = {};
  if (!is_behind()) return was_waiting;
  cluster_.notes.emplace_back("the administrator has accepted the loss of the newer records");
  cluster_.era = ++latest_era_;
  given_up_to_ = std::max({given_up_to_, latest_date_, Index{1}});
  ahead_.clear();
  if (std::exchange(is_damaged_, false)) cluster_.touch(Singleton::roster);
  for (auto& [id, job] : cluster_.jobs) {
    if (job.run) fail_attempt(cluster_, job, "the cluster went back to older records");
    note_splitting(cluster_, id);
  }
  // Each worker is recalled before it is given anything.
  for (auto& [name, worker] : cluster_.workers) worker.claim.reset();
  // The number of a forgotten job or attempt must not come to mean another.
  for (const auto& [id, attempt] : std::exchange(latest_attempts_, {})) {
    cluster_.ledger.next_job = std::max(cluster_.ledger.next_job, number_of(id) + 1);
    if (Job* const job = find(cluster_.jobs, id)) {
      Progress& progress = job->progress();
      if (attempt > progress.attempt) progress.attempt = progress.ticket.number = attempt;
      cluster_.touch(id);
    }
  }
  skip_job_ids();
  give_up_archived();
  return true;
}

std::optional<Errands> Timeline::recall(std::span<const DatasetId> inventory) const {
  if (durable_.era != cluster_.era) return std::nullopt;
  Errands errands;
  for (const DatasetId& id : inventory) {
    if (term_that_joins(id) > cluster_.term && cluster_.ledger.lost_joins.insert(id).second)
      cluster_.touch(Singleton::ledger);
    if (!cluster_.datasets.contains(id) && !cluster_.lost_datasets.contains(id) &&
        !may_hold_missing_records(cluster_, id))
      errands.dead.push_back(id);
  }
  return errands;
}

}  // namespace millrace::leader
