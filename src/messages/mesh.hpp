// Messages between the solver processes of one attempt.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>

#include "base/numbers.hpp"

namespace millrace {

// Names a stream of messages between two ranks. Get one from Mesh::new_tag.
using Tag = Number<struct TagKind>;

// Thrown by a Mesh once the attempt cannot go on.
struct MeshBroken : std::runtime_error {
  MeshBroken(const std::string& why, std::optional<Rank> peer)
      : std::runtime_error(why), suspect(peer) {}
  std::optional<Rank> suspect;  // whose link closed or fell silent, if that was the cause
};

class MessagePool;

// A buffer from the mesh's pool, aligned to the widest vector, which returns there when destroyed.
class Message {
 public:
  Message() = default;
  Message(Message&& other) noexcept;
  Message& operator=(Message&& other) noexcept;
  ~Message();

  std::span<std::uint8_t> bytes() const { return {data_, static_cast<std::size_t>(size_)}; }
  std::span<double> doubles() const {
    return {reinterpret_cast<double*>(data_), static_cast<std::size_t>(size_) / sizeof(double)};
  }
  // Keeps only the first `bytes`.
  void shrink(Index bytes) { size_ = bytes; }

 private:
  friend class MessagePool;
  MessagePool* pool_ = nullptr;
  std::uint8_t* data_ = nullptr;
  Index size_ = 0;
  Index capacity_ = 0;
};

struct Expected {
  Rank from;
  Tag tag;
};

struct Traffic {
  Index bytes_sent = 0;  // to other ranks, headers included
  Index messages_sent = 0;
  Index peers = 0;
  double seconds_waiting = 0;
};

// Sends never wait, and bytes move in the background. Messages with one sender, receiver and tag
// arrive in order. A rank may send to itself and to Layout::reachable. Once the pool has warmed
// up nothing is allocated. For one thread, apart from `allocate`, `send` and `abort`.
class Mesh {
 public:
  virtual ~Mesh() = default;

  virtual Rank rank() const = 0;

  // Tags are handed out in order, so every rank must make the same calls in the same order.
  Tag new_tag() { return ++last_tag_; }

  virtual Message allocate(Index bytes) = 0;
  Message allocate_doubles(Index count) { return allocate(count * Index{sizeof(double)}); }

  virtual void send(Rank to, Tag tag, Message message) = 0;
  virtual std::optional<Message> try_receive(Rank from, Tag tag) = 0;
  // Waits until one of them has a message, and returns its place in the list.
  virtual Index wait_any(std::span<const Expected> expected) = 0;

  Message receive(Rank from, Tag tag) {
    const Expected expected{from, tag};
    wait_any({&expected, 1});
    return std::move(*try_receive(from, tag));
  }

  // Makes every wait, present and future, throw MeshBroken.
  virtual void abort(const std::string& why) = 0;

  virtual Traffic traffic() const = 0;

 private:
  Tag last_tag_;
};

}  // namespace millrace
