#include "cluster/coordinator/store/store.hpp"

#include <spdlog/spdlog.h>

#include "cluster/leader/records.hpp"

namespace millrace::coordinator {
namespace {

// A small file stays in etcd, where it costs no fsync or round trip of its own.
constexpr std::size_t kLargestInlineFile = 32 << 10;

const std::string kUsers = "user/";
const std::string kRecords = "record/";
const std::string kInlineFiles = "inline/";
// A lone coordinator has nobody to take over if a record is damaged, so it stores each twice.
const std::string kSpares = "spare/";
const std::string kFiles = std::string(kReferencePrefix) + "file/";

Bytes as_bytes(const std::string& text) { return {text.begin(), text.end()}; }

std::optional<std::string> as_text(const std::optional<Bytes>& bytes) {
  return bytes ? std::optional(std::string(text_of(*bytes))) : std::nullopt;
}

}  // namespace

std::map<std::string, Bytes> RecordStore::load_records(const std::string& prefix) {
  std::map<std::string, Bytes> records;
  const auto spares = etcd_.list(kSpares + prefix);
  for (const auto& [key, value] : etcd_.list(prefix)) {
    const auto spare = spares.find(key);
    const bool is_mended = spare != spares.end() && !leader::is_sound(bytes_of(value));
    if (is_mended) spdlog::error("the record {} is damaged; its spare copy is used", key);
    records[key] = as_bytes(is_mended ? spare->second : value);
  }
  return records;
}

void RecordStore::put_record(const std::string& key, const std::optional<Bytes>& record,
                             Changes& into) const {
  into.values[key] = as_text(record);
  if (files_.is_alone()) into.values[kSpares + key] = as_text(record);
}

// Only this term can change these keys, so the pages are consistent while it lasts.
StoredState RecordStore::load() {
  StoredState stored;
  stored.records = load_records(kRecords);
  stored.files = load_records(kInlineFiles);
  for (const auto& [key, name] : etcd_.list(kFiles)) {
    try {
      stored.files[key] = as_bytes(files_.read(name));
    } catch (const FileLost& error) {
      spdlog::error("{} is lost: {}", key, error.what());
    }
  }
  stored.unsaved_rows = rows_.load(etcd_);
  users_ = etcd_.list(kUsers);
  term_.confirm();
  return stored;
}

void RecordStore::commit(const Batch& batch) {
  Changes changes;
  for (const auto& [key, value] : batch.records) put_record(kRecords + key, value, changes);
  for (const auto& [key, contents] : batch.files) {
    const bool is_large = contents && contents->size() > kLargestInlineFile;
    auto& reference = changes.values[kFiles + key];
    if (is_large) reference = files_.write(term_.next_head(), text_of(*contents));
    put_record(kInlineFiles + key, is_large ? std::nullopt : contents, changes);
  }
  rows_.apply(batch.logs, changes);
  term_.commit(changes);
}

void RecordStore::set_user(const std::string& name,
                           const std::optional<std::string>& token_digest) {
  term_.commit({{{kUsers + name, token_digest}}});
  const std::lock_guard lock(users_mutex_);
  users_.erase(name);
  if (token_digest) users_.emplace(name, *token_digest);
}

std::vector<std::string> RecordStore::users() const {
  const std::lock_guard lock(users_mutex_);
  std::vector<std::string> names;
  for (const auto& [name, digest] : users_) names.push_back(name);
  return names;
}

std::optional<std::string> RecordStore::user_with(const std::string& token_digest) const {
  const std::lock_guard lock(users_mutex_);
  for (const auto& [name, digest] : users_)
    if (digest == token_digest) return name;
  return std::nullopt;
}

void RecordStore::tidy() {
  if (const auto changes = rows_.seal(term_.next_head())) term_.commit(*changes);
}

}  // namespace millrace::coordinator
