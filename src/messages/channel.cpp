#include "messages/channel.hpp"

namespace millrace::inline messages {
namespace {

// Up to this much of a message is copied once more, which saves a small one a second system call.
constexpr Index kStagingBytes = Index{16} << 10;
constexpr Index kLargestRead = Index{512} << 10;

}  // namespace

Channel::Channel(Owner& owner, std::shared_ptr<MessagePool> pool, Socket socket,
                 const Agreement& agreed, ClusterKey key)
    : owner_(&owner),
      pool_(std::move(pool)),
      socket_(std::move(socket)),
      key_(std::move(key)),
      told_{agreed.generation, agreed.generation},
      heard_(told_),
      reader_(*this, FrameHeader::kSizes, kStagingBytes),
      receiving_(agreed.receiving),
      sending_(agreed.sending) {
  tune_for_bursts(socket_.native_handle());
}

void Channel::send(Tag tag, Message message) {
  const std::lock_guard lock(mutex_);
  seal_and_write(tag, std::move(message));
}

// With the mutex held.
void Channel::seal_and_write(Tag tag, Message message) {
  const SealedHeader header = sending_.seal(tag.value, message.bytes());
  outgoing_.push(std::move(message), std::bit_cast<MessageLabel>(header));
  if (!blocked_) write();
}

void Channel::follow_key() {
  const KeyRing ring = key_.ring();
  const Index newest = ring.newest_generation();
  const KeyNotice before =
      std::exchange(told_, {newest, std::clamp(heard_.newest, told_.in_use, newest)});
  if (told_ == before) return;
  Message message = pool_->allocate(sizeof told_);
  std::memcpy(message.bytes().data(), &told_, sizeof told_);
  const std::lock_guard lock(mutex_);
  seal_and_write(kKeepAlive, std::move(message));
  if (told_.in_use != before.in_use) sending_.mix_in(bytes_of(ring.lasting_secret(told_.in_use)));
}

void Channel::take_key_notice(Message message) {
  const Index before = heard_.in_use;
  std::ranges::copy(message.bytes(), writable_bytes_of(std::span(&heard_, 1)).begin());
  if (heard_.in_use != before)
    receiving_.mix_in(bytes_of(key_.ring().lasting_secret(heard_.in_use)));
  follow_key();
}

bool Channel::take_heard() {
  const Index before = std::exchange(bytes_heard_, progress().bytes_received);
  return bytes_heard_ != before;
}

void Channel::close() {
  const std::lock_guard lock(mutex_);
  owner_ = nullptr;
  blocked_ = true;
  std::error_code ignored;
  socket_.close(ignored);
}

// With the mutex held.
void Channel::write() {
  while (!outgoing_.empty()) {
    const ByteView rest = outgoing_.first_labelled().subspan(written_);
    const ssize_t count =
        ::send(socket_.native_handle(), rest.data(), rest.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count < 0 && errno != EAGAIN) {
      blocked_ = true;
      return asio::post(socket_.get_executor(), [self = shared_from_this(), error = errno] {
        self->lose(std::generic_category().message(error));
      });
    }
    if (count > 0) {
      spoken_ = true;
      written_ += count;
    }
    if (count < std::ssize(rest)) {
      blocked_ = true;
      return asio::post(socket_.get_executor(),
                        [self = shared_from_this()] { self->resume_writing(); });
    }
    outgoing_.pop();
    written_ = 0;
  }
}

void Channel::resume_writing() {
  socket_.async_wait(Socket::wait_write,
                     [this, self = shared_from_this()](const std::error_code& error) {
                       if (error || owner_ == nullptr) return lose(describe(error));
                       const std::lock_guard lock(mutex_);
                       blocked_ = false;
                       write();
                     });
}

void Channel::read() {
  // Waking for each packet of a large message would take the core from the arithmetic each time.
  const Index mark = std::clamp<Index>(std::ssize(reader_.space()[0]), 1, kLargestRead);
  if (std::exchange(low_water_mark_, mark) != mark)
    set_low_water_mark(socket_.native_handle(), mark);
  socket_.async_read_some(buffers_of(reader_), [this, self = shared_from_this()](
                                                   const std::error_code& error, Index count) {
    if (error || owner_ == nullptr) return lose(describe(error));
    try {
      reader_.commit(count);
    } catch (const LinkError& damage) {
      return lose(damage.what(), Loss::by_damage);
    } catch (const std::exception& failure) {
      return lose(failure.what(), Loss::local);
    }
    read();
  });
}

void Channel::lose(const std::string& why, Loss loss) {
  if (owner_ != nullptr) owner_->on_lost(why, loss);
}

std::span<std::uint8_t> Channel::begin_frame(Index size) {
  if (size != (sealed_ ? seal_.size : Index{sizeof seal_})) throw DamagedMessage();
  if (!sealed_) return writable_bytes_of(std::span(&seal_, 1));
  incoming_ = pool_->allocate(size);
  return incoming_.bytes();
}

void Channel::end_frame(Index tag) {
  sealed_ = !sealed_;
  if (sealed_ ? tag != 0 : !receiving_.open(seal_, tag, incoming_.bytes())) throw DamagedMessage();
  if (sealed_ || owner_ == nullptr) return;
  if (Tag(tag) == kKeepAlive && incoming_.size() == sizeof(KeyNotice))
    return take_key_notice(std::move(incoming_));
  owner_->on_message(Tag(tag), std::move(incoming_));
}

}  // namespace millrace::inline messages
