#include "leader/store_model.hpp"

#include "analysis/records/records.hpp"
#include "case/packed_rows.hpp"
#include "cluster/leader/state/log.hpp"
#include "cluster/leader/state/records.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::model {
namespace {

void put(std::map<std::string, Bytes>& stored,
         const std::map<std::string, std::optional<Bytes>>& changes) {
  for (const auto& [key, value] : changes) {
    if (value)
      stored[key] = *value;
    else
      stored.erase(key);
  }
}

void check_commit(const Store& store, const Manifest& manifest, bool is_new, bool is_uploaded) {
  const DatasetId& id = manifest.id;
  require(!store.declared_dead.contains(id), "{} committed after it was declared dead", id.text());
  Index cells = 0;
  for (const ShardRecord& shard : manifest.shards) {
    cells += shard.pieces.front().box.size();
    for (const auto& copy : copies_of(id, shard))
      require(store.written.contains(id) && store.written.at(id).contains(copy),
              "{} names a copy on {} that was never written", id.text(), copy.first);
  }
  const DatasetHeader& header = manifest.header;
  const Index points =
      id.kind == DatasetKind::records
          ? header.field.grid.nx * RecordsIndex::decoded(header.scalars.at("records")).instants
          : header.field.grid.points();
  require(is_uploaded ? cells <= points : cells == points, "{} has {} of {} cells", id.text(),
          cells, points);
  const auto log = store.logs.find(id.job);
  require(!is_new || is_uploaded || store.rebuilds.contains(id.job) ||
              (log != store.logs.end() && id.step.value <= std::ssize(log->second)),
          "{} committed before its rows", id.text());
}

bool is_a_start(const StoredState& state, const DatasetId& id) {
  return std::ranges::any_of(state.files, [&](const auto& file) {
    return file.first.starts_with(leader::kSpecPrefix) &&
           leader::unpack<leader::JobSpec>(file.second).start == id;
  });
}

}  // namespace

std::vector<std::pair<NodeName, CopyId>> copies_of(const DatasetId& id, const ShardRecord& shard) {
  std::vector<std::pair<NodeName, CopyId>> copies;
  for (const NodeName& node : nodes_of(shard.placement)) {
    const auto [k, fragment] = copy_on(shard.placement, node).value();
    copies.emplace_back(node, CopyId{id, shard.rank, k == 1 ? 0 : k, fragment});
  }
  return copies;
}

void Store::apply(const Batch& batch) {
  ++batches;
  require(batch.records.size() + batch.files.size() + batch.logs.size() <= 40,
          "a batch has too many entries");
  Index rows = 0;
  for (const LogChange& change : batch.logs) {
    std::vector<Row>& log = logs[change.job];
    std::vector<Row>& unsaved = state.unsaved_rows[change.job];
    for (const Row& row : change.append) {
      require(row.step.value == std::ssize(log) + 1, "row {} follows row {}", row.step, log.size());
      require(leader::is_finite(row), "row {} is not finite", row.step);
      log.push_back(row);
      unsaved.push_back(row);
      ++rows;
    }
    if (change.saved)
      std::erase_if(unsaved, [&](const Row& row) { return row.step <= *change.saved; });
    if (change.erase) {
      logs.erase(change.job);
      state.unsaved_rows.erase(change.job);
    }
  }
  require(rows * sizeof(Row) < 1'000'000, "a batch has too many rows");
  for (const auto& [key, value] : batch.files)
    if (value && key.starts_with(leader::kSpecPrefix))
      if (const auto task = leader::unpack<leader::JobSpec>(*value).rebuild)
        rebuilds[key.substr(leader::kSpecPrefix.size())] = task->job;
  put(state.records, batch.records);
  put(state.files, batch.files);
  for (const auto& [key, value] : batch.files) {
    if (!key.starts_with(leader::kDatasetPrefix)) continue;
    const auto old = manifests.extract(key);
    if (old) kept.erase(old.mapped().id);
    if (!value) continue;
    const auto record = leader::unpack<leader::DatasetRecord>(*value);
    if (old && record.user.empty())
      require(record.manifest.header.scalars == old.mapped().header.scalars &&
                  std::ranges::equal(record.manifest.shards, old.mapped().shards, {},
                                     &ShardRecord::checksum, &ShardRecord::checksum),
              "{} has got other contents", record.manifest.id.text());
    if (record.kept) kept.insert(record.manifest.id);
    // Restored records lack the later rows of a joined dataset that they take up only to split it.
    const bool is_to_be_split = record.first_part && record.replaces.empty();
    require(!(is_to_be_split && record.kept), "{} is kept, though it was only to be split",
            record.manifest.id.text());
    check_commit(*this, manifests[key] = record.manifest, old.empty() && !is_to_be_split,
                 !record.user.empty());
  }
}

void Store::declare_dead(const DatasetId& id) {
  if (!declared_dead.insert(id).second) return;
  require(manifest(id) == nullptr, "{} was declared dead while committed", id.text());
  written.erase(id);
}

bool Store::has_given_up(const DatasetId& id, const NodeName& node) const {
  const auto stored = state.records.find(std::string(leader::kProgressPrefix) + id.job);
  if (manifest(id) == nullptr || kept.contains(id) || stored == state.records.end()) return false;
  const auto progress = leader::unpack<leader::Progress>(stored->second);
  const bool is_fallback =
      std::ranges::count(progress.fallbacks, std::optional(id), &leader::SavePoint::save) > 0;
  // The order may arrive after the job has let go of the fallback, and before its manifest goes.
  const bool is_let_go =
      id.kind == DatasetKind::save && id.step < progress.saved() && !is_a_start(state, id);
  if (progress.save == id || !(is_fallback || is_let_go)) return false;
  const auto record =
      leader::unpack<leader::DatasetRecord>(state.files.at(leader::dataset_key(id)));
  return std::ranges::all_of(record.manifest.shards, [&](const auto& shard) {
    return !copy_on(shard.placement, node) || record.copies.is_bad(shard.rank, node);
  });
}

const Manifest* Store::manifest(const DatasetId& id) const {
  const auto found = manifests.find(leader::dataset_key(id));
  return found == manifests.end() ? nullptr : &found->second;
}

Index Store::bytes() const {
  Index total = 0;
  for (const auto* entries : {&state.records, &state.files})
    for (const auto& [key, value] : *entries) total += std::ssize(key) + std::ssize(value);
  for (const auto& [job, rows] : state.unsaved_rows) total += std::ssize(pack_rows(rows));
  return total;
}

}  // namespace millrace::model
