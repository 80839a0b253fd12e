// Lets several ranks on one machine, each in its own process, answer on one port. The first
// listens, and passes each call that is meant for another, its guest, over a local socket.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <utility>

#include "base/file.hpp"
#include "base/numbers.hpp"
#include "messages/handshake.hpp"

namespace millrace::inline messages {

// Where a rank's calls arrive.
struct MeshPort {
  // NOLINTNEXTLINE(google-explicit-constructor): most ranks have only a listener
  MeshPort(Descriptor own, bool guest = false) : source(std::move(own)), is_guest(guest) {}

  Descriptor source;  // the listener; for a guest, its end of a `make_passage`
  bool is_guest;
  std::map<Rank, Descriptor> guests;  // the other ends
};

std::array<Descriptor, 2> make_passage();

// Neither waits. A call that cannot be passed on is dropped, and its caller tries again.
void pass_call(const Descriptor& passage, int socket, const Purpose& purpose);
// Nothing if no call is waiting. Throws LinkError once the other end has closed.
std::optional<std::pair<Descriptor, Purpose>> take_call(int passage);

}  // namespace millrace::inline messages
