#include "cluster/coordinator/kept/errand_run.hpp"

#include "base/lanes.hpp"
#include "base/pause.hpp"
#include "saving/kept/kept_shard.hpp"
#include "saving/rebuilding.hpp"
#include "saving/storage_link.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kLanes = 16;
constexpr Index kBatch = 256;
constexpr Index kMostFailures = 3;
constexpr Seconds kFirstPause{0.01};
constexpr Seconds kLongestPause{1};

template <class Item>
void for_each_batch(std::span<Item> all, const auto& take) {
  for (Index first = 0; first < std::ssize(all); first += kBatch)
    take(all.subspan(first, std::min(kBatch, std::ssize(all) - first)));
}

class Deliveries {
 public:
  Deliveries(const ErrandRun& run, const Itinerary& itinerary) : run_(run), itinerary_(itinerary) {
    for (Index shard = 0; shard < itinerary.shards; ++shard) unplanned_.push_back({shard});
  }

  // Each pass over those that have begun ends at the first few that are still under way. So a
  // worker is asked about twice for a shard, however long it takes.
  void finish() {
    for (Seconds pause = kFirstPause;
         !unplanned_.empty() || !waiting_.empty() || !begun_.empty();) {
      if (monotonic_seconds() - reported_at_ > kLongestPause.count()) report();
      plan();
      begin();
      pause_unless_stopped(run_.stop, pause);
      // Every worker must hear of new keys.
      const KeptPlace before = std::exchange(place_, run_.place.latest());
      ask_some(begun_, before == place_ ? kLanes : itinerary_.shards);
      pause = settle() ? kFirstPause : std::min(2 * pause, kLongestPause);
    }
    report();
  }

 private:
  struct Shard : Itinerary::Try {
    Trip trip;
    bool has_failed = false;
    std::optional<std::uint64_t> checksum;  // once it has arrived

    bool has_ended() const { return has_failed || checksum; }
  };

  void plan() {
    for_each_batch(std::span(unplanned_), [&](std::span<const Itinerary::Try> tries) {
      for (auto each = tries.begin(); Trip & trip : itinerary_.plan(tries)) {
        trip.delivery.token = fmt::format("{} {}", run_.errand.id, each->failures);
        waiting_.push_back({*each++, std::move(trip)});
      }
    });
    unplanned_.clear();
  }

  void begin() {
    const std::size_t before = begun_.size();
    for (Shard& shard : std::exchange(waiting_, {})) {
      Index& load = loads_[shard.trip.worker];
      const bool has_room = load < kMostDeliveriesOfAWorker;
      if (has_room) ++load;
      (has_room ? begun_ : waiting_).push_back(std::move(shard));
    }
    ask_some(std::span(begun_).subspan(before), itinerary_.shards);
  }

  // Returns whether any trip had ended.
  bool settle() {
    for (const Shard& shard : begun_) {
      if (shard.has_ended()) --loads_[shard.trip.worker];
      if (shard.has_failed) unplanned_.push_back({shard.shard, shard.failures});
      if (shard.checksum) arrived_.push_back({shard.shard, *shard.checksum});
    }
    return std::erase_if(begun_, std::mem_fn(&Shard::has_ended)) > 0;
  }

  void report() {
    for_each_batch(std::span(arrived_), itinerary_.on_arrival);
    arrived_.clear();
    reported_at_ = monotonic_seconds();
  }

  void ask_some(std::span<Shard> shards, Index most_under_way) const {
    std::atomic<Index> under_way = 0;
    for_each_in_lanes(0, std::ssize(shards), kLanes, [&](Index place) {
      if (under_way >= most_under_way || shards[place].has_ended()) return;
      ask(shards[place]);
      if (!shards[place].has_ended()) ++under_way;
    });
  }

  void ask(Shard& shard) const {
    if (run_.stop.stop_requested()) fail("the errand has been given up");
    shard.trip.delivery.place = place_;
    try {
      shard.checksum = ask_for(shard.trip.delivery, shard.trip.worker, run_.key, run_.stop);
    } catch (const std::runtime_error& error) {
      if (run_.stop.stop_requested()) throw;
      count_failure(shard, error);
      shard.has_failed = true;
    }
  }

  static void count_failure(Shard& shard, const std::runtime_error& error) {
    const Trip& trip = shard.trip;
    const auto* const refusal = dynamic_cast<const storage::StorageRefusal*>(&error);
    if (const auto failed = refusal ? refusal->reply.failed : std::vector{trip.worker};
        !failed.empty())
      trip.on_failure(failed, error.what());
    if (++shard.failures < kMostFailures) return;
    if (refusal != nullptr && !refusal->reply.damage.empty()) throw KeptDamage(error.what());
    fail("on {}, {}", trip.worker, error.what());
  }

  const ErrandRun& run_;
  const Itinerary& itinerary_;
  KeptPlace place_ = run_.place.latest();
  std::vector<Itinerary::Try> unplanned_;
  std::vector<Shard> waiting_;               // for their workers to have room
  std::vector<Shard> begun_;                 // the earliest first
  std::map<NodeName, Index> loads_;          // how many of those each worker has
  std::vector<Itinerary::Arrival> arrived_;  // and not yet reported
  double reported_at_ = monotonic_seconds();
};

// The owner comes first. Any holder can stand in for it, by reading the others' fragments.
Trip trip_of_holder(const DatasetAccess& access, const ShardRecord& shard, Index failures,
                    Delivery delivery) {
  delivery.shard = {access.manifest->id, shard};
  std::vector<NodeName> up = nodes_of(shard.placement);
  std::erase_if(up, [&](const NodeName& node) { return !access.directory.contains(node); });
  if (up.empty())
    fail("no worker with shard {} of {} is up", shard.rank, access.manifest->id.text());
  for (const NodeName& node : up) delivery.shard.directory[node] = access.directory.at(node);
  return {up[failures % std::ssize(up)], std::move(delivery)};
}

}  // namespace

Json ErrandRun::ask(const Request& request) const {
  Reply reply = leadership.submit(request);
  if (reply.status != 200) fail("{}", reply.body.value("error", ""));
  return std::move(reply.body);
}

Json ErrandRun::tell(const std::string& action, Json body) const {
  return ask(
      {.administrator = true, .action = action, .target = errand.id, .body = std::move(body)});
}

void deliver_all(const ErrandRun& run, const Itinerary& itinerary) {
  Deliveries(run, itinerary).finish();
}

void deliver_by_holders(const ErrandRun& run, const DatasetAccess& access,
                        std::span<const ShardRecord* const> shards, const Delivery& model) {
  const auto plan = [&](std::span<const Itinerary::Try> tries) {
    std::vector<Trip> trips;
    for (const auto& [number, failures] : tries)
      trips.push_back(trip_of_holder(access, *shards[number], failures, model));
    return trips;
  };
  deliver_all(run, {std::ssize(shards), plan});
}

void check_by_any(const ErrandRun& run, const Manifest& manifest, const Directory& workers,
                  double seconds) {
  if (workers.empty()) fail("no worker is up");
  const auto plan = [&](std::span<const Itinerary::Try> tries) {
    std::vector<Trip> trips;
    for (const auto& [number, failures] : tries) {
      const auto& worker = *std::next(workers.begin(), (number + failures) % std::ssize(workers));
      trips.push_back({worker.first,
                       {.shard = {manifest.id, manifest.shards[number], {}, {worker}},
                        .seconds = seconds,
                        .only_checks = true}});
    }
    return trips;
  };
  deliver_all(run, {std::ssize(manifest.shards), plan});
}

}  // namespace millrace::coordinator
