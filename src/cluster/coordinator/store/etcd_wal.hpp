// The one change that is ever made to etcd's own files.
#pragma once

#include "cluster/coordinator/site.hpp"

namespace millrace::coordinator {

// Records all that a stopped member's write-ahead log holds as committed. EtcdStart::without_others
// drops the rest, though the members that are gone may have committed and acknowledged it. Throws,
// and changes nothing, unless the whole log passes its checksums.
void commit_whole_wal(const Site& site);

}  // namespace millrace::coordinator
