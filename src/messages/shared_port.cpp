#include "messages/shared_port.hpp"

#include <sys/socket.h>

#include <cstring>

#include "base/error.hpp"

namespace millrace::inline messages {
namespace {

// A purpose, with room for one descriptor.
struct Parcel {
  Purpose purpose{};
  iovec data{purpose.data(), sizeof purpose};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

std::array<Descriptor, 2> make_passage() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    fail_errno("cannot make a socket pair");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

void pass_call(const Descriptor& passage, int socket, const Purpose& purpose) {
  Parcel parcel{purpose};
  cmsghdr* const rights = CMSG_FIRSTHDR(&parcel.header);
  rights->cmsg_len = CMSG_LEN(sizeof socket);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), &socket, sizeof socket);
  ::sendmsg(passage.get(), &parcel.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::optional<std::pair<Descriptor, Purpose>> take_call(int passage) {
  Parcel parcel;
  const ssize_t bytes = ::recvmsg(passage, &parcel.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (bytes == 0) throw LinkError("the rank that shares its port has gone");
  const cmsghdr* const rights = bytes > 0 ? CMSG_FIRSTHDR(&parcel.header) : nullptr;
  if (rights == nullptr) return std::nullopt;
  int socket = -1;
  std::memcpy(&socket, CMSG_DATA(rights), sizeof socket);
  return std::pair(Descriptor(socket), parcel.purpose);
}

}  // namespace millrace::inline messages
