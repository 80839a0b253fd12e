// The workers' connections: summaries in, bulletins out.
#pragma once

#include "cluster/coordinator/backlog_gauge.hpp"
#include "cluster/coordinator/election.hpp"
#include "cluster/coordinator/second_opinion.hpp"
#include "messages/link.hpp"

namespace millrace::coordinator {

// Thread-safe.
class WorkerLinks {
 public:
  WorkerLinks(Descriptor listener, const Site& site, const Election& election, Peers& peers);
  ~WorkerLinks();

  void send(const NodeName& worker, Bulletin bulletin);
  // Several times a second. Closes the links of a term that has ended, and finished probes.
  void poll();
  // About how many workers it has heard lately, directly or by relays.
  Index heard() const { return heard_before_; }
  // Each worker keeps a link to every coordinator that it can reach. One that has failed to echo
  // does not count.
  Index linked();
  // How long one waits to be read, in seconds.
  double backlog() const { return backlog_.seconds(); }

 private:
  struct Line;
  struct Probe {
    std::shared_ptr<Link> link;
    double deadline = 0;
  };

  void on_frame(const std::shared_ptr<Line>& line, const Bytes& frame);
  void on_close(const std::shared_ptr<Line>& line);
  Index waiting();
  void pace_searches();
  void sound_links();
  void probe_unheard(const Leadership& leadership);
  // These two with the mutex held.
  void call_searchers(Index term);
  void probe(const NodeName& worker, const Address& storage, Index term);
  void on_stopped(const NodeName& worker, Index term);

  const Election& election_;
  Peers& peers_;
  std::mutex mutex_;
  std::map<NodeName, std::shared_ptr<Line>> lines_;    // each worker's newest with a heartbeat
  std::map<NodeName, std::shared_ptr<Line>> standby_;  // and its newest of all
  std::set<std::shared_ptr<Line>> linked_;
  std::set<std::shared_ptr<Line>> sounded_;  // those of them whose echo is awaited
  double sounded_at_ = 0;
  std::deque<Probe> probes_;
  Index term_ = 0;
  std::optional<double> roll_call_at_;
  bool closing_ = false;
  std::atomic<Index> period_ = 0;
  std::atomic<Index> heard_now_ = 0;
  Index heard_before_ = 0;
  std::atomic<double> heartbeat_seconds_ = kHeartbeatSeconds;  // as it last asked, if it leads
  SecondOpinion second_opinion_;
  std::atomic<double> leaders_backlog_ = 0;
  std::atomic<bool> knows_a_leader_ = false;
  std::atomic<double> search_gap_ = 0;
  BacklogGauge backlog_;
  Network network_;
};

}  // namespace millrace::coordinator
