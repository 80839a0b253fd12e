#include "cluster/coordinator/kept/errand_run.hpp"

#include "base/lanes.hpp"
#include "base/pause.hpp"
#include "saving/kept/kept_shard.hpp"
#include "saving/storage_link.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kLanes = 16;
constexpr Index kMostFailures = 3;
constexpr Seconds kFirstPause{0.01};
constexpr Seconds kLongestPause{1};

class Deliveries {
 public:
  using Plan = std::function<Trip(Index, Index)>;

  Deliveries(const ErrandRun& run, Index count, const Plan& plan) : run_(run), plan_(plan) {
    for (Index shard = 0; shard < count; ++shard) open_.push_back({shard});
  }

  // After the first pass, each ends at the first few shards that are still under way. So a worker
  // is asked about twice in all, however long it takes.
  void finish() {
    pass(std::ssize(open_));
    for (Seconds pause = kFirstPause; !open_.empty();) {
      pause_unless_stopped(run_.stop, pause);
      pause = pass(kLanes) ? kFirstPause : std::min(2 * pause, kLongestPause);
    }
  }

 private:
  struct Shard {
    Index number = 0;
    Index failures = 0;
    std::optional<Trip> trip;
    bool is_done = false;
  };

  // Returns whether any shard was done.
  bool pass(Index most_under_way) {
    std::atomic<Index> under_way = 0;
    for_each_in_lanes(0, std::ssize(open_), kLanes, [&](Index place) {
      if (under_way >= most_under_way) return;
      while (!try_asking(open_[place])) open_[place].trip.reset();
      if (!open_[place].is_done) ++under_way;
    });
    return std::erase_if(open_, std::mem_fn(&Shard::is_done)) > 0;
  }

  // False if the trip has failed.
  bool try_asking(Shard& shard) {
    if (run_.stop.stop_requested()) fail("the errand has been given up");
    if (!shard.trip) {
      shard.trip = plan_(shard.number, shard.failures);
      shard.trip->delivery.token = fmt::format("{} {}", run_.errand.id, shard.failures);
    }
    const Trip& trip = *shard.trip;
    std::optional<std::uint64_t> checksum;
    try {
      checksum = ask_for(trip.delivery, trip.worker, run_.key, run_.stop);
    } catch (const std::runtime_error& error) {
      if (!run_.stop.stop_requested()) count_failure(shard, error);
      return false;
    }
    if (checksum) trip.on_done(*checksum);
    shard.is_done = checksum.has_value();
    return true;
  }

  static void count_failure(Shard& shard, const std::runtime_error& error) {
    const Trip& trip = *shard.trip;
    const auto* const refusal = dynamic_cast<const storage::StorageRefusal*>(&error);
    if (const auto failed = refusal ? refusal->reply.failed : std::vector{trip.worker};
        !failed.empty())
      trip.on_failure(failed, error.what());
    if (++shard.failures < kMostFailures) return;
    if (refusal != nullptr && !refusal->reply.damage.empty()) throw KeptDamage(error.what());
    fail("on {}, {}", trip.worker, error.what());
  }

  const ErrandRun& run_;
  const Plan& plan_;
  std::vector<Shard> open_;
};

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

void deliver_all(const ErrandRun& run, Index count, const Deliveries::Plan& plan) {
  Deliveries(run, count, plan).finish();
}

}  // namespace millrace::coordinator
