// A worker's service to those below it in the tree. It passes their reports up and the leader's
// word down, and decides nothing. It does no I/O, and has no clock of its own.
#pragma once

#include <deque>
#include <unordered_map>

#include "cluster/protocol/feed.hpp"

namespace millrace::inline worker {

// A worker leaves a relay that owes it an answer, and has said nothing for this long.
inline constexpr double kRelayPatienceSeconds = 1;

class Relay {
 public:
  void on_summary(double now, Summary summary);
  void forget(const NodeName& child) { children_.erase(child); }
  // Its own session has ended, and with it those of all below.
  void restart();
  // It has heard of another leader, to which all below must introduce themselves.
  void follow(const Common& common);
  // These two are what it tells those who wait.
  void set_backlog(double seconds) { common_.backlog = seconds; }
  void set_relays_above(Index count) { relays_above_ = count; }
  void set_at_the_top(bool is_at_the_top) { is_at_the_top_ = is_at_the_top; }

  // When the reports that are waiting should go up. Infinite if there are none.
  double reports_due() const { return due_; }
  // Adds them to a summary of its own.
  void pass_up(double now, Summary& summary);
  void pass_down(double now, Bulletin bulletin, const JobSheets& sheets);
  // To be called a few times a second, and after any of the above.
  Bulletins take_bulletins(double now);

 private:
  struct Child {
    Feed feed;
    Index waiting = 0;  // the number of its last summary, while that has yet to go up
    std::deque<std::pair<Index, Index>> passed;  // in which of this worker's summaries each went
    double quiet_since = 0;                      // valid while it is owed an answer

    bool is_owed_an_answer() const { return waiting > 0 || !passed.empty(); }
  };
  // By which child a worker's latest report came.
  struct Route {
    NodeName child;
    Digest process = 0;
    Index number = 0;
  };

  void say(const NodeName& child, BulletinKind kind, Index session);

  std::map<NodeName, Child> children_;
  std::unordered_map<NodeName, Route> routes_;
  std::vector<Report> reports_;
  double due_ = std::numeric_limits<double>::infinity();
  double passed_at_ = 0;
  Common common_;
  Index relays_above_ = 0;
  bool is_at_the_top_ = true;
  Bulletins bulletins_;
};

}  // namespace millrace::inline worker
