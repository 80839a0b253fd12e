// The write-ahead log of a stopped etcd, which is the only file of its own that is read or changed.
#pragma once

#include "cluster/coordinator/site.hpp"

namespace millrace::coordinator {

// The term and the index of a log's last entry. Of any majority, the greatest has every commit.
using LogEnd = std::pair<std::uint64_t, std::uint64_t>;

LogEnd end_of_wal(const Site& site);

// Records all that a stopped member's write-ahead log holds as committed. EtcdStart::without_others
// drops the rest, though the members that are gone may have committed and acknowledged it. Throws,
// and changes nothing, unless the whole log passes its checksums.
void commit_whole_wal(const Site& site);

}  // namespace millrace::coordinator
