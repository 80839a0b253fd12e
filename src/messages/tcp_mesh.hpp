// The mesh between processes.
#pragma once

#include <map>
#include <memory>

#include "base/clock.hpp"
#include "messages/address.hpp"
#include "messages/mesh.hpp"

namespace millrace::inline messages {

// Measured in ticks of a timer that stands still while this process is paused.
struct MeshTimes {
  Seconds tick{0.5};
  Index keep_alive_ticks = 3;      // an idle connection then carries an empty message
  Index silence_ticks = 18;        // a peer that sends nothing for this long is lost
  Index first_contact_ticks = 40;  // longer, since a peer's process may start late

  // The more ranks call each other at once, the longer the last of them takes to get through.
  static MeshTimes for_ranks(Index ranks) {
    MeshTimes times;
    times.first_contact_ticks += std::min<Index>(ranks / 12, 80);
    return times;
  }
};

struct MeshMembership {
  std::string job;
  Attempt attempt;
  Rank rank;
  std::map<Rank, Address> peers;  // of the ranks that this one may talk to
  ClusterKey key;
  MeshTimes times;
};

// Returns at once. It connects to a peer when it first needs to, and keeps trying while that peer's
// port still belongs to another attempt. `listener` may have been used by earlier attempts.
std::unique_ptr<Mesh> make_tcp_mesh(const MeshMembership& membership, Descriptor listener);

}  // namespace millrace::inline messages
