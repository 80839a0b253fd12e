#include "leader/tree_model.hpp"

namespace millrace::model {

Summary first_summary(const Heartbeat& heartbeat) {
  SheetShelf shelf;
  return TreeNode(heartbeat.info, shelf).beat(0, heartbeat, true);
}

Tree::Process& Tree::process_on(Machine& machine) {
  Process& process = processes_[&machine];
  if (process.boot_id != machine.info.boot_id) {
    process.boot_id = machine.info.boot_id;
    const std::optional<TreePlace> place = process.node ? process.node->place() : std::nullopt;
    process.node.emplace(machine.info, shelf_, place);
    by_mesh_[machine.info.mesh] = &machine;
  }
  return process;
}

Machine* Tree::relay_of(Machine& machine) {
  const std::optional<Address>& parent = node_of(machine).parent();
  return parent ? by_mesh_.at(*parent) : nullptr;
}

void Tree::begin_search(Machine& machine) {
  node_of(machine).begin_search();
  machine.has_news = machine.inventory_changed = true;
}

void Tree::close_links_to(double now, const Machine& machine) {
  for (auto& [name, other] : machines_.all) node_of(other).on_link_closed(now, machine.info.mesh);
}

void Tree::from_leader(double arrival, const NodeName& worker, Digest process, Bulletin bulletin) {
  messages_.emplace(arrival, Message{&machines_.all.at(worker), process, std::move(bulletin)});
}

bool Tree::carries(const Machine& from, const Machine& to) const {
  return std::max({from.mute_until, from.isolated_until, to.isolated_until}) <= now_ &&
         !machines_.is_cut(from, to);
}

void Tree::send(const Machine& from, Machine& to, double& last_at,
                std::variant<Summary, Bulletin> body) {
  if (!carries(from, to)) return;
  // A frozen relay finds what it was sent when it wakes.
  const double readable_at = std::holds_alternative<Summary>(body) ? to.frozen_until : 0;
  last_at = std::max(last_at, now_ + std::max(hooks_.delay(), 0.0));
  messages_.emplace(std::max(last_at, readable_at),
                    Message{&to, process_of(to.info), std::move(body)});
}

void Tree::send_up(Machine& machine, Summary summary) {
  if (Machine* const relay = relay_of(machine))
    send(machine, *relay, process_on(machine).up_at, std::move(summary));
  else if (machine.mute_until <= now_)
    hooks_.to_leader(machine, std::move(summary));
}

void Tree::serve_children(Machine& machine, TreeNode& node) {
  for (auto& [name, bulletin] : node.relay().take_bulletins(now_)) {
    Machine& child = machines_.all.at(name);
    send(machine, child, process_on(child).down_at, std::move(bulletin));
  }
  // A tick is longer than any report is kept waiting.
  if (std::isfinite(node.reports_due())) send_up(machine, node.pass_up(now_));
}

void Tree::take(Machine& machine, Bulletin bulletin) {
  const std::optional<Orders> orders = node_of(machine).on_bulletin(now_, std::move(bulletin));
  if (!orders) return;
  for (const Duty& duty : orders->duties)
    if (duty.assignment) hooks_.on_assignment(*duty.assignment);
  machines_.obey(machine, *orders);
}

void Tree::deliver() {
  const auto is_due = [this] { return !messages_.empty() && messages_.begin()->first <= now_; };
  while (is_due()) {
    std::vector<Machine*> reached;
    while (is_due()) {
      const auto entry = messages_.extract(messages_.begin());
      auto& [to, process, body] = entry.mapped();
      if (!to->up || process != process_of(to->info) ||
          std::max(to->frozen_until, to->deaf_until) > now_)
        continue;
      if (auto* const summary = std::get_if<Summary>(&body))
        node_of(*to).relay().on_summary(now_, std::move(*summary));
      else
        take(*to, std::get<Bulletin>(std::move(body)));
      reached.push_back(to);
    }
    for (Machine* const machine : reached) serve_children(*machine, node_of(*machine));
  }
}

void Tree::call_next_relay(const Machine& machine, TreeNode& node) {
  const Machine& relay = *by_mesh_.at(node.next_relay().value());
  if (!relay.up)
    node.on_link_closed(now_, relay.info.mesh);
  else if (carries(machine, relay) && carries(relay, machine) &&
           std::max({relay.frozen_until, relay.deaf_until, machine.deaf_until}) <= now_)
    node.on_greeting(relay.info.mesh);
  node.tend(now_);
}

void Tree::beat(Machine& machine) {
  TreeNode& node = node_of(machine);
  node.tend(now_);
  if (node.next_relay()) call_next_relay(machine, node);
  node.take_doubt();  // the world says when a worker finds another leader
  if (node.take_lost_inventory()) machine.inventory_changed = true;
  if (node.needs_heartbeat()) machine.has_news = true;
  if (node.parent()) machine.searches = !node.is_introduced();
  if (node.may_beat() && (node.parent() || hooks_.may_call_leader(machine)))
    if (const std::optional<Heartbeat> heartbeat = machines_.heartbeat(machine))
      send_up(machine, node.beat(now_, *heartbeat, true));
  serve_children(machine, node);
}

void Tree::exchange(double now, bool has_leader) {
  now_ = now;
  deliver();
  for (auto& [name, machine] : machines_.all)
    if (machine.up && machine.frozen_until <= now) {
      node_of(machine).set_leaderless(!has_leader);
      beat(machine);
    }
  deliver();
  // Word of a leader is answered at once.
  for (auto& [name, machine] : machines_.all)
    if (TreeNode& node = node_of(machine); machine.up && machine.frozen_until <= now &&
                                           node.parent() && !node.is_introduced() &&
                                           node.needs_heartbeat())
      beat(machine);
  deliver();
}

}  // namespace millrace::model
