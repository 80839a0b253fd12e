// Which workers must have called before records that may be a backup are taken for the newest.
//
// What can know better is a disk, for the note is kept there. So a *witness* is a disk that the
// records name, at whatever address it calls, and nothing else stands in for it. It must keep its
// worker's name, since machines that were made from one image share the disk's id. Those that the
// records have as up are *expected*. The leader waits for all of those:
//
// - If the records are a known copy. One without a note does not count, whichever release left it
// so.
// - Otherwise this may be an ordinary start, which must outlive some workers. A disk is given up if
//   it has lost its note, or its own folder now holds another, and the rest once `are_enough` have
//   called.
//
// If fewer than half have called by then, the other witnesses get a few seconds more.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

class RollCall {
 public:
  RollCall() = default;  // awaits nobody
  RollCall(const Cluster& cluster, Records records);

  // Of every heartbeat, whether or not its worker may join.
  void hear(const Heartbeat& heartbeat);

  bool is_of_a_copy() const { return records_ == Records::copied; }
  // No length of time would end it.
  bool needs_more() const;
  // Moreover, each that it needs has been answered for by a worker that cannot tell.
  bool is_in_vain() const;
  // `now` is by a clock that stands still while it needs more.
  bool is_open(double now) const;
  // A sentence for people, while it is open.
  std::string appeal() const;

 private:
  struct Witness {
    WorkerInfo info;
    bool is_expected = false;
    bool is_supplanted = false;  // by another disk in its name, or by itself without its note
  };

  bool are_enough() const;
  bool lacks_only_a_rack() const;

  Records records_ = Records::current;
  std::map<NodeName, Witness> absent_;
  Index expected_ = 0;
  Index present_ = 0;  // of those
  std::set<std::string> present_racks_;
  bool has_running_witness_ = false;  // whose process is the one that the records name
};

}  // namespace millrace::leader
