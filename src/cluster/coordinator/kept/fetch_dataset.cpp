#include "cluster/coordinator/kept/errand_run.hpp"
#include "files/pack/kept_pack.hpp"

namespace millrace::coordinator {
namespace {

Manifest manifest_in_index(const ErrandRun& run, const leader::FetchErrand& task) {
  PackIndex index = read_generation(*run.place.open(run.key, {run.stop}), task.index);
  if (index.datasets.empty() || index.datasets.front().manifest.id != task.source)
    fail<KeptDamage>("{} is the index of another save", task.index);
  return std::move(index.datasets.front().manifest);
}

class Fetch {
 public:
  Fetch(const ErrandRun& run, const Json& opened) : run_(run), sources_(opened.at("sources")) {
    placed_.resize(sources_.size());
  }

  Itinerary itinerary() {
    return {std::ssize(sources_), std::bind_front(&Fetch::plan, this),
            std::bind_front(&Fetch::report, this)};
  }

 private:
  struct Placed {
    ShardRecord record;
    std::map<NodeName, std::string> boots;
  };

  std::vector<Trip> plan(std::span<const Itinerary::Try> tries) {
    Json slabs = Json::array();
    for (const auto& [number, failures] : tries)
      slabs.push_back({{"slab", sources_[number].first}, {"tries", failures}});
    std::vector<Trip> trips;
    for (auto each = tries.begin(); const Json& place : run_.tell("keep_place", {{"slabs", slabs}}))
      trips.push_back(trip_to(place, (each++)->shard));
    return trips;
  }

  Trip trip_to(const Json& place, Index number) {
    placed_[number] = {place.at("record"), place.at("boots")};
    const ShardRecord& record = placed_[number].record;
    return {record.placement.owner,
            {.shard = {place.at("shard").get<ShardId>().dataset, record, {}, place.at("directory")},
             .fetched = sources_[number].second},
            [this, owner = record.placement.owner](const auto& failed, const auto& why) {
              run_.tell("keep_failed", {{"owner", owner}, {"failed", failed}, {"error", why}});
            }};
  }

  void report(std::span<const Itinerary::Arrival> arrivals) {
    Json slabs = Json::array();
    for (const auto& [number, checksum] : arrivals) {
      Placed made = std::exchange(placed_[number], {});
      made.record.checksum = checksum;
      slabs.push_back({{"record", made.record}, {"boots", made.boots}});
    }
    run_.tell("keep_done", {{"slabs", std::move(slabs)}});
  }

  const ErrandRun& run_;
  std::vector<std::pair<Rank, Copy>> sources_;  // with their slabs
  std::vector<Placed> placed_;                  // for each of those, as of its latest try
};

}  // namespace

void fetch_dataset(const ErrandRun& run, const leader::FetchErrand& task) {
  Json body = Json::object();
  if (!task.index.empty()) body["manifest"] = manifest_in_index(run, task);
  Fetch fetch(run, run.tell("keep_open", std::move(body)));
  deliver_all(run, fetch.itinerary());
  run.tell("keep_report", Json::object());
}

}  // namespace millrace::coordinator
