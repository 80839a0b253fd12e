#include "saving/copy_watch.hpp"

#include <set>

#include "saving/copy_file.hpp"

namespace millrace::inline saving::storage {
namespace {

std::pair<ShardId, CopyKind> key_of(const Copy& copy) {
  return {copy.shard, {copy.data_fragments, copy.fragment}};
}

// Empty if nothing is wrong, or if the disk gives no answer. A dead disk is found by other means.
std::string loss_of(const Path& folder, const Copy& copy) {
  std::error_code error;
  const std::uintmax_t bytes = std::filesystem::file_size(final_path(folder, copy), error);
  if (error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory ||
      error == std::errc::is_a_directory)
    return copy.name() + " is missing";
  return !error && std::cmp_less(bytes, copy.file_bytes()) ? copy.name() + " is cut short" : "";
}

template <class Map>
void erase_dataset(Map& copies, const DatasetId& dataset) {
  auto entry = copies.lower_bound({{dataset, Rank(0)}, {}});
  while (entry != copies.end() && entry->first.first.dataset == dataset)
    entry = copies.erase(entry);
}

}  // namespace

void CopyWatch::add(const Copy& copy) {
  const std::lock_guard lock(mutex_);
  watched_[key_of(copy)] = {copy, ++last_id_};
  lost_.erase(key_of(copy));
}

void CopyWatch::note_deleted(const Copy& copy) {
  const Key key = key_of(copy);
  const std::lock_guard lock(mutex_);
  watched_.erase(key);
  lost_[key] = {++last_id_, key.first, key.second, copy.name() + " was deleted as a leftover"};
}

void CopyWatch::forget(const DatasetId& dataset) {
  const std::lock_guard lock(mutex_);
  erase_dataset(watched_, dataset);
  erase_dataset(lost_, dataset);
}

void CopyWatch::look() {
  if (finds_a_loss(next_in_turn(kFilesInALook)))
    finds_a_loss(next_in_turn(std::numeric_limits<Index>::max()));
}

std::vector<CopyWatch::Watched> CopyWatch::next_in_turn(Index count) {
  const std::lock_guard lock(mutex_);
  std::vector<Watched> files;
  auto entry = watched_.upper_bound(last_looked_at_);
  for (count = std::min(count, std::ssize(watched_)); count > 0; --count, ++entry) {
    if (entry == watched_.end()) entry = watched_.begin();
    files.push_back(entry->second);
  }
  if (!files.empty()) last_looked_at_ = key_of(files.back().copy);
  return files;
}

bool CopyWatch::finds_a_loss(std::span<const Watched> files) {
  bool has_found = false;
  for (const auto& [copy, id] : files) {
    std::string what = loss_of(folder_, copy);
    if (what.empty()) continue;
    const Key key = key_of(copy);
    const std::lock_guard lock(mutex_);
    // It may have been written again, or removed on purpose, since the look began.
    const auto entry = watched_.find(key);
    if (entry == watched_.end() || entry->second.id != id) continue;
    watched_.erase(entry);
    lost_[key] = {id, key.first, key.second, std::move(what)};
    has_found = true;
  }
  return has_found;
}

std::vector<LostCopy> CopyWatch::losses() const {
  const std::lock_guard lock(mutex_);
  std::vector<LostCopy> losses;
  for (auto entry = lost_.begin(); entry != lost_.end() && losses.size() < kMostReported; ++entry)
    losses.push_back(entry->second);
  return losses;
}

void CopyWatch::settle(std::span<const Index> ids) {
  if (ids.empty()) return;
  const std::set<Index> settled(ids.begin(), ids.end());
  const std::lock_guard lock(mutex_);
  std::erase_if(lost_, [&](const auto& entry) { return settled.contains(entry.second.id); });
}

}  // namespace millrace::inline saving::storage
