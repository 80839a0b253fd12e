#include "cluster/coordinator/store/peers.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/build.hpp"
#include "base/json.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/own_key.hpp"
#include "cluster/coordinator/store/declaration.hpp"
#include "cluster/coordinator/store/etcd_process.hpp"
#include "cluster/coordinator/store/head.hpp"
#include "cluster/leader/leader.hpp"
#include "cluster/protocol/hello.hpp"

namespace millrace::coordinator {
namespace {

constexpr Seconds kGreetingPatience(1);
constexpr double kMuchFaster = 5;
constexpr double kHangingSeconds = 10;
// The longest for which the coordinators' limits of time are meant.
constexpr double kUsualWriteSeconds = 0.4;

}  // namespace

Index random_name() { return static_cast<Index>(checksum(random_bytes(8)) >> 12) + 1; }

MILLRACE_JSON(EpochOrder, origin, is_stored, gives_up, epoch)
MILLRACE_JSON(Greeting, disk, has_records, progress, is_copy, has_moved, is_broken, has_witnesses,
              age_seen_by_workers, is_running, in_quorum, is_vouched_for, order, pid, data_dir,
              ready, leading, workers, write_seconds, build, protocol, unvouched, loading, refuted,
              sequence, has_damaged_head, has_sound_entries, lack_of_room, backlog, listening,
              process, reached, plea, free_disk_bytes, descriptor_limit, key_stage, key_cluster,
              key_leaves_out, has_wrong_key, write_failure, linked_workers, key_name, dropped_keys,
              name, sees_key_in_use, announcing, announced, workers_up)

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
           .protocol = kProtocolVersion,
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
  // Before anybody can ask, and takes it for sound.
  if (const auto declared = read_declaration(site.data_folder, site.own.name))
    own_.is_copy |= declared->is_restored;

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
    const Json greeting = Json::parse(response.body);
    if (greeting.value("protocol", Index{0}) != kProtocolVersion)
      fail<Unavailable>("it runs another release of millrace");
    note({.greeting = greeting.get<Greeting>()});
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

  const DiskRecord& disk = own_.disk;
  greeting.in_quorum = own_.ready && own_.is_running;
  if (greeting.in_quorum && !disk.joining) greeting.progress = own_.changed.or_else(disk.progress);
  greeting.is_vouched_for =
      greeting.in_quorum && !own_.unvouched && !is_refuted() && own_.changed.epoch == disk.epoch;
  greeting.has_moved =
      own_.has_records && !disk.address.empty() && disk.address != url_of(site_.own.etcd_peer);
  greeting.age_seen_by_workers = own_.unvouched ? witnesses_.age() : 0;
  // The last quorum that this disk was part of may have been with a coordinator that is now down.
  Index workers = disk.workers;
  for (const Greeting* other : others) workers = std::max(workers, other->disk.workers);
  greeting.has_witnesses =
      has_been_in_a_quorum_ || others.size() + 1 == site_.settings.coordinators.size() ||
      std::ranges::any_of(others, &Greeting::ready) || witnesses_.suffice(workers);
  return greeting;
}

Assembly Peers::view() const {
  Assembly view{.own = site_.own.name, .coordinators = std::ssize(site_.settings.coordinators)};
  for (const auto& [name, each] : answering_and_own()) view.answering[name] = each;
  return view;
}

void Peers::set_running(bool is_running) {
  const std::lock_guard lock(mutex_);
  has_been_in_a_quorum_ |= own_.ready;
  own_.is_running = is_running;
  own_.has_records |= is_running && !own_.disk.joining;
  own_.ready = false;
  own_.progress.reset();
}

void Peers::describe_records(bool has_records, const std::optional<LastChange>& logged,
                             bool is_broken) {
  const std::lock_guard lock(mutex_);
  has_been_in_a_quorum_ |= own_.ready;
  own_.has_records = has_records;
  own_.progress = logged;
  own_.is_broken = is_broken;
}

void Peers::give_order(const EpochOrder& order) {
  const std::lock_guard lock(mutex_);
  if (!own_.order) own_.order = order;
}

bool Peers::is_refuted() const {
  return own_.refuted == true || std::ranges::any_of(heard_, [&](const auto& other) {
           const auto& greeting = other.second.greeting;
           return greeting && greeting->refuted == true && own_.shares_a_quorum_with(*greeting);
         });
}

bool Peers::is_vouched_for() const {
  const std::lock_guard lock(mutex_);
  return !own_.unvouched && !is_refuted();
}

void Peers::become_unvouched() {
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

void Peers::commit_to(DiskRecord record) {
  const Greeting self = own();
  if (const std::lock_guard lock(mutex_); record.pledge != self.disk.pledge || self.is_copy)
    become_unvouched();
  if (std::exchange(is_overwritten_, false)) write_disk_record(site_, self.disk);
  store_with_new_stamp(std::move(record));
}

void Peers::propose(const Assembly& view, Index epoch) {
  commit_to(after_pledge(view, epoch));
  const std::lock_guard lock(mutex_);
  own_.order.value().epoch = epoch;
}

void Peers::take_for_a_copy() {
  store_with(&DiskRecord::stamp, kStampOfACopy);
  const std::lock_guard lock(mutex_);
  become_unvouched();
}

void Peers::grow_older() {
  DiskRecord record = after_ageing(view());
  Index workers = 0;
  for (const auto& [name, each] : answering_and_own()) workers = std::max(workers, each.workers_up);
  if (workers > 0) record.workers = workers;
  // Workers that remember more have let the records stand all the same.
  if (own().is_vouched_for) record.age = std::max(record.age, witnesses_.age());
  store(std::move(record));
}

void Peers::note_use() {
  const Greeting self = own();
  if (!self.ready) return;
  if (self.sees_key_in_use && self.disk.key_in_use != self.key_name)
    store_with(&DiskRecord::key_in_use, self.key_name);
  if (!is_vouched_for() || is_overwritten_) return;
  // Anew at each start, or a restore that skips unchanged files, as rsync does, would keep it.
  // Also once `chmod` or the like has touched it.
  if (const DiskRecord record = own().disk;
      !std::exchange(has_stamped_, true) || record.stamp == 0 || is_a_copy(site_, record))
    store_with_new_stamp(record);
}

void Peers::store_with_new_stamp(DiskRecord record) {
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
  if (record.epoch != own_.disk.epoch) become_unvouched();
  if (record.stamp != own_.disk.stamp) own_.is_copy = record.stamp == kStampOfACopy;
  own_.disk = std::move(record);
  std::shift_left(write_seconds_.begin(), write_seconds_.end(), 1);
  write_seconds_.back() = monotonic_seconds() - began;
}

}  // namespace millrace::coordinator
