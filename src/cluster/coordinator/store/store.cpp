#include "cluster/coordinator/store/store.hpp"

#include <spdlog/spdlog.h>

#include "cluster/coordinator/store/seals.hpp"

namespace millrace::coordinator {
namespace {

// A small file stays in etcd, where it costs no fsync or round trip of its own.
constexpr std::size_t kLargestInlineFile = 32 << 10;

const std::string kFiles = std::string(kReferencePrefix) + "file/";

Bytes as_bytes(const std::string& text) { return {text.begin(), text.end()}; }

std::optional<std::string> as_text(const std::optional<Bytes>& bytes) {
  return bytes ? std::optional(std::string(text_of(*bytes))) : std::nullopt;
}

}  // namespace

StoredState RecordStore::load() {
  LoadedEntries entries = entries_.load();
  StoredState stored;
  for (const auto& [key, value] : take_under(kRecords, entries.sound))
    stored.records[key] = as_bytes(value);
  for (const auto& [key, value] : take_under(kInlineFiles, entries.sound))
    stored.files[key] = as_bytes(value);
  for (const std::string& prefix : {kRecords, kInlineFiles, kFiles})
    for (const auto& [key, value] : take_under(prefix, entries.lost)) stored.lost.insert(key);
  for (const auto& [key, name] : take_under(kFiles, entries.sound)) {
    try {
      stored.files[key] = as_bytes(files_.read(name));
    } catch (const FileLost& error) {
      spdlog::error("{} is lost: {}", key, error.what());
      stored.lost.insert(key);
    }
  }
  stored.unsaved_rows = rows_.load(entries);
  users_.load(entries.sound);
  stored.is_complete = is_mendable_ = entries.is_complete;
  term_.confirm();
  return stored;
}

// A leader whose records are not complete commits only once the administrator has accepted that.
void RecordStore::commit(const Batch& batch) {
  is_mendable_ = true;
  entries_.mend();
  Changes changes;
  for (const auto& [key, value] : batch.records) changes.values[kRecords + key] = as_text(value);
  for (const auto& [key, contents] : batch.files) {
    const bool is_large = contents && contents->size() > kLargestInlineFile;
    auto& reference = changes.values[kFiles + key];
    if (is_large) reference = files_.write(term_.next_head(), text_of(*contents));
    changes.values[kInlineFiles + key] = is_large ? std::nullopt : as_text(contents);
  }
  const EntryCheck check = rows_.apply(batch.logs, changes);
  users_.take_changes(changes);
  entries_.commit(changes, check);
}

void RecordStore::set_user(const std::string& name,
                           const std::optional<std::string>& token_digest) {
  entries_.mend();
  users_.set(name, token_digest, [&](const Changes& changes) { entries_.commit(changes); });
}

void RecordStore::tidy() {
  if (!is_mendable_) return;
  entries_.mend();
  if (const auto changes = rows_.seal(term_.next_head())) entries_.commit(*changes);
}

}  // namespace millrace::coordinator
