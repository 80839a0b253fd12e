// A rank that only pretends to step and to save. Its reports are as large as a real one's, and its
// shards have the pieces of a job whose statistics are full.
#pragma once

#include <random>

#include "analysis/statistics/summary.hpp"
#include "base/clock.hpp"
#include "base/json.hpp"
#include "cluster/protocol/heartbeat.hpp"
#include "grid/kept_heights.hpp"
#include "saving/rebuilding.hpp"
#include "shared_world.hpp"

namespace millrace::simulated {

inline NodeName name_of(Index worker) { return fmt::format("node{:05}", worker); }

inline void store(SharedWorld& world, const DatasetId& id, const Placement& placement) {
  for (const NodeName& node : nodes_of(placement))
    world.disks.at(std::stoul(node.substr(4))).add(id);
}

class SimulatedRank {
 public:
  SimulatedRank(SharedWorld& world, const Assignment& assignment)
      : world_(world),
        mesh_(world.meshes.at(assignment.id.attempt.value)),
        report_{assignment.id, assignment.rank},
        from_(assignment.save ? assignment.save->id.step : Step()),
        noise_(assignment.rank.value),
        neighbour_((assignment.rank.value + 1) % assignment.layout.ranks()) {
    world.pulses.at(report_.rank.value) = launched_at_;
    describe_shard(assignment);
    duty_.directive = {.logged = from_, .saved = from_};
    if (++mesh_.ranks < assignment.layout.ranks()) return;
    world.gauges.ordered_at = mesh_.began = launched_at_;
    world.gauges.attempt = assignment.id.attempt.value;
  }

  const AttemptId& id() const { return report_.id; }

  void obey(const Duty& duty) {
    const Directive before = duty_.directive;
    duty_ = {.directive = duty.directive, .placement = duty.placement};
    if (!is_first()) return;
    if (duty.directive.saved > before.saved) world_.gauges.committed_at = monotonic_seconds();
    if (duty.directive.logged > before.logged) world_.gauges.logged_at = monotonic_seconds();
  }

  // Returns whether it has news.
  bool advance(double now) {
    world_.pulses.at(report_.rank.value) = now;
    if (mesh_.began == 0) return false;
    SolverStatus& status = report_.status;
    const Step step = from_ + static_cast<Index>(std::max(now - mesh_.began, 0.0) / kStepSeconds);
    const bool has_begun = status.phase == SolverPhase::starting;
    if (has_begun) begin_stepping();
    const bool has_row = std::exchange(status.step, step) != step && is_first();
    const bool misses_a_peer = watch_neighbour(now);
    return save() || has_begun || has_row || misses_a_peer;
  }

  AttemptReport report(double now) {
    AttemptReport report = report_;
    report.seconds = now - launched_at_;
    report.status.busy_seconds_per_step *= std::uniform_real_distribution(0.97, 1.03)(noise_);
    for (Step step = std::max(duty_.directive.logged, from_) + 1;
         is_first() && step <= report.status.step; ++step)
      report.rows.push_back(
          {.step = step, .time = 1e-3 * static_cast<double>(step.value), .dt = 1e-3});
    return report;
  }

 private:
  static constexpr double kStepSeconds = 0.5;
  static constexpr double kQuietSeconds = 2.5;

  bool is_first() const { return report_.rank == Rank(0); }

  // Returns whether it has news, which it has twice a second while the neighbour is quiet.
  bool watch_neighbour(double now) {
    const double quiet = std::floor(2 * (now - world_.pulses.at(neighbour_.value))) / 2;
    QuietPeers peers;
    if (quiet >= kQuietSeconds) peers[neighbour_] = quiet;
    return std::exchange(report_.quiet_peers, peers) != peers;
  }

  void describe_shard(const Assignment& assignment) {
    const Case& settings = assignment.settings;
    const Box block = assignment.layout.block(assignment.rank, settings.grid);
    for (const char* array : {"u", "v", "w", "p", "p_before"})
      pieces_.push_back({array, block, {.is_float = true, .has_profile = true}});
    const Range heights = kept_heights(assignment.layout, assignment.rank, settings.grid.ny());
    for (const StatisticKind& kind :
         heights.empty() ? std::span<const StatisticKind>() : kStatisticKinds)
      for (const auto& [name, all] : arrays_of(kind, settings))
        if (const Range own = all.intersect(heights); !own.empty())
          pieces_.push_back({name, {own, {0, most_slots(kind)}, {0, kind.width(settings)}}});
    if (!is_first()) return;
    pieces_.push_back({"plane_means", {block.y, {0, 1}, {0, 2}}});
    Windows windows = Windows::for_case(settings);
    for (double time = 0; std::ssize(windows.all) < kMostWindows; ++time)
      windows.all.push_back({time + 0.1, time + 0.7, 1000, time + 0.3, 100, {0.1, 0.2}, 0.3});
    for (const StatisticKind& kind : kStatisticKinds)
      if (kind.width(settings) > 0)
        windows.weights(kind.statistic()).assign(most_slots(kind), 0.37);
    header_ = {{settings.grid}, {{"observers", ObservedSummary{windows}.encoded()}}};
  }

  void begin_stepping() {
    report_.status = {.phase = SolverPhase::stepping,
                      .first_step = from_,
                      .pause = {0, 0.1, 0.1, 0.1, 0.1},
                      .seconds_per_step = kStepSeconds,
                      .busy_seconds_per_step = kStepSeconds / 2,
                      .send_seconds_per_step = 1e-3};
    for (int phase = 0; phase < 15; ++phase)
      report_.status.phases.all.push_back(
          {fmt::format("{} {}", phase % 2 == 0 ? "phase" : "pressure: phase", phase), 0.0167,
           0.0166});
  }

  // Returns whether it has a new shard.
  bool save() {
    const Directive& directive = duty_.directive;
    const Step settled = std::max({directive.saved, directive.abandoned, from_});
    Gauges& gauges = world_.gauges;
    if (is_first() && mesh_.save_step <= settled.value && report_.status.step > settled &&
        (gauges.saves_begun < gauges.saves_asked || directive.save_and_stop)) {
      gauges.saves_begun = gauges.saves_asked.load();
      header_.field.step = report_.status.step;
      mesh_.save_step = report_.status.step.value;
      report_.notices = {
          {.step = report_.status.step, .header = header_, .last = directive.save_and_stop}};
    }
    const Step step(mesh_.save_step);
    if (step <= settled) {
      report_.notices.clear();
      report_.shards.clear();
      return false;
    }
    const std::vector<ProtectResult>& shards = report_.shards;
    if (!shards.empty() && shards[0].dataset.step == step &&
        shards[0].record.placement == duty_.placement)
      return false;
    const DatasetId dataset{id().job, id().attempt, step};
    ShardRecord record{report_.rank, pieces_, 0, noise_(), duty_.placement};
    for (const Piece& piece : pieces_) record.bytes += piece.bytes();
    store(world_, dataset, record.placement);
    report_.shards = {{.dataset = dataset,
                       .record = record,
                       .slowest = record.placement.owner,
                       .seconds = 1,
                       .sound = nodes_of(record.placement)}};
    gauges.last_shard_at = monotonic_seconds();
    return true;
  }

  SharedWorld& world_;
  Mesh& mesh_;
  AttemptReport report_;
  Step from_;
  double launched_at_ = monotonic_seconds();
  std::minstd_rand noise_;
  Rank neighbour_;
  Duty duty_;
  std::vector<Piece> pieces_;
  DatasetHeader header_;
};

}  // namespace millrace::simulated
