// Decides what a coordinator does with its records. There is no clock and no I/O here.
//
// - A *sound* disk runs its etcd. It has records, and nothing shows that they were rolled back.
// - Any other waits for a quorum, sets its records aside, and joins that as a learner.
// - Where no quorum can form, one disk is given an *order* to begin a new epoch with its records.
//   Those that have no later change stop their etcds and *pledge* themselves to that epoch. Once a
//   majority have, no earlier epoch can confirm a change, and it goes on as the only member.
//
// The administrator gives that order. A disk gives it to itself only to finish a move or a restore
// that the administrator has begun, and only if that can lose nothing.
#pragma once

#include <map>
#include <optional>

#include "cluster/coordinator/store/history.hpp"

namespace millrace::coordinator {

struct EpochOrder {
  EpochOrigin origin = EpochOrigin::backup;
  bool is_stored = false;  // in a file, so that it waits for the other coordinators to start
  LastChange gives_up;     // the latest change that the administrator is willing to lose
  Index epoch = 0;         // once it has been proposed
  auto operator<=>(const EpochOrder&) const = default;
};

// What one coordinator says of itself.
struct Contender {
  DiskRecord disk;
  bool has_records = true;  // while it joins, those that it has set aside
  // Nothing while its etcd may be about to find a quorum. Exact once that has stopped.
  std::optional<LastChange> progress;
  bool is_copy = false;
  bool has_moved = false;
  bool is_broken = false;      // its etcd keeps stopping or is damaged, or has been dropped
  bool has_witnesses = false;  // it has heard whoever would know if it had been rolled back
  Index age_seen_by_workers = 0;
  bool is_running = false;      // its etcd
  bool in_quorum = false;       // of etcd's members, which may be fewer than the coordinators
  bool is_vouched_for = false;  // by the workers, and it has a change of this epoch
  std::optional<EpochOrder> order;
  auto operator<=>(const Contender&) const = default;
};

MILLRACE_HAS_JSON(EpochOrder);

struct Assembly {
  std::string own;
  std::map<std::string, Contender> answering;  // by name, its own included
  Index coordinators = 0;
};

enum class Action {
  rest,      // with its etcd stopped
  run,       // from its data; with none, as one of a new cluster
  join,      // the quorum of `other`, and to go on with that if it has begun
  take,      // `order`, as its own
  withdraw,  // its order; `other` has a quorum, if that is why
  propose,   // a new epoch for its order
  pledge,    // to the order of `other`
  found,     // the epoch of its order
};

// Why it has no quorum.
enum class Wait {
  majority,
  new_cluster,    // for all the coordinators
  witnesses,      // for workers, or the remaining coordinators
  catching_up,    // for the others to have a quorum without it
  new_epoch,      // which `other` is beginning
  other_history,  // for workers to vouch for the records of `other`
  restore,        // for the administrator; `other` has the latest change
};

struct Decision {
  Action action = Action::rest;
  Wait wait = Wait::majority;
  std::string other;
  EpochOrder order;
};

// Its etcd is stopped before `propose`, `pledge` and `found`, and its progress is exact.
Decision decide(const Assembly& view);

// The one that answers with the latest change, if any has records and all know how far theirs go.
std::optional<std::string> latest_of(const Assembly& view);
// Whether that one is in a quorum which most coordinators belong to.
bool has_majority_quorum(const Assembly& view, const std::string& name);
// Whether a coordinator or a worker remembers that disk at a greater age.
bool is_rolled_back(const Assembly& view, const std::string& name);

// The coordinator's record after a step.
// `now` is in milliseconds, and may be wrong. `chance` is random.
Index next_epoch(const Assembly& view, Index now, Index chance);
DiskRecord after_pledge(const Assembly& view, Index epoch);
DiskRecord after_founding(const Assembly& view);
DiskRecord after_joining(const Assembly& view, const std::string& helper);
// About once a second, while it takes part.
DiskRecord after_ageing(const Assembly& view);

}  // namespace millrace::coordinator
