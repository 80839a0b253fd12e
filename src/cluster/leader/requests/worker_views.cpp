#include "cluster/leader/requests/worker_views.hpp"

#include <cstring>

#include "cluster/leader/data/drains.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/machines/strikes.hpp"
#include "cluster/leader/requests/paging.hpp"

namespace millrace::leader {
namespace {

// Null unless a durable attempt has it.
const Claim* shown_claim(const Cluster& cluster, const Worker& worker) {
  if (!worker.claim) return nullptr;
  const Progress& progress = cluster.jobs.at(worker.claim->id.job).durable->progress;
  return progress.life.is_live() && progress.attempt == worker.claim->id.attempt ? &*worker.claim
                                                                                 : nullptr;
}

// What last went wrong with it, for as long as that still counts against it.
std::string standing_note(const Cluster& cluster, const Worker& worker) {
  if (worker.record.down) return worker.record.down_cause;
  if (worker.is_hung) return "its disk does not answer";
  if (const auto why = why_still_draining(cluster, worker)) return *why;
  if (is_full(worker)) return "its disk is full, or cannot be written";
  if (has_only_its_floor(worker))
    return "its disk is full, but for the room that is held for saves";
  if (worker.unfit_until > cluster.now) return worker.note;
  if (is_repeat_offender(cluster, worker)) return "it keeps failing; last, " + worker.note;
  return "";
}

std::string_view state_of(const Cluster& cluster, const Worker& worker) {
  if (worker.record.down) return "down";
  if (worker.record.drained) return is_in_use(cluster, worker) ? "draining" : "drained";
  if (!is_responsive(cluster, worker)) return "suspect";
  return shown_claim(cluster, worker) || is_in_takeover(cluster, worker) ? "busy" : "idle";
}

// `usual` is null if no worker is healthy.
std::string note_on(const Cluster& cluster, const Worker& worker, const Arithmetic* usual) {
  std::string note = strikes_note(worker);
  const auto add = [&](std::string_view more) {
    note.append(note.empty() || more.empty() ? "" : "; ").append(more);
  };
  add(standing_note(cluster, worker));
  if (usual != nullptr && !worker.record.down && !worker.has(*usual))
    add("its build or arithmetic differs from most, so it cannot share their jobs");
  return note;
}

// As much of a worker as it takes to filter and to sort.
struct Glance {
  const Worker* worker = nullptr;
  std::string_view state;
  std::string_view job;
  std::string_view slow;
  std::string note;
  bool is_well = false;
};

Glance glance_at(const Cluster& cluster, const Worker& worker, const Arithmetic* usual) {
  Glance glance{.worker = &worker,
                .state = state_of(cluster, worker),
                .note = note_on(cluster, worker, usual)};
  if (const Claim* const claim = shown_claim(cluster, worker))
    glance.job = cluster.jobs.at(claim->id.job).shown_id();
  if (is_slow(cluster, worker)) glance.slow = worker.record.slow;
  glance.is_well = (glance.state == "idle" || glance.state == "busy") && glance.slow.empty() &&
                   glance.note.empty() && worker.record.damaged == 0;
  return glance;
}

bool is_selected(const Glance& glance, const Selection& selection) {
  const WorkerInfo& info = glance.worker->info();
  return selection.takes_state(glance.state, !glance.slow.empty()) &&
         selection.takes_place(glance.job, info.rack) &&
         selection.finds_words_in({info.name, "worker", glance.state, info.rack, glance.job,
                                   glance.slow.empty() ? "" : "slow", glance.slow,
                                   glance.worker->record.damaged > 0 ? "damaged" : "", glance.note,
                                   info.build});
}

// In the order of strverscmp, worker-2 comes before worker-10.
bool is_more_notable(const Glance& one, const Glance& other) {
  if (one.is_well != other.is_well) return other.is_well;
  return ::strverscmp(one.worker->name().c_str(), other.worker->name().c_str()) < 0;
}

void keep_fullest_of_the_well(std::vector<Glance>& chosen, Index most) {
  const auto rank = [](const Glance& glance) {
    return std::pair(glance.is_well,
                     glance.worker->free_disk_bytes.value_or(std::numeric_limits<Index>::max()));
  };
  keep_page(chosen, {.limit = most + std::ranges::count(chosen, false, &Glance::is_well)},
            [&](const Glance& one, const Glance& other) { return rank(one) < rank(other); });
}

void add_load(const Cluster& cluster, const Claim& claim, WorkerEntry& entry) {
  const Job& job = cluster.jobs.at(claim.id.job);
  const Rank rank = *claim.ranks.begin();
  const Box block = job.durable->attempt->layout.block(rank, job.spec().settings.grid);
  entry.job = job.shown_id();
  entry.rank = rank;
  entry.block = {block.x.size(), block.y.size(), block.z.size()};
  if (!job.run || job.progress().attempt != claim.id.attempt) return;
  if (const double busy = job.run->statuses[rank.value].busy_seconds_per_step; busy > 0)
    entry.busy_seconds_per_step = busy;
}

WorkerEntry entry_of(const Cluster& cluster, const Glance& glance) {
  const Worker& worker = *glance.worker;
  const WorkerInfo& info = worker.info();
  WorkerEntry entry{.name = info.name,
                    .state = glance.state,
                    .rack = info.rack,
                    .pid = info.pid,
                    .data_dir = info.data_dir,
                    .address = info.storage,
                    .build = info.build,
                    .threads = info.threads,
                    .memory_bytes = info.memory_bytes,
                    .disk_bytes = info.disk_bytes,
                    .free_disk_bytes = worker.free_disk_bytes,
                    .damaged = worker.record.damaged,
                    .strikes = std::ssize(worker.record.strikes),
                    .ephemeral = info.is_ephemeral,
                    .note = glance.note,
                    .disk_id = info.disk_id};
  if (worker.record.speed > 0) entry.speed = 1 / slowness_of(cluster, worker);
  if (!glance.slow.empty()) entry.slow = glance.slow;
  if (const Claim* const claim = shown_claim(cluster, worker)) add_load(cluster, *claim, entry);
  return entry;
}

}  // namespace

Selected<WorkerEntry> workers_view(const Cluster& cluster, const Selection& selection) {
  const auto kinds = count_arithmetics(cluster);
  std::map<std::string_view, Index> counts;
  std::vector<Glance> chosen;
  chosen.reserve(cluster.workers.size());
  for (const auto& [name, worker] : cluster.workers) {
    Glance glance = glance_at(cluster, worker, kinds.empty() ? nullptr : &kinds.front().first);
    ++counts[glance.state];
    if (!glance.slow.empty()) ++counts["slow"];
    if (is_selected(glance, selection)) chosen.push_back(std::move(glance));
  }
  Selected<WorkerEntry> selected{.total = std::ssize(cluster.workers),
                                 .counts = {counts.begin(), counts.end()},
                                 .matching = std::ssize(chosen)};
  if (selection.most_well) keep_fullest_of_the_well(chosen, *selection.most_well);
  if (selection.page) keep_page(chosen, *selection.page, is_more_notable);
  selected.entries.reserve(chosen.size());
  for (const Glance& glance : chosen) selected.entries.push_back(entry_of(cluster, glance));
  return selected;
}

}  // namespace millrace::leader
