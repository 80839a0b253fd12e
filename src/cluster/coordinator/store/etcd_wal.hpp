// The write-ahead log of a stopped etcd, which is the only file of its own that is read or changed.
#pragma once

#include "cluster/coordinator/site.hpp"
#include "cluster/coordinator/store/history.hpp"

namespace millrace::coordinator {

struct LogEnd {
  Index term = 0;  // of its last entry, as Raft counts
  Index index = 0;
  LastChange changed;             // the latest that its last heads name
  bool has_earlier_head = false;  // one of those is an earlier release's
};

// Throws unless the log passes its checksums, but for a last record that a crash has torn.
LogEnd end_of_wal(const Site& site);

// Records all that a stopped member's write-ahead log holds as committed. EtcdStart::without_others
// drops the rest, though the members that are gone may have committed and acknowledged it. Throws,
// and changes nothing, if `end_of_wal` would.
void commit_whole_wal(const Site& site);

}  // namespace millrace::coordinator
