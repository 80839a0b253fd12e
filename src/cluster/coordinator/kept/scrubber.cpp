#include "cluster/coordinator/kept/scrubber.hpp"

#include "files/pack/kept_pack.hpp"

namespace millrace::coordinator {
namespace {

constexpr Seconds kRest{60};

void read_back(const ErrandRun& run, const DatasetId& id, const Json& how) {
  run.place.renew(how.at("way"));
  const double seconds = how.at("seconds");
  std::optional<PackIndex> index;
  if (how.contains("index"))
    index = read_generation(*run.place.open(run.key, {run.stop}), how.at("index"));
  if (const auto access =
          run.leadership.view([&](const Leader& leader) { return leader.dataset(id); }))
    deliver_by_holders(run, *access, shards_not_in({}, *access->manifest),
                       {.seconds = seconds, .only_checks = true});
  else if (index)
    check_by_any(run, index->datasets.at(0).manifest, how.at("readers"), seconds);
}

// Throws only once the term is over.
void scrub(const ErrandRun& run, const DatasetId& id) {
  Json body{{"place", run.errand.place.address}, {"dataset", id}};
  const Json how = run.tell("keep_scrub", body);
  if (!how.at("is_kept")) return;
  try {
    read_back(run, id, how);
    body["is_sound"] = true;
  } catch (const KeptDamage& damage) {
    body["damage"] = damage.what();
  } catch (const std::runtime_error& error) {
    body["unread"] = error.what();
  }
  if (!run.stop.stop_requested()) run.tell("keep_scrub", body);
}

}  // namespace

Scrubber::Scrubber(ClusterKey key)
    : key_(std::move(key)), thread_("scrubbing kept copies", [this] { return scrub_next(); }) {}

Scrubber::~Scrubber() {
  thread_.stop();
  stop_.request_stop();
}

void Scrubber::add(std::shared_ptr<Leadership> leadership,
                   std::shared_ptr<const leader::Errand> copy, ReadBack due) {
  if (due.datasets.empty()) return;
  const std::lock_guard lock(mutex_);
  const auto same = std::ranges::find(turns_, copy->place.address,
                                      [](const Turn& each) { return each.copy->place.address; });
  Turn& turn = same == turns_.end() ? turns_.emplace_back() : *same;
  due.datasets.merge(turn.due.datasets);
  due.is_scrub |= turn.due.is_scrub;
  turn = {std::move(leadership), std::move(copy), std::move(due)};
  thread_.wake();
}

Seconds Scrubber::scrub_next() {
  std::unique_lock lock(mutex_);
  if (turns_.empty()) return kRest;
  const Turn turn = std::move(turns_.front());
  turns_.pop_front();
  lock.unlock();
  const ErrandRun run{*turn.leadership, key_, *turn.copy, RenewablePlace(turn.copy->place),
                      stop_.get_token()};
  for (const DatasetId& id : turn.due.datasets)
    if (!stop_.stop_requested()) scrub(run, id);
  if (turn.due.is_scrub && !stop_.stop_requested())
    run.tell("keep_scrub", {{"place", run.errand.place.address},
                            {"dataset", *turn.due.datasets.begin()},
                            {"is_done", true}});
  return Seconds(0);
}

}  // namespace millrace::coordinator
