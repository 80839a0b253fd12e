#include "cluster/worker/worker.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/build.hpp"
#include "base/error.hpp"
#include "base/machine.hpp"
#include "base/stop_signals.hpp"
#include "cluster/worker/disk_probe.hpp"
#include "cluster/worker/leader_line.hpp"
#include "cluster/worker/ranks.hpp"
#include "cluster/worker/speed_probe.hpp"

namespace millrace::inline worker {
namespace {

constexpr double kLongestWaitSeconds = 0.25;  // bounds the delay in seeing a signal
// For its job to save, once it has been told to end. systemd waits for 90 s.
constexpr double kLongestLeavingSeconds = 80;
// Nothing can be saved without a quorum, but coordinators that are being restarted return in this.
constexpr double kQuorumPatienceSeconds = 15;

std::atomic<int> stop_signals{0};
std::atomic<int> last_stop_signal{0};

File lock_folder(const Path& folder) {
  create_folders(folder);
  File lock(folder / "worker.lock", O_RDWR | O_CREAT);
  if (!lock.try_lock())
    fail<BadInput>("another worker is using {}; give each its own folder", folder.string());
  return lock;
}

class Worker {
 public:
  explicit Worker(const WorkerOptions& options)
      : Worker(options,
               {listen_on({options.host, options.port}),
                listen_on({options.host, static_cast<std::uint16_t>(
                                             options.port == 0 ? 0 : options.port + 1)})}) {}

  void run() {
    while (!may_end()) {
      inbox_.run(Seconds(std::min({line_.delay(has_news_), line_.rest(), kLongestWaitSeconds})));
      line_.tend();
      ranks_.tend();
      if (keeper_.floor().asked != told_floor_ && awaits_floor()) has_news_ = true;
      keeper_.make_way_for(hurries_ || is_doomed() ? Foreground{} : ranks_.foreground());
      if (line_.delay(has_news_) <= 0) line_.send(heartbeat());
    }
  }

 private:
  struct Listeners {
    Descriptor storage;
    Descriptor mesh;
  };

  Worker(const WorkerOptions& options, Listeners listeners)
      : lock_(lock_folder(options.data)),
        key_(options.cluster.key()),
        storage_(options.data / "storage"),
        info_{.name = options.name,
              .rack = options.rack.empty() ? options.name : options.rack,
              .boot_id = to_hex(random_bytes(8)),
              .storage = {options.known_as, port_of(listeners.storage)},
              .mesh = {options.known_as, port_of(listeners.mesh)},
              .pid = ::getpid(),
              .data_dir = std::filesystem::absolute(options.data),
              .build = build_id(),
              .fingerprint = options.fingerprint,
              .threads = options.threads,
              .memory_bytes = available_memory(),
              .solver_memory_bytes = memory_for_a_process(options.threads),
              .assignment_version = kAssignmentVersion},
        keeper_(options.name, storage_, std::move(listeners.storage), key_),
        witness_(options.data / "testimony.json", key_),
        network_(key_),
        line_(info_, options.cluster.settings(),
              {network_, inbox_, witness_, shelf_, witness_.place()},
              [this](const Orders& orders, bool fresh) { obey(orders, fresh); }),
        port_(std::move(listeners.mesh), key_,
              [this](Descriptor socket, TlsSession tls) {
                line_.accept(network_.adopt(std::move(socket), std::move(tls)));
              }),
        ranks_({{}, info_.name, storage_, key_, options.threads, info_.mesh},
               {inbox_, network_, keeper_, port_, has_news_}) {
    info_.is_ephemeral = options.is_ephemeral;
    info_.surroundings = surroundings_of(storage_);
    info_.disk_id = keeper_.disk_id();
    info_.disk_bytes = keeper_.total_bytes();
    spdlog::info("worker {} of build {} is at {}", info_.name, info_.build, info_.storage.text());
  }

  // It lets its job stop at a save first, so that no step is left that only this build could
  // compute again, and for that waits out an election. It also stays to hold the fragments of jobs
  // whose workers are ending with it. A second signal ends it at once.
  bool may_end() {
    if (stop_signals == 0) return false;
    // A notice is often followed by the SIGTERM of the shutdown itself.
    if (stop_signals > 1 && !(info_.is_ephemeral && last_stop_signal == SIGTERM)) return true;
    if (!leaving_since_) {
      if (info_.is_ephemeral)
        spdlog::info("ending once all that this disk holds has been copied elsewhere");
      else if (ranks_.empty())
        spdlog::info("ending once no job's last save needs this disk");
      else
        spdlog::info("ending once job {} has saved", ranks_.job());
      leaving_since_ = monotonic_seconds();
      has_news_ = true;
    }
    if (is_doomed()) return may_take_its_disk();
    const double waited = monotonic_seconds() - *leaving_since_;
    // A job may have begun since its last orders.
    const bool awaits_orders =
        ordered_at_ < *leaving_since_ && line_.has_leader() && waited < kHeartbeatSeconds;
    if (ranks_.empty() && !stays_for_saves_ && !awaits_orders) return true;
    return waited > kLongestLeavingSeconds ||
           line_.seconds_without_quorum() > kQuorumPatienceSeconds;
  }

  // The leader lets a rank begin once it hears that the floor is held.
  bool awaits_floor() const {
    return std::ranges::any_of(ranks_.reports(), [](const AttemptReport& report) {
      return report.status.phase == SolverPhase::starting;
    });
  }

  bool is_doomed() const { return info_.is_ephemeral && leaving_since_; }

  // Nothing is gained by going before the notice runs out, so this has no limit of time.
  bool may_take_its_disk() const {
    return is_released_ || (line_.seconds_without_quorum() > kQuorumPatienceSeconds &&
                            ranks_.empty() && keeper_.inventory().empty());
  }

  void obey(const Orders& orders, bool fresh) {
    if (fresh) has_news_ = true;
    witness_.keep(line_.place());
    keeper_.hold_floor(orders.floor_bytes);
    ranks_.obey(orders);
    stays_for_saves_ = orders.stays_for_saves;
    is_released_ = orders.is_released;
    hurries_ = orders.hurries;
    ordered_at_ = monotonic_seconds();
    if (orders.measures_speed) probe_.start_if_due();
    if (orders.tries_disk) disk_probe_.start_if_due();
    if (!orders.dead.empty() || !orders.leftovers.empty())
      witness_.when_durable([this, dead = orders.dead, leftovers = orders.leftovers] {
        for (const Listing& copies : leftovers) keeper_.discard(copies);
        for (const DatasetId& dataset : dead) keeper_.remove(dataset);
        inbox_.post([this] { has_news_ = true; });
      });
    witness_.keep(orders.receipts);
    follow(orders.term, orders.repairs);
    keeper_.list(orders.to_list);
    keeper_.settle_losses(orders.settled_losses);
    if (std::exchange(era_, orders.era) != orders.era) has_news_ = true;
    keeper_.honour_rights(era_, orders.rights_until);
  }

  void follow(Index term, const std::vector<Repair>& repairs) {
    Repairs wanted;
    for (const Repair& repair : repairs) {
      const std::pair key{term, repair.id};
      if (wanted.insert(repairs_.extract(key)).inserted) continue;
      wanted[key] = std::nullopt;
      keeper_.protect(repair.task, [this, key](ProtectResult result) {
        inbox_.post([this, key, result = std::move(result)] {
          if (repairs_.contains(key)) repairs_[key] = result;
          has_news_ = true;
        });
      });
    }
    repairs_ = std::move(wanted);
  }

  Heartbeat heartbeat() {
    has_news_ = false;
    Heartbeat beat{.info = info_,
                   .term = line_.term(),
                   .free_disk_bytes = keeper_.free_bytes(),
                   .leaving = leaving_since_.has_value()};
    beat.era = era_;
    beat.floor = keeper_.floor();
    told_floor_ = beat.floor.asked;
    beat.stored_disk_bytes = keeper_.stored_bytes();
    if (disk_probe_.take_failure()) keeper_.note_failed_write(1);
    beat.is_hung = disk_probe_.is_hung();
    beat.is_unwritable = keeper_.is_unwritable();
    beat.sound_pace = probe_.sound_pace();
    beat.pace = probe_.take_pace();
    beat.ranks = ranks_.reports();
    const bool is_stuck = keeper_.has_stuck_repair();
    for (auto& [key, result] : repairs_) {
      if (!result && is_stuck)
        result = {
            .error = "its disk does not answer", .culprit = info_.name, .failed = {info_.name}};
      if (result) beat.repairs.push_back({key.second, *result});
    }
    beat.listings = keeper_.listings();
    beat.losses = keeper_.losses();
    beat.inventory = keeper_.inventory();
    return beat;
  }

  using Repairs = std::map<std::pair<Index, Index>, std::optional<ProtectResult>>;  // by term, id

  File lock_;
  ClusterKey key_;
  Path storage_;
  WorkerInfo info_;
  Inbox inbox_;  // outlives the threads that post to it
  Keeper keeper_;
  Witness witness_;
  Network network_;
  SheetShelf shelf_;
  LeaderLine line_;
  SharedPort port_;
  Ranks ranks_;
  SpeedProbe probe_;
  DiskProbe disk_probe_{storage_};
  std::optional<double> leaving_since_;
  bool stays_for_saves_ = false;
  bool is_released_ = false;
  bool hurries_ = false;
  double ordered_at_ = 0;
  Index era_ = 0;
  Index told_floor_ = 0;
  Repairs repairs_;
  bool has_news_ = false;
};

}  // namespace

void run_worker(const WorkerOptions& options) {
  for (const int number : choose_stop_signals())
    std::signal(number, [](int caught) {
      last_stop_signal = caught;
      ++stop_signals;
    });
  Worker worker(options);
  worker.run();
}

}  // namespace millrace::inline worker
