#include "cluster/worker/ranks.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace millrace::inline worker {
namespace {

// Its pages can serve any other.
Rank rank_of_largest_block(const Layout& layout, const Grid& grid) {
  Rank largest;
  for (Rank rank; rank.value < layout.ranks(); ++rank)
    if (layout.block(rank, grid).size() > layout.block(largest, grid).size()) largest = rank;
  return largest;
}

}  // namespace

void Ranks::obey(const Orders& orders) {
  end_all_but(orders.duties);
  if (orders.fetch_ahead) fetch_ahead_.start(*orders.fetch_ahead);
  start_missing(orders.duties);
  for (const Duty& duty : orders.duties)
    if (AttemptRun* const run = run_for(duty)) run->obey(duty);
  if (orders.keeps_solver) return;
  const std::optional<Rehearsal>& wanted = orders.rehearsal;
  std::erase_if(ready_, [&](const auto& solver) {
    return !wanted || !solver->has_only_rehearsed(wanted->job, wanted->layout);
  });
  if (wanted && ready_.empty()) rehearse(*wanted);
}

void Ranks::tend() {
  for (AttemptRun& run : runs_) {
    run.tend();
    if (!fetch_ahead_.is_under_way()) run.tell_fetched();
  }
}

// One rank may be stepping while another starts, or waits to take over.
Foreground Ranks::foreground() const {
  Foreground all;
  if (fetch_ahead_.is_under_way()) return all;  // it makes way for nothing, as the job waits for it
  for (const AttemptRun& run : runs_) {
    const Foreground own = run.foreground();
    all = {std::max(all.step_seconds, own.step_seconds), all.is_moving_state || own.is_moving_state,
           std::max(all.stretch, own.stretch)};
  }
  return all;
}

std::vector<AttemptReport> Ranks::reports() const {
  std::vector<AttemptReport> reports;
  reports.reserve(runs_.size());
  for (const AttemptRun& run : runs_) reports.push_back(run.report());
  return reports;
}

void Ranks::end_all_but(const std::vector<Duty>& duties) {
  const auto ended = runs_.remove_if([&](AttemptRun& run) {
    if (std::ranges::any_of(duties, [&](const Duty& duty) { return run.serves(duty); }))
      return false;
    if (auto solver = run.park()) ready_.push_back(std::move(solver));
    parts_.has_news = true;
    return true;
  });
  if (ended > 0 && runs_.empty()) parts_.keeper.expect_shard(0);
}

void Ranks::start_missing(const std::vector<Duty>& duties) {
  std::vector<std::pair<SolverLaunch, std::unique_ptr<SolverChild>>> starts;
  for (const Duty& duty : duties) {
    if (!duty.assignment || run_for(duty) != nullptr) continue;
    auto& [launch, solver] = starts.emplace_back(launch_, nullptr);
    launch.assignment = *duty.assignment;
    fetch_ahead_.offer_to(launch);
    const auto found = std::ranges::find_if(
        ready_, [&](const auto& ready) { return ready->suits(*duty.assignment); });
    if (found == ready_.end() || duty.assignment->needs_new_solver) continue;
    solver = std::move(*found);
    ready_.erase(found);
  }
  if (!starts.empty()) ready_.clear();  // their memory is needed
  for (auto& [launch, solver] : starts) runs_.emplace_back(launch, parts_, std::move(solver));
}

void Ranks::rehearse(const Rehearsal& rehearsal) try {
  SolverLaunch launch = launch_;
  launch.assignment = {.id = {rehearsal.job},
                       .rank = rank_of_largest_block(rehearsal.layout, rehearsal.settings.grid),
                       .settings = rehearsal.settings,
                       .layout = rehearsal.layout};
  launch.is_rehearsal = true;
  ready_.push_back(std::make_unique<SolverChild>(parts_.port, parts_.network, parts_.inbox));
  ready_.back()->launch(launch, nullptr);
  spdlog::info("getting ready as a spare of job {}", rehearsal.job);
} catch (const std::exception& error) {
  spdlog::warn("cannot get ready as a spare: {}", error.what());
}

AttemptRun* Ranks::run_for(const Duty& duty) {
  const auto found =
      std::ranges::find_if(runs_, [&](const AttemptRun& run) { return run.serves(duty); });
  return found == runs_.end() ? nullptr : &*found;
}

}  // namespace millrace::inline worker
