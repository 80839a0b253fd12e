// Buffers for messages, reused so that a step allocates nothing.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <span>
#include <utility>

#include "base/bytes.hpp"
#include "base/numbers.hpp"

namespace millrace::inline messages {

class MessagePool;

using MessageLabel = std::array<std::uint64_t, 6>;

// The record that precedes each buffer. Queues are threaded through it, so they never allocate.
struct alignas(64) MessageBlock {
  MessagePool* pool;
  MessageBlock* next;
  Index size_class;
  Index size;
  std::array<std::uint64_t, 6> padding;
  MessageLabel label;  // set by the queue that holds it; last, so that it adjoins the contents
};
static_assert(offsetof(MessageBlock, label) + sizeof(MessageLabel) == sizeof(MessageBlock));

// A buffer from a pool, aligned to the widest vector, which returns there when destroyed. Its
// contents start undefined. A default Message is empty.
class Message {
 public:
  Message() = default;
  Message(Message&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}
  Message& operator=(Message&& other) noexcept {
    std::swap(block_, other.block_);
    other.reset();
    return *this;
  }
  ~Message() { reset(); }

  Index size() const { return block_ != nullptr ? block_->size : 0; }
  std::span<std::uint8_t> bytes() const { return as<std::uint8_t>(); }
  std::span<double> doubles() const { return as<double>(); }
  // Keeps only the first `bytes`.
  void shrink(Index bytes) {
    if (bytes < size()) block_->size = bytes;
  }
  bool allocated() const { return block_ != nullptr; }

 private:
  friend class MessagePool;
  friend class MessageQueue;
  explicit Message(MessageBlock* block) : block_(block) {}
  void reset() noexcept;

  template <class T>
  std::span<T> as() const {
    if (block_ == nullptr) return {};
    return {reinterpret_cast<T*>(block_ + 1), static_cast<std::size_t>(block_->size) / sizeof(T)};
  }

  MessageBlock* block_ = nullptr;
};

// First in, first out. Holds only allocated messages, each with a label of the caller's.
class MessageQueue {
 public:
  MessageQueue() = default;
  MessageQueue(MessageQueue&& other) noexcept
      : first_(std::exchange(other.first_, nullptr)), last_(other.last_) {}
  ~MessageQueue() {
    while (!empty()) pop();
  }

  bool empty() const { return first_ == nullptr; }
  const MessageLabel& first_label() const { return first_->label; }
  // The first message's label, and then its contents.
  ByteView first_labelled() const {
    return {reinterpret_cast<const std::uint8_t*>(&first_->label),
            sizeof first_->label + first_->size};
  }

  void push(Message message, const MessageLabel& label = {}) {
    MessageBlock* block = std::exchange(message.block_, nullptr);
    block->next = nullptr;
    block->label = label;
    (empty() ? first_ : last_->next) = block;
    last_ = block;
  }
  Message pop() { return Message(std::exchange(first_, first_->next)); }

 private:
  MessageBlock* first_ = nullptr;
  MessageBlock* last_ = nullptr;
};

// The same, for messages that wait with no other check on them. `pop` throws WrongBits if one has
// changed since its `push`.
class CheckedQueue {
 public:
  bool empty() const { return queue_.empty(); }
  void push(Message message);
  Message pop();

 private:
  MessageQueue queue_;
};

// For any thread. It must outlive its messages.
class MessagePool {
 public:
  MessagePool() = default;
  MessagePool(const MessagePool&) = delete;
  MessagePool& operator=(const MessagePool&) = delete;
  ~MessagePool();

  Message allocate(Index bytes);

  // Gives back to the system the buffers that nobody has needed since the last call.
  void trim();

  // In buffers, whether in use or idle.
  Index bytes_held() const;
  Index peak_bytes_held() const;

 private:
  friend class Message;

  // The idle buffers of one size. The last returned is the first reused, while still in cache.
  struct Shelf {
    MessageBlock* top = nullptr;
    Index count = 0;
    Index fewest = 0;  // since the last trim
  };

  void take_back(MessageBlock* block) noexcept;
  MessageBlock* take_from(Shelf& shelf);
  void destroy(MessageBlock* block);

  mutable std::mutex mutex_;
  std::array<Shelf, 256> shelves_;
  Index held_ = 0;
  Index peak_held_ = 0;
};

inline void Message::reset() noexcept {
  if (block_ != nullptr) block_->pool->take_back(std::exchange(block_, nullptr));
}

}  // namespace millrace::inline messages
