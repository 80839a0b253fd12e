#include "cluster/coordinator/store/row_log.hpp"

#include <spdlog/spdlog.h>

#include "base/wrong_bits.hpp"
#include "case/packed_rows.hpp"
#include "cluster/leader/state/log.hpp"

namespace millrace::coordinator {
namespace {

// A shorter segment is written again together with the next tail.
constexpr Index kSegmentRows = 8192;
constexpr Index kMostTailKeys = 256;
constexpr double kIdleSeconds = 60;
constexpr double kRetrySeconds = 5;

const std::string kSegments = std::string(kReferencePrefix) + "rows/";
const std::string kTails = "tail/";
const std::string kSaved = "saved/";
// Of a file that no coordinator has, for a segment whose name is lost.
const std::string kLostName = "0-0-0-0000000000000000";

std::string pack(const std::vector<Row>& rows) {
  return std::string(text_of(pack_sealed_rows(rows)));
}

std::string key_for(const std::string& prefix, const JobId& job, Step step) {
  return fmt::format("{}{}/{:018}", prefix, job, step.value);
}

std::pair<JobId, Step> split_key(const std::string& key) {
  const auto slash = key.rfind('/');
  return {key.substr(0, slash), Step(std::stoll(key.substr(slash + 1)))};
}

}  // namespace

// Where the rows of a damaged key end is told by the next key, or else by their size.
void RowLog::load_tails(LoadedEntries& entries) {
  Values tails = take_under(kTails, entries.sound);
  const Values lost = take_under(kTails, entries.lost);
  tails.insert(lost.begin(), lost.end());
  for (auto entry = tails.begin(); entry != tails.end(); ++entry) {
    const auto [job, first] = split_key(entry->first);
    const bool is_lost = lost.contains(entry->first);
    const auto next = std::next(entry);
    std::vector<Row> rows;
    if (!is_lost) {
      unpack_rows(bytes_of(entry->second), rows);
    } else if (next != tails.end() && split_key(next->first).first == job) {
      rows.resize(split_key(next->first).second - first);
    } else {
      try {
        unpack_rows(bytes_of(entry->second), rows);
      } catch (const std::exception&) {
        entries.is_complete = false;
      }
    }
    Log& log = logs_[job];
    while (log.last() + 1 < first) log.tail.push_back(leader::lost_row(log.last() + 1));
    for (Row& row : rows)
      log.tail.push_back(is_lost || !row.is_sound() ? leader::lost_row(log.last() + 1)
                                                    : std::move(row));
    ++log.tail_keys;
    log.appended = monotonic_seconds();
    with_tails_.insert(job);
  }
}

std::map<JobId, std::vector<Row>> RowLog::load(LoadedEntries& entries) {
  Values segments = take_under(kSegments, entries.sound);
  for (const auto& [key, name] : take_under(kSegments, entries.lost)) segments[key] = kLostName;
  for (const auto& [key, name] : segments) {
    const auto [job, last] = split_key(key);
    logs_[job].segments.emplace(last, name);
  }
  load_tails(entries);
  const Values saved_steps = take_under(kSaved, entries.sound);
  std::map<JobId, std::vector<Row>> unsaved;
  for (const auto& [job, log] : logs_) {
    const auto found = saved_steps.find(job);
    const Step saved(found == saved_steps.end() ? 0 : std::stoll(found->second));
    if (log.last() > saved) unsaved[job] = read_or_lost(job, saved + 1, log.last());
  }
  return unsaved;
}

EntryCheck RowLog::apply(const std::vector<LogChange>& logs, Changes& into) {
  std::map<std::string, std::span<const Row>> appended;  // by key
  const std::lock_guard lock(mutex_);
  for (const LogChange& change : logs) {
    const JobId& job = change.job;
    if (change.erase) {
      into.removed_prefixes.push_back(kSegments + job + "/");
      into.removed_prefixes.push_back(kTails + job + "/");
      into.values[kSaved + job] = std::nullopt;
      logs_.erase(job);
      with_tails_.erase(job);
    }
    const auto erases = [&](const LogChange& other) { return other.erase && other.job == job; };
    if (std::ranges::any_of(logs, erases)) continue;

    if (change.saved) into.values[kSaved + job] = std::to_string(change.saved->value);
    if (change.append.empty()) continue;
    Log& log = logs_[job];
    const std::string key = key_for(kTails, job, log.last() + 1);
    into.values[key] = pack(change.append);
    appended[key] = change.append;
    for (const Row& row : change.append) {
      if (row.step != log.last() + 1)
        fail("row {} cannot follow row {} of job {}", row.step, log.last(), job);
      log.tail.push_back(row);
    }
    ++log.tail_keys;
    log.appended = monotonic_seconds();
    with_tails_.insert(job);
  }
  return [appended = std::move(appended)](const std::string& key, std::string_view value) {
    if (const auto rows = appended.find(key); rows != appended.end())
      require_packed(bytes_of(value), rows->second);
  };
}

std::optional<Changes> RowLog::seal(const Head& transaction) {
  if (has_wrong_bits_) throw WrongBits("a row of diagnostics");
  const double now = monotonic_seconds();
  const auto due = std::ranges::find_if(with_tails_, [&](const JobId& job) {
    const Log& log = logs_.at(job);
    return std::ssize(log.tail) >= kSegmentRows || log.tail_keys >= kMostTailKeys ||
           now - log.appended >= kIdleSeconds;
  });
  if (due == with_tails_.end() || now - sealing_failed_ < kRetrySeconds) return std::nullopt;
  const JobId& job = *due;
  Log& log = logs_.at(job);
  const Step sealed = log.sealed();
  const Step before = log.segments.size() > 1 ? std::next(log.segments.rbegin())->first : Step(0);

  std::string packed;
  std::string name;
  try {
    try {
      if (sealed > before && sealed - before < kSegmentRows)
        packed = files_.read(log.segments.at(sealed));
    } catch (const FileLost& error) {
      spdlog::error("job {} has lost rows: {}", job, error.what());
    }
    const std::string joined = packed + pack(log.tail);
    name = files_.write(transaction, joined);
    require_packed(bytes_of(joined).subspan(packed.size()), log.tail);
  } catch (const Unavailable& error) {
    spdlog::warn("job {}'s rows stay in etcd for now: {}", job, error.what());
    sealing_failed_ = monotonic_seconds();
    return std::nullopt;
  }

  Changes changes{{{key_for(kSegments, job, log.last()), name}}, {kTails + job + "/"}};
  const std::lock_guard lock(mutex_);
  log.segments.emplace(log.last(), name);
  if (!packed.empty()) {
    changes.values[key_for(kSegments, job, sealed)] = std::nullopt;
    log.segments.erase(sealed);
  }
  log.tail = std::vector<Row>();
  log.tail_keys = 0;
  with_tails_.erase(due);
  return changes;
}

Step RowLog::last(const JobId& job) const {
  const std::lock_guard lock(mutex_);
  const auto found = logs_.find(job);
  return found == logs_.end() ? Step(0) : found->second.last();
}

std::vector<Row> RowLog::run_around(const JobId& job, Step step, Step wanted) const {
  for (std::string missing, doubted;;) {
    std::unique_lock lock(mutex_);
    const auto found = logs_.find(job);
    if (found == logs_.end() || step > found->second.last()) return {};
    const Log& log = found->second;
    if (step > log.sealed()) {
      std::vector<Row> rows(log.tail.begin() + (step - log.sealed() - 1),
                            log.tail.begin() + (std::min(wanted, log.last()) - log.sealed()));
      if (std::ranges::all_of(rows, &Row::is_sound)) return rows;
      has_wrong_bits_ = true;
      fail<Unavailable>("the leader has wrong bits in a row, and is reading its records again");
    }
    const auto segment = log.segments.lower_bound(step);
    const auto [last, name] = std::pair(*segment);
    lock.unlock();
    std::vector<Row> rows;
    try {
      unpack_rows(bytes_of(files_.read(name)), rows);
    } catch (const FileLost& error) {
      // A longer segment may have replaced it meanwhile.
      if (std::exchange(missing, name) != name) continue;
      spdlog::error("job {} has lost rows: {}", job, error.what());
      for (Step each = step; each <= last; ++each) rows.push_back(leader::lost_row(each));
    }
    // The bit may have changed only as the file was read.
    if (!std::ranges::all_of(rows, &Row::is_sound) && std::exchange(doubted, name) != name)
      continue;
    for (Step each = last - std::ssize(rows); Row & row : rows)
      if (++each; !row.is_sound()) row = leader::lost_row(each);
    return rows;
  }
}

std::vector<Row> RowLog::read(const JobId& job, Step first, Step last) const {
  std::vector<Row> rows = read_or_lost(job, first, last);
  const auto lost = std::ranges::find_if(rows, leader::is_lost_row);
  if (lost == rows.end()) return rows;
  fail<FileLost>(
      "the diagnostics of steps {} to {} of job {} are lost, for every copy on the coordinators' "
      "disks is damaged or missing",
      lost->step, std::prev(std::find_if_not(lost, rows.end(), leader::is_lost_row))->step, job);
}

std::vector<Row> RowLog::read_or_lost(const JobId& job, Step first, Step last) const {
  std::vector<Row> rows;
  for (Step next = first; next <= last; next = first + std::ssize(rows)) {
    const std::vector<Row> run = run_around(job, next, last);
    if (run.empty()) break;
    const Step base = run.front().step;
    rows.insert(rows.end(), run.begin() + (next - base),
                run.begin() + (std::min(last, run.back().step) - base + 1));
  }
  return rows;
}

}  // namespace millrace::coordinator
