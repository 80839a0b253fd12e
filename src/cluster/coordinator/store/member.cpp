#include "cluster/coordinator/store/member.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/file_lock.hpp"
#include "base/machine.hpp"
#include "cluster/coordinator/store/entries.hpp"
#include "cluster/coordinator/store/etcd_wal.hpp"
#include "cluster/coordinator/store/forks.hpp"
#include "cluster/coordinator/store/moves.hpp"
#include "cluster/coordinator/store/verdicts.hpp"

namespace millrace::coordinator {
namespace {

constexpr double kEarlyExitSeconds = 10;
constexpr Index kExitsBeforeJoining = 3;
constexpr Index kExitsBeforeFailing = 10;
constexpr double kAgeingSeconds = 1;
constexpr double kTryingDiskSeconds = 2;
// In this time a member has read its log, and knows the other members.
constexpr double kSettlingSeconds = 3;
constexpr double kHeldBackSeconds = 1;
// With no quorum, before etcd is started again with a longer or a shorter limit for its elections.
constexpr double kSlowingSeconds = 20;
constexpr double kQuickeningSeconds = 2;
// With no quorum, before the members' addresses are suspected: since etcd started, and since a
// quorum was given up for lost, which itself takes seconds.
constexpr double kStrandingSeconds = 5;
constexpr double kLapsedSeconds = 2;

// Until then, newer records that are yet to be put back may name files that these do not.
bool is_vouched_for(const Greeting& own) { return !own.unvouched && !own.disk.doubted; }
bool is_in_a_vouched_quorum(const Greeting& other) { return other.ready && is_vouched_for(other); }

bool has_etcd_data(const Site& site) {
  return std::filesystem::exists(etcd_folder(site) / "member" / "wal");
}

bool are_etcd_ports_free(const Site& site) {
  try {
    for (const Address& address : {site.own.etcd_client, site.own.etcd_peer})
      listen_on(listening_address(address));
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// An administrator makes this file when the other coordinators' disks are gone for good.
Path survivor_file(const Site& site) { return site.data_folder / "sole-survivor"; }
// What it holds if the coordinator has made it.
constexpr std::string_view kOwnClaim = "this coordinator has the newest records\n";

// While it exists, a lone coordinator's etcd holds only a part of its spare log.
Path refilling_file(const Site& site) { return site.data_folder / "refilling"; }

}  // namespace

EtcdMember::EtcdMember(const Site& site, EtcdClient& etcd, Peers& peers, FileStore& files)
    : site_(site),
      etcd_(etcd),
      peers_(peers),
      files_(files),
      membership_(site, etcd, peers),
      circle_(site, peers),
      damage_watch_(site, etcd, peers),
      supervisor_("looking after etcd", [this] { return supervise(); }),
      janitor_("tidying files", [this] {
        // Until a term has begun it again, the spare log may name files that etcd does not.
        if (const Greeting own = peers_.own();
            !own.ready || (site_.alone() && (!own.leading || own.loading)))
          return Seconds(0.2);
        std::unique_lock lock(reconciling_);
        const double began = monotonic_seconds();
        files_.reconcile(etcd_, is_vouched_for(peers_.own()));
        lock.unlock();
        if (unmended_) {
          membership_.mend_stored_members();
          unmended_ = false;
        }
        // With very many files, it still takes only a small share of the time.
        return Seconds(std::clamp(20 * (monotonic_seconds() - began), 2.0, 10.0));
      }) {}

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

// Neither being killed, nor a full disk, nor a port that is taken says anything against its data.
Seconds EtcdMember::note_exit(int status) {
  process_.reset();
  // So etcd ends when another member has dropped it, too soon for check_addresses to tell.
  if (status == 0 && !peers_.own().has_moved) peers_.set(&Greeting::has_moved, false);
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
    process_.reset();
    return Seconds(kHeldBackSeconds);
  }
  has_been_in_a_quorum_ = has_been_in_a_quorum_ || peers_.own().ready;
  if (const auto status = process_ ? process_->exit_status() : std::nullopt)
    return note_exit(*status);
  if (must_give_way(site_, peers_)) give_way();
  if (peers_.own().ready && std::filesystem::exists(survivor_file(site_))) {
    peers_.become_unvouched();
    etcd_.require_quorum(peers_.slowness());  // `ready` outlasts a quorum by some seconds
    peers_.set_doubted();
    membership_.remove_absent_members();
    std::filesystem::remove(survivor_file(site_));
    spdlog::warn("there is a quorum, so {} has been removed", survivor_file(site_).string());
  }
  withdraw_overtaken_claim();
  // A survivor may lack the last commits, however long it has been running.
  const bool is_sole = std::filesystem::exists(survivor_file(site_));
  peers_.set(&Greeting::sole_survivor, is_sole);
  if (is_sole) peers_.become_unvouched();
  if (process_ && damage_watch_.should_rejoin()) {
    try {
      membership_.hand_over_etcd();
    } catch (const Unavailable&) {
      // The others then elect a leader themselves.
    }
    set_obstacle("this coordinator's records are damaged; it fetches them again from the others");
    process_.reset();
    rejoins_ = true;
  }
  if (process_ && !peers_.own().has_quorum() &&
      (circle_.is_wrong() || is_on_a_losing_fork() || has_started_too_soon()))
    process_.reset();
  if (process_ && !site_.alone()) fit_elections_to_disks();
  if (process_ && !site_.alone()) check_addresses();
  const double now = monotonic_seconds();
  if (!process_) {
    started_ = now;
    held_back_ = false;
    circle_.leave();
    start();
    return Seconds(held_back_ ? kHeldBackSeconds : 0.02);
  }
  process_->trim_log();
  if (is_sole && !voting_ && !site_.alone()) drop_others_if_none_can_vote();
  if (!voting_ && !site_.alone()) catch_up();
  peers_.follow_verdict();
  if (const Greeting own = peers_.own();
      own.ready && is_vouched_for(own) && (site_.alone() || own.has_sound_entries == true))
    thin_set_aside(site_);
  if (!site_.alone() && now - aged_ >= kAgeingSeconds) {
    peers_.grow_older();
    aged_ = monotonic_seconds();
    membership_.hand_over_etcd();
  }
  if (site_.alone() && now - aged_ >= kTryingDiskSeconds) {
    aged_ = now;
    peers_.try_disk();
  }
  if (!voting_ && site_.alone())
    std::filesystem::exists(refilling_file(site_)) ? finish_refilling() : check_against_spare_log();
  return Seconds(voting_ || !site_.alone() ? 0.1 : 0.02);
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
  process_.reset();
}

void EtcdMember::check_addresses() {
  const double now = monotonic_seconds(), slowness = peers_.slowness();
  const double patience = kLapsedSeconds * slowness;
  if (peers_.own().has_quorum()) in_quorum_at_ = now;
  if (now - stuck_since_ < patience) cease_to_be_stranded();
  if (now - in_quorum_at_ < patience || now - started_ < kStrandingSeconds * slowness) return;
  if (membership_.is_dropped()) return process_.reset();
  if (now - stuck_since_ < patience) return;
  voters_.clear();
  std::optional<bool> has_moved;
  for (const EtcdMemberInfo& member : members_known_to(site_.own.etcd_peer, circle_.folder())) {
    if (member.learner) continue;
    voters_.push_back(member.name);
    if (member.name == site_.own.name) has_moved = member.peer_url != url_of(site_.own.etcd_peer);
  }
  if (has_moved == false)
    has_moved = has_dropped_a_stuck_one(site_.own.name, peers_.answering_and_own(), voters_);
  if (has_moved) peers_.set(&Greeting::has_moved, has_moved);
  if (is_stranded()) process_.reset();
}

bool EtcdMember::is_stranded() const {
  return peers_.own().has_moved.has_value() && voters_.size() > 1 &&
         are_stranded(peers_.answering_and_own(), site_.majority());
}

void EtcdMember::cease_to_be_stranded() {
  peers_.set(&Greeting::log_end, std::nullopt);
  peers_.set(&Greeting::has_moved, std::nullopt);
}

void EtcdMember::elect_heir() {
  set_obstacle(
      "there is no quorum yet: the coordinators have moved, and those with the latest records "
      "begin one at the new addresses. If this lasts, start them all");
  if (!peers_.own().log_end) peers_.set(&Greeting::log_end, end_of_wal(site_));
  const Greetings all = peers_.answering_and_own();
  if (const auto heir = choose_heir(all, site_.majority()); heir && heir != site_.own.name) {
    std::filesystem::remove(survivor_file(site_));
    peers_.name_heir(*heir);
    cease_to_be_stranded();
  } else if (heir && has_inherited(site_.own.name, all, voters_, site_.majority()) &&
             has_room_to_go_on_alone()) {
    cease_to_be_stranded();
    go_on_alone();
  }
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
  process_.emplace(site_, site_.settings.coordinators, EtcdStart::resume_or_found, circle_.enter());
  voting_ = false;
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
    return process_.reset();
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
    process_.reset();
    throw;
  }
  std::filesystem::remove(refilling_file(site_));
  sync_folder(site_.data_folder);
  voting_ = true;
  early_exits_ = 0;
  set_obstacle("");
}

void EtcdMember::start() {
  if (site_.alone()) return start_alone();
  const auto resume_or_found = [&] {
    peers_.set(&Greeting::log_end, std::nullopt);
    peers_.start_beside_others();
    process_.emplace(site_, site_.settings.coordinators, EtcdStart::resume_or_found,
                     circle_.enter(), slowness_);
    voting_ = false;
    set_obstacle(std::string(kNoQuorum));
  };

  // It needs the others for a quorum anyway, so waiting for witnesses costs nothing.
  if (!peers_.has_asked_all()) return;
  if (is_replaced())
    return set_obstacle(fmt::format(
        "the other coordinators reach another {} at {}, so this one takes no part. Unless it "
        "joins within seconds, it has been replaced, and should be stopped",
        site_.own.name, site_.own.api.text()));
  if (std::exchange(rejoins_, false)) return join();
  const bool has_data = has_etcd_data(site_);

  const auto others = peers_.answering();
  if (std::ssize(others) + 1 < site_.majority()) return set_obstacle(std::string(kNoQuorum));

  if (awaits_newer_disks()) return cease_to_be_stranded();
  // If workers refute the others, this one may yet prevail.
  if (is_on_a_losing_fork()) {
    cease_to_be_stranded();
    if (peers_.count(is_in_a_vouched_quorum) > 0) return join();
    return set_obstacle(
        "this coordinator's records and another's have gone different ways since a restore. It "
        "takes the others' once they have a quorum. To go on from its own, make it the "
        "sole-survivor");
  }

  if (has_data && !has_been_in_a_quorum_ && !peers_.has_witnesses())
    return set_obstacle(
        "there is no quorum yet: start the workers or the remaining coordinators, so that it can "
        "be told whether this coordinator's disk is up to date");

  if (const auto reason = membership_.reason_to_hold_back()) {
    held_back_ = true;
    return set_obstacle(*reason);
  }

  const DiskRecord disk = peers_.own().disk;

  const bool is_given_up = disk.joining || (!disk.heir.empty() && !peers_.own().sole_survivor);
  if (has_data && !is_given_up && disk.age >= peers_.age_witnessed()) {
    // etcd stops by itself if its data is damaged.
    if (membership_.has_helper() &&
        (early_exits_ >= kExitsBeforeJoining || membership_.is_dropped()))
      return join();
    return is_stranded() ? elect_heir() : resume_or_found();
  }

  if (!has_data && join_survivor()) return;
  if (disk.age > 0 || std::ranges::any_of(others, has_taken_part)) return join();
  // Two empty disks must not found a second cluster while the third holds the first.
  if (others.size() + 1 == site_.settings.coordinators.size()) return resume_or_found();
  set_obstacle("there is no quorum yet: a new cluster begins once all its coordinators are up");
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

// The two must never meet in etcd, where the log that has had more elections overwrites the other.
bool EtcdMember::awaits_newer_disks() {
  const Disks disks = disks_after_verdicts(peers_);
  const DiskRecord& own = disks.at(site_.own.name);
  if (peers_.own().disk.doubted && !own.doubted) peers_.lift_doubt();
  const std::vector<std::string> newer = newer_disks(disks, site_.majority());
  const bool have_quorum = have_undoubted_quorum(peers_, disks);
  const bool is_newer =
      !have_quorum && has_etcd_data(site_) && std::ranges::count(newer, site_.own.name) > 0;
  const bool is_sole = std::ssize(newer) < site_.majority();
  const bool prevails = is_newer && (!is_sole || peers_.silent().empty());
  if (prevails && is_sole && !std::filesystem::exists(survivor_file(site_)))
    write_file_durably(survivor_file(site_), bytes_of(kOwnClaim));
  peers_.set(&Greeting::prevails, prevails);

  // A survivor that waits for nobody has called this one.
  const bool is_called = peers_.count([](const Greeting& other) {
    return other.sole_survivor && !other.prevails;
  }) > 0;
  if (!is_newer && (newer.empty() || !own.doubted || is_called)) return false;
  if (have_quorum)
    join();
  else
    set_obstacle(fmt::format(
        "there is no quorum yet: the coordinators go back to the newer records of {}, for which "
        "all of them must be up, and any with those records that has run on must be started again",
        fmt::join(newer, " and ")));
  return true;
}

// Workers may have vouched for the backups before those could give way.
void EtcdMember::withdraw_overtaken_claim() {
  const Path file = survivor_file(site_);
  if (!std::filesystem::is_regular_file(file) || peers_.count(is_in_a_vouched_quorum) == 0 ||
      !is_outnumbered(site_.own.name, disks_after_verdicts(peers_), site_.majority()) ||
      read_file(file) != kOwnClaim)
    return;
  membership_.helper().require_quorum(peers_.slowness());
  std::filesystem::remove(file);
}

bool EtcdMember::has_started_too_soon() const {
  if (voting_ || peers_.own().sole_survivor || peers_.count(&Greeting::sole_survivor) > 0)
    return false;
  const Disks disks = disks_after_verdicts(peers_);
  return std::ranges::count(newer_disks(disks, site_.majority()), site_.own.name) > 0 &&
         !have_undoubted_quorum(peers_, disks);
}

bool EtcdMember::is_on_a_losing_fork() const {
  return !peers_.own().sole_survivor &&
         is_outnumbered(site_.own.name, disks_after_verdicts(peers_), site_.majority());
}

void EtcdMember::give_way() {
  set_obstacle("this coordinator's records give way to newer ones");
  cease_to_be_stranded();
  process_.reset();
  const std::lock_guard lock(reconciling_);
  set_aside(site_);
  std::filesystem::remove_all(etcd_folder(site_));
  std::filesystem::remove(survivor_file(site_));
  peers_.become_unvouched();
  peers_.forget_disk();
}

// As a new member, and at first as a learner, which has no vote. The old data is set aside only
// after the others have shown that they have a quorum without it.
void EtcdMember::join() {
  cease_to_be_stranded();
  set_obstacle(
      "this coordinator's disk is empty or out of date; it is catching up, for which the others "
      "need a quorum");
  EtcdClient& etcd = membership_.helper();
  etcd.require_quorum();  // brings that member's list up to date
  membership_.remove_predecessor(etcd);
  if (!peers_.own().disk.joining) set_aside(site_);
  peers_.begin_joining();
  std::filesystem::remove_all(etcd_folder(site_));
  if (peers_.count(is_in_a_vouched_quorum) > 0) thin_set_aside(site_);
  damage_watch_.begin_again();
  etcd.add_learner(url_of(site_.own.etcd_peer));
  start_beside(etcd.members());
}

void EtcdMember::start_beside(const std::vector<EtcdMemberInfo>& listed) {
  // One that `cluster replace` has moved may still be listed at its old address.
  std::vector<CoordinatorSettings> members;
  for (const EtcdMemberInfo& member : listed) {
    const bool is_own = member.peer_url == url_of(site_.own.etcd_peer);
    members.push_back(
        {.name = is_own ? site_.own.name : fmt::format("other-{}", members.size()),
         .etcd_peer = Address::parse(member.peer_url.substr(member.peer_url.rfind('/') + 1))});
  }
  process_.emplace(site_, members, EtcdStart::join, circle_.enter());
  voting_ = false;
  early_exits_ = 0;
}

// Just enough empty members take their old places to elect a sole survivor, and too few to elect
// one of themselves.
bool EtcdMember::join_survivor() {
  const auto others = peers_.answering();
  const auto survivor = std::ranges::find_if(others, [](const auto& other) {
    return has_taken_part(other) && other.second.sole_survivor;
  });
  if (survivor == others.end() || survivor->second.ready) return false;
  const CoordinatorSettings settings = site_.find(survivor->first).value();
  const auto listed = members_known_to(settings.etcd_peer, circle_.folder());
  const auto voters = voters_for(site_, settings, listed, others);
  if (!voters || std::ranges::count(*voters, site_.own.name) == 0) return false;
  set_obstacle("this coordinator is catching up from the sole survivor");
  // One after the other, for two etcds that start together wait for each other's version for ever.
  // This throws until those before it answer.
  for (auto earlier = voters->begin(); *earlier != site_.own.name; ++earlier)
    members_known_to(site_.find(*earlier).value().etcd_peer, circle_.folder());
  peers_.take_lost_place();
  start_beside(listed);
  return true;
}

// The others then join it as they would any quorum.
void EtcdMember::drop_others_if_none_can_vote() {
  // Others that have records may find a quorum, at addresses that this one never heard of, unless
  // they are stuck. A majority that is stuck elects an heir instead.
  const auto others = peers_.answering();
  const Index with_records = std::ranges::count_if(others, has_taken_part);
  if (std::ssize(others) + 1 < site_.majority() || with_records + 1 >= site_.majority() ||
      with_records > peers_.count(is_stuck))
    return;
  if (has_dropped_others_ || monotonic_seconds() - started_ < kSettlingSeconds ||
      voters_for(site_, site_.own, members_known_to(site_.own.etcd_peer, circle_.folder()), others))
    return;
  if (!has_room_to_go_on_alone()) return;
  set_obstacle("the lost coordinators have moved, so the sole survivor begins a quorum by itself");
  peers_.set_doubted();
  go_on_alone();
}

bool EtcdMember::has_room_to_go_on_alone() {
  const auto lack = lack_of_room_for_copy(site_);
  if (lack)
    set_obstacle(fmt::format("{} waits for room to copy its records before it goes on alone: {}",
                             peers_.own().sole_survivor ? "the sole survivor" : site_.own.name,
                             *lack));
  return !lack;
}

void EtcdMember::go_on_alone() {
  process_.reset();
  set_copy_aside(site_);  // the only records that count are about to be rewritten
  commit_whole_wal(site_);
  started_ = monotonic_seconds();
  process_.emplace(site_, site_.settings.coordinators, EtcdStart::without_others, circle_.enter());
  voting_ = false;
  has_dropped_others_ = true;
}

void EtcdMember::catch_up() {
  peers_.try_disk();  // which tells how long a quorum may take
  if (peers_.own().disk.joining) {
    etcd_.require_serving();
    const std::lock_guard lock(reconciling_);
    files_.reconcile(membership_.helper(), is_vouched_for(peers_.own()));
    peers_.grow_older();
  }
  membership_.ask_for_vote();
  // A shorter wait, for the others may be about to elect an heir with it.
  if (peers_.own().has_moved.has_value()) etcd_.require_serving();
  etcd_.require_quorum(peers_.slowness());
  membership_.store_own_address(etcd_);
  voting_ = true;
  unmended_ = true;
  set_obstacle("");
}

}  // namespace millrace::coordinator
