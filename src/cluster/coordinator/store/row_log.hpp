// Every job's diagnostics. New rows go into etcd, a key for each commit. From time to time this
// *tail* is sealed into a file, so etcd holds one short key for some 8,000 rows.
#pragma once

#include <atomic>

#include "cluster/coordinator/store/entries.hpp"
#include "cluster/coordinator/store/file_store.hpp"
#include "cluster/leader/leader.hpp"

namespace millrace::coordinator {

using leader::LogChange;

// One leader's view. It runs ahead of etcd by the transaction in flight, so read only the rows
// that the leader has been told are durable. One thread changes it; any may read.
class RowLog {
 public:
  explicit RowLog(FileStore& files) : files_(files) {}

  // Takes its own out of `entries`, and returns each job's rows after its last `LogChange::saved`.
  // Any of those may be a leader::lost_row.
  std::map<JobId, std::vector<Row>> load(LoadedEntries& entries);

  // The check that this returns, which refers to `logs`, throws WrongBits if a row has changed in
  // memory. So does `seal`. That ends the term, and the next leader has it from etcd or the worker.
  [[nodiscard]] EntryCheck apply(const std::vector<LogChange>& logs, Changes& into);
  // The changes that seal one tail, if any is due. It writes a file for `transaction`.
  std::optional<Changes> seal(const Head& transaction);

  Step last(const JobId& job) const;
  // The rows from `first` to `last` that the log has. Throws FileLost if one of them is lost,
  // and Unavailable if one has changed in memory.
  std::vector<Row> read(const JobId& job, Step first, Step last) const;

 private:
  struct Log {
    std::map<Step, std::string> segments;  // file names, by their last step
    std::vector<Row> tail;
    Index tail_keys = 0;
    double appended = 0;

    Step sealed() const { return segments.empty() ? Step(0) : segments.rbegin()->first; }
    Step last() const { return sealed() + std::ssize(tail); }
  };

  void load_tails(LoadedEntries& entries);
  std::vector<Row> read_or_lost(const JobId& job, Step first, Step last) const;
  // Some rows that include `step`, or none if it is not in the log. None after `wanted` is needed.
  std::vector<Row> run_around(const JobId& job, Step step, Step wanted) const;

  FileStore& files_;
  mutable std::mutex mutex_;
  std::map<JobId, Log> logs_;
  std::set<JobId> with_tails_;
  double sealing_failed_ = 0;
  mutable std::atomic<bool> has_wrong_bits_ = false;  // in a tail, as a reader has found
};

}  // namespace millrace::coordinator
