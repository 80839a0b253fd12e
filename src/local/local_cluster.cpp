#include "local/local_cluster.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "base/process.hpp"
#include "base/thread_pool.hpp"
#include "client/client.hpp"
#include "coordinator/credentials.hpp"
#include "local/ports.hpp"
#include "local/versioned_json.hpp"

namespace millrace {

MILLRACE_JSON(LocalShape, workers, coordinators, racks, threads)

namespace {

namespace fs = std::filesystem;

constexpr Index kShapeFormat = 1;
constexpr double kLongestStartSeconds = 180;

std::string rack_of(Index index, const std::string& name, const LocalShape& shape) {
  return shape.racks == 0 ? name : fmt::format("rack-{}", index % shape.racks + 1);
}

void create_private_folder(const Path& folder) {
  if (fs::is_directory(folder) && !fs::is_empty(folder)) return;
  create_folders(folder);
  fs::permissions(folder, fs::perms::owner_all);
}

std::string tail_of(const Path& log) {
  constexpr Index kBytes = 1500;
  const File file(log, O_RDONLY);
  const Index size = file.size();
  std::string tail(std::min(size, kBytes), '\0');
  file.read_at(size - std::ssize(tail), writable_bytes_of(std::span(tail)));
  return size > kBytes ? tail.substr(tail.find('\n') + 1) : tail;
}

std::set<std::string> names_of(const std::vector<NodeProcess>& nodes) {
  std::set<std::string> names;
  for (const NodeProcess& node : nodes) names.insert(node.name);
  return names;
}

// A stopped cluster keeps its ports. If they are taken, as they are when its folder is a copy, a
// lone coordinator moves; several cannot, because etcd stores its members' addresses.
void settle_ports(const ClusterFolder& folder, const LocalShape& shape, PortClaims& claims) {
  const bool is_new = !fs::exists(folder.settings_file());
  ClusterSettings settings = is_new ? ClusterSettings{} : folder.settings();
  settings.coordinators.resize(shape.coordinators);
  for (Index index = 0; index < shape.coordinators; ++index) {
    CoordinatorSettings& coordinator = settings.coordinators[index];
    if (!is_new && claims.claim(coordinator.api.port)) continue;
    if (!is_new && shape.coordinators > 1)
      fail("{} needs ports {} to {}, which another program is using; stop that first",
           coordinator.name, coordinator.api.port, coordinator.etcd_peer.port);
    const std::string name = fmt::format("coordinator-{}", index + 1);
    coordinator =
        coordinator_at(name, rack_of(index, name, shape), {kLoopback, claims.claim_any()});
    if (!is_new) folder.write_settings(settings);
  }
  if (is_new) init_cluster(folder, settings);
}

}  // namespace

LocalCluster::LocalCluster(const Path& folder, std::function<void()> check)
    : folder_{fs::weakly_canonical(fs::absolute(folder))}, check_(std::move(check)) {}

std::optional<LocalShape> LocalCluster::shape() const {
  if (!fs::exists(shape_file())) return std::nullopt;
  const Json stored = read_versioned_json(shape_file(), kShapeFormat);
  return stored.get<LocalShape>();
}

void LocalCluster::create_folder() const {
  if (fs::exists(folder_.path) && !fs::is_directory(folder_.path))
    fail<BadInput>("{} is a file; name a folder", folder_.path.string());
  if (fs::exists(folder_.settings_file()) && !fs::exists(shape_file()))
    fail<BadInput>("{} belongs to a cluster that is not local; name another folder",
                   folder_.path.string());
  for (const Path& folder : {folder_.path, nodes_folder(), folder_.path / "logs"})
    create_private_folder(folder);
}

File LocalCluster::lock() const {
  File lock(nodes_folder(), O_RDONLY | O_DIRECTORY);
  if (TEMP_FAILURE_RETRY(::flock(lock.descriptor(), LOCK_EX)) != 0)
    fail_errno("cannot lock {}", nodes_folder().string());
  return lock;
}

void LocalCluster::set_shape(LocalShape wanted) const {
  create_folder();
  const File held = lock();
  if (const auto present = shape()) {
    if (wanted.coordinators != present->coordinators || wanted.racks != present->racks)
      fail<BadInput>(
          "the cluster in {} was made with other --coordinators ({}) or --racks, which cannot "
          "change; leave them out, or name another folder",
          folder_.path.string(), present->coordinators);
    wanted.workers = std::max(wanted.workers, present->workers);
  }
  write_versioned_json(shape_file(), kShapeFormat, wanted);
}

void LocalCluster::start_coordinators() const {
  const File held = lock();
  const auto running = names_of(running_nodes(nodes_folder()));
  PortClaims claims;
  if (running.empty()) settle_ports(folder_, shape().value(), claims);

  const auto coordinators = folder_.settings().coordinators;
  std::vector<NodeProcess> started;
  std::vector<std::size_t> awaited;
  for (std::size_t index = 0; index < coordinators.size(); ++index) {
    if (running.contains(coordinators[index].name)) continue;
    started.push_back(start_node("coordinator", coordinators[index].name, {}));
    awaited.push_back(index);
  }
  Client client(folder_, 0);
  await(started, [&]() -> std::string {
    std::erase_if(awaited, [&](std::size_t index) { return client.is_ready(index); });
    if (!awaited.empty()) return coordinators[awaited.front()].name + " is not ready";
    client.get("/v1/usage");
    return "";
  });
}

void LocalCluster::start_workers() const {
  const File held = lock();
  const LocalShape wanted = shape().value();
  const Index threads =
      wanted.threads > 0 ? wanted.threads : std::max<Index>(available_cores() / wanted.workers, 1);
  const auto running = names_of(running_nodes(nodes_folder()));
  std::vector<NodeProcess> started;
  std::map<std::string, pid_t> awaited;
  for (Index index = 0; index < wanted.workers; ++index) {
    const std::string name = fmt::format("worker-{}", index + 1);
    if (running.contains(name)) continue;
    check_();
    started.push_back(start_node("worker", name,
                                 {"--host", kLoopback, "--rack", rack_of(index, name, wanted),
                                  "--threads", std::to_string(threads)}));
    awaited[name] = started.back().pid;
  }
  Client client(folder_, 0);
  await(started, [&] {
    for (const Json& node : client.get("/v1/nodes"))
      if (const auto found = awaited.find(node.at("name"));
          found != awaited.end() && node.at("pid") == found->second && node.at("state") != "down")
        awaited.erase(found);
    return awaited.empty() ? "" : awaited.begin()->first + " has not joined";
  });
}

Index LocalCluster::stop() const {
  const auto held = fs::exists(nodes_folder()) ? std::optional(lock()) : std::nullopt;
  std::vector<NodeProcess> coordinators;
  std::vector<NodeProcess> workers;
  for (const NodeProcess& node : running_nodes(nodes_folder()))
    (node.role == "worker" ? workers : coordinators).push_back(node);
  // In this order no leader sees the workers go and takes it for a failure.
  end_nodes(coordinators, SIGTERM);
  end_nodes(workers, SIGKILL);
  return std::ssize(coordinators) + std::ssize(workers);
}

NodeProcess LocalCluster::start_node(const std::string& role, const std::string& name,
                                     const std::vector<std::string>& options) const {
  Launch node{.program = own_program(),
              .arguments = {role, "--data", nodes_folder() / name, "--name", name, "--cluster",
                            folder_.path},
              .log = log_file(name),
              .detached = true};
  node.arguments.insert(node.arguments.end(), options.begin(), options.end());
  return {role, name, launch(node)};
}

// `obstacle` says what is not ready yet, or nothing.
void LocalCluster::await(const std::vector<NodeProcess>& started,
                         const std::function<std::string()>& obstacle) const {
  const double start = monotonic_seconds();
  while (true) {
    std::string reason;
    try {
      reason = obstacle();
    } catch (const Unreachable& error) {
      reason = error.what();
    }
    if (reason.empty()) return;
    check_();
    for (const NodeProcess& node : started)
      if (::waitpid(node.pid, nullptr, WNOHANG) == node.pid)
        fail("{} stopped as it started. {} ends:\n{}", node.name, log_file(node.name).string(),
             tail_of(log_file(node.name)));
    const double waited = monotonic_seconds() - start;
    if (waited > kLongestStartSeconds)
      fail("after {} s, {}; see the logs in {}", kLongestStartSeconds, reason,
           log_file("").parent_path().string());
    std::this_thread::sleep_for(Seconds(std::min(0.01 + waited / 20, 0.5)));
  }
}

}  // namespace millrace
