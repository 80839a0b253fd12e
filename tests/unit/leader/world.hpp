// A whole simulated cluster: leaders, their store, the network, machines and a client. It checks
// the promises as it goes, and throws Violation.
#pragma once

#include <functional>
#include <list>

#include "leader/tree_model.hpp"

namespace millrace::model {

// 4,096 cells a worker, which the model steps four times a second.
Case small_case(Index workers, Index steps, Index save_every = 10);

class World {
 public:
  // With two branches, even a few workers relay for each other.
  World(Index workers, std::uint64_t seed, Index racks = 0, Index branches = 2);

  Store store;
  Machines machines{store};
  Tree tree;
  std::mt19937_64 random;
  double now = 0;
  double clock_offset = 1e9;           // of each new leader's date
  Records records = Records::current;  // as each new leader is told
  double tick_seconds = 0.25;
  double longest_commit_seconds = 0;
  double longest_message_seconds = 0;
  // Of a core, for the leader's messages. Without a share they take no time.
  std::optional<double> leaders_share;
  double echo_chance = 0;  // that a heartbeat arrives again much later, as from an old link

  // Called after each tick, with whether a leader has just run whose views may be shown.
  std::vector<std::function<void(bool is_shown)>> watchers;

  double uniform(double low, double high);
  Index pick(Index count) { return static_cast<Index>(random() % count); }
  Machine& machine(Index number) { return std::next(machines.all.begin(), number)->second; }

  void tick();
  void run_for(double seconds);
  // Returns the seconds that it took, or throws after `limit`.
  double run_until(const std::function<bool()>& done, double limit);
  double run_until(const JobId& job, const std::string& state, double limit);

  // Its process ends, and the leader sees its port closed.
  void crash(Machine& machine);
  // The next leader starts after `gap`. Until `zombie_seconds` have passed, the old one goes on
  // giving orders to workers that have not found the new, but its batches never commit.
  void replace_leader(double gap, double zombie_seconds = 0);
  // For restored records, whose leaders count their terms from that one again.
  void end_searches();  // as soon as there is a leader
  void go_back_to_term(Index term);
  void freeze_leader(double seconds);

  // Sent again to each new leader until it is answered.
  void send(Request request, std::function<void(const Reply&)> on_reply = {});
  Reply ask(const std::string& action, const std::string& target, const Json& body = Json::object(),
            const std::string& user = "admin");
  Request submission(const Case& settings, const std::string& user);
  JobId submit(const Case& settings, const std::string& user = "ada");
  bool has_requests() const { return !requests_.empty(); }

  bool has_leader() const { return !seats_.empty() && seats_.back().term == term_; }
  Index term() const { return term_; }
  Leader& leader() { return *seats_.back().leader; }
  Json status(const JobId& job) { return leader().status(job).value(); }
  // As last seen by a client that polls whichever leader there is.
  struct Seen {
    std::string state;
    Index step = 0;
    Index saved_step = 0;
  };
  std::map<JobId, Seen> seen;
  void follow(const JobId& job);   // one that was submitted is followed anyway
  std::vector<std::string> notes;  // from every leader
  // To and from the leaders, while they have a share.
  struct Traffic {
    Index messages = 0;
    Index bytes = 0;
  };
  Traffic heard, said;

 private:
  struct Seat {
    Index term = 0;
    std::unique_ptr<Leader> leader;
    double ends_at = 1e18;
    double frozen_until = 0;
    std::optional<Batch> batch;
    double apply_at = 0;
    bool applied = false;
    std::multimap<double, Summary> inbox;
    std::deque<std::pair<NodeName, Bulletin>> outbox;
    double seconds_in_hand = 0;            // of processor time, in this tick; a debt if negative
    std::map<NodeName, Digest> processes;  // at the other end of each link
  };
  struct Link {
    Index term = 0;  // of the leader that the worker talks to
    double search_until = 0;
    bool is_unanswered = false;
    bool is_unread = false;
    double up_at = 0;  // when its last message arrives, in each direction
    double down_at = 0;
  };
  struct Sent {
    Request request;
    std::function<void(const Reply&)> on_reply;
    Index term = 0;
  };

  void elect();
  void charge_tick(Seat& seat);
  void serve(Seat& seat);
  void take_output(Seat& seat);
  void send_bulletins(Seat& seat);
  void call_leader(const Machine& machine, Summary summary);
  void charge(Seat& seat, Traffic& traffic, const auto& message, Index reports);
  void check_bulletin(const Bulletin& bulletin);
  void check_assignment(const Assignment& assignment);
  void exchange_messages();
  void poll();
  void look_for_lost_saves();

  Index branches_;
  Index term_ = 0;
  double elect_at_ = 0;
  std::list<Seat> seats_;
  std::map<NodeName, Link> links_;
  std::map<Index, Sent> requests_;
  std::set<JobId> deletable_;
  std::map<AttemptId, Layout> assigned_;
  // The latest step at which a job's last save, its output or another's start could not be read.
  // Only for that may it be rebuilt.
  std::map<JobId, Index> lost_saves_;
  double looked_at_ = 0;
  Index requests_sent_ = 0;
  Index polled_batches_ = -1;
};

}  // namespace millrace::model
