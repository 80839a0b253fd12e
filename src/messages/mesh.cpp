#include "messages/mesh.hpp"

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/wrong_bits.hpp"
#include "messages/seal.hpp"

namespace millrace::inline messages {
namespace {

constexpr Index kRanksPerTag = Index{1} << 32;
// A shorter wait is mostly the network's own delay, for which even the slowest rank waits.
constexpr std::chrono::milliseconds kWaitBeforeIdleWork{1};

}  // namespace

Message Mesh::copy_of(std::span<const double> values) {
  Message message = allocate_doubles(std::ssize(values));
  std::copy(values.begin(), values.end(), message.doubles().begin());
  return message;
}

void Mesh::send(Rank to, Tag tag, Message message) {
  if (!message.allocated()) message = allocate(0);
  note({MeshEvent::Kind::sent, to, tag, message.size()});
  if (to == rank_) return deliver(to, tag, std::move(message));
  bytes_sent_.fetch_add(message.size() + Index{sizeof(SealedHeader)}, std::memory_order_relaxed);
  messages_sent_.fetch_add(1, std::memory_order_relaxed);
  transmit(to, tag, std::move(message));
}

void Mesh::deliver(Rank from, Tag tag, Message message) {
  std::unique_lock lock(mutex_);
  note({MeshEvent::Kind::arrived, from, tag});
  if (const auto found = handlers_.find(tag); found != handlers_.end()) {
    lock.unlock();
    return run(found->second, from, tag, std::move(message));
  }
  Stream& target = stream(from, tag);
  target.queue.push(std::move(message));
  // Waking the stepping thread for a message that it does not want yet costs two context switches.
  const bool awaited = target.awaited_in == waits_;
  lock.unlock();
  if (awaited) changed_.notify_one();
}

std::optional<Message> Mesh::try_receive(Rank from, Tag tag) {
  const std::lock_guard lock(mutex_);
  CheckedQueue& queue = stream(from, tag).queue;
  if (queue.empty()) return std::nullopt;
  note({MeshEvent::Kind::taken, from, tag});
  return queue.pop();
}

Index Mesh::wait_any(std::span<const Expected> expected) {
  std::unique_lock lock(mutex_);
  std::optional<Index> ready = first_ready(expected);
  if (ready) return *ready;

  const double began = monotonic_seconds();
  note({MeshEvent::Kind::wait_began});
  lock.unlock();
  for (const Expected& one : expected) prepare(one.from, one.tag);
  lock.lock();
  ++waits_;
  for (const Expected& one : expected) stream(one.from, one.tag).awaited_in = waits_;
  const auto has_come = [&] { return (ready = first_ready(expected)).has_value(); };
  if (idle_work_ != nullptr && !changed_.wait_for(lock, kWaitBeforeIdleWork, has_come))
    while (do_idle_work(lock) && !has_come()) continue;
  changed_.wait(lock, has_come);
  ++waits_;
  note({MeshEvent::Kind::wait_ended, expected[*ready].from, expected[*ready].tag});
  const double waited = monotonic_seconds() - began;
  seconds_waiting_ += waited;
  if (waited_) waited_(waited);
  return *ready;
}

// On a shared core, the thread that carries the messages goes first, and so do other ranks.
bool Mesh::do_idle_work(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  const double began = monotonic_seconds();
  const bool has_more = idle_work_->do_some();
  seconds_of_idle_work_ += monotonic_seconds() - began;
  std::this_thread::yield();
  lock.lock();
  return has_more;
}

Message Mesh::receive(Rank from, Tag tag) {
  const Expected expected{from, tag};
  wait_any({&expected, 1});
  return *try_receive(from, tag);
}

void Mesh::on_arrival(Tag tag, Handler handler) {
  // The handler is installed only once nothing is queued, so that none overtakes an earlier one.
  for (;;) {
    std::unique_lock lock(mutex_);
    const auto early = std::find_if(streams_.begin(), streams_.end(), [&](const auto& entry) {
      return entry.first / kRanksPerTag == tag.value && !entry.second.queue.empty();
    });
    if (early == streams_.end()) return void(handlers_.emplace(tag, std::move(handler)));
    const Rank from(early->first % kRanksPerTag);
    Message message = early->second.queue.pop();
    lock.unlock();
    run(handler, from, tag, std::move(message));
  }
}

void Mesh::abort(const std::string& why, std::optional<Rank> suspect, bool by_damage) {
  break_with(std::make_exception_ptr(MeshBroken(why, suspect, by_damage)));
}

void Mesh::trace(std::function<void(const MeshEvent&)> tracer) {
  const std::lock_guard lock(mutex_);
  tracer_ = std::move(tracer);
  is_traced_ = tracer_ != nullptr;
}

void Mesh::break_with(std::exception_ptr error) {
  const std::lock_guard lock(mutex_);
  if (!broken_) broken_ = std::move(error);
  changed_.notify_all();
}

Traffic Mesh::traffic() const {
  return {bytes_sent_, messages_sent_, peers(), seconds_waiting_, pool_->peak_bytes_held()};
}

Mesh::Stream& Mesh::stream(Rank from, Tag tag) {
  return streams_[tag.value * kRanksPerTag + from.value];
}

std::optional<Index> Mesh::first_ready(std::span<const Expected> expected) {
  if (broken_) std::rethrow_exception(broken_);
  for (Index place = 0; place < std::ssize(expected); ++place)
    if (!stream(expected[place].from, expected[place].tag).queue.empty()) return place;
  return std::nullopt;
}

void Mesh::run(const Handler& handler, Rank from, Tag tag, Message message) {
  note({MeshEvent::Kind::handler_began, from, tag});
  try {
    handler(from, std::move(message));
  } catch (const WrongBits&) {
    break_with(std::current_exception());
  } catch (const std::exception& error) {
    abort(error.what());
  }
  note({MeshEvent::Kind::handler_ended, from, tag});
}

}  // namespace millrace::inline messages
