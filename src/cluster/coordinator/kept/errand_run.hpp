// What the two kinds of errand share: asking the leader, and having workers move shards.
#pragma once

#include <functional>

#include "cluster/coordinator/leadership.hpp"
#include "saving/kept/delivery.hpp"

namespace millrace::coordinator {

struct ErrandRun {
  Leadership& leadership;
  const ClusterKey& key;
  const leader::Errand& errand;
  std::stop_token stop;  // once the leader no longer lists the errand
  std::stop_token term_end;

  // These give the reply's body, and throw unless the leader accepts the request.
  Json ask(const Request& request) const;
  Json tell(const std::string& action, Json body) const;
};

// One try at moving one shard.
struct Trip {
  NodeName worker;
  Delivery delivery;  // without its token
  std::function<void(std::uint64_t checksum)> on_done = [](std::uint64_t) {};
  // With the nodes that failed, if the fault was not the place's.
  std::function<void(const std::vector<NodeName>&, const std::string& why)> on_failure =
      [](const auto&, const auto&) {};
};

// Has `count` shards moved, all at once, and returns when all are. `plan` should choose another
// worker after each failure, and is called from several threads. Throws once one shard has failed
// several times: KeptDamage, if that was the last worker's verdict.
void deliver_all(const ErrandRun& run, Index count,
                 const std::function<Trip(Index shard, Index failures)>& plan);

// Each does its errand and tells the leader, or throws.
void write_generation(const ErrandRun& run, const leader::CopyErrand& task);
void fetch_dataset(const ErrandRun& run, const leader::FetchErrand& task);

}  // namespace millrace::coordinator
