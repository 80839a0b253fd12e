#include "cluster/coordinator/coordinator.hpp"
#include "base/lean_memory.hpp"
#include "base/stop_signals.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cluster/coordinator/announcer.hpp"
#include "cluster/coordinator/api/api.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/descriptors.hpp"
#include "cluster/coordinator/http/https_server.hpp"
#include "cluster/coordinator/kept/errand_runner.hpp"
#include "cluster/coordinator/own_key.hpp"
#include "cluster/coordinator/worker_links.hpp"

namespace millrace::coordinator {
namespace {

Site site_of(const CoordinatorOptions& options) {
  Site site{.cluster = options.cluster,
            .settings = options.cluster.settings(),
            .data_folder = options.data_folder,
            .job_to_pause = options.job_to_pause,
            .key = options.cluster.key()};
  const auto own = site.find(options.name);
  if (!own)
    fail<BadInput>("{} has no coordinator named {}", site.cluster.settings_file().string(),
                   options.name);
  site.own = *own;
  return site;
}

File lock_data_folder(const Path& folder) {
  create_folders(folder);
  std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
  File file(folder / "coordinator.lock", O_RDWR | O_CREAT);
  if (!file.try_lock()) fail<BadInput>("another coordinator is using {}", folder.string());
  return file;
}

// Holds back the signals that end a node, in this thread and in those that it starts.
class StopSignals {
 public:
  StopSignals() {
    std::signal(SIGPIPE, SIG_IGN);
    sigemptyset(&signals_);
    for (const int number : choose_stop_signals()) sigaddset(&signals_, number);
    ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  bool arrive_within(std::chrono::nanoseconds patience) const {
    const timespec timeout{0, patience.count()};
    return ::sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t signals_{};
};

}  // namespace

void run_coordinator(const CoordinatorOptions& options) {
  using namespace std::chrono_literals;
  const StopSignals stop_signals;
  Site site = site_of(options);
  forget_etcd_variables();
  if (const auto lack = lack_of_address_space(site)) fail("{}", *lack);
  require_safe_etcd(find_etcd());
  const File lock = lock_data_folder(site.data_folder);
  require_undropped_key(site);
  site.cluster = with_certificates_in(site.data_folder / "certificates", site.cluster);
  Descriptor api_listener = listen_on(listening_address(site.own.api));
  Descriptor node_listener = listen_on(listening_address(site.own.nodes));
  spdlog::info("coordinator {} serves https://{}", site.own.name, site.own.api.text());

  EtcdClient etcd(site.own.etcd_client, site.cluster);
  Peers peers(site);
  FileStore files(site);
  EtcdMember member(site, etcd, peers, files);
  Election election(site, etcd, peers, files, member);
  WorkerLinks links(std::move(node_listener), site, election, peers);
  const Announcer announcer(site, election, peers);
  const ErrandRunner errands(site, election);
  // Thousands of handshakes, or one large manifest, leave hundreds of megabytes free.
  const Background trimmer("returning memory", [] { return return_free_pages(), Seconds(10); });
  Rekeyer rekeyer(site, election, peers);
  const Api api(site, election, peers, rekeyer, files);
  const HttpsServer server(
      std::move(api_listener), site.cluster,
      {std::bind_front(&Api::identify, &api), std::bind_front(&Api::admit, &api),
       std::bind_front(&Api::answer, &api)});

  // The term ends before the server and the links do, so that no request waits on it and nothing is
  // sent to the links.
  try {
    do {
      member.require_viable();
      election.poll(std::bind_front(&WorkerLinks::send, &links));
      links.poll();
      peers.set(&Greeting::workers, links.heard());
      peers.set(&Greeting::linked_workers, links.linked());
      peers.set(&Greeting::descriptor_limit, descriptor_limit());
      peers.set(&Greeting::backlog, links.backlog());
    } while (!stop_signals.arrive_within(peers.own().ready ? 100ms : 20ms));
  } catch (...) {
    election.resign();
    throw;
  }
  member.stop();
  election.resign();
  spdlog::info("coordinator {} stops", site.own.name);
}

}  // namespace millrace::coordinator
