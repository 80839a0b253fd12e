#include "saving/interned.hpp"

#include <mutex>
#include <unordered_map>

#include "saving/dataset.hpp"

namespace millrace::inline saving {
namespace {

struct ValueHash {
  std::size_t operator()(const NodeName& name) const { return checksum(bytes_of(name)); }
  std::size_t operator()(const std::vector<Interned<NodeName>>& names) const {
    std::size_t hash = 0;
    for (const NodeName& name : names)
      hash = hash * 1'000'003 + std::hash<const NodeName*>()(&name);
    return hash;
  }
  std::size_t operator()(const std::vector<Piece>& pieces) const {
    std::uint64_t hash = 0;
    for (const Piece& piece : pieces)
      hash = checksum(bytes_of(std::span(&piece.box, 1)), checksum(bytes_of(piece.array), hash));
    return hash;
  }
};

// A count goes to or from 0 only under the lock.
template <class T>
struct ValueTable {
  std::mutex mutex;
  std::unordered_map<T, std::atomic<std::size_t>, ValueHash> users;

  // It is never destroyed, since static objects and other threads may outlast it.
  static ValueTable& get() {
    static auto* const table = new ValueTable;
    return *table;
  }
};

}  // namespace

template <class T>
Interned<T>::Interned(const T& value) {
  if (value.empty()) return;
  ValueTable<T>& table = ValueTable<T>::get();
  const std::lock_guard lock(table.mutex);
  entry_ = &*table.users.try_emplace(value, 0).first;
  ++entry_->second;
}

template <class T>
const T& Interned<T>::empty() {
  static const T* const value = new T;
  return *value;
}

template <class T>
void Interned<T>::release() {
  for (std::size_t users = entry_->second; users > 1;)
    if (entry_->second.compare_exchange_weak(users, users - 1)) return;
  ValueTable<T>& table = ValueTable<T>::get();
  const std::lock_guard lock(table.mutex);
  if (--entry_->second == 0) table.users.erase(table.users.find(entry_->first));
}

template class Interned<NodeName>;
template class Interned<std::vector<Interned<NodeName>>>;
template class Interned<std::vector<Piece>>;

}  // namespace millrace::inline saving
