#include "cluster/coordinator/api/metrics.hpp"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace millrace::coordinator {
namespace {

constexpr Index kMostDisks = 100;

// The values of one scrape.
class Scrape {
 public:
  Scrape(bool leads, bool has_quorum) {
    gauge("leader", "1 if this coordinator leads", {}, leads ? 1 : 0);
    gauge("quorum", "1 if this coordinator is part of a quorum", {}, has_quorum ? 1 : 0);
  }

  // Leaves out a value that is null.
  void gauge(const std::string& name, const std::string& help, const prometheus::Labels& labels,
             const Json& value) {
    if (!value.is_number()) return;
    auto& family = prometheus::BuildGauge().Name(kPrefix + name).Help(help).Register(registry_);
    family.Add(labels).Set(value.get<double>());
  }
  void counter(const std::string& name, const std::string& help, const prometheus::Labels& labels,
               double value) {
    auto& family = prometheus::BuildCounter().Name(kPrefix + name).Help(help).Register(registry_);
    family.Add(labels).Increment(value);
  }

  HttpResponse response() const {
    // A worker's name may be any bytes. Writing JSON replaces those that are not UTF-8.
    const HttpResponse quoted =
        json_response(prometheus::TextSerializer().Serialize(registry_.Collect()));
    return {200, Json::parse(quoted.body).get<std::string>(),
            "text/plain; version=0.0.4; charset=utf-8"};
  }

 private:
  static constexpr const char* kPrefix = "millrace_";
  prometheus::Registry registry_;
};

void add_job(Scrape& scrape, Json status) {
  const prometheus::Labels job{{"id", status.at("job")}, {"user", status.at("user")}};
  scrape.gauge("job_step", "The last durable row", job, status["step"]);
  scrape.gauge("job_saved_step", "The latest saved step", job, status["saved_step"]);
  scrape.gauge("job_time", "Simulated time", job, status["time"]);
  scrape.gauge("job_saved_time", "Simulated time that is saved", job, status["saved_time"]);
  scrape.gauge("job_step_seconds", "Wall time of a step", job, status["seconds_per_step"]);
  scrape.gauge("job_workers", "Workers that it has", job, status["workers"]);
  scrape.gauge("job_attempts", "Starts and restarts", job, status["attempt"]);
  scrape.gauge("job_stragglers", "Machines that hold it back", job, status["slow_workers"]);
  scrape.gauge("job_kept_step", "The step of its kept copy", job, status["kept"]["step"]);
  scrape.gauge("job_kept_age_seconds", "Since the save that its kept copy has", job,
               status["kept"]["age_seconds"]);
  Json& save = status["last_save"];
  scrape.gauge("job_save_seconds", "Wall time of its latest save", job, save["seconds"]);
  scrape.gauge("job_save_bytes", "Size of its latest save", job, save["bytes"]);
  scrape.gauge("job_save_timestamp_seconds", "When its latest save committed", job, save["date"]);
  scrape.gauge("job_save_tolerated_losses", "Workers whose loss its latest save survives", job,
               status["protection"]["workers"]);
}

// Finished jobs are only counted, so that the series do not grow without end.
void add_jobs(Scrape& scrape, const Call& call) {
  Selected<Json> jobs = jobs_of(call, {.states = {"queued", "running", "recovering", "paused"}});
  for (const Json& job : jobs.entries) {
    auto status = call.leadership.view(
        [&](const Leader& leader) { return leader.status(job.at("job"), Detail::brief); });
    if (status) add_job(scrape, std::move(*status));
  }
  for (const char* const state : kJobStates)
    scrape.gauge("jobs", "Jobs by state", {{"state", state}}, jobs.counts[state]);
}

void add_keeping(Scrape& scrape, const Json& keeping) {
  if (keeping.at("target").is_null()) return;
  Index troubled = 0, unkept = 0;
  for (const Json& job : keeping.at("jobs")) {
    if (!job.at("kept_trouble").is_null()) ++troubled;
    if (job.at("kept").is_null()) ++unkept;
  }
  scrape.gauge("keep_interval_seconds", "Between a running job's kept copies", {},
               keeping.at("every"));
  scrape.gauge("jobs_with_kept_trouble", "Jobs whose kept copy is in trouble", {}, troubled);
  scrape.gauge("jobs_not_kept", "Jobs that have a save and no kept copy", {}, unkept);
}

// Those that an alarm for low room would name.
void add_disks(Scrape& scrape, const std::vector<WorkerEntry>& workers, bool wants_all) {
  std::vector<std::pair<Index, std::string_view>> disks;
  for (const WorkerEntry& worker : workers)
    if (worker.free_disk_bytes) disks.emplace_back(*worker.free_disk_bytes, worker.name);
  if (!wants_all && std::ssize(disks) > kMostDisks) {
    std::ranges::nth_element(disks, disks.begin() + kMostDisks);
    disks.resize(kMostDisks);
  }
  for (const auto& [bytes, name] : disks)
    scrape.gauge("worker_free_disk_bytes", "Room for saves", {{"node", std::string(name)}}, bytes);
}

void add_nodes(Scrape& scrape, const Selected<WorkerEntry>& workers, const Json& coordinators) {
  std::map<std::pair<std::string, std::string>, Index> counts{{{"worker", "idle"}, 0},
                                                              {{"worker", "busy"}, 0},
                                                              {{"worker", "down"}, 0},
                                                              {{"coordinator", "down"}, 0}};
  const auto add_slow = [&](const std::string& name, const std::string& resource) {
    scrape.gauge("node_slow", "1 for a machine that is found to be slow",
                 {{"node", name}, {"resource", resource}}, 1);
  };
  for (const auto& [state, count] : workers.counts)
    if (state != "slow") counts[{"worker", state}] = count;
  for (const WorkerEntry& worker : workers.entries) {
    if (worker.strikes > 0)
      scrape.gauge("worker_strikes", "Times that it has given wrong bits", {{"node", worker.name}},
                   worker.strikes);
    if (worker.slow) add_slow(worker.name, *worker.slow);
  }
  for (const Json& node : coordinators) {
    ++counts[{"coordinator", node.at("state")}];
    const prometheus::Labels name{{"node", node.at("name")}};
    scrape.gauge("coordinator_free_disk_bytes", "Room for records", name,
                 node.at("free_disk_bytes"));
    scrape.gauge("coordinator_descriptor_limit", "Files and links that it may open", name,
                 node.at("descriptor_limit"));
    if (node.at("slow").is_string()) add_slow(node.at("name"), node.at("slow"));
  }
  for (const auto& [kind, count] : counts)
    scrape.gauge("nodes", "Nodes by role and state", {{"role", kind.first}, {"state", kind.second}},
                 count);
}

}  // namespace

HttpResponse follower_metrics(bool has_quorum) { return Scrape(false, has_quorum).response(); }

HttpResponse show_metrics(const Call& call) {
  const Leadership& leadership = call.leadership;
  Scrape scrape(true, true);
  scrape.gauge("term", "Rises with each change of leader", {}, leadership.term());
  scrape.counter("commits_total", "Batches committed in this term", {},
                 static_cast<double>(leadership.commits()));
  scrape.counter("commit_seconds_total", "Wall time of those commits", {},
                 leadership.commit_seconds());
  add_jobs(scrape, call);
  add_keeping(scrape, leadership.view(std::mem_fn(&Leader::keeping)));
  const bool wants_all = call.request.query.contains("all");
  const Selected<WorkerEntry> workers =
      workers_of(call, wants_all ? Selection{} : Selection{.most_well = kMostDisks});
  add_nodes(scrape, workers, coordinators_of(call, workers.total));
  add_disks(scrape, workers.entries, wants_all);
  for (const Json& usage : leadership.view(std::mem_fn(&Leader::usage)))
    scrape.counter("user_machine_seconds_total", "Machine time used", {{"user", usage.at("user")}},
                   3600 * usage.at("machine_hours").get<double>());
  return scrape.response();
}

}  // namespace millrace::coordinator
