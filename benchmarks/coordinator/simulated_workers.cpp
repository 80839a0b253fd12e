// Many workers in one process, for control_plane.py. They find the leader, relay for each other and
// derive their assignments with the real code, and only pretend to step and to store.
//
//   simulated_workers CLUSTER_FOLDER SHARED_FILE FIRST COUNT PORT
//
// Worker n has the address 10.99.(n / 250).(n % 250 + 1), which must be local, with PORT and the
// next. Each takes about five descriptors.
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <deque>

#include "cluster/worker/leader_line.hpp"
#include "messages/shared_port.hpp"
#include "simulated_rank.hpp"

namespace millrace::simulated {
namespace {

constexpr double kRepairSeconds = 2;
constexpr double kSweepSeconds = 0.02;
constexpr Index kSweepsForALeaf = 8;  // that has had no orders meanwhile
// One thread makes all of a process's handshakes, and thousands at once would all be too late.
constexpr double kStartsEachSecond = 250;
constexpr Index kHostsInASubnet = 250;

WorkerInfo info_of(Index number, std::uint16_t port) {
  const std::string host =
      fmt::format("10.99.{}.{}", number / kHostsInASubnet, number % kHostsInASubnet + 1);
  return {.name = name_of(number),
          .rack = fmt::format("rack-{}", number / 20),
          .boot_id = to_hex(random_bytes(8)),
          .disk_id = fmt::format("{:016x}", number),
          .storage = {host, port},
          .mesh = {host, static_cast<std::uint16_t>(port + 1)},
          .pid = ::getpid(),
          .data_dir = "/var/lib/millrace/worker",
          .build = "simulated",
          .fingerprint = "0123456789abcdef",
          .memory_bytes = Index{16} << 30,
          .disk_bytes = Index{500} << 30,
          .assignment_version = kAssignmentVersion};
}

Index worker_called(const Descriptor& socket) {
  sockaddr_in own{};
  socklen_t size = sizeof own;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &size);
  const Index host = ntohl(own.sin_addr.s_addr);
  return (host >> 8 & 0xff) * kHostsInASubnet + (host & 0xff) - 1;
}

std::optional<TreePlace> place_in(const StoredPlace& stored) {
  if (stored.host[0] == 0) return std::nullopt;
  return TreePlace{{stored.host.data(), stored.port}, stored.heartbeat_seconds};
}

class SimulatedWorker {
 public:
  SimulatedWorker(SharedWorld& world, Index number, std::uint16_t port,
                  const ClusterSettings& cluster, const LeaderLine::Parts& parts)
      : world_(world),
        disk_(world.disks.at(number)),
        place_(world.places.at(number)),
        info_(info_of(number, port)),
        line_(info_, cluster, parts, std::bind_front(&SimulatedWorker::obey, this)) {}

  void accept(const std::shared_ptr<Link>& link) {
    is_relay_ = true;
    line_.accept(link);
  }
  bool is_busy() const { return is_relay_ || has_news_; }

  void tend(double now) {
    line_.tend();
    if (rank_ && rank_->advance(now)) has_news_ = true;
    for (auto& [key, repair] : repairs_)
      if (!repair.result && repair.due <= now) finish(repair);
    if (line_.delay(has_news_) > 0) return;
    has_news_ = false;
    Heartbeat beat{.info = info_,
                   .term = line_.term(),
                   .free_disk_bytes = Index{450} << 30,
                   .inventory = disk_.inventory(),
                   .stored_disk_bytes = Index{3} << 30,
                   .era = era_};
    if (rank_) beat.ranks = {rank_->report(now)};
    for (const auto& [key, repair] : repairs_)
      if (repair.result) beat.repairs.push_back({key.second, *repair.result});
    line_.send(std::move(beat));
  }

 private:
  struct PretendedRepair {
    ProtectTask task;
    double due = 0;
    std::optional<ProtectResult> result;
  };
  using Repairs = std::map<std::pair<Index, Index>, PretendedRepair>;  // by term and id

  void finish(PretendedRepair& repair) {
    const ProtectTask& task = repair.task;
    if (!task.only_checks) store(world_, task.dataset, task.record.placement);
    repair.result = {
        .dataset = task.dataset, .record = task.record, .sound = nodes_of(task.record.placement)};
    has_news_ = true;
  }

  void obey(const Orders& orders, bool fresh) {
    if (std::exchange(era_, orders.era) != orders.era || fresh || !orders.dead.empty())
      has_news_ = true;
    place_ = {};
    if (const std::optional<TreePlace>& place = line_.place()) {
      place->relay.host.copy(place_.host.data(), place_.host.size() - 1);
      place_.port = place->relay.port;
      place_.heartbeat_seconds = place->heartbeat_seconds;
    }
    for (const DatasetId& id : orders.dead) disk_.remove(id);
    Repairs wanted;
    for (const Repair& repair : orders.repairs)
      if (!wanted.insert(repairs_.extract({orders.term, repair.id})).inserted)
        wanted[{orders.term, repair.id}] = {repair.task, monotonic_seconds() + kRepairSeconds};
    repairs_ = std::move(wanted);

    const Duty* const duty = orders.duties.empty() ? nullptr : orders.duties.data();
    if (rank_ && (duty == nullptr || duty->id != rank_->id())) {
      rank_.reset();
      has_news_ = true;
    }
    if (duty == nullptr) return;
    if (!rank_ && duty->assignment) {
      rank_.emplace(world_, *duty->assignment);
      has_news_ = true;
    }
    if (rank_) rank_->obey(*duty);
  }

  SharedWorld& world_;
  Disk& disk_;
  StoredPlace& place_;
  WorkerInfo info_;
  LeaderLine line_;
  std::optional<SimulatedRank> rank_;
  Repairs repairs_;
  Index era_ = 0;
  bool has_news_ = false;
  std::atomic<bool> is_relay_ = false;
};

[[noreturn]] void run(const ClusterFolder& folder, const char* shared_file, Range numbers,
                      std::uint16_t port) {
  SharedWorld& world = SharedWorld::map(shared_file);
  Inbox inbox;
  Witness witness(fmt::format("{}-{}.json", shared_file, numbers.begin), folder.key());
  Network network(folder.key());
  SheetShelf shelf;
  const ClusterSettings cluster = folder.settings();
  std::deque<SimulatedWorker> workers;
  for (Index number = numbers.begin; number < numbers.end; ++number)
    workers.emplace_back(
        world, number, port, cluster,
        LeaderLine::Parts{network, inbox, witness, shelf, place_in(world.places.at(number))});

  // The coordinators only try whether a storage port is open.
  network.accept(listen_on({"0.0.0.0", port}), [](const std::shared_ptr<Link>& link) {
    link->start({[link](const Bytes& /*frame*/) {}, [](const std::string& /*why*/) {}});
  });
  const SharedPort mesh(listen_on({"0.0.0.0", static_cast<std::uint16_t>(port + 1)}), folder.key(),
                        [&](Descriptor socket, TlsSession tls) {
                          SimulatedWorker& called =
                              workers.at(worker_called(socket) - numbers.begin);
                          called.accept(network.adopt(std::move(socket), std::move(tls)));
                        });
  const double began = monotonic_seconds();
  for (Index sweep = 0;; ++sweep) {
    const double now = monotonic_seconds();
    for (Index turn = 0; SimulatedWorker & worker : workers) {
      if (static_cast<double>(turn) > kStartsEachSecond * (now - began)) break;
      if (++turn % 256 == 0) inbox.run(Seconds(0));
      if (worker.is_busy() || (turn + sweep) % kSweepsForALeaf == 0) worker.tend(now);
    }
    for (const double end = monotonic_seconds() + kSweepSeconds; monotonic_seconds() < end;)
      inbox.run(Seconds(end - monotonic_seconds()));
  }
}

}  // namespace
}  // namespace millrace::simulated

int main(int count, char** arguments) {
  if (count != 6) {
    std::fputs("usage: simulated_workers CLUSTER_FOLDER SHARED_FILE FIRST COUNT PORT\n", stderr);
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::err);
  const millrace::Index first = std::stol(arguments[3]);
  millrace::simulated::run({arguments[1]}, arguments[2], {first, first + std::stol(arguments[4])},
                           static_cast<std::uint16_t>(std::stoi(arguments[5])));
}
