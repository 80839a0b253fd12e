// The mesh between processes.
#pragma once

#include <map>
#include <memory>

#include "base/clock.hpp"
#include "messages/address.hpp"
#include "messages/mesh.hpp"
#include "messages/shared_port.hpp"

namespace millrace::inline messages {

// Measured in ticks of a timer that stands still while this process is paused.
struct MeshTimes {
  Seconds tick{0.5};
  Index keep_alive_ticks = 3;      // an idle connection then carries an empty message
  Index silence_ticks = 18;        // a peer that sends nothing for this long is lost
  Index first_contact_ticks = 40;  // longer, since a peer's process may start late
  // Each process also sends pulses to one peer, which can thus tell when it stopped.
  Seconds pulse{0.125};
  Index quiet_pulses = 20;  // missed in a row, before that peer says so

  // The more ranks call each other at once, the longer the last of them takes to get through.
  static MeshTimes for_ranks(Index ranks) {
    MeshTimes times;
    times.first_contact_ticks += std::min<Index>(ranks / 12, 80);
    return times;
  }
};

// Where a solver process is. It keeps its seat, and so its connections, from one mesh to the next.
struct Seat {
  Address address;
  Rank rank;
  bool is_sole =
      false;  // no other machine will ever have its rank, so its address may have aliases
};

// One process's connections to the other solvers of its job. It connects to a peer when it first
// needs to, and keeps trying while that peer's port still belongs to another job.
class PeerLinks {
 public:
  // `port` is a listener, which earlier processes may have used, or a passage from a SharedPort.
  PeerLinks(const std::string& job, const Seat& own, ClusterKey key, const MeshTimes& times,
            Descriptor port);

  // Returns at once. `epoch` tells this mesh from the job's others, and `peers` are by the ranks
  // that the mesh knows them by. The last mesh may outlive this call, but only to be destroyed.
  std::unique_ptr<Mesh> join(Index epoch, const std::map<Rank, Seat>& peers);
  // Whether every connection that the mesh has asked for is open, though its peer may not yet have
  // joined.
  bool is_connected() const;
  // Whether the process at `seat` has called, and is still connected.
  bool is_called_by(const Seat& seat) const;

  // A *shadow* is a process that is sent a copy of all that the mesh sends to `peer`, and whose
  // loss breaks nothing. It joins the same epoch. A `peer` may have nothing but a shadow.
  void add_shadow(Rank peer, const Seat& seat);
  // A peer whose shadow has been lost, if there is one.
  std::optional<Rank> lost_shadow() const;
  void drop_shadows();
  // Each shadow takes the place of the peer that it has. Nothing may be on its way to that, or from
  // it. This also ends a `mute`.
  void promote_shadows();
  // For a process that is itself a shadow: what it sends to other processes is dropped.
  void mute_all_but(Rank peer);
  // The mesh has no more use for `peer`, whose end will not break it.
  void dismiss(Rank peer);

  // Starts the pulses. `on_change` gets the present mesh's epoch, and the seconds for which each
  // quiet peer has been so. It runs on the links' own thread, a few times a second at most. The
  // mesh goes on meanwhile.
  using OnQuiet = std::function<void(Index epoch, const std::map<Rank, double>& seconds)>;
  void watch_pulses(OnQuiet on_change);

  class Exchange;

 private:
  std::shared_ptr<Exchange> exchange_;  // meshes share it
};

struct MeshMembership {
  std::string job;
  Attempt attempt;
  Rank rank;
  std::map<Rank, Address> peers;  // of the ranks that this one may talk to
  ClusterKey key;
  MeshTimes times;
};

std::map<Rank, Seat> seats_of(const std::map<Rank, Address>& peers, bool are_sole = false);

// A mesh with links of its own, between ranks that never move.
std::unique_ptr<Mesh> make_tcp_mesh(const MeshMembership& membership, Descriptor port);

}  // namespace millrace::inline messages
