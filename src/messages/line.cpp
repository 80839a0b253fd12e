// Either end may call the other. The one that is called accepts by sending an empty frame, and
// refuses by hanging up.
#include "messages/line.hpp"

#include <asio/read.hpp>

namespace millrace::inline messages {
namespace {

constexpr Seconds kFirstRedial{0.01};
// Mesh::new_tag never gives this.
constexpr Tag kEpoch{1};

}  // namespace

Line::Line(Switchboard& switchboard, std::shared_ptr<MessagePool> pool, const MeshTimes& times,
           const Purpose& purpose, bool yields)
    : switchboard_(switchboard),
      pool_(std::move(pool)),
      times_(times),
      purpose_(purpose),
      yields_(yields),
      calling_(*switchboard.context()),
      redial_(*switchboard.context()) {}

void Line::join(Mesh& mesh, Index epoch, Rank peer, const Address& address, bool is_vital) {
  mesh_ = &mesh;
  is_vital_ = is_vital;
  epoch_ = epoch;
  peer_ = peer;
  address_ = address;
  redial_delay_ = kFirstRedial;
  last_failure_ = "no answer";
  if (open_)
    announce();
  else
    silent_ticks_ = 0;
}

void Line::make_vital() {
  is_vital_ = true;
  if (lost_) mesh_->abort(why_lost_, peer_);
}

void Line::leave() {
  mesh_ = nullptr;
  pulse(false);
  wanted_ = flowing_ = lost_ = hears_pulses_ = false;
  if (std::exchange(failed_, false)) hang_up();
  const std::lock_guard lock(mutex_);
  held_.clear();
}

void Line::close() {
  leave();
  hang_up();
  std::error_code ignored;
  calling_.close(ignored);
  redial_.cancel();
}

void Line::send(Tag tag, Message message) {
  if (lost_) return;
  want();
  if (!flowing_) {
    const std::lock_guard lock(mutex_);
    if (!flowing_) return void(held_.emplace_back(tag, std::move(message)));
  }
  channel_->send(tag, std::move(message));
}

void Line::want() {
  if (wanted_ || wanted_.exchange(true)) return;
  asio::post(*switchboard_.context(), [this, self = shared_from_this()] {
    if (!is_calling_) call();
  });
}

TcpProgress Line::progress() { return flowing_ ? channel_->progress() : TcpProgress{}; }

void Line::call() {
  is_calling_ = wanted_ && !open_;
  if (!is_calling_) return;
  switchboard_.call(address_, purpose_,
                    [this, self = shared_from_this()](Socket socket, const Agreement& agreed,
                                                      const std::string& error) {
                      if (!error.empty()) return call_later(error);
                      calling_ = std::move(socket);
                      await_acceptance(agreed);
                    });
}

void Line::await_acceptance(const Agreement& agreed) {
  asio::async_read(
      calling_, asio::buffer(acceptance_.bytes().data(), kFrameHeaderBytes),
      [this, self = shared_from_this(), agreed](const std::error_code& error, std::size_t) {
        Socket socket = std::move(calling_);
        if (error) return call_later("it is not running this job");
        is_calling_ = false;
        if (mesh_ != nullptr && !open_) open(std::move(socket), agreed);
      });
}

void Line::call_later(const std::string& failure) {
  is_calling_ = wanted_ && !open_;
  if (!is_calling_) return;
  last_failure_ = failure;
  expire_after(redial_, redial_delay_);
  redial_delay_ = std::min(2 * redial_delay_, times_.tick / 2);
  redial_.async_wait([this, self = shared_from_this()](const std::error_code&) { call(); });
}

void Line::answer(Socket socket, const Agreement& agreed) {
  if (open_ || (is_calling_ && !yields_)) return;
  // Eight bytes always fit in a new connection.
  std::error_code error;
  socket.send(asio::buffer(FrameHeader().bytes().data(), kFrameHeaderBytes), 0, error);
  if (!error) open(std::move(socket), agreed);
}

void Line::open(Socket socket, const Agreement& agreed) {
  channel_ = std::make_shared<Channel>(static_cast<Owner&>(*this), pool_, std::move(socket), agreed,
                                       switchboard_.key());
  open_ = true;
  channel_->start();
  if (mesh_ != nullptr) announce();
}

void Line::hang_up() {
  if (channel_) std::exchange(channel_, nullptr)->close();
  open_ = false;
  peers_epoch_.reset();
}

void Line::announce() {
  Message message = pool_->allocate(sizeof epoch_);
  std::memcpy(message.bytes().data(), &epoch_, sizeof epoch_);
  channel_->send(kEpoch, std::move(message));
  flow_if_agreed();
}

void Line::flow_if_agreed() {
  if (mesh_ == nullptr || peers_epoch_ != epoch_) return;
  const std::lock_guard lock(mutex_);
  for (auto& [tag, message] : held_) channel_->send(tag, std::move(message));
  held_.clear();
  flowing_ = true;
  outdated_ticks_ = 0;  // a solver that was parked has only now been given the new key
}

void Line::on_message(Tag tag, Message message) {
  if (tag == kEpoch && message.size() == sizeof epoch_) {
    std::memcpy(&peers_epoch_.emplace(), message.bytes().data(), sizeof epoch_);
    flow_if_agreed();
  } else if (tag == kKeepAlive) {
    if (flowing_ && message.size() == 1) hears_pulses_ = message.bytes()[0] != 0;
  } else if (flowing_) {
    mesh_->deliver(peer_, tag, std::move(message));
  }
}

void Line::on_lost(const std::string& why, Channel::Loss loss) {
  if (loss == Channel::Loss::local) return fail(why, std::nullopt);
  fail(fmt::format("lost the link to rank {}: {}", peer_, why), peer_,
       loss == Channel::Loss::by_damage);
}

void Line::fail(const std::string& why, std::optional<Rank> suspect, bool by_damage) {
  if (flowing_) {
    failed_ = true;
    return give_up({why, suspect, by_damage});
  }
  hang_up();
  if (!is_calling_) call_later(why);
}

void Line::give_up(const MeshBroken& failure) {
  if (is_vital_) return mesh_->abort(failure.what(), failure.suspect, failure.by_damage);
  if (!lost_.exchange(true)) why_lost_ = failure.what();
}

// A pulse is a keep-alive of one byte, which says whether more will follow. It may wait behind a
// large message, so any bytes count as one.
Index Line::pulse(bool is_watcher) {
  if (!flowing_) return missed_pulses_ = 0;
  if (std::exchange(sends_pulses_, is_watcher) || is_watcher) {
    Message message = pool_->allocate(1);
    message.bytes()[0] = is_watcher ? 1 : 0;
    channel_->send(kKeepAlive, std::move(message));
  }
  if (!hears_pulses_) return missed_pulses_ = 0;
  const Index bytes = channel_->progress().bytes_received;
  const bool is_missed = std::exchange(bytes_at_last_pulse_, bytes) == bytes;
  missed_pulses_ = is_missed ? missed_pulses_ + 1 : 0;
  if (missed_pulses_ >= times_.quiet_pulses) knock();
  return missed_pulses_;
}

// TCP doubles its waits, so a cut of just over 3 s silences an open connection for over 6 s. A new
// one gets through as soon as the cut ends. It has no purpose, and is dropped once it is answered.
void Line::knock() {
  const auto on_answer = [this, self = shared_from_this()](Socket /*socket*/, const Agreement&,
                                                           const std::string& error) {
    if (error.empty()) missed_pulses_ = 0;
  };
  switchboard_.call(address_, {}, on_answer,
                    static_cast<double>(times_.quiet_pulses) * times_.pulse);
}

void Line::tick() {
  if (!wanted_ && !open_) return;
  silent_ticks_ = open_ && channel_->take_heard() ? 0 : silent_ticks_ + 1;
  const double silence = static_cast<double>(silent_ticks_) * times_.tick.count();
  if (!open_) {
    if (silent_ticks_ >= times_.first_contact_ticks && mesh_ != nullptr)
      give_up({fmt::format("could not reach rank {} in {:g} s: {}", peer_, silence, last_failure_),
               peer_});
    return;
  }
  idle_ticks_ = channel_->take_spoken() ? 0 : idle_ticks_ + 1;
  if (idle_ticks_ >= times_.keep_alive_ticks) channel_->send(kKeepAlive, pool_->allocate(0));
  channel_->follow_key();
  outdated_ticks_ = channel_->rests_on_dropped_key() ? outdated_ticks_ + 1 : 0;
  if (silent_ticks_ >= times_.silence_ticks)
    fail(fmt::format("heard nothing from rank {} for {:g} s", peer_, silence), peer_);
  else if (outdated_ticks_ >= times_.silence_ticks)
    fail(fmt::format("rank {} does not have the new node.key", peer_), peer_);
}

}  // namespace millrace::inline messages
