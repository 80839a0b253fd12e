// Loads three coordinators that run on this machine, without workers: simulated ones run a job of
// 25 million points each and save it every 20 s, while clients poll. Then it kills the leader.
//
//   control_plane_benchmark CLUSTER_FOLDER [WORKERS] [CLIENTS] [SECONDS]
#include <httplib.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cluster/protocol/cluster_settings.hpp"
#include "simulated_workers.hpp"

namespace millrace {
namespace {

constexpr const char* kCase = R"(
[grid]
size = [25.13, 2.0, 9.42]
cells = [8192, 1536, {}]
stretch = 2.0
[flow]
re_bulk = 125000
[time]
steps = 1000000
)";

struct User : httplib::SSLClient {
  User(const ClusterFolder& folder, const Address& api) : SSLClient(api.host, api.port) {
    set_ca_cert_path(folder.authority_file());
    set_bearer_token_auth(folder.token());
    set_keep_alive(true);
    set_tcp_nodelay(true);
    set_read_timeout(60);
  }
  static Json json_of(const httplib::Result& result) {
    if (!result || result->status != 200) fail("{}", result ? result->body : "no answer");
    return Json::parse(result->body);
  }
};

class Latencies {
 public:
  void poll(User user, const std::string& path, Seconds pause, const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(pause)) {
      const double began = monotonic_seconds();
      const auto result = user.Get(path);
      const std::lock_guard lock(mutex_);
      milliseconds_.push_back(1e3 * (monotonic_seconds() - began));
      if (!result || result->status != 200) ++failures_;
    }
  }
  void print(std::string_view what) {
    std::ranges::sort(milliseconds_);
    const std::size_t count = milliseconds_.size();
    fmt::print("{:<7} {} requests, {} failed; median {:.1f} ms, 99% {:.1f} ms, worst {:.1f} ms\n",
               what, count, failures_, milliseconds_[count / 2], milliseconds_[count * 99 / 100],
               milliseconds_.back());
  }

 private:
  std::mutex mutex_;
  std::vector<double> milliseconds_;
  Index failures_ = 0;
};

CoordinatorSettings find_leader(const ClusterFolder& folder) {
  for (int round = 0; round < 600; ++round, std::this_thread::sleep_for(Seconds(0.05)))
    for (const auto& coordinator : folder.settings().coordinators)
      if (const auto health = User(folder, coordinator.api).Get("/v1/health");
          health && User::json_of(health).at("leader") == true)
        return coordinator;
  fail("no coordinator leads");
}

void print_status(User& user, const std::string& job) {
  const Json status = User::json_of(user.Get("/v1/jobs/" + job));
  fmt::print("{} on {} workers in attempt {}, at step {}; last save {}\n",
             status.at("state").dump(), status.at("workers").dump(), status.at("attempt").dump(),
             status.at("step").dump(), status.at("last_save").dump());
}

void kill_leader(const ClusterFolder& folder, User& user, const std::string& job) {
  for (const Json& node : User::json_of(user.Get("/v1/nodes")))
    if (node.value("leader", false)) ::kill(node.at("pid").get<pid_t>(), SIGKILL);
  const double killed = monotonic_seconds();
  std::this_thread::sleep_for(Seconds(0.1));
  const CoordinatorSettings leader = find_leader(folder);
  fmt::print("another led {:.1f} s after the leader was killed\n", monotonic_seconds() - killed);
  User next(folder, leader.api);
  const Index step = User::json_of(next.Get("/v1/jobs/" + job)).at("step");
  User::json_of(next.Get(fmt::format("/v1/jobs/{}/rows?from={}&wait=30", job, step + 1)));
  fmt::print("the next row came after {:.1f} s\n", monotonic_seconds() - killed);
  std::this_thread::sleep_for(Seconds(20));
  print_status(next, job);
}

void run(const ClusterFolder& folder, Index worker_count, Index client_count, double seconds) {
  const CoordinatorSettings leader = find_leader(folder);
  User user(folder, leader.api);
  const double began = monotonic_seconds();
  SimulatedWorkers workers(folder, worker_count);
  const std::jthread beats([&](const std::stop_token& stop) { workers.run(stop); });
  while (std::ssize(User::json_of(user.Get("/v1/nodes"))) <= worker_count)
    std::this_thread::sleep_for(Seconds(0.5));
  std::this_thread::sleep_for(Seconds(kHeartbeatSeconds));
  fmt::print("{} workers joined within {:.1f} s\n", worker_count, monotonic_seconds() - began);

  const double submitted = monotonic_seconds();
  const Json submission{{"case", fmt::format(kCase, 2 * worker_count)}, {"workers", worker_count}};
  const std::string job =
      User::json_of(user.Post("/v1/jobs", submission.dump(), "application/json")).at("job");
  fmt::print("submit took {:.2f} s\n", monotonic_seconds() - submitted);

  Latencies statuses;
  Latencies nodes;
  {
    std::vector<std::jthread> clients;
    const auto add = [&](Latencies& into, const std::string& path, Seconds pause) {
      clients.emplace_back([&, path, pause](const std::stop_token& stop) {
        into.poll({folder, leader.api}, path, pause, stop);
      });
    };
    for (Index index = 0; index < client_count; ++index)
      add(statuses, "/v1/jobs/" + job, Seconds(0.1));
    for (Index index = 0; index <= client_count / 10; ++index) add(nodes, "/v1/nodes", Seconds(2));
    while (User::json_of(user.Get("/v1/jobs/" + job + "/rows?wait=5")).at("step") == 0 &&
           monotonic_seconds() < submitted + seconds) {
    }
    fmt::print("first row after {:.1f} s\n", monotonic_seconds() - submitted);
    std::this_thread::sleep_for(Seconds(submitted + seconds - monotonic_seconds()));
    for (auto& client : clients) client.request_stop();
  }
  statuses.print("status");
  nodes.print("nodes");
  print_status(user, job);
  kill_leader(folder, user, job);
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::err);
  const auto number = [&](int index, int otherwise) {
    return index < count ? std::stoi(arguments[index]) : otherwise;
  };
  millrace::run({count > 1 ? arguments[1] : "."}, number(2, 4000), number(3, 40), number(4, 60));
}
