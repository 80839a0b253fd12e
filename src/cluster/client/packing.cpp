#include "cluster/client/packing.hpp"

#include <fcntl.h>

#include <regex>

#include "base/build.hpp"
#include "base/lanes.hpp"
#include "case/packed_rows.hpp"
#include "cluster/client/held_job.hpp"
#include "files/export/dataset_sequence.hpp"
#include "files/export/history_note.hpp"
#include "files/export/resumable_file.hpp"
#include "files/pending_file.hpp"
#include "files/slabs.hpp"

namespace millrace::inline client {
namespace {

namespace fs = std::filesystem;

constexpr Index kLanes = 8;
constexpr Index kMostFetches = 2;
constexpr std::size_t kMostIndexesCompared = 16;
constexpr Index kValuesInARunOfRows = 200'000;

PackIndex index_of(HeldJob& job, const Part& part) {
  const Json& status = job.status();
  PackIndex index{
      part,          status.at("job"),     status.at("submitted"), status.at("saved_step"),
      job.edition(), job.leaders_records()};
  std::vector<DatasetId> ids;
  if (const auto first = job.beginning()) ids.push_back(*first);
  const std::vector<DatasetId> snapshots = job.snapshots();
  for (const auto& more : {snapshots, job.records()})
    std::ranges::copy_if(more, std::back_inserter(ids), [&](auto& id) { return id != job.save(); });
  index.datasets.resize(ids.size());
  for_each_in_lanes(0, std::ssize(ids), kLanes, [&](Index number) {
    index.datasets[number] = PackedDataset::of(job.manifest(ids[number]),
                                               std::ranges::count(snapshots, ids[number]) > 0);
  });
  return index;
}

// A restored cluster has the same job at an earlier step, and may take it another way from there.
bool has_led_to(const PackIndex& old, const Path& folder, HeldJob& job, Step step) {
  if (old.step > step) return false;
  const auto add = [](std::uint64_t& sum, const Row& row) {
    sum = checksum(pack_plain_rows({&row, 1}), sum);
  };
  std::uint64_t packed = 0, own = 0;
  try {
    for_each_run_of_rows(old, folder, [&](ByteView run) {
      std::vector<Row> rows;
      unpack_rows(run, rows);
      for (const Row& row : rows) add(packed, row);
    });
  } catch (const BadInput&) {
    return true;  // it is damaged, and cannot be unpacked
  }
  job.for_each_row([&](const Row& row) {
    if (row.step <= old.step) add(own, row);
  });
  return packed == own;
}

// As much of the job's status as tells its way to the pack, from further back than a status does.
Json status_in(const PackIndex& index) {
  Json history = Json::array();
  if (index.records.contains("attempt")) {
    const Json attempt = parse_cbor(index.records.at("attempt").get_binary()).at("record");
    for (const Json& each : attempt.value("before_history", Json::array()))
      history.push_back({{"date", each.at(0)}, {"from_step", each.at(1)}});
    for (const Json& each : attempt.at("history")) history.push_back(each);
  }
  return {{"history", history}, {"saved_step", index.step}};
}

// By their contents, since another attempt gives the same output another name.
auto output_of(const PackIndex& index) {
  std::set<std::tuple<DatasetKind, Step, Rank, std::uint64_t>> shards;
  for (const auto& [manifest, is_snapshot] : index.datasets)
    if (is_snapshot || manifest.id.kind == DatasetKind::records)
      for (const ShardRecord& shard : manifest.shards)
        shards.emplace(manifest.id.kind, manifest.id.step, shard.rank, shard.checksum);
  return shards;
}

// A job that has only gone on lacks just what its user has let go. One that has repeated the steps
// may have been asked for other output.
bool accounts_for_output(const PackIndex& old, const PackIndex& index) {
  return has_only_gone_on(status_in(index), note_up_to(old.step, status_in(old))) ||
         std::ranges::includes(output_of(index), output_of(old));
}

// The pack that the new one replaces. Only one of a single part can stay whole until then.
std::optional<PackIndex> pack_to_replace(const PackIndex& index, const Path& folder) {
  const std::string id = index.id();
  // Each index describes the whole pack, and each part was compared with others as it was written.
  std::vector<Path> paths = PackIndex::all_in(folder);
  paths.resize(std::min(paths.size(), kMostIndexesCompared));
  for (const Path& path : paths) {
    PackIndex found;
    try {
      found = PackIndex::read(path);
    } catch (const BadInput&) {
      if (path != PackIndex::path(folder, index.part)) throw;
      continue;
    }
    if (found.id() == id) {
      if (found.part.number != index.part.number && found.has_another_case_than(index))
        fail<BadInput>(
            "{} holds part {} from before the job's case was changed; name another --out, or "
            "remove it",
            folder.string(), found.part.name());
      continue;
    }
    if (found.job == index.job && found.submitted == index.submitted && found.part.count == 1 &&
        index.part.count == 1)
      return found;
    fail<BadInput>("{} holds another pack, of job {} at step {}; name another --out, or remove it",
                   folder.string(), found.job, found.step);
  }
  return std::nullopt;
}

// Some bytes of a shard's payload.
struct Run {
  PackedShard shard;
  Range bytes;
};

std::vector<Run> runs_of(const PackIndex& index) {
  constexpr Index kRunBytes = kPointsFromAMachine * sizeof(double) / kChunkBytes * kPayloadBytes;
  std::map<std::array<Index, 4>, Run> ordered;  // by dataset, group, turn and shard
  for (const PackedShard& shard : index.shards())
    for (Index first = 0, end = index.record_of(shard).bytes; first < end; first += kRunBytes)
      ordered[{shard.dataset, shard.shard / kMachinesAtOnce, first, shard.shard}] = {
          shard, {first, std::min(first + kRunBytes, end)}};
  std::vector<Run> runs;
  runs.reserve(ordered.size());
  for (const auto& [place, run] : ordered) runs.push_back(run);
  return runs;
}

void fetch_data(HeldJob& job, const PackIndex& index, const Path& path, const FolderLock& lock) {
  ResumableFile file(lock, "data", path, checksum(bytes_of(index.id() + build_id())),
                     [&](const Path& partial) {
                       const File made(partial, O_WRONLY | O_CREAT | O_TRUNC);
                       fs::resize_file(partial, index.data_bytes());
                     });
  std::vector<DatasetId> ids;
  ids.reserve(index.datasets.size());
  for (const PackedDataset& dataset : index.datasets) ids.push_back(dataset.manifest.id);
  DatasetSequence datasets(job, std::move(ids));
  const std::vector<Run> runs = runs_of(index);
  file.fill(std::ssize(runs), kLanes, [&](Index number, File& partial) {
    const auto& [shard, bytes] = runs[number];
    thread_local Bytes run;
    run.resize(bytes.size());
    datasets.open(shard.dataset).read_stored(shard.shard, bytes.begin, run);
    partial.write_at(shard.offset + bytes.begin, run);
  });
  file.commit();
}

bool has_sound_data(const PackIndex& index, const Path& folder) {
  try {
    verify_data(index, folder);
    return true;
  } catch (const BadInput&) {
    return false;
  }
}

std::vector<PackedRows> write_rows(HeldJob& job, const Path& path) {
  PendingFile pending(path);
  File file(pending.temporary(), O_WRONLY | O_CREAT | O_TRUNC);
  std::vector<PackedRows> runs;
  std::vector<Row> rows;
  const auto flush = [&] {
    const Bytes packed = pack_rows(rows);
    runs.push_back({std::ssize(packed), checksum(packed)});
    require_packed(packed, rows);
    file.write_at(file.size(), packed);
    rows.clear();
  };
  job.for_each_row([&](const Row& row) {
    rows.push_back(row);
    if (std::ssize(rows) * row.columns() >= kValuesInARunOfRows) flush();
  });
  if (!rows.empty()) flush();
  if (!runs.empty()) pending.commit();
  return runs;
}

// Those of the pack that it has replaced, and any that a killed command has left. Without their
// index, nothing can read them.
void remove_unindexed_files(const PackIndex& index, const Path& folder) {
  static const std::regex kName(R"(part-1-of-1\.[0-9a-f]{16}\.(data|rows))");
  const Path own = index.data_path(folder).stem();
  for (const Path& path : std::vector<Path>(fs::directory_iterator(folder), {}))
    if (path.stem() != own && std::regex_match(path.filename().string(), kName)) fs::remove(path);
}

Step pack_held(HeldJob& held, const Path& folder, const Part& part, const FolderLock& lock) {
  PackIndex index = index_of(held, part);
  const std::optional<PackIndex> replaced = pack_to_replace(index, folder);
  if (replaced && !has_led_to(*replaced, folder, held, index.step))
    fail<BadInput>(
        "{} holds a pack of job {} at step {}, with steps that this cluster's job does not have; "
        "name another --out, or remove it",
        folder.string(), replaced->job, replaced->step);
  if (replaced && !accounts_for_output(*replaced, index))
    fail<BadInput>(
        "{} holds a pack of job {} at step {}, which may have the only copy of some snapshots, "
        "planes or probes; name another --out, or remove it",
        folder.string(), replaced->job, replaced->step);
  for (Index fetches = 0; !has_sound_data(index, folder); ++fetches) {
    if (fetches == kMostFetches)
      fail("{} keeps failing its checksums; this machine or that disk is faulty",
           index.data_path(folder).string());
    fetch_data(held, index, index.data_path(folder), lock);
  }
  if (part.number == 1) index.rows = write_rows(held, index.rows_path(folder));
  index.write(folder);
  lock.require_held();
  if (part.count == 1) remove_unindexed_files(index, folder);
  return index.step;
}

}  // namespace

Step pack_job(const Client& client, const std::string& job, const Path& folder, const Part& part,
              Try turn) {
  const FolderLock lock(folder, {.job = job}, part);
  Step step;
  with_held_job(client, job, part.count > 1 ? std::optional(part) : std::nullopt, HeldFor::pack,
                turn, [&](HeldJob& held) { step = pack_held(held, folder, part, lock); });
  return step;
}

}  // namespace millrace::inline client
