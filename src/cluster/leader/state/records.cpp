#include "cluster/leader/state/records.hpp"

#include <regex>

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "cluster/leader/state/shard_table.hpp"
#include "planning/planner.hpp"

namespace millrace::leader {

constexpr Index kFormat = 4;

MILLRACE_JSON(TakenOrders, done, refused, last_status, last_refusal, turn)
MILLRACE_JSON(Arithmetic, build, fingerprint)
MILLRACE_JSON(Author, layout, arithmetic)
MILLRACE_JSON(RebuildTask, job, author, sizes, datasets)
MILLRACE_JSON(JobSpec, rebuild, request_terms, request_mark, user, request_id, request_sum,
              file_name, case_text, settings, wanted, fewest, start, submitted, clock_lag, revision,
              left_over, after, conversion, start_report, all_planes, archived_probes)
MILLRACE_JSON(Member, name, boot_id, mesh, joined)
MILLRACE_JSON(PlannedTakeover, successors, cause, ordered, is_for_speed, then_saves)
MILLRACE_JSON(TakeoverSummary, attempt, date, step, came, went, cause, seconds)
MILLRACE_JSON(Event, date, step, kind, text)
MILLRACE_JSON(Lineage, lineage, first_step, layout_id, build)
MILLRACE_JSON(AttemptSummary, attempt, date, from_step, workers, layout_id, lineage, cause)
MILLRACE_JSON(End, end_time, steps, until_converged)
MILLRACE_JSON(Recipe, after, author, settings, sizes)
MILLRACE_JSON(AttemptRecord, agreed, recipes, until, shown_with, end, began, layout, members,
              arithmetic, revision, from, replay_to, passed, lenders, losers, own_workers,
              is_for_a_pause, lineages, history, before_history, takeovers, takeover,
              past_takeovers, shown_by, refuted)
MILLRACE_JSON(Ticket, number, asked, overtaken)
MILLRACE_JSON(JobEvent, number, state, reason)
MILLRACE_JSON(PartlyFilled, folder, save, parts)
MILLRACE_JSON(PartAtWork, hold, place, folder, save)
MILLRACE_JSON(SharedTransfer, at_work, ended, folders, name, save, contents, done, lapsed, user,
              repeated)
MILLRACE_JSON(SavePoint, save, row, protection)
MILLRACE_JSON(OwedRacks, racks, draining)
MILLRACE_JSON(Progress, owed, kept, inquiry, saved_protection, orders, fallbacks, failed_rebuilds,
              unannounced, transfers, life, ticket, cause, attempt, verified, abandoned, save,
              saved_row, saved_date, save_seconds, save_timings, seconds_per_step, started,
              departed, may_break, breaks, met_error, pauses_repaid, shrank_at, receipts,
              calm_since, calm_spells, last_hour)
MILLRACE_JSON(DatasetRecord, follows, replaces, manifest, kept, user, checked, release,
              lists_former_holders, first_part, era)
MILLRACE_JSON(Strike, attempt, step)
MILLRACE_JSON_ENUM(DrainCause, {DrainCause::administrator, "administrator"},
                   {DrainCause::wrong_bits, "wrong_bits"}, {DrainCause::notice, "notice"})
MILLRACE_JSON(WorkerRecord, drain_causes, strikes, orders, info, down, drained, restarted, slow,
              slow_since, measured, damaged, speed, down_since, down_cause, garbled)
MILLRACE_JSON(Usage, seconds, recent_seconds)
MILLRACE_JSON(Charge, attempt, seconds)
MILLRACE_JSON(FailureCount, failures, machine_seconds)
MILLRACE_JSON(OrphanedEvent, job, user, name, event)
MILLRACE_JSON(ScrubPlace, shard, date)
MILLRACE_JSON(Ledger, keep, keep_orders, user_change_turn, scrubbed, unannounced, failures,
              next_job, usage, charges, submissions, user_changes, refused_submissions, removals,
              acceptances, revocations, deletions, lost_joins, has_holds)

std::string dataset_key(const DatasetId& id) {
  return fmt::format("{}{}/{}.{}.{}", kDatasetPrefix, id.job, id.attempt, id.step,
                     static_cast<int>(id.kind));
}

std::optional<DatasetId> dataset_with_key(const std::string& key) {
  static const std::regex pattern(std::string(kDatasetPrefix) +
                                  R"((.+)/(\d{1,18})\.(\d{1,18})\.([0-2]))");
  std::smatch parts;
  if (!std::regex_match(key, parts, pattern)) return std::nullopt;
  return DatasetId{parts[1], Attempt(std::stoll(parts[2])), Step(std::stoll(parts[3])),
                   static_cast<DatasetKind>(std::stoi(parts[4]))};
}

namespace {

// etcd does not notice damage to its own database. So a record's last member, `sum`, is the
// checksum of all the bytes before its own.
constexpr std::size_t kSumBytes = sizeof(std::uint64_t);

Bytes sum_for(ByteView packed) {
  const std::uint64_t sum = checksum(packed.first(packed.size() - kSumBytes));
  const ByteView bytes = bytes_of(std::span(&sum, 1));
  return {bytes.begin(), bytes.end()};
}

// An earlier release cut the grid in another way, and so counted the job's workers in another way.
void bring_up_to_date(JobSpec& spec, const Json& stored_settings) {
  if (is_current_case(stored_settings)) return;
  spec.settings = read_stored_case(stored_settings, spec.case_text);
  spec.wanted = spec.settings.resources.workers.value_or(spec.wanted);
  spec.fewest = fewest_workers(spec.settings, spec.wanted);
  spec.left_over = spec.wanted - stepping_workers(spec.settings, spec.wanted, {});
}

void bring_up_to_date(Progress& progress, const Json& stored) {
  for (const Index author :
       stored.value("kept", Json::object()).value("authors", std::vector<Index>()))
    progress.kept.beginners.emplace_back(author, progress.kept.begun);
  if (stored.contains("life")) return;
  progress.life = Life::of_earlier_release(stored);
  progress.ticket.number =
      stored.value("waits_after", std::optional<Attempt>()).value_or(progress.attempt);
  read_member(stored, "asked_again", progress.ticket.asked);
  read_member(stored, "overtaken", progress.ticket.overtaken);
}

// A small manifest stays in the form that packs have too, which any reader of CBOR can show.
bool has_table(const DatasetRecord& record) {
  constexpr std::size_t kMostPlainShards = 64;
  return record.manifest.shards.size() > kMostPlainShards;
}

template <class T>
Json stored_form(const T& record) {
  return record;
}

Json stored_form(DatasetRecord record) {
  Json stored = record.copies;
  if (has_table(record))
    stored["shard_table"] = Json::binary(tabulate(std::exchange(record.manifest.shards, {})));
  stored.update(Json(record));
  return stored;
}

void read_the_rest(DatasetRecord& record, const Json& stored) {
  stored.get_to(record.copies);
  if (const auto table = stored.find("shard_table"); table != stored.end())
    record.manifest.shards = shards_in_table(table->get_binary());
}

// The lowest that can hold the record. In format 1 a manifest has no gaps between its shards.
template <class T>
Index format_of(const T& record) {
  if constexpr (std::is_same_v<T, DatasetRecord>) {
    const std::vector<ShardRecord>& shards = record.manifest.shards;
    if (has_table(record)) return 4;
    if (!shards.empty() && shards.back().rank.value >= std::ssize(shards)) return 2;
  }
  // A leader that passed over this would run a rebuild as a user's job.
  if constexpr (std::is_same_v<T, JobSpec>)
    if (record.rebuild) return 4;
  return std::is_same_v<T, Progress> ? 4 : 1;
}

}  // namespace

bool is_sound(ByteView bytes) {
  return bytes.size() >= kSumBytes && std::ranges::equal(bytes.last(kSumBytes), sum_for(bytes));
}

template <class T>
Bytes pack(const T& record) {
  Json stored;
  stored["format"] = format_of(record);
  stored["record"] = stored_form(record);
  stored["sum"] = Json::binary(Bytes(kSumBytes));
  Bytes packed = Json::to_cbor(stored);
  std::ranges::copy(sum_for(packed), packed.end() - kSumBytes);
  return packed;
}

template <class T>
T unpack(ByteView bytes) {
  const Json stored = parse_cbor(bytes);
  if (const Index format = stored.at("format"); format > kFormat)
    fail("the cluster's records have format {}, and this millrace reads only {}: use a newer one",
         format, kFormat);
  if (!is_sound(bytes)) fail("one of the cluster's records is damaged on this coordinator's disk");
  T record = stored.at("record").get<T>();
  if constexpr (std::is_same_v<T, JobSpec>)
    bring_up_to_date(record, stored.at("record").at("settings"));
  if constexpr (std::is_same_v<T, Progress>) bring_up_to_date(record, stored.at("record"));
  if constexpr (std::is_same_v<T, DatasetRecord>) read_the_rest(record, stored.at("record"));
  if constexpr (std::is_same_v<T, AttemptRecord>) {
    if (record.began == 0 && !record.history.empty()) record.began = record.history.back().date;
    // Earlier releases named one job, which had most likely never started.
    if (const JobId head = stored.at("record").value("overtook", ""); !head.empty())
      record.passed[head] = Attempt();
  }
  return record;
}

#define MILLRACE_STORED(Type)       \
  template Bytes pack(const Type&); \
  template Type unpack<Type>(ByteView)

MILLRACE_STORED(Progress);
MILLRACE_STORED(JobSpec);
MILLRACE_STORED(AttemptRecord);
MILLRACE_STORED(DatasetRecord);
MILLRACE_STORED(Ledger);
MILLRACE_STORED(Mark);
MILLRACE_STORED(std::vector<Mark>);
MILLRACE_STORED(std::vector<Event>);
MILLRACE_STORED(std::vector<WorkerRecord>);

}  // namespace millrace::leader
