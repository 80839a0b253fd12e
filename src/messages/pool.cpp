#include "messages/pool.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>

#include "base/error.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline messages {
namespace {

// Capacities rise by a factor of two in this many even steps, from kSmallest.
constexpr Index kClassesPerDoubling = 4;
constexpr Index kSmallest = 256;
// A buffer this large has its own mapping, so that freeing it really returns the memory.
constexpr Index kSmallestMapped = Index{64} << 10;
constexpr std::align_val_t kAlignment{alignof(MessageBlock)};

Index capacity_of(Index size_class) {
  const Index base = kSmallest << (size_class / kClassesPerDoubling);
  return base + base / kClassesPerDoubling * (size_class % kClassesPerDoubling);
}

Index class_for(Index bytes) {
  if (bytes <= kSmallest) return 0;
  const Index doublings = std::bit_width(static_cast<std::uint64_t>(bytes / kSmallest)) - 1;
  const Index base = kSmallest << doublings;
  return doublings * kClassesPerDoubling + ceil_div(bytes - base, base / kClassesPerDoubling);
}

Index footprint(Index size_class) { return capacity_of(size_class) + Index{sizeof(MessageBlock)}; }

void* obtain(Index bytes) {
  if (bytes < kSmallestMapped) return ::operator new(bytes, kAlignment);
  void* data = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) fail_errno("cannot allocate a message of {} bytes", bytes);
  return data;
}

}  // namespace

void CheckedQueue::push(Message message) {
  const std::uint64_t sum = checksum(message.bytes());
  queue_.push(std::move(message), {sum});
}

Message CheckedQueue::pop() {
  const std::uint64_t sum = queue_.first_label()[0];
  Message message = queue_.pop();
  require_same_sum(checksum(message.bytes()), sum, "a message that waited to be used");
  return message;
}

MessagePool::~MessagePool() {
  for (Shelf& shelf : shelves_)
    while (shelf.count > 0) destroy(take_from(shelf));
}

Message MessagePool::allocate(Index bytes) {
  const Index wanted = class_for(bytes);
  const std::lock_guard lock(mutex_);
  // An idle buffer of up to twice the size beats a new one.
  for (Index size_class = wanted; size_class <= wanted + kClassesPerDoubling; ++size_class) {
    if (shelves_.at(size_class).count == 0) continue;
    MessageBlock* block = take_from(shelves_[size_class]);
    block->size = bytes;
    return Message(block);
  }
  auto* block = new (obtain(footprint(wanted))) MessageBlock{this, nullptr, wanted, bytes};
  held_ += footprint(wanted);
  peak_held_ = std::max(peak_held_, held_);
  return Message(block);
}

void MessagePool::trim() {
  const std::lock_guard lock(mutex_);
  for (Shelf& shelf : shelves_) {
    for (Index unneeded = shelf.fewest; unneeded > 0; --unneeded) destroy(take_from(shelf));
    shelf.fewest = shelf.count;
  }
}

Index MessagePool::bytes_held() const {
  const std::lock_guard lock(mutex_);
  return held_;
}

Index MessagePool::peak_bytes_held() const {
  const std::lock_guard lock(mutex_);
  return peak_held_;
}

void MessagePool::take_back(MessageBlock* block) noexcept {
  const std::lock_guard lock(mutex_);
  Shelf& shelf = shelves_[block->size_class];
  block->next = std::exchange(shelf.top, block);
  ++shelf.count;
}

MessageBlock* MessagePool::take_from(Shelf& shelf) {
  shelf.fewest = std::min(shelf.fewest, --shelf.count);
  return std::exchange(shelf.top, shelf.top->next);
}

void MessagePool::destroy(MessageBlock* block) {
  const Index bytes = footprint(block->size_class);
  held_ -= bytes;
  if (bytes < kSmallestMapped) {
    ::operator delete(block, kAlignment);
  } else {
    ::munmap(block, bytes);
  }
}

}  // namespace millrace::inline messages
