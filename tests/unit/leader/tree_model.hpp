// The modelled machines' side of the control plane. Each runs a real TreeNode, over links that keep
// their order but suffer the machines' faults.
#pragma once

#include <variant>

#include "cluster/worker/tree_node.hpp"
#include "leader/machine_model.hpp"

namespace millrace::model {

// As a worker's first, to a leader that it has just found.
Summary first_summary(const Heartbeat& heartbeat);

class Tree {
 public:
  struct Hooks {
    std::function<double()> delay;  // of the next message between workers
    std::function<bool(const Machine&)> may_call_leader;
    std::function<void(Machine&, Summary)> to_leader;
    std::function<void(const Assignment&)> on_assignment;
  };

  Tree(Machines& machines, Hooks hooks) : machines_(machines), hooks_(std::move(hooks)) {}

  void from_leader(double arrival, const NodeName& worker, Digest process, Bulletin bulletin);
  // Delivers what is due, and has the machines beat. Without delays, a message passes all levels.
  void exchange(double now, bool has_leader);
  void begin_search(Machine& machine);
  // Those for which it relays see their links close.
  void close_links_to(double now, const Machine& machine);

  // Null if it talks to the leader directly.
  Machine* relay_of(Machine& machine);

 private:
  struct Process {
    std::string boot_id;
    std::optional<TreeNode> node;
    double up_at = 0;  // when its last message to a relay arrives, and the last from one
    double down_at = 0;
  };
  struct Message {
    Machine* to;
    Digest process;
    std::variant<Summary, Bulletin> body;
  };

  Process& process_on(Machine& machine);
  TreeNode& node_of(Machine& machine) { return *process_on(machine).node; }
  bool carries(const Machine& from, const Machine& to) const;
  void send(const Machine& from, Machine& to, double& last_at,
            std::variant<Summary, Bulletin> body);
  void send_up(Machine& machine, Summary summary);
  void serve_children(Machine& machine, TreeNode& node);
  void take(Machine& machine, Bulletin bulletin);
  void deliver();
  void call_next_relay(const Machine& machine, TreeNode& node);
  void beat(Machine& machine);

  Machines& machines_;
  Hooks hooks_;
  double now_ = 0;
  SheetShelf shelf_;
  std::unordered_map<const Machine*, Process> processes_;
  std::map<Address, Machine*> by_mesh_;
  std::multimap<double, Message> messages_;
};

}  // namespace millrace::model
