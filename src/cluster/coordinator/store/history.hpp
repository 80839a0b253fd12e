// What a coordinator's disk knows of the history that its records belong to.
//
// A history is named by its *epoch*. etcds of different epochs have different certificates, so
// their logs never meet. journal/declared-restores.md gives the reasoning.
#pragma once

#include <string>

#include "cluster/protocol/testimony.hpp"

namespace millrace::coordinator {

// Of a cluster that was never restored or moved. A later one has random bits, and is greater than
// every epoch and age that was known when it began.
inline constexpr Index kFirstEpoch = 0;

// Names the last change in some records. Elections are no changes, so a backup that has run without
// the workers' word gets no further.
struct LastChange {
  static constexpr Index kFromLog = 1;   // of an earlier release: where its etcd's log ended
  static constexpr Index kFromHead = 2;  // the leader's term and the head's sequence

  Index epoch = kFirstEpoch;  // in which it was made
  Index kind = 0;
  Index term = 0;
  Index sequence = 0;
  auto operator<=>(const LastChange&) const = default;

  // A head names no change until this release has made one.
  LastChange or_else(const LastChange& other) const { return kind != 0 ? *this : other; }
};

// What an epoch began with, from the surest to the least sure.
enum class EpochOrigin {
  majority,  // all that a majority of sound disks had, as in a move
  survivor,  // the only disk that is left
  backup,
};

// Stored in the data folder.
struct DiskRecord {
  std::string owner;  // the coordinator and its cluster
  Index epoch = kFirstEpoch;
  EpochOrigin origin = EpochOrigin::majority;
  // The latest epoch that it has agreed to. While that is not its own, its etcd does not run.
  Index pledge = kFirstEpoch;
  // It rises about once a second while workers vouch for the records, and leaps at a pledge. A disk
  // that is younger than anybody remembers has been rolled back or emptied.
  Index age = 0;
  DiskAges witnessed;
  LastChange progress;      // for when etcd's log names none
  bool may_be_old = false;  // it is known to have been restored, and has yet to catch up
  bool joining = false;     // its etcd data, if any, is of a learner that has not caught up
  bool founding = false;    // its etcd has yet to drop the members of the last epoch
  std::string address;      // at which the other etcds look for its own; empty if not yet known
  Index workers = 0;        // that the cluster had, when it last had any
  Index stamp = 0;          // as in disk.hpp
  std::string key_in_use;   // the name of the last node.key that it saw used with these records
  auto operator<=>(const DiskRecord&) const = default;
};

MILLRACE_HAS_JSON(LastChange);
MILLRACE_HAS_JSON(EpochOrigin);
MILLRACE_HAS_JSON(DiskRecord);

}  // namespace millrace::coordinator
