#include "base/table.hpp"

#include <mutex>
#include <utility>

#include "base/wrong_bits.hpp"

namespace millrace::inline base {
namespace {

// Neither has a destructor, so a static table may go at any time.
constinit std::mutex entries_mutex;
constinit TableEntry* newest_entry = nullptr;

}  // namespace

TableEntry::TableEntry(ByteView bytes) : bytes_(bytes), checksum_(checksum(bytes)) {
  const std::lock_guard lock(entries_mutex);
  older_ = std::exchange(newest_entry, this);
  if (older_ != nullptr) older_->newer_ = this;
}

TableEntry::~TableEntry() {
  const std::lock_guard lock(entries_mutex);
  (newer_ != nullptr ? newer_->older_ : newest_entry) = older_;
  if (older_ != nullptr) older_->newer_ = newer_;
}

void verify_tables() {
  const std::lock_guard lock(entries_mutex);
  for (const TableEntry* entry = newest_entry; entry != nullptr; entry = entry->older_)
    require_same_sum(checksum(entry->bytes_), entry->checksum_, "a table of constants");
}

}  // namespace millrace::inline base
