// Decides when this coordinator claims the leadership.
//
// A claim is safe at any moment, because the head fences the last leader. So there is no lease to
// wait out, and the delays here only keep a healthy leader from being deposed.
#pragma once

#include "cluster/coordinator/leadership.hpp"
#include "cluster/coordinator/store/member.hpp"

namespace millrace::coordinator {

// Thread-safe.
class Election {
 public:
  Election(const Site& site, EtcdClient& etcd, Peers& peers, FileStore& files,
           const EtcdMember& member)
      : site_(site), etcd_(etcd), peers_(peers), files_(files), member_(member) {}

  // For one thread, several times a second. Throws BadInput if the store is of a newer format.
  void poll(const Leadership::SendBulletin& send_bulletin);
  // Ends any term, and waits for its threads.
  void resign();

  // Null unless this coordinator leads and has loaded the state.
  std::shared_ptr<Leadership> leadership() const;
  // Another coordinator that is thought to lead.
  std::optional<CoordinatorSettings> other_leader() const;
  // A sentence for clients about why this coordinator does not serve them.
  std::string excuse() const;

 private:
  void claim(const std::optional<Head>& head, leader::Records records,
             const Leadership::SendBulletin& send_bulletin);
  void step_down();
  void on_damaged_head();
  bool lags_behind(const Head& head) const;
  bool should_claim(const std::optional<Head>& head, double now);
  bool should_rescue(const Greeting& leader, double now);
  bool should_relieve(const Greeting& leader, double now);
  leader::Records standing_of_records() const;

  const Site& site_;
  EtcdClient& etcd_;
  Peers& peers_;
  FileStore& files_;
  const EtcdMember& member_;

  std::optional<Head> head_;
  double slowness_ = 1;
  double head_moved_ = 0;
  std::optional<double> quorum_since_;
  double rescue_at_ = 0;
  Index most_listened_to_ = 0;  // workers, by a leader that is still listening
  Index leaders_links_ = 0;
  double outreached_since_ = 0;  // the leader has had fewer links to workers, and gained none
  double relieve_at_ = 0;
  bool has_claimed_ = false;
  std::vector<std::shared_ptr<Leadership>> past_;  // until their last users have left

  mutable std::mutex mutex_;
  std::shared_ptr<Leadership> leadership_;
  std::string failure_;  // of its last term
};

}  // namespace millrace::coordinator
