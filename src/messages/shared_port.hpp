// Lets any number of ranks on one machine, each in its own process, answer on one port. Their
// worker listens, and passes each call to the rank that it is meant for, over a local socket.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/file.hpp"
#include "base/numbers.hpp"
#include "messages/tls.hpp"

namespace millrace::inline messages {

// The place in a solver's Purpose of the rank that it calls.
inline constexpr std::size_t kCalledRank = 3;

class SharedPort {
 public:
  using OnSecured = std::function<void(Descriptor socket, TlsSession session)>;

  // A caller that speaks TLS wants the worker itself. `on_secured` runs on the port's own thread.
  SharedPort(Descriptor listener, ClusterKey key, OnSecured on_secured = {});
  ~SharedPort();

  // Calls for `rank` go into `passage`, for as long as that lives. Any other caller is hung up on,
  // and tries again.
  void direct(Rank rank, std::weak_ptr<const Descriptor> passage);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

std::array<Descriptor, 2> make_passage();
bool is_passage(const Descriptor& socket);

// Nothing if no call is waiting. Throws LinkError once the other end has closed.
std::optional<std::pair<Descriptor, Agreement>> take_call(int passage);

}  // namespace millrace::inline messages
