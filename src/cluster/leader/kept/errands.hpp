// The requests and views of kept copies.
//
//   keep            The administrator names the target, changes its interval, or ends it.
//   keep_unpack     See fetch_to_unpack.
//   keep_open       For a FetchErrand, with the `manifest` if the errand names an index.
//   keep_report     Ends an errand. A failure has `error`, with `is_damage` if the kept copy lacks
//                   sound files, or `is_taken` if another cluster writes the job's folder. A
//                   committed copy has `index`, `lacks_output` and `damaged`, which says what is
//                   wrong with any earlier index. The answer's `staying` lists the indexes to keep.
//
// The last two name their errand as the target, and are refused once it has been given up.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

inline bool is_about_kept_copies(const Request& request) {
  return request.action.starts_with("keep");
}

// Returns the reply's body, or throws.
Json take_kept_request(Cluster& cluster, const Request& request);

// To be called every second or so, after tend_rebuilds.
void tend_errands(Cluster& cluster);

// Those whose beginning is durable.
std::vector<std::shared_ptr<const Errand>> errands_of(const Cluster& cluster);

Json keeping_view(const Cluster& cluster);

}  // namespace millrace::leader
