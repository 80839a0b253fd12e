// The root of the workers' tree. It knows by which path each worker was last heard and what it
// holds, and sends it what it lacks. Nothing here bears on whether a worker is up.
#pragma once

#include "cluster/leader/dispatch/publication.hpp"
#include "cluster/leader/dispatch/tree_shape.hpp"
#include "cluster/protocol/feed.hpp"

namespace millrace::leader {

class Dispatcher {
 public:
  Dispatcher(Cluster& cluster, Index branches) : cluster_(cluster), shape_(branches) {}

  // Whether a later one of that process has been heard.
  bool is_overtaken(const Report& report) const;
  // For a worker that has just been greeted on its own link.
  void note_direct(const Report& report);
  // For one that cannot be, until it has obeyed this.
  void recall(const Report& report, Errands errands);
  // Takes note of the sender's session, after any report of its own. False if the reports that it
  // relays are to be ignored.
  bool hear(const Summary& summary);
  // Whether a relayed report is the first of a worker that this leader expects. It must have been
  // made in this term, and so is as fresh as one on the worker's own link.
  bool is_introduction(const Report& report, const Summary& summary) const;
  // For a worker that has been greeted on such a report.
  void note_introduced(const Report& report, const NodeName& route);
  void summon(const Report& report, const NodeName& route);
  // Whether any other report counts. If not, its worker may be summoned.
  bool note_relayed(const Report& report, const NodeName& relay);
  // Every worker must call again before it is told anything more.
  void forget_all();

  // For the workers in Cluster::to_order, and for all whose sheets have changed.
  Bulletins take_bulletins(const Mark& mark);
  // In their place, while the leader is listening.
  Bulletins take_acknowledgements(const Mark& mark);

 private:
  // What a worker last said that it holds, and what it was last sent. Either may be what it has.
  struct Holding {
    Digest reported = 0;
    Digest sent = 0;

    bool take_if_lacking(Digest digest);
  };
  // Of a worker that is lost, so that an old report cannot bring it back from the dead.
  struct LastWord {
    Digest process = 0;
    Index number = 0;
  };
  struct Contact {
    Digest process = 0;
    Index number = 0;  // of its latest report
    NodeName route;    // the worker on whose link that came
    bool is_summoned = false;
    Holding letter;
    Holding post;
    std::optional<Errands> recall;
    std::optional<Address> relay;
    Index relay_as_of = -1;  // the changes of the tree and of the workers' health, together
  };

  Contact& note(const Report& report, const NodeName& route);
  void drop(const NodeName& name);
  void drop_lost_workers();
  void summon_overdue_workers();
  void note_crowd();
  bool publish();
  const std::optional<Address>& relay_for(const NodeName& name, Contact& contact) const;
  std::pair<Letter, const Page*> letter_for(const Worker& worker, Contact& contact) const;
  void write_to(const NodeName& name);
  Bulletins feed_all();

  Cluster& cluster_;
  TreeShape shape_;
  std::unordered_map<NodeName, Contact> contacts_;
  std::map<NodeName, LastWord> last_words_;
  std::map<NodeName, Feed> feeds_;  // of the workers that talk to the leader directly
  std::set<NodeName> to_feed_;      // those that may have a bulletin coming
  std::map<JobId, Publication> publications_;
  JobSheets sheets_;
  Common common_;
  Bulletins bulletins_;
  Index health_changes_ = 0;  // when lost workers were last dropped
  double drop_at_ = 0;
  double summon_at_ = 0;
  double uncrowded_at_ = 0;  // or when the crowd was last noted
};

}  // namespace millrace::leader
