#include "cluster/coordinator/store/peers.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/build.hpp"
#include "base/json.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/own_key.hpp"
#include "cluster/coordinator/store/forks.hpp"
#include "cluster/coordinator/store/head.hpp"
#include "cluster/leader/leader.hpp"

namespace millrace::coordinator {
namespace {

constexpr Seconds kGreetingPatience(1);
constexpr Index kFirstFormatWithCircles = 5;
constexpr double kMuchFaster = 5;
constexpr double kHangingSeconds = 10;
// The longest for which the coordinators' limits of time are meant.
constexpr double kUsualWriteSeconds = 0.4;

// Never 0.
Index random_name() { return static_cast<Index>(checksum(random_bytes(8)) >> 12) + 1; }

// A sole survivor's spells are of no account until it has broken with the disks that are lost.
bool passes_on_its_spells(const Greeting& other) { return other.ready && !other.sole_survivor; }

}  // namespace

MILLRACE_JSON(Greeting, pid, data_dir, ready, leading, sole_survivor, workers, write_seconds, disk,
              build, store_format, unvouched, is_copy, loading, refuted, prevails, sequence,
              has_damaged_head, has_sound_entries, lack_of_room, backlog, listening, process,
              reached, plea, free_disk_bytes, descriptor_limit, key_stage, key_cluster,
              key_leaves_out, has_wrong_key, write_failure, has_moved, log_end, linked_workers,
              key_name, dropped_keys, circle, name, sees_key_in_use, announcing, announced,
              workers_up)

bool Greeting::is_much_faster_than(const Greeting& other) const {
  return ready && trouble().empty() && other.has_slow_disk() && write_seconds > 0 &&
         kMuchFaster * write_seconds < other.write_seconds;
}

// Workers that hear nothing from the leader try every coordinator. A leader that hears no more of
// them than this one is cut off from them, unless it is only behind, as any other would be. One
// that is listening gives no orders yet, so the workers that it does hear try the others too.
bool Greeting::hears_workers_that_miss(const Greeting& leader) const {
  const bool is_only_behind = leader.backlog > leader::kOverrunSeconds && leader.workers > 0;
  const bool hears_enough = leader.listening ? workers > leader.workers : workers >= leader.workers;
  return workers > 0 && hears_enough && !leader.loading && !is_only_behind;
}

// However few they are, the leader's jobs must do without those that call this one instead.
bool Greeting::reaches_more_workers_than(const Greeting& leader) const {
  const bool is_at_ease =
      !leader.loading && !leader.listening && leader.backlog <= leader::kOverrunSeconds;
  return workers > 0 && is_at_ease && leader.linked_workers &&
         linked_workers > leader.linked_workers && trouble().empty() &&
         !leader.is_much_faster_than(*this);
}

std::string Greeting::trouble() const {
  if (!lack_of_room.empty()) return lack_of_room;
  if (!write_failure.empty()) return "it cannot write to its disk: " + write_failure;
  if (has_wrong_key)
    return "its node.key is not the one in use; copy that from a node that works, and start it "
           "again";
  if (write_seconds >= kHangingSeconds) return "its disk hangs";
  if (is_damaged()) return "its records are damaged; it fetches them again once the others are up";
  return "";
}

std::string peer_token(const ClusterFolder& cluster) {
  return digest_of("peer " + read_file(cluster.private_key_file()));
}

Peers::Peers(const Site& site)
    : site_(site),
      own_{.name = site.own.name,
           .pid = ::getpid(),
           .process = random_name(),
           .data_dir = std::filesystem::absolute(site.data_folder),
           .build = build_id(),
           .store_format = kStoreFormat,
           .unvouched = true,
           .plea = random_name()} {
  const std::string owner =
      fmt::format("{} of cluster {:.12}", site.own.name, cluster_identity(site.cluster));
  // A damaged record counts as none, so that the disk is taken for an old one.
  if (auto stored = read_disk_record(site))
    own_.disk = std::move(*stored);
  else
    store({.owner = owner});
  if (own_.disk.owner != owner)
    fail<BadInput>("{} belongs to {}, and this is {}; give it a folder of its own",
                   site.data_folder.string(), own_.disk.owner, owner);
  own_.is_copy = is_a_copy(site, own_.disk);
  // Before anybody can ask. If the disk is full, the next write that succeeds stores it.
  if (!site.alone() && own_.disk.age > 0) {
    begin_spell(own_.disk);
    if (own_.is_copy) note_restore(own_.disk, site.own.name);
    try_disk();
  }

  for (const auto& other : site.others()) {
    HttpsClient& client = clients_.emplace_back(other.api, site.cluster, peer_token(site.cluster));
    greeters_.emplace_back("greeting " + other.name,
                           [this, name = other.name, &client] { return greet(name, client); });
  }
}

Peers::~Peers() {
  for (auto& greeter : greeters_) greeter.stop();
}

Seconds Peers::greet(const std::string& name, HttpsClient& client) {
  const auto note = [&](const Answer& answer) {
    const std::lock_guard lock(mutex_);
    heard_[name] = answer;
  };
  try {
    const auto response = client.post(fmt::format("{}hello", kPeerPrefix), "", kGreetingPatience);
    if (response.status != 200) fail<Unavailable>("it answered {}", response.body);
    auto greeting = Json::parse(response.body).get<Greeting>();
    if (greeting.store_format < kFirstFormatWithCircles) greeting.circle = kFirstCircle;
    note({.greeting = std::move(greeting)});
  } catch (const std::exception& error) {
    note({.failure = error.what()});
    throw;
  }
  return Seconds(0.2);
}

Greeting Peers::own() const {
  const std::lock_guard lock(mutex_);
  Greeting greeting = own_;
  for (const auto& [name, answer] : heard_)
    if (answer.greeting) greeting.reached[answer.greeting->disk.owner] = answer.greeting->process;
  std::vector<const Greeting*> others;
  for (const auto& [name, answer] : heard_)
    if (answer.greeting) others.push_back(&*answer.greeting);
  describe_key(greeting, site_, others);
  greeting.write_seconds = std::ranges::min(write_seconds_);
  if (const double waited = writing_since_ ? monotonic_seconds() - *writing_since_ : 0;
      waited >= kHangingSeconds)
    greeting.write_seconds = waited;
  return greeting;
}

void Peers::become_unvouched() {
  const std::lock_guard lock(mutex_);
  own_.unvouched = true;
  own_.plea = random_name();
}

std::optional<std::pair<std::string, Index>> Peers::room_of_majority() const {
  std::vector<std::pair<std::string, Index>> disks;
  for (const auto& [name, greeting] : answering_and_own())
    if (greeting.free_disk_bytes) disks.emplace_back(name, *greeting.free_disk_bytes);
  const Index dispensable = std::ssize(site_.settings.coordinators) - site_.majority();
  if (std::ssize(disks) <= dispensable) return std::nullopt;
  std::ranges::stable_sort(disks, {}, [](const auto& disk) { return disk.second; });
  return disks[dispensable];
}

std::vector<Index> Peers::pleas() const {
  std::vector<Index> found;
  for (const auto& [name, other] : answering())
    if (other.unvouched) found.push_back(other.plea);
  return found;
}

Index Peers::count(const std::function<bool(const Greeting&)>& passes) const {
  return std::ranges::count_if(answering(),
                               [&](const auto& other) { return passes(other.second); });
}

Greetings Peers::answering_and_own() const {
  Greetings all = answering();
  all[site_.own.name] = own();
  return all;
}

Greetings Peers::answering() const {
  const std::lock_guard lock(mutex_);
  Greetings found;
  for (const auto& [name, answer] : heard_)
    if (answer.greeting) found.emplace(name, *answer.greeting);
  return found;
}

std::map<std::string, std::string> Peers::silent() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::string> found;
  for (const auto& [name, answer] : heard_)
    if (!answer.greeting) found.emplace(name, answer.failure);
  return found;
}

bool Peers::has_asked_all() const {
  const std::lock_guard lock(mutex_);
  return heard_.size() + 1 == site_.settings.coordinators.size();
}

std::optional<std::string> Peers::faster_peer() const {
  const Greeting self = own();
  for (const auto& [name, greeting] : answering())
    if (greeting.is_much_faster_than(self)) return name;
  return std::nullopt;
}

double Peers::slowness() const {
  if (site_.alone()) return 1;  // nobody else is waiting to take over
  std::vector<double> seconds{own().write_seconds};
  for (const auto& [name, other] : answering())
    if (other.trouble().empty()) seconds.push_back(other.write_seconds);
  std::ranges::sort(seconds);
  const double needed = seconds[std::min(site_.majority(), std::ssize(seconds)) - 1];
  return std::clamp(needed / kUsualWriteSeconds, 1.0, kHangingSeconds / kUsualWriteSeconds);
}

DiskAges Peers::ages() const {
  const std::lock_guard lock(mutex_);
  DiskAges ages = own_.disk.witnessed;
  ages[site_.own.name] = own_.disk.age;
  return ages;
}

void Peers::hear_worker(const std::string& name, const DiskAges& ages) {
  if (ages.empty()) return;
  const auto own = ages.find(site_.own.name);
  witnesses_.hear(name, own == ages.end() ? 0 : own->second);
}

// The last quorum that this disk was part of may have been with a coordinator that is now down.
bool Peers::needs_workers() const {
  const auto others = answering();
  return others.size() + 1 < site_.settings.coordinators.size() &&
         std::ranges::none_of(
             others,
             [](const auto& other) { return other.second.ready || other.second.sole_survivor; }) &&
         !own().sole_survivor;
}

Disks Peers::disks_of(const std::function<bool(const Greeting&)>& passes) const {
  Disks disks;
  for (const auto& [name, other] : answering())
    if (passes(other)) disks[name] = other.disk;
  return disks;
}

bool Peers::has_witnesses() const {
  Index workers = own().disk.workers;
  for (const auto& [name, greeting] : answering())
    workers = std::max(workers, greeting.disk.workers);
  return !needs_workers() ||
         (own().is_copy ? witnesses_.are_all(workers) : witnesses_.suffice(workers));
}

Index Peers::age_witnessed() const {
  Index age = needs_workers() ? witnesses_.age() : 0;
  const Disks::value_type self{site_.own.name, own().disk};
  for (const auto& [name, greeting] : answering())
    age = std::max(age, age_seen_by({name, greeting.disk}, self));
  return age;
}

void Peers::grow_older() {
  const Greeting self = own();
  DiskRecord record = self.disk;
  record.age = std::max({record.age, age_witnessed(), witnesses_.age()}) + 1;
  record.joining = false;
  if (self.ready && !self.unvouched && !record.doubted) record.vouched_age = record.age;
  Index workers = self.workers_up;
  for (const auto& [name, greeting] : answering()) {
    meet_restores(record, site_.own.name, greeting.disk, self.shares_a_quorum_with(greeting));
    record.witnessed[name] = std::max(record.witnessed[name], greeting.disk.age);
    Index& vouched = record.witnessed_vouched[name];
    if (self.shares_a_quorum_with(greeting)) vouched = std::max(vouched, greeting.disk.vouched_age);
    workers = std::max(workers, greeting.workers_up);
  }
  if (workers > 0) record.workers = workers;
  store(std::move(record));
}

void Peers::begin_joining() {
  DiskRecord record = own().disk;
  // First, while its spells still tell which history it is from.
  adopt_restores(record, site_.own.name, disks_of(&Greeting::ready));
  record.joining = true;
  record.heir.clear();
  begin_first_spell(record);
  record.doubted = count([](const Greeting& other) {
                     return other.ready && (other.disk.doubted || other.sole_survivor);
                   }) > 0;
  if (record.doubted && count(&Greeting::is_copy) > 0) record.stamp = kStampOfACopy;
  Disks quorum = disks_of(passes_on_its_spells);
  note_quorum(record, quorum);
  // It is about to have all that they have, and so is no longer outdated.
  for (auto& [name, other] : quorum)
    record.vouched_age = std::max(record.vouched_age, other.witnessed_vouched[site_.own.name]);
  store(std::move(record));
}

void Peers::set_doubted() {
  DiskRecord record = own().disk;
  record.doubted = true;
  begin_first_spell(record);
  store(std::move(record));
}

void Peers::name_heir(const std::string& heir) {
  DiskRecord record = own().disk;
  record.heir = heir;
  store(std::move(record));
}

void Peers::start_beside_others() {
  Disks others;
  for (const auto& [name, other] : answering()) others[name] = other.disk;
  DiskRecord record = own().disk;
  note_start_beside(record, others);
  record.heir.clear();  // of a sole survivor, whose heir is lost
  if (record != own().disk) store(std::move(record));
}

void Peers::lift_doubt() {
  DiskRecord record = own().disk;
  record.doubted = record.was_overruled = false;
  record.shared_doubts.clear();
  store(std::move(record));
}

void Peers::take_lost_place() {
  constexpr Index kLeap = 1'000'000'000;
  DiskRecord record = own().disk;
  record.doubted = true;
  record.age = age_witnessed() + kLeap;
  adopt_restores(record, site_.own.name, disks_of(&Greeting::sole_survivor));
  begin_first_spell(record);
  if (count(&Greeting::is_copy) > 0) record.stamp = kStampOfACopy;
  store(std::move(record));
}

void Peers::follow_verdict() {
  const Greeting self = own();
  if (!self.ready) return;
  DiskRecord record = self.disk;
  record.doubted = self.refuted.value_or(record.doubted);
  for (const auto& [name, other] : answering()) {
    if (!self.shares_a_quorum_with(other)) continue;
    record.doubted = other.refuted.value_or(record.doubted);
    meet_restores(record, site_.own.name, other.disk, true);  // the first answer waits for this
  }
  if (record.doubted && !self.disk.doubted && !self.sole_survivor) record.was_overruled = true;
  if (!site_.alone() && record.doubt == 0) begin_spell(record);  // of a new cluster
  note_quorum(record, disks_of([&](const Greeting& other) {
                return self.shares_a_quorum_with(other) && passes_on_its_spells(other);
              }));
  if (!self.unvouched && !record.doubted) vouch_for_restore(record, site_.own.name);
  if (self.sees_key_in_use) record.key_in_use = self.key_name;
  if (record != self.disk) store(record);
  if (self.unvouched || record.doubted || is_overwritten_) return;
  // Anew at each start, or a restore that skips unchanged files, as rsync does, would keep it.
  // Also once `chmod` or the like has touched it.
  if (std::exchange(has_stamped_, true) && record.stamp != 0 && !is_a_copy(site_, record)) return;
  begin_writing();  // the `store` below ends it
  try {
    record.stamp = add_stamp(site_, record.stamp);
  } catch (const std::exception& error) {
    note_failed_write(error);
    throw;
  }
  store(record);
  remove_stamps_but(site_, record.stamp);
}

void Peers::try_disk() {
  try {
    store(own().disk);
  } catch (const std::system_error&) {
    // Its greeting says why.
  }
}

void Peers::forget_disk() { store({.owner = own().disk.owner}); }

double Peers::begin_writing() {
  const std::lock_guard lock(mutex_);
  return writing_since_.emplace(monotonic_seconds());
}

void Peers::note_failed_write(const std::exception& error) {
  const std::lock_guard lock(mutex_);
  own_.write_failure = error.what();
  writing_since_.reset();
}

// Durable before anybody is told, or a power cut would look like an old disk.
void Peers::store(DiskRecord record) {
  const double began = begin_writing();
  std::unique_lock lock(mutex_, std::defer_lock);
  try {
    if (!is_overwritten_ && !replace_disk_record(site_, own().disk, record)) {
      is_overwritten_ = true;
      spdlog::error("a copy has been put over {}; stop this coordinator, and restore it again",
                    site_.data_folder.string());
    }
    if (is_overwritten_) {
      record.stamp = kStampOfACopy;
      write_disk_record(site_, record);
    }
  } catch (const std::exception& error) {
    note_failed_write(error);
    throw;
  }
  lock.lock();
  writing_since_.reset();
  own_.write_failure.clear();
  if (record.stamp != own_.disk.stamp) own_.is_copy = record.stamp == kStampOfACopy;
  own_.disk = std::move(record);
  std::shift_left(write_seconds_.begin(), write_seconds_.end(), 1);
  write_seconds_.back() = monotonic_seconds() - began;
}

}  // namespace millrace::coordinator
