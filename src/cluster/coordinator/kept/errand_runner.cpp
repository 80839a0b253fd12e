#include "cluster/coordinator/kept/errand_runner.hpp"

#include <spdlog/spdlog.h>

#include "cluster/coordinator/kept/errand_run.hpp"
#include "saving/kept/kept_shard.hpp"

namespace millrace::coordinator {
namespace {

constexpr Seconds kLookInterval{0.2};

ReadBack do_errand(const ErrandRun& run) {
  try {
    if (const auto* const copy = std::get_if<leader::CopyErrand>(&run.errand.task))
      return write_copy(run, *copy);
    fetch_dataset(run, std::get<leader::FetchErrand>(run.errand.task));
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}", run.errand.place.address, error.what());
    run.tell("keep_report", {{"error", error.what()},
                             {"is_damage", dynamic_cast<const KeptDamage*>(&error) != nullptr}});
  }
  return {};
}

}  // namespace

ErrandRunner::ErrandRunner(const Site& site, const Election& election)
    : key_(site.key),
      election_(election),
      scrubber_(key_),
      thread_("keeping copies", [this] { return follow_leader(); }) {}

ErrandRunner::~ErrandRunner() {
  thread_.join();
  for (auto& [id, running] : running_) {
    running.stop.request_stop();
    running.term_end.request_stop();
  }
}

// A thread whose report is refused ends by throwing. Nobody is left to tell, so that is ignored.
Seconds ErrandRunner::follow_leader() {
  std::erase_if(running_, [](const auto& entry) {
    return entry.second.thread.wait_for(Seconds(0)) == std::future_status::ready;
  });
  std::set<std::string> listed;
  const std::shared_ptr<Leadership> leadership = election_.leadership();
  if (leadership) {
    for (const auto& errand : leadership->view(std::mem_fn(&Leader::errands))) {
      listed.insert(errand->id);
      if (const auto known = running_.find(errand->id); known != running_.end()) {
        known->second.place.renew(errand->place);
        continue;
      }
      Running begun{leadership->term(), RenewablePlace(errand->place)};
      const ErrandRun run{*leadership,
                          key_,
                          *errand,
                          begun.place,
                          begun.stop.get_token(),
                          begun.term_end.get_token()};
      begun.thread = std::async(std::launch::async, [this, leadership, errand, run] {
        scrubber_.add(leadership, errand, do_errand(run));
      });
      running_.emplace(errand->id, std::move(begun));
    }
  }
  for (auto& [id, running] : running_) {
    if (!listed.contains(id)) running.stop.request_stop();
    if (!leadership || leadership->term() != running.term) running.term_end.request_stop();
  }
  return kLookInterval;
}

}  // namespace millrace::coordinator
