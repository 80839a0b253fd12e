// Keeps this coordinator's etcd member running, and carries out what succession.hpp decides. A lone
// one whose records are damaged is filled again from its spare log.
#pragma once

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
  Seconds tidy();
  Seconds note_exit(int status);
  void heed_declaration();
  void set_obstacle(std::string text);
  void launch(const std::vector<CoordinatorSettings>& members, EtcdStart start);
  void halt();

  Seconds tend_alone();
  void start_alone();
  void check_against_spare_log();
  void finish_refilling();

  Seconds tend_among_others();
  void fit_elections_to_disks();
  void examine_itself();
  void look_up_address();
  // Whether the others reach another process under this coordinator's name.
  bool is_replaced();
  void note_advice(const Decision& decision, const Assembly& view);
  bool is_held_back();
  Seconds run(const Decision& decision, const Assembly& view);
  void take_part();
  Seconds join(const Decision& decision, const Assembly& view);
  void catch_up(const std::string& helper);
  bool has_room_to_go_on_alone();
  void found(const Assembly& view);
  void drop_order();

  const Site& site_;
  EtcdClient& etcd_;
  Peers& peers_;
  FileStore& files_;
  Membership membership_;

  std::optional<EtcdProcess> process_;
  ClusterFolder certificates_;  // of its epoch, for etcd's peer port
  double started_ = 0;
  double aged_ = 0;
  double slowness_ = 1;     // for which etcd is started
  double stuck_since_ = 0;  // with no quorum, though enough coordinators answer
  double in_quorum_at_ = 0;
  std::optional<double> advised_since_;
  std::optional<LastChange> logged_;  // as read from etcd's log, unless that may have grown since
  LastChange joined_at_;              // by its helper, as it last began to join
  bool voting_ = false;
  bool has_damaged_log_ = false;
  bool is_replaced_ = false;
  bool rejoins_ = false;  // at its next start, or if it is alone, is filled again
  bool has_refilled_ = false;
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
