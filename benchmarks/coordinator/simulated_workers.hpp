// Workers that find and follow the leader with the real code, and only pretend to step and save.
#pragma once

#include <sys/resource.h>

#include <list>

#include "base/json.hpp"
#include "cluster/worker/leader_line.hpp"

namespace millrace {

class SimulatedWorker {
 public:
  static constexpr double kStepSeconds = 0.5;
  static constexpr Index kStepsBetweenSaves = 40;

  SimulatedWorker(Index index, const Address& storage, const ClusterSettings& cluster,
                  Network& network, Inbox& inbox, Witness& witness, Index datasets)
      : line_(cluster, network, inbox, witness, std::bind_front(&SimulatedWorker::obey, this)) {
    const std::string name = fmt::format("simulated-{}", index);
    // Workers on one host share its memory and disk, so they are vast.
    heartbeat_.info = {.name = name,
                       .rack = fmt::format("rack-{}", index / 20),
                       .boot_id = name,
                       .disk_id = name,
                       .storage = storage,
                       .mesh = storage,
                       .data_dir = "/var/lib/millrace/" + name,
                       .build = "simulated",
                       .fingerprint = "simulated",
                       .memory_bytes = Index{1} << 46,
                       .disk_bytes = Index{1} << 48,
                       .assignment_version = kAssignmentVersion};
    heartbeat_.free_disk_bytes = heartbeat_.info.disk_bytes;
    // All that the first job will save, or the leader would find those missing.
    if (datasets > 0) heartbeat_.inventory.emplace();
    for (Index save = 1; save <= datasets; ++save)
      heartbeat_.inventory->push_back({"1", Attempt(1), Step(save * kStepsBetweenSaves)});
  }

  // `steps` is how far each attempt has come from its save.
  void tend(const std::map<AttemptId, Step>& steps) {
    for (AttemptReport& report : heartbeat_.ranks)
      if (const auto found = steps.find(report.id); found != steps.end())
        advance(report, from_ + found->second.value);
    if (line_.delay(has_news_) > 0) return;
    has_news_ = false;
    heartbeat_.term = line_.term();
    line_.send(heartbeat_);
  }

  void restart_if_first_rank() {
    if (!attempt() || heartbeat_.ranks[0].rank != Rank(0)) return;
    heartbeat_.ranks.clear();
    heartbeat_.info.boot_id += "+";
    has_news_ = true;
  }

  std::optional<AttemptId> attempt() const {
    return heartbeat_.ranks.empty() ? std::nullopt : std::optional(heartbeat_.ranks[0].id);
  }
  Index ranks() const { return ranks_; }

 private:
  void obey(const Orders& orders, bool fresh) {
    has_news_ = has_news_ || fresh;
    if (attempt() && (orders.duties.empty() || orders.duties[0].id != attempt())) {
      heartbeat_.ranks.clear();
      has_news_ = true;
    }
    for (const DatasetId& id : orders.dead) std::erase(*heartbeat_.inventory, id);
    if (orders.duties.empty()) return;
    const Duty& duty = orders.duties.front();
    directive_ = duty.directive;
    placement_ = duty.placement;
    if (attempt() || !duty.assignment) return;
    const Assignment& assignment = *duty.assignment;
    heartbeat_.ranks = {{assignment.id, assignment.rank}};
    has_news_ = true;
    from_ = assignment.save ? assignment.save->id.step : Step();
    ranks_ = assignment.layout.ranks();
    grid_ = assignment.settings.grid;
    block_ = assignment.layout.block(assignment.rank, grid_);
  }

  void advance(AttemptReport& report, Step step) {
    const bool is_first = report.rank == Rank(0);
    if (report.status.phase != SolverPhase::stepping || (is_first && report.status.step != step))
      has_news_ = true;
    report.status = {.phase = SolverPhase::stepping,
                     .step = step,
                     .seconds_per_step = kStepSeconds,
                     .busy_seconds_per_step = kStepSeconds / 2};
    report.rows.clear();
    for (Step next = std::max(directive_.logged, from_) + 1; is_first && next <= step; ++next)
      report.rows.push_back(
          {.step = next, .time = 0.01 * static_cast<double>(next.value), .dt = 0.01});
    tend_save(report, step);
  }

  // As with real solvers, one is in flight at a time.
  void tend_save(AttemptReport& report, Step step) {
    const Step settled = std::max({directive_.saved, directive_.abandoned, from_});
    const Step save(settled.value - settled.value % kStepsBetweenSaves + kStepsBetweenSaves);
    if (!report.shards.empty() && report.shards[0].dataset.step == save &&
        report.shards[0].record.placement == placement_)
      return;
    report.notices.clear();
    report.shards.clear();
    if (step < save) return;
    has_news_ = true;
    if (report.rank == Rank(0)) report.notices.push_back({save, {.field = {grid_, save}}});
    ShardRecord record{report.rank, {}, 40 * block_.size(), 1, placement_};
    for (const char* array : {"u", "v", "w", "p", "p_before"})
      record.pieces.push_back({array, block_});
    report.shards.push_back({{report.id.job, report.id.attempt, save}, record});
  }

  LeaderLine line_;
  Heartbeat heartbeat_;
  bool has_news_ = false;
  Directive directive_;
  Placement placement_;
  Step from_;
  Index ranks_ = 0;
  Grid grid_;
  Box block_;
};

// They all run on one thread. An attempt steps while all its ranks are there.
class SimulatedWorkers {
 public:
  static inline std::atomic<bool> is_crash_due = false;  // of each job's first rank

  SimulatedWorkers(const ClusterFolder& folder, Index count, Index datasets = 0)
      : witness_(folder.settings_file().parent_path() / "simulated-testimony.json", folder.key()),
        network_(folder.key()) {
    rlimit descriptors{};
    ::getrlimit(RLIMIT_NOFILE, &descriptors);
    descriptors.rlim_cur = descriptors.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &descriptors);
    // A coordinator tries this port to learn whether a worker has ended.
    Descriptor listener = listen_on({"127.0.0.1", 0});
    const Address storage{"127.0.0.1", port_of(listener)};
    network_.accept(std::move(listener), [](const std::shared_ptr<Link>& link) {
      link->start({[link](const Bytes& /*frame*/) {}, [](const std::string& /*why*/) {}});
    });
    const ClusterSettings cluster = folder.settings();
    for (Index index = 0; index < count; ++index)
      workers_.emplace_back(index, storage, cluster, network_, inbox_, witness_, datasets);
  }

  // They start one after another, as machines do.
  void run(const std::stop_token& stop) {
    constexpr double kStartsEachSecond = 400;
    const double began = monotonic_seconds();
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(Seconds(0.01));
      inbox_.run(Seconds(0));
      if (is_crash_due.exchange(false))
        for (SimulatedWorker& worker : workers_) worker.restart_if_first_rank();
      const std::map<AttemptId, Step> steps = count_steps();
      double started = kStartsEachSecond * (monotonic_seconds() - began);
      for (SimulatedWorker& worker : workers_)
        if (--started > 0) worker.tend(steps);
    }
  }

 private:
  std::map<AttemptId, Step> count_steps() {
    std::map<AttemptId, Index> present;
    std::map<AttemptId, Step> steps;
    const double now = monotonic_seconds();
    for (const SimulatedWorker& worker : workers_) {
      const std::optional<AttemptId> id = worker.attempt();
      if (!id || ++present[*id] < worker.ranks()) continue;
      const double seconds = now - began_.try_emplace(*id, now).first->second;
      steps[*id] = Step(static_cast<Index>(seconds / SimulatedWorker::kStepSeconds));
    }
    return steps;
  }

  Inbox inbox_;
  Witness witness_;
  Network network_;
  std::list<SimulatedWorker> workers_;
  std::map<AttemptId, double> began_;
};

}  // namespace millrace
