#include "cluster/coordinator/kept/errand_run.hpp"
#include "files/pack/kept_pack.hpp"

namespace millrace::coordinator {
namespace {

Manifest manifest_in_index(const ErrandRun& run, const leader::FetchErrand& task) {
  PackIndex index =
      read_generation(*Place::open(run.errand.place.access(run.key), {run.stop}), task.index);
  if (index.datasets.empty() || index.datasets.front().manifest.id != task.source)
    fail<KeptDamage>("{} is the index of another save", task.index);
  return std::move(index.datasets.front().manifest);
}

}  // namespace

void fetch_dataset(const ErrandRun& run, const leader::FetchErrand& task) {
  const Json opened =
      run.tell("keep_open", task.index.empty() ? Json::object()
                                               : Json{{"manifest", manifest_in_index(run, task)}});
  const auto ask_of_upload = [&](const char* action, Json body) {
    return run.ask({opened.at("user"), false, action, opened.at("upload"), std::move(body)});
  };
  const std::vector<std::pair<Rank, Copy>> sources = opened.at("sources");  // with their slabs
  deliver_all(run, std::ssize(sources), [&](Index number, Index failures) {
    const Json place =
        ask_of_upload("slab_place", {{"slab", sources[number].first}, {"tries", failures}});
    const ShardRecord record = place.at("record");
    Trip trip{
        record.placement.owner,
        {.place = run.errand.place,
         .shard = {place.at("shard").get<ShardId>().dataset, record, {}, place.at("directory")},
         .fetched = sources[number].second}};
    trip.on_done = [&ask_of_upload, record, boots = place.at("boots")](std::uint64_t checksum) {
      ShardRecord made = record;
      made.checksum = checksum;
      ask_of_upload("slab_done", {{"record", made}, {"boots", boots}});
    };
    trip.on_failure = [&ask_of_upload, owner = trip.worker](const auto& failed, const auto& why) {
      ask_of_upload("slab_failed", {{"owner", owner}, {"failed", failed}, {"error", why}});
    };
    return trip;
  });
  run.tell("keep_report", Json::object());
}

}  // namespace millrace::coordinator
