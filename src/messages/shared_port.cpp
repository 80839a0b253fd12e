#include "messages/shared_port.hpp"

#include <sys/socket.h>

#include <cstring>
#include <map>

#include "base/error.hpp"
#include "messages/cipher.hpp"
#include "messages/switchboard.hpp"

namespace millrace::inline messages {
namespace {

// An agreement, with room for one descriptor.
struct Parcel {
  Agreement agreed;
  iovec data{&agreed, sizeof agreed};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

// It never waits. A call that finds no room is dropped.
void pass_call(const Descriptor& passage, int socket, const Agreement& agreed) {
  Parcel parcel{agreed};
  cmsghdr* const rights = CMSG_FIRSTHDR(&parcel.header);
  rights->cmsg_len = CMSG_LEN(sizeof socket);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), &socket, sizeof socket);
  ::sendmsg(passage.get(), &parcel.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

struct SharedPort::State {
  explicit State(ClusterKey key) : switchboard(std::move(key)) {}

  void answer(Socket socket, const Agreement& agreed) {
    const auto found = passages.find(Rank(agreed.purpose[kCalledRank]));
    if (const auto passage = found == passages.end() ? nullptr : found->second.lock())
      pass_call(*passage, socket.native_handle(), agreed);
  }

  std::map<Rank, std::weak_ptr<const Descriptor>> passages;  // for the switchboard's thread
  Switchboard switchboard;
};

SharedPort::SharedPort(Descriptor listener, ClusterKey key, OnSecured on_secured)
    : state_(std::make_unique<State>(std::move(key))) {
  require_cipher();
  const auto hand_over = [on_secured = std::move(on_secured)](Socket socket,
                                                              std::optional<TlsSession> tls,
                                                              const Switchboard::Failure&) {
    if (on_secured) on_secured(Descriptor(socket.release()), std::move(*tls));
  };
  asio::post(*state_->switchboard.context(),
             [state = state_.get(), listener = std::move(listener), hand_over]() mutable {
               state->switchboard.answer(std::move(listener),
                                         std::bind_front(&State::answer, state), hand_over);
             });
}

SharedPort::~SharedPort() = default;

void SharedPort::direct(Rank rank, std::weak_ptr<const Descriptor> passage) {
  asio::post(*state_->switchboard.context(),
             [state = state_.get(), rank, passage = std::move(passage)] {
               std::erase_if(state->passages, [](auto& entry) { return entry.second.expired(); });
               state->passages[rank] = passage;
             });
}

std::array<Descriptor, 2> make_passage() { return socket_pair(SOCK_SEQPACKET); }

bool is_passage(const Descriptor& socket) {
  int type = 0;
  socklen_t size = sizeof type;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
         type == SOCK_SEQPACKET;
}

std::optional<std::pair<Descriptor, Agreement>> take_call(int passage) {
  Parcel parcel;
  const ssize_t bytes = ::recvmsg(passage, &parcel.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (bytes == 0) throw LinkError("the worker that listens has gone");
  const cmsghdr* const rights = bytes > 0 ? CMSG_FIRSTHDR(&parcel.header) : nullptr;
  if (rights == nullptr) return std::nullopt;
  int socket = -1;
  std::memcpy(&socket, CMSG_DATA(rights), sizeof socket);
  return std::pair(Descriptor(socket), parcel.agreed);
}

}  // namespace millrace::inline messages
