#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/text.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/store/declaration.hpp"
#include "cluster/local/local_cluster.hpp"
#include "cluster/local/ports.hpp"

namespace millrace::inline cli {
namespace {

constexpr Index kUsualCoordinators = 3;
constexpr Index kMostCoordinators = 7;
constexpr Index kUsualPort = 7400;
constexpr double kElectionSeconds = 5;
constexpr double kRestoringSeconds = 60;
constexpr double kLongestSavingSeconds = 80;  // as for a worker that is told to end

struct ClusterOptions {
  Path folder;
  Path cluster;
  Path data;
  std::optional<Index> workers;
  std::optional<Index> coordinators;
  std::optional<Index> racks;
  std::optional<Index> threads;
  std::vector<std::string> hosts;
  std::vector<std::string> rack_names;
  std::string name;
  std::string host;
  std::string rack;
  bool renews_token = false;
  bool discards_newer = false;
  bool keeps_saves = false;
  bool deletes_saves = false;
};

void up(const ClusterOptions& options) {
  const LocalCluster cluster(options.folder);
  LocalShape shape = cluster.shape().value_or(LocalShape{.coordinators = kUsualCoordinators});
  const auto take = [](std::string_view option, std::optional<Index> given, Index most,
                       Index& into) {
    if (given) require_range(option, into = *given, 1, most);
  };
  take("--workers", options.workers, kMostLocalWorkers, shape.workers);
  take("--coordinators", options.coordinators, kMostCoordinators, shape.coordinators);
  take("--racks", options.racks, kMostLocalWorkers, shape.racks);
  take("--threads", options.threads, kMostThreads, shape.threads);
  if (shape.workers == 0) throw BadInput("a new cluster needs --workers N");

  cluster.set_shape(shape);
  const bool was_running = cluster.is_running();
  try {
    cluster.start();
  } catch (const Behind& error) {
    return remark(fmt::format("The cluster's nodes are up, but {}", error.what()));
  } catch (const std::exception&) {
    if (!was_running) cluster.stop();
    throw;
  }
  fmt::print("The cluster is up. Workers: {}. Coordinators: {}. Use it with --cluster {}\n",
             cluster.shape()->workers, shape.coordinators, options.folder.string());
  fmt::print("Its live page is https://{}/ and the token is in {}\n",
             cluster.folder().settings().coordinators.front().api.text(),
             (options.folder / "token").string());
}

// Whether a worker and most of the coordinators are running.
bool could_save(const LocalCluster& cluster) {
  std::vector<NodeProcess> nodes = running_nodes(cluster.folder().path / kNodesFolder);
  std::erase_if(nodes, std::mem_fn(&NodeProcess::killed));
  const Index workers = std::ranges::count(nodes, "worker", &NodeProcess::role);
  return workers > 0 &&
         2 * (std::ssize(nodes) - workers) > std::ssize(cluster.folder().settings().coordinators);
}

// Nothing may keep a cluster from being stopped, and steps that stay unsaved are computed again.
void let_jobs_save(const LocalCluster& cluster) {
  try {
    if (!could_save(cluster)) return;
    Client client = Client(cluster.folder()).another(kElectionSeconds);
    const double deadline = monotonic_seconds() + kLongestSavingSeconds;
    Json jobs = client.post("/v1/wind-down");
    while (!jobs.at("saving").empty() && monotonic_seconds() < deadline) {
      std::this_thread::sleep_for(Seconds(0.05));
      jobs = client.post("/v1/wind-down");
    }
    for (const std::string job : jobs.at("unsaved"))
      remark(fmt::format("Job {} could not save its last steps, and will compute them again", job));
  } catch (const std::exception& error) {
    remark(fmt::format("Jobs could not be told to save first: {}", error.what()));
  }
}

void down(const ClusterOptions& options) {
  const LocalCluster cluster(options.folder);
  let_jobs_save(cluster);
  const Index stopped = cluster.stop();
  if (stopped == 0 && !cluster.shape())
    fail<BadInput>("there is no local cluster in {}", options.folder.string());
  fmt::print("The cluster is down\n");
}

Address first_address(const std::string& host) {
  Address first = Address::parse(
      host.find(':') == std::string::npos ? fmt::format("{}:{}", host, kUsualPort) : host);
  if (first.host.ends_with('.'))
    fail<BadInput>("TLS takes no host name with a final dot; write {} without it", first.host);
  require_range("a coordinator's port", first.port, 1, UINT16_MAX + 1 - kCoordinatorPorts);
  return first;
}

void init(const ClusterOptions& options) {
  require_range("the number of --coordinators", std::ssize(options.hosts), 1, kMostCoordinators);
  if (!options.rack_names.empty() && options.rack_names.size() != options.hosts.size())
    throw BadInput("--racks needs one name for each of the --coordinators");
  ClusterSettings settings;
  for (std::size_t index = 0; index < options.hosts.size(); ++index) {
    const Address first = first_address(options.hosts[index]);
    const std::string name = fmt::format("coordinator-{}", index + 1);
    settings.coordinators.push_back(
        coordinator_at(name, options.rack_names.empty() ? name : options.rack_names[index], first));
  }
  coordinator::init_cluster({options.folder}, settings);
  fmt::print(
      "Made the cluster folder {}. Copy it to each coordinator, copy only cluster.json and "
      "node.key to each worker, and start:\n",
      options.folder.string());
  for (const CoordinatorSettings& coordinator : settings.coordinators)
    fmt::print("  on {}: millrace coordinator --cluster DIR --data DATA --name {}\n",
               coordinator.api.host, coordinator.name);
  fmt::print("  on each worker: millrace worker --cluster DIR --data DATA\n");
}

void require_stopped(const Path& folder) {
  if (LocalCluster(folder).is_running())
    fail<BadInput>("the cluster is running; stop it first with `millrace cluster down --dir {}`",
                   folder.string());
}

void renew_token(const Path& folder) {
  require_stopped(folder);
  coordinator::renew_administrators_token({folder});
  fmt::print(
      "{} has a new token. Copy administrator.sha256 to every coordinator, and restart each.\n"
      "Until then they take only the old one. Afterwards check `millrace user list`.\n",
      folder.string());
}

void renew(const ClusterOptions& options, const ClusterSettings& settings) {
  require_stopped(options.folder);
  coordinator::renew_cluster({options.folder}, settings);
  fmt::print(
      "{} has new certificates. Stop the coordinators, copy it to each, and start them.\n"
      "Give every user the new ca.pem and cluster.json.\n",
      options.folder.string());
}

void replace(const ClusterOptions& options) {
  ClusterSettings settings = ClusterFolder{options.folder}.settings();
  const auto found =
      std::ranges::find(settings.coordinators, options.name, &CoordinatorSettings::name);
  if (found == settings.coordinators.end())
    fail<BadInput>("{} has no coordinator named {}", options.folder.string(), options.name);
  if (settings.coordinators.size() == 2)
    throw BadInput("of two coordinators neither can move, as the other has no quorum without it");
  *found = coordinator_at(options.name, options.rack.empty() ? found->rack : options.rack,
                          first_address(options.host));
  renew(options, settings);
  fmt::print(
      "Start {} on {} with its old data folder, and each worker again with the new cluster.json.\n",
      options.name, found->api.host);
  if (settings.coordinators.size() > 1)
    fmt::print(
        "If that folder is lost, an empty one will do, provided that most coordinators keep "
        "theirs.\n");
}

void restore(const ClusterOptions& options) {
  const ClusterFolder folder = cluster_folder(options.cluster);
  if (std::ranges::count(folder.settings().coordinators, options.name,
                         &CoordinatorSettings::name) == 0)
    fail<BadInput>("{} has no coordinator named {}", folder.path.string(), options.name);
  if (!options.data.empty()) {
    if (options.discards_newer) throw BadInput("give --discard-newer without --data");
    coordinator::declare_restore(options.data, options.name);
    return fmt::print(
        "{} is marked as restored. Do the same for each other restored folder, and then start the "
        "coordinators and all the workers\n",
        options.data.string());
  }
  Client(folder)
      .another(kRestoringSeconds)
      .post("/v1/restore", {{"from", options.name}, {"discard_newer", options.discards_newer}});
  fmt::print(
      "The cluster goes on from the records of {}. Start all the workers, which check that they "
      "have seen none newer\n",
      options.name);
}

void accept_loss(Client& client, const ClusterOptions& options) {
  if (options.keeps_saves && options.deletes_saves)
    throw BadInput("give either --keep-saves or --delete-saves");
  client.set_patience(kRestoringSeconds);  // the coordinators may have to restore first
  Json order = Json::object();
  if (options.keeps_saves || options.deletes_saves) order["delete_saves"] = options.deletes_saves;
  const char* const path = options.keeps_saves ? "/v1/accept-loss/keep-saves" : "/v1/accept-loss";
  const bool accepted = client.post(path, order).at("accepted");
  fmt::print("{}\n", accepted || client.may_have_repeated()
                         ? "The cluster goes on from the records that it has"
                         : "No worker has seen newer records, so there is no loss to accept");
}

}  // namespace

std::vector<Command> cluster_commands() {
  const auto options = std::make_shared<ClusterOptions>();
  const Option folder{"--dir", &options->folder, "The cluster's folder", kRequired};
  return {
      {"cluster", "Start or stop a local cluster, or make a real one's keys"},
      {"cluster up",
       "Start a local cluster, or whichever of its nodes are down",
       {folder,
        {"--workers", &options->workers, "How many workers"},
        {"--coordinators", &options->coordinators, "How many coordinators; by default 3"},
        {"--racks", &options->racks, "Deal the nodes among this many racks"},
        {"--threads", &options->threads, "For each worker; by default its share of the cores"}},
       [options] { up(*options); }},
      {"cluster down", "Stop a local cluster", {folder}, [options] { down(*options); }},
      {"cluster init",
       "Make the keys and settings of a cluster of several machines",
       {folder,
        {"--coordinators", &options->hosts,
         "HOST[:PORT],... Each takes 4 ports from PORT, by default 7400", kRequired},
        {"--racks", &options->rack_names, "RACK,... The rack of each coordinator"}},
       [options] { init(*options); }},
      {"cluster renew",
       "Replace a cluster's certificates, keeping its data and its tokens",
       {folder, {"--token", &options->renews_token, "Replace the administrator's token instead"}},
       [options] {
         if (options->renews_token) return renew_token(options->folder);
         renew(*options, ClusterFolder{options->folder}.settings());
       }},
      {"cluster replace",
       "Give a coordinator another machine, and the cluster new certificates",
       {{"NAME", &options->name, "The coordinator, as cluster init named it", kRequired},
        folder,
        {"--host", &options->host, "HOST[:PORT] of the new machine", kRequired},
        {"--rack", &options->rack, "Its rack; by default the old one's"}},
       [options] { replace(*options); }},
      {"cluster restore",
       "Go on from one coordinator's records, after a restore or the loss of most disks",
       {{"--from", &options->name, "The coordinator whose records the others take", kRequired},
        {"--data", &options->data,
         "A stopped coordinator's data folder, to mark as restored before it starts"},
        {"--discard-newer", &options->discards_newer,
         "Go on even if another coordinator has later changes"},
        cluster_option(options->cluster)},
       [options] { restore(*options); }},
      keep_command(),
      rekey_command(),
      client_command(
          "cluster accept-loss", "Go on without missing workers, or from older records",
          {{"--keep-saves", &options->keeps_saves, "Only end the wait for workers that are gone"},
           {"--delete-saves", &options->deletes_saves,
            "Go on from older records, as from a backup, and delete all newer saves"}},
          [options](Client& client) { accept_loss(client, *options); }),
  };
}

}  // namespace millrace::inline cli
