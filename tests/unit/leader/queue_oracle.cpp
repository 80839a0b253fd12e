#include "leader/queue_oracle.hpp"

#include "cluster/leader/state/records.hpp"

namespace millrace::model {
namespace {

constexpr std::string_view kMakingWay = "making way for job ";
// The leader and the oracle look at use and waiting a moment apart.
constexpr double kScoreSlack = 10;

leader::Progress stored_progress(const World& world, const JobId& id) {
  return leader::unpack<leader::Progress>(world.store.state.records.at("job/" + id));
}

// It changes whenever the job's status does, but for its steps.
std::string stamp_of(const World& world, const JobId& id) {
  const leader::Progress progress = stored_progress(world, id);
  return fmt::format("{} {} {} {} {} {}", progress.attempt, progress.life.is_live(),
                     progress.life.is_active(), static_cast<int>(progress.life.shown_state()),
                     progress.life.reason(), checksum(world.store.state.files.at("spec/" + id)));
}

}  // namespace

bool QueueOracle::Known::waits() const {
  return status.at("state") == "queued" || status.at("waits") == true;
}

bool QueueOracle::Known::is_displaced() const {
  return !is_queued && status.at("history").back().at("workers") >= status.at("min_workers");
}

QueueOracle::QueueOracle(World& world) : world_(world) {
  world.watchers.emplace_back([this](bool is_shown) {
    const Index batches = world_.store.batches;
    if (is_shown && std::exchange(batches_, batches) != batches && has_news()) watch();
  });
}

bool QueueOracle::has_news() const {
  return std::ranges::any_of(world_.seen, [&](const auto& entry) {
    const auto stamp = stamps_.find(entry.first);
    const bool is_over = entry.second.state == "cancelled" && stamp != stamps_.end() &&
                         jobs_.at(entry.first).status.at("state") == "cancelled";
    return !is_over && (stamp == stamps_.end() || stamp->second != stamp_of(world_, entry.first));
  });
}

void QueueOracle::refresh() {
  for (const auto& [id, seen] : world_.seen) {
    Known& job = jobs_[id];
    stamps_[id] = stamp_of(world_, id);
    job.status = world_.status(id);
    job.settings =
        leader::unpack<leader::JobSpec>(world_.store.state.files.at("spec/" + id)).settings;
    job.asked = stored_progress(world_, id).ticket.asked.value_or(job.status.at("submitted"));
    job.attempt = job.number("attempt");
    job.nodes = job.status.at("nodes");
    job.machines = {job.nodes.begin(), job.nodes.end()};
    job.is_live = !job.nodes.empty();
  }
}

void QueueOracle::watch() {
  const Jobs before = jobs_;
  refresh();
  for (auto& [id, job] : jobs_) {
    const auto earlier = before.find(id);
    const bool was_live = earlier != before.end() && earlier->second.is_live;
    const Index attempt = earlier == before.end() ? 0 : earlier->second.attempt;
    const std::string cause = stored_progress(world_, id).cause;
    if (was_live && (!job.is_live || job.attempt != attempt) && cause.starts_with(kMakingWay)) {
      on_yield(id, job, cause);
      job.is_queued = true;
    }
    if (job.attempt != attempt) on_start(id, job, before);
    const Json& state = job.status.at("state");
    if (state == "queued" || state == "finished" || (state == "paused" && !job.waits()))
      job.is_queued = true;
  }
  check_shares();
}

void QueueOracle::on_start(const JobId& id, Known& job, const Jobs& before) {
  const Json& history = job.status.at("history");
  const Index workers = history.back().at("workers");
  const bool only_catches_up = workers < job.status.at("min_workers");
  const auto earlier = before.find(id);
  const Known& was = earlier == before.end() ? job : earlier->second;
  const bool takes_a_turn = job.is_queued || job.last_workers < job.status.at("min_workers");
  world_.notes.push_back(fmt::format("  job {} has {}", id, fmt::join(job.nodes, " ")));
  if (job.is_queued) job.passed = job.maybe_passed = job.outgrew = {};
  for (auto& [other_id, other] : jobs_) {
    if (other_id == id || other.status.at("state") == "cancelled") continue;
    other.may_be_overtaken = true;
    job.maybe_passed[other_id] = other.turns;
    const auto known = before.find(other_id);
    if (known == before.end() || !known->second.waits() || !other.waits()) continue;
    if (takes_a_turn && !only_catches_up && is_surely_ahead(other, was, before))
      job.passed[other_id] = other.turns;
    if (takes_a_turn || workers <= job.most_workers || !workers_in({"draining", "drained"}).empty())
      continue;
    if (!still_waits(job.outgrew, other_id)) job.grew_from[other_id] = job.most_workers;
    job.outgrew[other_id] = other.turns;
  }
  job.most_workers = job.is_queued ? workers : std::max(job.most_workers, workers);
  job.last_workers = workers;
  job.is_queued = false;
  if (only_catches_up) return;
  job.may_be_overtaken = false;
  ++job.turns;
}

void QueueOracle::on_yield(const JobId& id, const Known& job, const std::string& cause) {
  ++yields;
  const JobId head = cause.substr(kMakingWay.size());
  const auto then = job.maybe_passed.find(head);
  // The head may have started as soon as the job had stopped.
  require(then != job.maybe_passed.end() && then->second + 1 >= jobs_.at(head).turns,
          "job {} was stopped for job {}, which it never went past", id, head);
}

// The least and the most that it can have been since the last look.
std::pair<double, double> QueueOracle::score_bounds(const Known& job, const Jobs& before) const {
  const Json& user = job.status.at("user");
  double least = 0, most = 0, used = 0;
  for (const auto& [id, other] : jobs_) {
    if (other.status.at("user") != user) continue;
    const auto earlier = before.find(id);
    const bool is_same = earlier != before.end() && earlier->second.attempt == other.attempt;
    const Index then = earlier == before.end() ? 0 : earlier->second.number("workers");
    least += is_same ? static_cast<double>(std::min(then, other.number("workers"))) : 0;
    most += static_cast<double>(std::max(then, other.number("workers")));
  }
  for (const Json& entry : world_.leader().usage())
    if (entry.at("user") == user) used = 3600 * entry.at("recent_machine_hours").get<double>();
  const auto score = [&](double held) {
    return (used + 3600 * held) / static_cast<double>(world_.machines.all.size() + 1) +
           job.asked / 4;
  };
  return {score(least) - kScoreSlack, score(most) + kScoreSlack};
}

bool QueueOracle::is_surely_ahead(const Known& one, const Known& other, const Jobs& before) const {
  if (one.is_displaced() != other.is_displaced()) return one.is_displaced();
  if (other.may_be_overtaken) return false;
  if (one.status.at("user") == other.status.at("user")) return one.asked < other.asked;
  return score_bounds(one, before).second < score_bounds(other, before).first;
}

bool QueueOracle::still_waits(const std::map<JobId, Index>& passed, const JobId& id) const {
  const auto then = passed.find(id);
  return then != passed.end() && then->second == jobs_.at(id).turns;
}

Index QueueOracle::memory_each(const Case& settings, Index workers) const {
  const std::optional<Layout> layout = choose_layout(settings, workers, {});
  return layout ? estimate(settings, *layout, {}).memory_bytes : Index{1} << 50;
}

bool QueueOracle::fits(const Case& settings, Index count, const std::vector<NodeName>& workers,
                       const std::set<JobId>& beside) const {
  std::map<std::string, Index> held;
  for (const JobId& id : beside) {
    const Known& job = jobs_.at(id);
    const Index each = memory_each(job.settings, std::ssize(job.nodes));
    for (const NodeName& name : job.nodes)
      held[world_.machines.all.at(name).info.storage.host] += each;
  }
  const Index each = count > 0 ? memory_each(settings, count) : 0;
  for (const NodeName& name : workers) {
    const WorkerInfo& info = world_.machines.all.at(name).info;
    if (held[info.storage.host] + each > info.memory_bytes) continue;
    held[info.storage.host] += each;
    --count;
  }
  return count <= 0;
}

std::vector<NodeName> QueueOracle::workers_in(const std::set<std::string>& states) const {
  std::vector<NodeName> names;
  for (const Json& worker : world_.leader().workers())
    if (states.contains(worker.at("state"))) names.push_back(worker.at("name"));
  return names;
}

std::set<JobId> QueueOracle::live_jobs() const {
  std::set<JobId> live;
  for (const auto& [id, job] : jobs_)
    if (job.is_live) live.insert(id);
  return live;
}

Index QueueOracle::capacity(const Case& settings, Index fewest, Index wanted) const {
  const std::vector<NodeName> healthy = workers_in({"idle", "busy"});
  for (Index count = wanted; count >= fewest; --count)
    if (fits(settings, count, healthy, {})) return count;
  return 0;
}

// One that has lost machines takes what it can get. Any other waits for all that the cluster has.
bool QueueOracle::could_start(const Known& job, const std::vector<NodeName>& workers,
                              const std::set<JobId>& beside) const {
  const Index fewest = job.number("min_workers");
  const Index most = capacity(job.settings, fewest, job.number("stepping_workers"));
  for (Index count = most; count > 0 && count >= (job.is_displaced() ? fewest : most); --count)
    if (fits(job.settings, count, workers, beside)) return true;
  return false;
}

// Of workers and of memory.
void QueueOracle::check_shares() const {
  std::map<NodeName, JobId> holders;
  std::map<std::string, Index> held;
  for (const JobId& id : live_jobs()) {
    const Known& job = jobs_.at(id);
    const Index each = memory_each(job.settings, std::ssize(job.nodes));
    for (const NodeName& name : job.nodes) {
      require(holders.try_emplace(name, id).first->second == id, "{} is in two jobs", name);
      const WorkerInfo& info = world_.machines.all.at(name).info;
      require((held[info.storage.host] += each) <= info.memory_bytes,
              "job {} overfills the memory of {}", id, info.storage.host);
    }
  }
}

void QueueOracle::check_order() const {
  for (const auto& [id, job] : jobs_)
    for (const auto& [other_id, other] : jobs_) {
      const Json &place = job.status.at("place"), &other_place = other.status.at("place");
      if (id == other_id || place.is_null() || other_place.is_null()) continue;
      require(place != other_place, "jobs {} and {} have one place", id, other_id);
      require(place < other_place || !is_surely_ahead(job, other, jobs_),
              "job {} should come before job {}", id, other_id);
    }
}

void QueueOracle::check_head(const JobId& id, const Known& head) const {
  std::vector<NodeName> workers = workers_in({"idle"});
  std::set<JobId> beside;
  for (const JobId& other_id : live_jobs()) {
    const Known& other = jobs_.at(other_id);
    if (still_waits(other.passed, id)) {
      workers.insert(workers.end(), other.machines.begin(), other.machines.end());
      continue;
    }
    beside.insert(other_id);
    if (!still_waits(other.outgrew, id)) continue;
    const Index own = std::min(other.grew_from.at(id), std::ssize(other.machines));
    workers.insert(workers.end(), std::next(other.machines.begin(), own), other.machines.end());
  }
  require(!could_start(head, workers, beside), "job {} waits for workers that were taken past it",
          id);
}

void QueueOracle::check_turns() {
  watch();
  check_order();
  const std::vector<NodeName> idle = workers_in({"idle"});
  std::vector<JobId> runnable;
  bool any_waits = false;
  for (const auto& [id, job] : jobs_) {
    const std::string reason = job.status.at("reason");
    require(job.status.at("state") != "failed", "job {} failed: {}", id, reason);
    require(job.status.at("state") != "recovering", "job {} still recovers: {}", id, reason);
    require(job.is_live == (job.status.at("state") == "running"), "job {} only seems to run", id);
    any_waits = any_waits || job.waits();
    if (!job.waits()) continue;
    require(!reason.empty(), "job {} does not say what it waits for", id);
    if (reason.find("cannot be made whole") != std::string::npos) continue;
    require(!could_start(job, idle, live_jobs()), "job {} waits beside enough idle workers: {}", id,
            reason);
    if (capacity(job.settings, job.number("min_workers"), job.number("stepping_workers")) > 0)
      runnable.push_back(id);
  }

  for (const JobId& id : runnable) {
    const Known& job = jobs_.at(id);
    const auto comes_later = [&](const JobId& other_id) {
      const Json &place = job.status.at("place"), &later = jobs_.at(other_id).status.at("place");
      return other_id == id || (place.is_null() || later.is_null()
                                    ? job.is_displaced() && !jobs_.at(other_id).is_displaced()
                                    : place < later);
    };
    if (std::ranges::all_of(runnable, comes_later)) check_head(id, job);
  }

  for (const JobId& id : live_jobs()) {
    const Known& job = jobs_.at(id);
    const Index workers = job.number("workers"), wanted = job.number("stepping_workers");
    require(workers >= job.number("min_workers") && workers <= wanted, "job {} runs on {} workers",
            id, workers);
    std::vector<NodeName> pool = idle;
    pool.insert(pool.end(), job.machines.begin(), job.machines.end());
    std::set<JobId> others = live_jobs();
    others.erase(id);
    const bool is_endless = job.status.at("seconds_left").is_null() ||
                            job.status.at("seconds_left").get<double>() > 600;
    require(any_waits || workers == wanted || !is_endless || world_.now < doubts_until ||
                !fits(job.settings, wanted, pool, others),
            "job {} does not grow, though no job waits", id);
  }
}

}  // namespace millrace::model
