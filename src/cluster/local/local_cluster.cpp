#include "cluster/local/local_cluster.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/file_lock.hpp"
#include "base/json.hpp"
#include "base/machine.hpp"
#include "base/process.hpp"
#include "base/stop_signals.hpp"
#include "cluster/client/client.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/local/versioned_json.hpp"

namespace millrace::inline local {

MILLRACE_JSON(LocalShape, workers, coordinators, racks, threads)

namespace {

namespace fs = std::filesystem;

constexpr Index kShapeFormat = 1;
constexpr Index kPlaceFormat = 1;
constexpr double kUsualStartSeconds = 1;
constexpr double kLongestStartSeconds = 180;
// A node that has just been killed may keep its folder and ports from its successor this long.
constexpr double kDyingSeconds = 3;

std::string rack_of(Index index, const std::string& name, const LocalShape& shape) {
  return shape.racks == 0 ? name : fmt::format("rack-{}", index % shape.racks + 1);
}

void create_private_folder(const Path& folder) {
  if (fs::is_directory(folder) && !fs::is_empty(folder)) return;
  create_folders(folder);
  fs::permissions(folder, fs::perms::owner_all);
}

std::string last_line_of(const Path& log) {
  constexpr Index kBytes = 1500;
  const File file(log, O_RDONLY);
  const Index size = file.size();
  std::string tail(std::min(size, kBytes), '\0');
  file.read_at(size - std::ssize(tail), writable_bytes_of(std::span(tail)));
  if (tail.ends_with('\n')) tail.pop_back();
  return tail.substr(tail.rfind('\n') + 1);
}

// The names of the nodes that are up, once any that were being killed have gone.
std::set<std::string> survivors(const Path& nodes_folder) {
  std::set<std::string> names;
  std::vector<NodeProcess> dying;
  for (const NodeProcess& node : running_nodes(nodes_folder)) {
    if (node.killed)
      dying.push_back(node);
    else
      names.insert(node.name);
  }
  end_nodes(dying, SIGKILL);
  return names;
}

// A stopped cluster keeps its ports, unless they were chosen for a folder at another path: a copy
// has the original's keys, and must not answer for it. A lone coordinator also moves if they are
// taken. An earlier release did not note the path, and its cluster stays unless it is a run's,
// since its users' folders name the ports.
void settle_ports(const ClusterFolder& folder, const LocalShape& shape, PortClaims& claims) {
  const Path place_file = folder.path / "place.json";
  const Json place{{"format", kPlaceFormat},
                   {"path_sum", checksum(bytes_of(folder.path.string()))}};
  const bool is_noted = fs::exists(place_file) && Json::accept(read_file(place_file)) &&
                        read_versioned_json(place_file, kPlaceFormat) == place;
  const bool may_stay =
      is_noted || (!fs::exists(place_file) && !fs::exists(folder.path / kRunRecordFile));
  const bool is_new = !fs::exists(folder.settings_file());
  ClusterSettings settings = is_new ? ClusterSettings{} : folder.settings();
  bool stays = !is_new && may_stay;
  // The claims also keep the new ports from being the same.
  for (const CoordinatorSettings& coordinator : settings.coordinators) {
    if (claims.reclaim(coordinator.api.port, stays ? kDyingSeconds : 0)) continue;
    if (stays && shape.coordinators > 1)
      fail("{} needs ports {} to {}, which another program is using; stop that first",
           coordinator.name, coordinator.api.port, coordinator.etcd_peer.port);
    stays = false;
  }
  if (!stays) {
    settings.coordinators.clear();
    for (Index index = 0; index < shape.coordinators; ++index) {
      const std::string name = fmt::format("coordinator-{}", index + 1);
      settings.coordinators.push_back(
          coordinator_at(name, rack_of(index, name, shape), {kLoopback, claims.claim_any()}));
    }
    // Their etcds call the old ports at first, where the original must not accept them.
    if (!is_new && shape.coordinators > 1) coordinator::renew_cluster(folder, settings);
    if (!is_new && shape.coordinators == 1) folder.write_settings(settings);
  }
  if (is_new) coordinator::init_cluster(folder, settings);
  if (!is_noted) write_versioned_json(place_file, kPlaceFormat, place);
}

// Whoever starts a copy of the whole folder means to go on from it. Throws Behind if the
// coordinators wait for a restore for another reason.
void restore_if_copied(Client& client) {
  client.post("/v1/restore", {{"if_all_are_copies", true}});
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
  wait_for_lock(lock, Lock::exclusive);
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

// All at once, since coordinators that start again first listen for their workers.
void LocalCluster::start(const std::string& job_to_pause) const {
  const File held = lock();
  PortClaims claims;
  std::vector<Starting> coordinators = launch_coordinators(claims, job_to_pause);
  std::vector<Starting> workers = launch_workers();
  await_coordinators(std::move(coordinators));
  await_workers(std::move(workers));
}

std::vector<LocalCluster::Starting> LocalCluster::launch_coordinators(
    PortClaims& claims, const std::string& job_to_pause) const {
  const auto running = survivors(nodes_folder());
  if (running.empty()) settle_ports(folder_, shape().value(), claims);

  std::vector<std::string> options;
  if (!job_to_pause.empty()) options = {"--pause", job_to_pause};
  std::vector<Starting> started;
  for (const CoordinatorSettings& coordinator : folder_.settings().coordinators)
    if (!running.contains(coordinator.name))
      started.push_back(start_node("coordinator", coordinator.name, options));
  return started;
}

void LocalCluster::await_coordinators(std::vector<Starting> started) const {
  const auto coordinators = folder_.settings().coordinators;
  std::vector<std::size_t> awaited;
  for (std::size_t index = 0; index < coordinators.size(); ++index)
    if (std::ranges::count(started, coordinators[index].name, &Starting::name) > 0)
      awaited.push_back(index);
  Client client = Client(folder_).another(0);
  const double restoring_at = monotonic_seconds() + kUsualStartSeconds;
  await(started, [&]() -> std::string {
    std::erase_if(awaited, [&](std::size_t index) { return client.is_ready(index); });
    if (awaited.empty()) return client.get("/v1/usage"), "";
    if (coordinators.size() > 1 && monotonic_seconds() > restoring_at) restore_if_copied(client);
    return coordinators[awaited.front()].name + " is not ready";
  });
}

std::vector<LocalCluster::Starting> LocalCluster::launch_workers() const {
  const LocalShape wanted = shape().value();
  const Index threads =
      wanted.threads > 0 ? wanted.threads : std::max<Index>(available_cores() / wanted.workers, 1);
  const auto running = survivors(nodes_folder());
  std::vector<Starting> started;
  for (Index index = 0; index < wanted.workers; ++index) {
    const std::string name = fmt::format("worker-{}", index + 1);
    if (running.contains(name)) continue;
    check_();
    started.push_back(start_node("worker", name,
                                 {"--host", kLoopback, "--rack", rack_of(index, name, wanted),
                                  "--threads", std::to_string(threads)}));
  }
  return started;
}

void LocalCluster::await_workers(std::vector<Starting> started) const {
  Client client = Client(folder_).another(0);
  await(started, [&] {
    std::set<pid_t> joined;
    for (const Json& node : client.get("/v1/nodes"))
      if (node.at("role") == "worker" && node.at("state") != "down")
        joined.insert(node.at("pid").get<pid_t>());
    std::erase_if(started, [&](const Starting& node) { return joined.contains(node.pid); });
    return started.empty() ? "" : started.front().name + " has not joined";
  });
}

Index LocalCluster::stop() const {
  const auto held = fs::exists(nodes_folder()) ? std::optional(lock()) : std::nullopt;
  std::vector<NodeProcess> coordinators;
  std::vector<NodeProcess> workers;
  for (const NodeProcess& node : running_nodes(nodes_folder()))
    (node.role == "worker" ? workers : coordinators).push_back(node);
  // In this order no leader sees the workers go and takes it for a failure.
  end_nodes(coordinators, orderly_stop_signal());
  end_nodes(workers, SIGKILL);
  return std::ssize(coordinators) + std::ssize(workers);
}

// Its paths are relative, so that they still lead to its files if the folder is moved.
LocalCluster::Starting LocalCluster::start_node(const std::string& role, const std::string& name,
                                                const std::vector<std::string>& options) const {
  Launch node{.program = own_program(),
              .arguments = {role, "--data", nodes_folder().filename() / name, "--name", name,
                            "--cluster", "."},
              .folder = folder_.path,
              .log = log_file(name),
              .detached = true};
  if (sheltered_) node.environment.push_back(shelter_setting());
  node.arguments.insert(node.arguments.end(), options.begin(), options.end());
  return {name, node, launch(node)};
}

// `obstacle` says what is not ready yet, or nothing.
void LocalCluster::await(std::vector<Starting>& started,
                         const std::function<std::string()>& obstacle) const {
  const double start = monotonic_seconds();
  while (true) {
    std::string reason;
    try {
      reason = obstacle();
    } catch (const Behind&) {
      throw;
    } catch (const Unreachable& error) {
      reason = error.what();
    }
    if (reason.empty()) return;
    check_();
    const double waited = monotonic_seconds() - start;
    for (Starting& node : started) {
      // One that ended at once may have been reaped already, with the nodes that were dying.
      if (::waitpid(node.pid, nullptr, WNOHANG) == 0) continue;
      if (waited > kDyingSeconds)
        fail("{} stopped as it started. {} ends with: {}", node.name, node.launch.log.string(),
             last_line_of(node.launch.log));
      node.pid = launch(node.launch);
    }
    if (waited > kLongestStartSeconds)
      fail("after {} s, {}; see the logs in {}", kLongestStartSeconds, reason,
           log_file("").parent_path().string());
    std::this_thread::sleep_for(Seconds(std::min(0.01 + waited / 20, 0.5)));
  }
}

}  // namespace millrace::inline local
