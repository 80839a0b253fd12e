#include "cluster/coordinator/kept/scrubber.hpp"

#include <spdlog/spdlog.h>

#include "cluster/coordinator/kept/errand_run.hpp"
#include "files/pack/kept_pack.hpp"

namespace millrace::coordinator {
namespace {

constexpr Seconds kRest{60};

// Throws only once the term is over.
void scrub(const ErrandRun& run, const DatasetId& id, double seconds) {
  Json body{{"place", run.errand.place.address}, {"dataset", id}};
  if (!run.tell("keep_scrub", body).at("is_kept")) return;
  const auto access = run.leadership.view([&](const Leader& leader) { return leader.dataset(id); });
  if (!access) return;
  try {
    deliver_by_holders(run, *access, shards_not_in({}, *access->manifest),
                       {.seconds = seconds, .only_checks = true});
  } catch (const KeptDamage& damage) {
    body["damage"] = damage.what();
    run.tell("keep_scrub", body);
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}: {} was not read back: {}", run.errand.place.address, id.text(), error.what());
  }
}

}  // namespace

Scrubber::Scrubber(ClusterKey key)
    : key_(std::move(key)), thread_("scrubbing kept copies", [this] { return scrub_next(); }) {}

Scrubber::~Scrubber() {
  thread_.stop();
  stop_.request_stop();
}

void Scrubber::add(std::shared_ptr<Leadership> leadership,
                   std::shared_ptr<const leader::Errand> copy) {
  const std::lock_guard lock(mutex_);
  const auto same = std::ranges::find(turns_, copy->place.address,
                                      [](const Turn& turn) { return turn.copy->place.address; });
  (same == turns_.end() ? turns_.emplace_back() : *same) = {std::move(leadership), std::move(copy)};
  thread_.wake();
}

Seconds Scrubber::scrub_next() {
  std::unique_lock lock(mutex_);
  if (turns_.empty()) return kRest;
  const Turn turn = std::move(turns_.front());
  turns_.pop_front();
  lock.unlock();
  const ErrandRun run{*turn.leadership, key_, *turn.copy, stop_.get_token()};
  const auto& task = std::get<leader::CopyErrand>(turn.copy->task);
  for (const leader::CopyErrand::Item& item : task.items)
    if (!item.is_unreadable && !stop_.stop_requested()) scrub(run, item.dataset, task.seconds);
  if (!stop_.stop_requested())
    run.tell("keep_scrub", {{"place", run.errand.place.address},
                            {"dataset", task.items.front().dataset},
                            {"is_done", true}});
  return Seconds(0);
}

}  // namespace millrace::coordinator
