// Messages between the solver processes of one attempt.
#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <unordered_map>
#include <utility>

#include "base/numbers.hpp"
#include "messages/pool.hpp"

namespace millrace::inline messages {

// Names a stream of messages between two ranks. Get one from Mesh::new_tag.
using Tag = Number<struct TagKind>;

// Each lane between two ranks is its own connection, so nothing express waits behind a field.
enum class Lane { bulk, express };
inline constexpr Index kLanes = 2;
constexpr Lane lane_of(Tag tag) { return static_cast<Lane>(tag.value % kLanes); }

// Thrown by a Mesh once the attempt cannot go on.
struct MeshBroken : std::runtime_error {
  MeshBroken(const std::string& why, std::optional<Rank> peer, bool damaged = false)
      : std::runtime_error(why), suspect(peer), by_damage(damaged) {}
  std::optional<Rank> suspect;  // whose link failed, if that was the cause
  bool by_damage;               // whether a message from the suspect arrived damaged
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
  Index peak_buffer_bytes = 0;
};

// What the messages became on the network.
struct Packets {
  Index sent = 0;
  Index bare_acknowledgements = 0;  // among those
  Index bytes_resent = 0;
};

// For tools that study a step's pattern of waits.
struct MeshEvent {
  enum class Kind { sent, arrived, wait_began, wait_ended, taken, handler_began, handler_ended };
  Kind kind;
  Rank peer;
  Tag tag;
  Index bytes = 0;
};

// What a rank may do in place of waiting. No result may depend on whether it is done.
class IdleWork {
 public:
  virtual ~IdleWork() = default;
  // Does a tenth of a millisecond's worth, or returns false if there is no more for now.
  virtual bool do_some() = 0;
};

// Sends never wait, and bytes move in the background. Messages with one sender, receiver and tag
// arrive in order. A rank may send to itself and to Layout::reachable. Once the pool has warmed
// up nothing is allocated. Waiting and receiving throw WrongBits if a message has changed while it
// was in this rank's memory. For one thread, apart from `allocate`, `send` and `abort`.
//
// This class is the mailbox; a subclass carries messages to other ranks.
class Mesh {
 public:
  // Runs on whichever thread delivers the message, so it may run on several at once, though in
  // order for one sender. It may allocate and send. An exception from it breaks the mesh.
  using Handler = std::function<void(Rank from, Message message)>;

  Mesh(const Mesh&) = delete;
  Mesh& operator=(const Mesh&) = delete;
  virtual ~Mesh() = default;

  Rank rank() const { return rank_; }

  // Tags are handed out in order, so every rank must make the same calls in the same order.
  Tag new_tag(Lane lane = Lane::bulk) { return Tag(++tags_ * kLanes + static_cast<Index>(lane)); }
  // A process that takes a rank over makes the calls that set it up, and then skips the rest.
  Index tags_given() const { return tags_; }
  void skip_tags(Index given) { tags_ = given; }

  Message allocate(Index bytes) { return pool_->allocate(bytes); }
  Message allocate_doubles(Index count) { return allocate(count * Index{sizeof(double)}); }
  Message copy_of(std::span<const double> values);

  void send(Rank to, Tag tag, Message message);
  std::optional<Message> try_receive(Rank from, Tag tag);
  // Waits until one of them has a message, and returns its place in the list.
  Index wait_any(std::span<const Expected> expected);
  Message receive(Rank from, Tag tag);

  // From now on, and for those that have already come, messages with this tag go to `handler` as
  // they arrive. It lives as long as the mesh, so it should own what it uses.
  void on_arrival(Tag tag, Handler handler);

  // Opens the connection that this stream will use, and watches it from now on. Sending and waiting
  // do so too, but a stream that goes to a handler has no wait.
  virtual void prepare(Rank /*peer*/, Tag /*tag*/) {}

  // Makes every wait, present and future, throw MeshBroken. The first reason is kept.
  void abort(const std::string& why, std::optional<Rank> suspect = std::nullopt,
             bool by_damage = false);

  Traffic traffic() const;
  virtual Packets packets() { return {}; }
  double seconds_waiting() const { return seconds_waiting_; }

  // Long waits do this work until their message comes. It may be null.
  void while_waiting(IdleWork* work) { idle_work_ = work; }
  double seconds_of_idle_work() const { return seconds_of_idle_work_; }  // among those waiting

  // How long, since the last call, this machine's own link to the network held up its messages.
  virtual double take_seconds_sending() { return 0; }

  // Replace a tracer only while no handler can run. It runs on the thread that causes the event.
  void trace(std::function<void(const MeshEvent&)> tracer);

  // `observer` is given the length of each wait, on the thread that waited. It may be empty.
  void after_waits(std::function<void(double seconds)> observer) { waited_ = std::move(observer); }

  // For transports: hands over a message that has arrived. Any thread.
  void deliver(Rank from, Tag tag, Message message);

 protected:
  Mesh(Rank rank, std::shared_ptr<MessagePool> pool) : rank_(rank), pool_(std::move(pool)) {}

  MessagePool& pool() const { return *pool_; }

  // Takes a message for another rank. Any thread.
  virtual void transmit(Rank to, Tag tag, Message message) = 0;
  virtual Index peers() const = 0;

 private:
  struct Stream {
    CheckedQueue queue;
    Index awaited_in = 0;  // the number of the last wait that included it
  };
  Stream& stream(Rank from, Tag tag);
  std::optional<Index> first_ready(std::span<const Expected> expected);
  bool do_idle_work(std::unique_lock<std::mutex>& lock);
  void run(const Handler& handler, Rank from, Tag tag, Message message);
  void break_with(std::exception_ptr error);
  void note(const MeshEvent& event) const {
    if (is_traced_.load(std::memory_order_acquire)) tracer_(event);
  }

  Rank rank_;
  std::shared_ptr<MessagePool> pool_;
  Index tags_ = 0;
  std::function<void(const MeshEvent&)> tracer_;
  std::atomic<bool> is_traced_{false};
  std::function<void(double)> waited_;
  std::atomic<Index> bytes_sent_{0};
  std::atomic<Index> messages_sent_{0};
  double seconds_waiting_ = 0;
  IdleWork* idle_work_ = nullptr;
  double seconds_of_idle_work_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::unordered_map<Index, Stream> streams_;
  std::map<Tag, Handler> handlers_;
  Index waits_ = 0;
  std::exception_ptr broken_;  // what every wait throws, or null
};

}  // namespace millrace::inline messages
