#include "cluster/coordinator/store/member.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/file_lock.hpp"
#include "base/machine.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/store/advice.hpp"
#include "cluster/coordinator/store/declaration.hpp"
#include "cluster/coordinator/store/entries.hpp"
#include "cluster/coordinator/store/etcd_wal.hpp"

namespace millrace::coordinator {
namespace {

constexpr double kEarlyExitSeconds = 10;
constexpr Index kExitsBeforeJoining = 3;
constexpr Index kExitsBeforeFailing = 10;
constexpr double kAgeingSeconds = 1;
constexpr double kTryingDiskSeconds = 2;
constexpr double kHeldBackSeconds = 1;
// With no quorum, before etcd is started again with a longer or a shorter limit for its elections.
constexpr double kSlowingSeconds = 20;
constexpr double kQuickeningSeconds = 2;
// With no quorum, before its log is taken to stand still.
constexpr double kLapsedSeconds = 2;
// For which the same advice must stand, since greetings can be a moment old.
constexpr double kAdvisingSeconds = 1;
constexpr Seconds kBusyRest(0.02), kIdleRest(0.1);

bool are_etcd_ports_free(const Site& site) {
  try {
    for (const Address& address : {site.own.etcd_client, site.own.etcd_peer})
      listen_on(listening_address(address));
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// While it exists, a lone coordinator's etcd holds only a part of its spare log.
Path refilling_file(const Site& site) { return site.data_folder / "refilling"; }

}  // namespace

EtcdMember::EtcdMember(const Site& site, EtcdClient& etcd, Peers& peers, FileStore& files)
    : site_(site),
      etcd_(etcd),
      peers_(peers),
      files_(files),
      membership_(site, etcd, peers),
      certificates_(site.cluster),
      damage_watch_(site, etcd, peers),
      supervisor_("looking after etcd", [this] { return supervise(); }),
      janitor_("tidying files", [this] { return tidy(); }) {}

EtcdMember::~EtcdMember() { stop(); }

void EtcdMember::stop() {
  janitor_.stop();
  damage_watch_.stop();
  supervisor_.join();
  process_.reset();
}

std::string EtcdMember::obstacle() const {
  const std::lock_guard lock(mutex_);
  return obstacle_;
}

void EtcdMember::set_obstacle(std::string text) {
  const std::lock_guard lock(mutex_);
  if (text != obstacle_) spdlog::info("{}", text.empty() ? "etcd is running" : text);
  obstacle_ = std::move(text);
}

void EtcdMember::require_viable() const {
  if (!site_.alone() || early_exits_ < kExitsBeforeFailing) return;
  if (!has_locks(site_.data_folder))
    fail(
        "etcd needs file locks, and the file system of {} has none; use a folder on a local disk, "
        "and export to this one",
        site_.data_folder.string());
  fail("etcd keeps stopping{}; {}", under_address_space_limit(),
       lack_of_room(site_).value_or(fmt::format("{} says why", etcd_log(site_).string())));
}

Seconds EtcdMember::tidy() {
  // Until a term has begun it again, the spare log may name files that etcd does not.
  if (const Greeting own = peers_.own();
      !own.ready || (site_.alone() && (!own.leading || own.loading)))
    return Seconds(0.2);
  std::unique_lock lock(reconciling_);
  const double began = monotonic_seconds();
  // Until workers have vouched, newer records may yet be put back, and name files that these do
  // not.
  files_.reconcile(etcd_, peers_.is_vouched_for());
  lock.unlock();
  if (unmended_) {
    membership_.mend_stored_members();
    unmended_ = false;
  }
  // With very many files, it still takes only a small share of the time.
  return Seconds(std::clamp(20 * (monotonic_seconds() - began), 2.0, 10.0));
}

void EtcdMember::launch(const std::vector<CoordinatorSettings>& members, EtcdStart start) {
  const Index epoch = peers_.own().disk.epoch;
  certificates_ =
      epoch == kFirstEpoch
          ? site_.cluster
          : with_authority_named(fmt::format("millrace epoch {}", epoch),
                                 site_.data_folder / "certificates/epoch", site_.cluster);
  started_ = in_quorum_at_ = monotonic_seconds();
  process_.emplace(site_, members, start, certificates_, slowness_);
  logged_.reset();
  peers_.set_running(true);
}

void EtcdMember::halt() {
  if (!process_) return;
  process_.reset();
  voting_ = false;
  logged_.reset();
  peers_.set_running(false);
}

// Neither being killed, nor a full disk, nor a port that is taken says anything against its data.
Seconds EtcdMember::note_exit(int status) {
  halt();
  if (!site_.alone()) examine_itself();  // the others may be waiting for that
  if (const auto lack = has_etcd_data(site_) ? lack_of_room(site_) : std::nullopt) {
    set_obstacle(fmt::format(
        "this coordinator's etcd stopped, and {}. Make room without deleting its records, and "
        "it starts again by itself{}",
        *lack,
        site_.alone() ? ""
                      : ". `nodes` shows it as joining until then, and while it is catching up"));
    early_exits_ = 0;
    return Seconds(kHeldBackSeconds);
  }
  set_obstacle(fmt::format("this coordinator's etcd stopped with status {}{}; see {}", status,
                           under_address_space_limit(), etcd_log(site_).string()));
  const bool early = monotonic_seconds() - started_ < kEarlyExitSeconds && status != 128 + SIGKILL;
  early_exits_ = early ? early_exits_ + 1 : 0;
  suspect_exits_ = early && are_etcd_ports_free(site_) ? suspect_exits_ + 1 : 0;
  return Seconds(std::min(0.1 * static_cast<double>(early_exits_), 5.0));
}

Seconds EtcdMember::supervise() {
  const std::optional<std::string> outgrown = lack_of_address_space(site_);
  peers_.set(&Greeting::free_disk_bytes,
             static_cast<Index>(std::filesystem::space(site_.data_folder).available));
  peers_.set(&Greeting::lack_of_room,
             lack_of_room(site_).value_or(site_.alone() ? "" : outgrown.value_or("")));
  if (outgrown) {
    set_obstacle(*outgrown);
    halt();
    return Seconds(kHeldBackSeconds);
  }
  if (const auto status = process_ ? process_->exit_status() : std::nullopt)
    return note_exit(*status);
  heed_declaration();
  if (process_ && damage_watch_.should_rejoin()) {
    try {
      membership_.hand_over_etcd();
    } catch (const Unavailable&) {
      // The others then elect a leader themselves.
    }
    set_obstacle("this coordinator's records are damaged; it fetches them again from the others");
    halt();
    rejoins_ = true;
  }
  if (process_) process_->trim_log();
  const Seconds rest = site_.alone() ? tend_alone() : tend_among_others();
  if (!voting_) return rest;
  peers_.note_use();
  if (const Greeting own = peers_.own();
      own.ready && peers_.is_vouched_for() && (site_.alone() || own.has_sound_entries == true))
    thin_set_aside(site_);
  return rest;
}

void EtcdMember::heed_declaration() {
  const auto declared = read_declaration(site_.data_folder, site_.own.name);
  const Greeting own = peers_.own();
  if (!declared || own.order) return;
  if (declared->is_restored) peers_.take_for_a_copy();
  if (site_.alone() || !declared->is_source) return remove_declaration(site_.data_folder);
  const bool is_backup = declared->is_restored || own.is_copy || own.disk.may_be_old;
  peers_.give_order(
      {.origin = is_backup ? EpochOrigin::backup : EpochOrigin::survivor, .is_stored = true});
}

Seconds EtcdMember::tend_alone() {
  if (!process_) return start_alone(), kBusyRest;
  if (const double now = monotonic_seconds(); now - aged_ >= kTryingDiskSeconds) {
    aged_ = now;
    peers_.try_disk();
  }
  if (!voting_)
    std::filesystem::exists(refilling_file(site_)) ? finish_refilling() : check_against_spare_log();
  return voting_ ? kIdleRest : kBusyRest;
}

// If etcd stops for another reason than its data, this is of no use, and loses nothing.
void EtcdMember::start_alone() {
  bool refills = std::filesystem::exists(refilling_file(site_));
  const bool is_broken =
      std::exchange(rejoins_, false) ||
      (std::min<Index>(suspect_exits_, early_exits_) >= kExitsBeforeJoining && !has_refilled_);
  if (!refills && (is_broken || !has_etcd_data(site_)) && read_spare_log(site_)) {
    set_aside(site_);
    write_file_durably(refilling_file(site_), {});
    refills = has_refilled_ = true;
  }
  set_obstacle(refills ? "this coordinator's etcd cannot open its database, which is damaged or "
                         "gone; a new one is being filled from the spare log"
                       : std::string(kNoAnswerYet));
  if (refills) std::filesystem::remove_all(etcd_folder(site_));
  launch(site_.settings.coordinators, EtcdStart::resume_or_found);
}

// Before any claim, for each term begins the spare log again from what etcd has.
void EtcdMember::check_against_spare_log() {
  try {
    etcd_.require_serving();
    rejoins_ = !bring_up_to_spare_log(site_, etcd_);
  } catch (const HeadDamaged&) {
    rejoins_ = read_spare_log(site_).has_value();
  } catch (const Unavailable&) {
    return;
  }
  if (rejoins_) {
    spdlog::error("this coordinator's etcd has lost changes, or takes none");
    return halt();
  }
  voting_ = true;
  set_obstacle("");
}

void EtcdMember::finish_refilling() {
  etcd_.require_quorum();
  const std::optional<SparedEntries> spared = read_spare_log(site_);
  if (!spared) return set_obstacle("this coordinator's records are damaged; restore a backup");
  try {
    refill(site_, etcd_, *spared);
  } catch (const std::exception&) {
    halt();
    throw;
  }
  std::filesystem::remove(refilling_file(site_));
  sync_folder(site_.data_folder);
  voting_ = true;
  early_exits_ = 0;
  set_obstacle("");
}

Seconds EtcdMember::tend_among_others() {
  // It needs the others for a quorum anyway, so waiting for them costs nothing.
  if (!peers_.has_asked_all()) return kBusyRest;
  if (process_) fit_elections_to_disks();
  if (!process_ && is_replaced()) {
    set_obstacle(fmt::format(
        "the other coordinators reach another {} at {}, so this one takes no part. Unless it "
        "joins within seconds, it has been replaced, and should be stopped",
        site_.own.name, site_.own.api.text()));
    return kIdleRest;
  }
  examine_itself();
  const Assembly view = peers_.view();
  const Decision decision = decide(view);
  note_advice(decision, view);
  switch (decision.action) {
    case Action::rest:
      set_obstacle(explain(decision, view));
      halt();
      break;
    case Action::run:
      return run(decision, view);
    case Action::join:
      return join(decision, view);
    case Action::take:
      peers_.give_order(decision.order);
      break;
    case Action::withdraw:
      // `ready` outlasts a quorum by some seconds.
      if (!decision.other.empty())
        membership_.etcd_of(decision.other).require_quorum(peers_.slowness());
      spdlog::warn("the cluster does not go on from this coordinator's records, since {}",
                   decision.other.empty() ? "others have newer ones, or too few answer"
                                          : "there is a quorum");
      drop_order();
      break;
    case Action::propose:
      if (!has_room_to_go_on_alone()) return Seconds(kHeldBackSeconds);
      set_obstacle(explain(decision, view));
      peers_.propose(view,
                     next_epoch(view, static_cast<Index>(1000 * unix_seconds()), random_name()));
      break;
    case Action::pledge:
      set_obstacle(explain(decision, view));
      drop_order();
      peers_.commit_to(after_pledge(view, view.answering.at(decision.other).disk.pledge));
      break;
    case Action::found:
      if (!has_room_to_go_on_alone()) return Seconds(kHeldBackSeconds);
      found(view);
      break;
  }
  return kBusyRest;
}

// A vote takes two writes, one after the other. If they outlast etcd's limit for an election, each
// candidate gives up before it has won. That limit is fixed as etcd starts.
void EtcdMember::fit_elections_to_disks() {
  const double now = monotonic_seconds(), slowness = peers_.slowness();
  const Greeting own = peers_.own();
  if (own.ready || membership_.has_helper() || !own.trouble().empty() ||
      std::ssize(peers_.answering()) + 1 < site_.majority())
    stuck_since_ = now;
  const double stuck = now - std::max(stuck_since_, started_);
  const bool is_too_short = slowness >= 2 * slowness_ && stuck >= kSlowingSeconds;
  const bool is_too_long = 2 * slowness <= slowness_ && stuck >= kQuickeningSeconds;
  if (!is_too_short && !is_too_long) return;
  spdlog::warn("etcd starts again, and allows an election {:.0f} s, as the disks need", slowness);
  slowness_ = slowness;
  halt();
}

// For what its greeting says of its records.
void EtcdMember::examine_itself() {
  const double now = monotonic_seconds();
  const Greeting own = peers_.own();
  if (voting_ && own.has_quorum()) in_quorum_at_ = now;
  const bool has_lapsed = now - in_quorum_at_ >= kLapsedSeconds * peers_.slowness();
  const bool has_records = own.disk.joining
                               ? own.disk.progress != LastChange{} && has_records_aside(site_)
                               : has_etcd_data(site_);
  if (own.disk.joining || !has_records) {
    logged_ = own.disk.progress;
  } else if (process_ && !has_lapsed) {
    logged_.reset();
  } else if (!logged_) {
    const std::optional<LastChange> read = progress_of_records(site_, own.disk);
    logged_ = read.value_or(own.disk.progress);
    if (!process_) has_damaged_log_ = !read;  // a running etcd may be writing it
    // An earlier release's is known by the end of its log, which elections move.
    if (logged_->kind != LastChange::kFromHead && logged_ != own.disk.progress && !process_)
      peers_.store_with(&DiskRecord::progress, *logged_);
  }
  const bool is_dropped = process_ && has_lapsed && !own.disk.joining && membership_.is_dropped();
  has_damaged_log_ &= !voting_ && !own.disk.joining;
  // etcd stops by itself if its data is damaged.
  const bool keeps_stopping = !voting_ && early_exits_ >= kExitsBeforeJoining;
  peers_.describe_records(has_records, logged_,
                          rejoins_ || is_dropped || has_damaged_log_ || keeps_stopping);
  if (process_ && has_lapsed && has_records && own.disk.address.empty() && !own.disk.joining)
    look_up_address();
}

// Earlier releases did not store where the others look for it.
void EtcdMember::look_up_address() try {
  for (const EtcdMemberInfo& member : members_known_to(site_.own.etcd_peer, certificates_))
    if (member.name == site_.own.name) peers_.store_with(&DiskRecord::address, member.peer_url);
} catch (const Unavailable&) {
  // It is asked again.
}

// Only they can tell, for a machine may know its own name by any address. While they reach nobody,
// their last word stands, so that the successor keeps its place through a restart.
bool EtcdMember::is_replaced() {
  const Greeting own = peers_.own();
  std::vector<Index> reached;
  for (const auto& [name, other] : peers_.answering())
    if (other.reached.contains(own.disk.owner)) reached.push_back(other.reached.at(own.disk.owner));
  if (!reached.empty())
    is_replaced_ = std::ranges::count(reached, own.process) < std::ssize(reached);
  return is_replaced_;
}

void EtcdMember::note_advice(const Decision& decision, const Assembly& view) {
  const double now = monotonic_seconds();
  const bool is_needed =
      decision.wait == Wait::restore && std::ssize(view.answering) == view.coordinators;
  advised_since_ = is_needed ? std::optional(advised_since_.value_or(now)) : std::nullopt;
  if (is_needed) peers_.set(&Greeting::advice, explain(decision, view));
  peers_.set(&Greeting::awaits_restore_from,
             now - advised_since_.value_or(now) >= kAdvisingSeconds ? decision.other : "");
}

bool EtcdMember::is_held_back() {
  const auto reason = membership_.reason_to_hold_back();
  if (reason) set_obstacle(*reason);
  return reason.has_value();
}

Seconds EtcdMember::run(const Decision& decision, const Assembly& view) {
  if (!process_ && is_held_back()) return Seconds(kHeldBackSeconds);
  const Contender& own = view.answering.at(view.own);
  const bool takes_part = voting_ && (own.in_quorum || decision.wait != Wait::restore);
  set_obstacle(takes_part ? "" : explain(decision, view));
  if (!process_) {
    rejoins_ = false;
    launch(site_.settings.coordinators,
           own.disk.founding ? EtcdStart::without_others : EtcdStart::resume_or_found);
    return kBusyRest;
  }
  if (!voting_) {
    take_part();
  } else if (monotonic_seconds() - aged_ >= kAgeingSeconds) {
    peers_.grow_older();
    aged_ = monotonic_seconds();
    membership_.hand_over_etcd();
  }
  return kIdleRest;
}

void EtcdMember::take_part() {
  peers_.try_disk();  // which tells how long a quorum may take
  membership_.ask_for_vote();
  etcd_.require_quorum(peers_.slowness());
  membership_.store_own_address(etcd_);
  DiskRecord record = peers_.own().disk;
  // Before anybody joins, or another start would drop them again.
  record.founding = false;
  record.address = url_of(site_.own.etcd_peer);
  record.age = std::max<Index>(record.age, 1);
  if (record != peers_.own().disk) peers_.store(record);
  in_quorum_at_ = monotonic_seconds();
  voting_ = unmended_ = true;
  set_obstacle("");
}

// As a new member, and at first as a learner, which has no vote. The old data is set aside only
// after the others have shown that they have a quorum without it.
Seconds EtcdMember::join(const Decision& decision, const Assembly& view) {
  const Contender& own = view.answering.at(view.own);
  const std::string& helper = decision.other;
  if (process_ && own.disk.joining && !own.is_copy &&
      own.disk.epoch == view.answering.at(helper).disk.epoch)
    return catch_up(helper), kBusyRest;
  if (is_held_back()) return Seconds(kHeldBackSeconds);
  set_obstacle(explain(decision, view));
  halt();
  EtcdClient& etcd = membership_.etcd_of(helper);
  etcd.require_quorum();  // brings that member's list up to date
  if (!membership_.make_way(etcd)) return kIdleRest;
  const std::lock_guard lock(reconciling_);
  if (!peers_.own().disk.joining) set_aside(site_);
  peers_.commit_to(after_joining(view, helper));
  std::filesystem::remove_all(etcd_folder(site_));
  if (view.answering.at(helper).is_vouched_for) thin_set_aside(site_);
  joined_at_ = view.answering.at(helper).progress.value_or(LastChange{});
  damage_watch_.begin_again();
  rejoins_ = false;
  early_exits_ = 0;
  etcd.add_learner(url_of(site_.own.etcd_peer));
  std::vector<CoordinatorSettings> members;
  for (const EtcdMemberInfo& member : etcd.members()) {
    const bool is_own = member.peer_url == url_of(site_.own.etcd_peer);
    members.push_back(
        {.name = is_own ? site_.own.name : fmt::format("other-{}", members.size()),
         .etcd_peer = Address::parse(member.peer_url.substr(member.peer_url.rfind('/') + 1))});
  }
  launch(members, EtcdStart::join);
  return kBusyRest;
}

// A learner serves once it has all that the helper had when it arrived.
void EtcdMember::catch_up(const std::string& helper) {
  etcd_.require_serving();
  const std::lock_guard lock(reconciling_);
  files_.reconcile(membership_.etcd_of(helper), peers_.is_vouched_for());
  DiskRecord record = peers_.own().disk;
  record.progress = joined_at_;
  record.joining = false;
  record.address = url_of(site_.own.etcd_peer);
  peers_.store(record);
  in_quorum_at_ = monotonic_seconds();
}

bool EtcdMember::has_room_to_go_on_alone() {
  const auto lack = peers_.own().disk.joining ? std::nullopt : lack_of_room_for_copy(site_);
  if (lack)
    set_obstacle(fmt::format("{} waits for room to copy its records before it goes on alone: {}",
                             site_.own.name, *lack));
  return !lack;
}

void EtcdMember::found(const Assembly& view) {
  if (peers_.own().disk.joining) {
    take_back_records(site_);
    return peers_.store_with(&DiskRecord::joining, false);
  }
  try {
    end_of_wal(site_);
  } catch (const std::exception& error) {
    set_obstacle(
        fmt::format("the cluster cannot go on from the records of {}: {}. Stop it, empty "
                    "its data folder, and restore from another",
                    site_.own.name, error.what()));
    throw;
  }
  set_copy_aside(site_);  // the only records that count are about to be rewritten
  commit_whole_wal(site_);
  DiskRecord record = after_founding(view);
  record.address = url_of(site_.own.etcd_peer);
  peers_.store(record);
  spdlog::warn("epoch {} begins with this coordinator's records", record.epoch);
  drop_order();
}

void EtcdMember::drop_order() {
  remove_declaration(site_.data_folder);
  peers_.set(&Greeting::order, std::nullopt);
}

}  // namespace millrace::coordinator
