// The messages of the workers' tree. A worker talks to its *parent*, which is the leader or another
// worker, its *relay*. Summaries go up, and bulletins come down. journal/sheet-and-tree.md gives
// the reasoning.
//
// A *session* is an unbroken run of these between one worker and one parent. Within it a bulletin
// has only what has changed. Whenever anything may have been lost on the way, the worker begins a
// new session by saying what it holds, and heeds no bulletin until the leader has heard that.
//
// The tree outlasts its leader. Only the workers at the top look for the next, and word of it goes
// down. Each worker below then *introduces* itself through its relay, with all that a search
// states.
#pragma once

#include "cluster/protocol/job_sheet.hpp"
#include "cluster/protocol/lease.hpp"

namespace millrace::inline protocol {

// Tells apart the processes that have had one name.
inline Digest process_of(const WorkerInfo& info) { return checksum(bytes_of(info.boot_id)); }

using LeaderId = std::pair<Index, Index>;  // the era of its records, and its term

// One worker's heartbeat or lease, on its way to the leader.
struct Report {
  NodeName worker;
  Digest process = 0;
  Index number = 0;  // rises within a process
  JobId job;         // whose sheet it needs, if any
  Digest letter = 0;
  Digest post = 0;
  bool is_urgent = false;  // otherwise a relay lets it wait for others
  bool is_lease = false;
  Bytes body;
  NodeName relay;  // the first that passed it on, unless it is a lease
};

using HeldSheets = std::map<JobId, std::vector<Digest>>;  // the digests of their pages

struct Summary {
  NodeName sender;
  Digest process = 0;
  Index session = 0;  // rises within a process
  Index number = 0;   // likewise
  Index after = 0;    // the number of the one before, once the session has been answered
  std::optional<HeldSheets> held;  // until the session has been answered
  std::vector<Report> reports;     // the sender's own is the first, if it has one
  LeaderId leader;                 // of whom every worker had heard before it made its report

  const Report* own_report() const {
    return !reports.empty() && reports.front().worker == sender ? reports.data() : nullptr;
  }
};

// What the leader wants of one worker alone, apart from its post.
struct Letter {
  Errands errands;
  JobId job;               // of its post, or of which it is a spare
  bool rehearses = false;  // as a spare of that job
  bool may_leave = false;  // it has been told to end, and no job's last save needs it
  std::optional<std::pair<Attempt, Directive>> directive;  // if it has rank 0
  std::optional<Address> relay;                            // by its mesh port
};

// On its way to one worker, back along the path of that worker's latest report.
struct Envelope {
  NodeName worker;
  Digest process = 0;
  JobId job;                    // as in its letter
  std::optional<Bytes> letter;  // if it has changed
  std::optional<Bytes> post;    // likewise
  bool is_summons = false;      // the leader must hear this worker directly
};

// What the leader tells every worker.
struct Common {
  Index term = 0;
  Mark mark;  // of the records that the bulletin rests on
  double heartbeat_seconds = kHeartbeatSeconds;
  Index era = 0;  // of clients' rights
  bool jobs_run = false;
  DiskAges ages;
  double backlog = 0;     // seconds for which the leader now takes to get to a summary
  RevokedTokens revoked;  // the latest
  // The leader has yet to learn whether its records are the newest. It acknowledges summaries, so
  // that the workers below can testify, but nothing that it says is an order.
  bool is_listening = false;

  LeaderId leader() const { return {mark.era, term}; }
  // Whether it should not wait for the answer to a heartbeat.
  bool is_news_after(const Common& before) const {
    return era != before.era || jobs_run != before.jobs_run || is_listening != before.is_listening;
  }
};

struct SheetChange {
  JobId job;
  Digest version = 0;
  Index pages = 0;
  std::map<Index, Bytes> changed;  // by place
};

enum class BulletinKind {
  orders,
  wait,     // the relay lives, and has had no answer either
  restart,  // the parent cannot go on with this session, perhaps for it has a new leader
  summons,  // from the leader, in no session: the worker is overdue, and is to call directly
};

struct Bulletin {
  BulletinKind kind = BulletinKind::orders;
  Index session = 0;
  Common common;
  // The rest is valid in orders.
  Index number = 0;  // from 1 in each session
  Index heard = 0;   // the leader has had every summary of the session up to this one
  std::vector<SheetChange> sheets;  // all that the worker and those below it need, changed or not
  std::vector<Envelope> envelopes;
  Index relays_above = 0;  // in a wait: those above the relay, which would doubt the leader first
};

using Bulletins = std::vector<std::pair<NodeName, Bulletin>>;

// A coordinator's frame to a worker.
struct CoordinatorReply {
  std::optional<Bulletin> bulletin;  // only from the leader
  std::string refusal;               // why the worker may not join, and must end
  double backlog = 0;                // as in Common
  Index leads_in = 0;                // the term, if it leads and has been asked or searched
  // These two answer a search that has reached a follower. If that begins to lead, it says so.
  bool knows_a_leader = false;
  double search_gap = 0;  // seconds until it wants to hear the next, so that a crowd leaves it time
};

MILLRACE_HAS_JSON(BulletinKind);

}  // namespace millrace::inline protocol
