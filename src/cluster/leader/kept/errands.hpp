// The requests and views of kept copies.
//
//   keep            The administrator names the target, changes its interval, or ends it.
//   keep_unpack     See fetch_to_unpack.
//   keep_scrub      Answers whether the `dataset` `is_kept` in the `place`, and how to read it
//   back.
//                   Or it takes the verdict, which is `damage`, `unread` or `is_sound`.
//   keep_open       For a FetchErrand, with the `manifest` if the errand names an index.
//   keep_place      For its upload, as slab_place for each of the `slabs`.
//   keep_done       For its upload, as slab_done for each of the `slabs`.
//   keep_failed     For its upload, as slab_failed.
//   keep_report     Ends an errand. A failure has `error`, with `is_damage` if the kept copy lacks
//                   sound files, or `is_taken` if another cluster writes the job's folder. A
//                   committed generation has `index`, `lacks_output`, the datasets that are
//                   `absent`, `damaged`, which says why any earlier index is useless, `unread`,
//                   likewise of one that could not be checked, and `mended`, of a file that it
//                   wrote again. The answer has the indexes that are `staying`, the datasets
//                   `to_read` back, and whether that `scrubs` the whole place.
//
// Those from keep_open on name their errand as the target, and are refused once it is given up.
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
