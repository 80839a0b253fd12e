// Keeps this coordinator's etcd member running, and keeps it from voting with a disk that has
// forgotten what it promised. One whose records are old or damaged sets them aside and joins
// afresh, or if it is alone, is filled again from its spare log.
#pragma once

#include "cluster/coordinator/store/circles.hpp"
#include "cluster/coordinator/store/damage_watch.hpp"
#include "cluster/coordinator/store/etcd_process.hpp"
#include "cluster/coordinator/store/file_store.hpp"
#include "cluster/coordinator/store/membership.hpp"

namespace millrace::coordinator {

class EtcdMember {
 public:
  EtcdMember(const Site& site, EtcdClient& etcd, Peers& peers, FileStore& files);

  ~EtcdMember();

  // Ends etcd, and with it every call that waits for etcd.
  void stop();

  // Why it does not take part; empty if it does.
  std::string obstacle() const;
  // Throws if etcd cannot be made to run and no other coordinator can help.
  void require_viable() const;

 private:
  Seconds supervise();
  Seconds note_exit(int status);
  void start();
  void start_alone();
  void check_against_spare_log();
  void finish_refilling();
  // Whether the others reach another process under this coordinator's name.
  bool is_replaced();
  // Whether its start must wait until some disks have given way to others.
  bool awaits_newer_disks();
  void withdraw_overtaken_claim();
  // Whether disks that must give way to this one have appeared since its etcd started.
  bool has_started_too_soon() const;
  bool is_on_a_losing_fork() const;
  void give_way();
  void fit_elections_to_disks();
  // Stops etcd if it can find no quorum at the addresses that it knows. See moves.hpp.
  void check_addresses();
  bool is_stranded() const;
  void cease_to_be_stranded();
  void elect_heir();
  void join();
  // Returns false unless a sole survivor needs this one's vote.
  bool join_survivor();
  void start_beside(const std::vector<EtcdMemberInfo>& listed);
  void drop_others_if_none_can_vote();
  bool has_room_to_go_on_alone();
  void go_on_alone();
  void catch_up();
  void set_obstacle(std::string text);

  const Site& site_;
  EtcdClient& etcd_;
  Peers& peers_;
  FileStore& files_;
  Membership membership_;
  Circle circle_;

  std::optional<EtcdProcess> process_;
  double started_ = 0;
  double aged_ = 0;
  double slowness_ = 1;     // for which etcd is started
  double stuck_since_ = 0;  // with no quorum, though enough coordinators answer
  double in_quorum_at_ = 0;
  std::vector<std::string> voters_;  // as its etcd listed them when it was last stuck
  bool voting_ = false;
  bool held_back_ = false;
  bool is_replaced_ = false;
  bool has_been_in_a_quorum_ = false;  // since this process began, so its disk is no old copy
  bool rejoins_ = false;               // at its next start, or if it is alone, is filled again
  bool has_refilled_ = false;
  bool has_dropped_others_ = false;
  std::atomic<bool> unmended_ = false;  // since etcd last started
  std::atomic<Index> early_exits_ = 0;  // in a row
  Index suspect_exits_ = 0;             // the last of those, if its data may be why
  mutable std::mutex mutex_;
  std::string obstacle_ = "this coordinator is starting";

  std::mutex reconciling_;
  DamageWatch damage_watch_;
  Background supervisor_;
  Background janitor_;
};

}  // namespace millrace::coordinator
