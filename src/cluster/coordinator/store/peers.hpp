// What the coordinators know of each other without etcd.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <set>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/http/https_client.hpp"
#include "cluster/coordinator/store/disk.hpp"
#include "cluster/coordinator/store/succession.hpp"
#include "cluster/coordinator/store/witnesses.hpp"

namespace millrace::coordinator {

struct Greeting : Contender {
  std::string name;
  Index pid = 0;
  Index process = 0;  // at random, for two machines may well give the same pid
  // The process that answers it at each other's address, by the owner of its disk.
  std::map<std::string, Index> reached;
  std::string data_dir;
  bool ready = false;                   // its etcd member has caught up and has a quorum
  bool leading = false;                 // or about to
  Index workers = 0;                    // about how many have sent it heartbeats lately
  Index workers_up = 0;                 // exactly, by its records, while it leads
  std::optional<Index> linked_workers;  // that have a link to it, if only to stand by
  double write_seconds = 0;             // the least that its last few durable writes took
  std::string build;
  Index protocol = 0;
  // Since it started, nobody has shown that the cluster's records are not a backup.
  bool unvouched = false;
  // At random, and anew whenever it becomes unvouched. So a head that has this was written since.
  Index plea = 0;
  bool loading = false;           // it leads, but has yet to read the records
  bool listening = false;         // it leads, but gives no orders until it has heard more workers
  std::optional<bool> refuted;    // by the workers, if it leads and has listened to them
  Index sequence = 0;             // of its head, as it last read that
  bool has_damaged_head = false;  // its etcd member votes, but takes no changes
  std::optional<bool> has_sound_entries;  // once it has checked them
  std::string lack_of_room;
  std::optional<Index> free_disk_bytes;  // once it has looked
  std::optional<Index> descriptor_limit;
  std::string write_failure;  // of its last durable write, if that failed
  // Of its node.key, as in KeyRing. Of the nodes that are left out, only coordinators are named.
  Index key_stage = 0;
  std::optional<std::uint64_t> key_cluster;
  std::set<std::string> key_leaves_out;
  std::string key_name;                // of the one that it calls with
  std::set<std::string> dropped_keys;  // their names
  bool has_wrong_key = false;          // so it would shut workers out, or let others in, if it led
  bool sees_key_in_use = false;        // by a worker, or by most coordinators
  double backlog = 0;                  // seconds for which a heartbeat waits to be read
  LastChange changed;                  // as its head says, while it is ready
  // Every coordinator answers, and only a restore from that one can give them a quorum.
  std::string awaits_restore_from;
  std::string advice;  // that last said so
  // The events for which it is calling the hook, and has last done so.
  std::string announcing;
  std::string announced;

  bool has_slow_disk() const { return write_seconds >= 0.3; }
  bool is_much_faster_than(const Greeting& other) const;
  bool hears_workers_that_miss(const Greeting& leader) const;
  bool reaches_more_workers_than(const Greeting& leader) const;
  bool has_quorum() const { return ready || has_damaged_head; }
  // `ready` alone does not show that, for it outlasts a freeze by some seconds.
  bool shares_a_quorum_with(const Greeting& other) const {
    return ready && other.ready && disk.epoch == other.disk.epoch;
  }
  bool is_damaged() const { return has_damaged_head || has_sound_entries == false; }
  // What is wrong with it, for people. Empty if nothing is.
  std::string trouble() const;
};

MILLRACE_HAS_JSON(Greeting);

using Greetings = std::map<std::string, Greeting>;  // by the coordinators' names

inline constexpr std::string_view kPeerPrefix = "/peer/";

// Never 0.
Index random_name();

// What coordinators show each other in place of a user's token.
std::string peer_token(const ClusterFolder& cluster);

// Thread-safe.
class Peers {
 public:
  // Throws BadInput if the data folder is another coordinator's.
  explicit Peers(const Site& site);
  ~Peers();

  Greeting own() const;
  Assembly view() const;
  // Any member of its greeting but `disk`, `write_seconds` and those that `own` derives.
  template <class T, class Whole>
  void set(T Whole::*member, std::type_identity_t<T> value) {
    const std::lock_guard lock(mutex_);
    own_.*member = std::move(value);
  }

  void set_running(bool is_running);
  void describe_records(bool has_records, const std::optional<LastChange>& logged, bool is_broken);
  // Unless it has one.
  void give_order(const EpochOrder& order);
  // Whether workers have vouched for the records, and none has refuted them since.
  bool is_vouched_for() const;

  // The name and the free bytes of the fullest coordinator in the majority that has most room. One
  // that is silent is taken to have plenty.
  std::optional<std::pair<std::string, Index>> room_of_majority() const;

  // Those of the others that were unvouched when they last answered.
  std::vector<Index> pleas() const;
  // Of the others that answered when last asked.
  Greetings answering() const;
  Greetings answering_and_own() const;
  // How many of the former pass the test.
  Index count(const std::function<bool(const Greeting&)>& passes) const;
  // For each of the others that did not, why.
  std::map<std::string, std::string> silent() const;
  bool has_asked_all() const;
  // If this coordinator's disk is slow, another that takes part and whose disk is much faster.
  std::optional<std::string> faster_peer() const;

  // How many times longer than usual a quorum's disks may take over a change; at least 1.
  double slowness() const;

  // Those that this coordinator has stored, its own included.
  DiskAges ages() const;
  // One that remembers no age, as after the loss of its disk, is no witness.
  void hear_worker(const std::string& name, const DiskAges& ages);

  // These change the DiskRecord, and are for one thread.
  void store(DiskRecord record);
  template <class T>
  void store_with(T DiskRecord::*member, std::type_identity_t<T> value) {
    DiskRecord record = own().disk;
    record.*member = std::move(value);
    store(std::move(record));
  }
  // For a record that has taken account of what the folder is, which is then no longer a copy.
  void commit_to(DiskRecord record);
  // Pledges itself to that epoch, and has its order name it.
  void propose(const Assembly& view, Index epoch);
  void take_for_a_copy();
  void grow_older();
  // Stores the key in use, and stamps the folder once workers have vouched for it.
  void note_use();
  // Writes it as it is, so that a disk that is slow or hangs shows without ageing.
  void try_disk();

 private:
  struct Answer {
    std::optional<Greeting> greeting;
    std::string failure;
  };

  Seconds greet(const std::string& name, HttpsClient& client);
  // These two need the mutex.
  void become_unvouched();
  bool is_refuted() const;
  void store_with_new_stamp(DiskRecord record);
  // Gives the time, from which a disk that hangs is timed.
  double begin_writing();
  void note_failed_write(const std::exception& error);

  const Site& site_;
  mutable std::mutex mutex_;
  Greeting own_;
  std::array<double, 3> write_seconds_{};
  std::optional<double> writing_since_;
  bool has_been_in_a_quorum_ = false;  // since this process began, so its disk is no old copy
  bool has_stamped_ = false;
  bool is_overwritten_ = false;  // its folder, by a copy, while this process was running
  std::map<std::string, Answer> heard_;
  Witnesses witnesses_;
  std::list<HttpsClient> clients_;
  std::list<Background> greeters_;
};

}  // namespace millrace::coordinator
