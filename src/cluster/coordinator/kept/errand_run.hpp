// What the two kinds of errand share: asking the leader, and having workers move shards.
#pragma once

#include <functional>

#include "cluster/coordinator/leadership.hpp"
#include "saving/kept/delivery.hpp"
#include "saving/kept/renewable_place.hpp"

namespace millrace::coordinator {

struct ErrandRun {
  Leadership& leadership;
  const ClusterKey& key;
  const leader::Errand& errand;
  RenewablePlace place;  // the errand's, with the latest keys
  std::stop_token stop;  // once the leader no longer lists the errand
  std::stop_token term_end;

  // These give the reply's body, and throw unless the leader accepts the request.
  Json ask(const Request& request) const;
  Json tell(const std::string& action, Json body) const;
};

// One try at moving one shard.
struct Trip {
  NodeName worker;
  Delivery delivery;  // without its token and place
  // With the nodes that failed, if the fault was not the place's.
  std::function<void(const std::vector<NodeName>&, const std::string& why)> on_failure =
      [](const auto&, const auto&) {};
};

// The trips of some shards, which go by their numbers from 0. The functions are given many at a
// time, since each call may cost the leader time in proportion to the cluster.
struct Itinerary {
  struct Try {
    Index shard = 0;
    Index failures = 0;
  };
  struct Arrival {
    Index shard = 0;
    std::uint64_t checksum = 0;
  };

  Index shards = 0;
  // It should choose another worker after each failure.
  std::function<std::vector<Trip>(std::span<const Try>)> plan;
  std::function<void(std::span<const Arrival>)> on_arrival = [](auto) {};
};

// Has all the workers move their shards at once, and returns when they have. Throws once one shard
// has failed several times: KeptDamage, if that was the last worker's verdict.
void deliver_all(const ErrandRun& run, const Itinerary& itinerary);

// Has the holders of these shards each do a delivery like `model`, to the errand's place.
void deliver_by_holders(const ErrandRun& run, const DatasetAccess& access,
                        std::span<const ShardRecord* const> shards, const Delivery& model);

// The same, by any of these workers, for deliveries that only check.
void check_by_any(const ErrandRun& run, const Manifest& manifest, const Directory& workers,
                  double seconds);

// What is due to be read back from a place.
struct ReadBack {
  std::set<DatasetId> datasets;
  bool is_scrub = false;  // they are all that it has
};

// Each does its errand and tells the leader, or throws.
ReadBack write_copy(const ErrandRun& run, const leader::CopyErrand& task);
void fetch_dataset(const ErrandRun& run, const leader::FetchErrand& task);

}  // namespace millrace::coordinator
